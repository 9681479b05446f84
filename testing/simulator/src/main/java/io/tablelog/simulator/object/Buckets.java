package io.tablelog.simulator.object;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.simulator.replica.Key;
import io.tablelog.simulator.replication.Registers;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;

/**
 * The buckets. Those named at startup always exist and cost no lookup; others are replicated keys
 * that each request reads. Thread-safe.
 */
public final class Buckets {
  private static final String NAMESPACE = "b/";
  private static final Pattern NAME_PATTERN =
      Pattern.compile(
          "(?!.*(\\.\\.|\\.-|-\\.))(?![0-9]+(\\.[0-9]+){3}$)[a-z0-9][a-z0-9.-]{1,61}[a-z0-9]");

  private final Set<String> permanentBuckets;
  private final Registers registers;
  private final Lister lister;

  Buckets(List<String> permanentBuckets, Registers registers, Lister lister) {
    this.permanentBuckets = Set.copyOf(permanentBuckets);
    this.registers = registers;
    this.lister = lister;
  }

  /** Returns whether S3 allows {@code name} as the name of a bucket. */
  public static boolean isValidName(String name) {
    return NAME_PATTERN.matcher(name).matches();
  }

  /** Fails with {@code NoSuchBucket} unless the bucket exists. */
  public CompletableFuture<Void> checkBucketExists(String bucket) {
    if (permanentBuckets.contains(bucket)) {
      return completedFuture(null);
    }
    return registers
        .readValue(Key.encodeText(NAMESPACE + bucket), true)
        .thenAccept(
            value -> {
              if (!value.isPresent()) {
                throw S3Error.NO_SUCH_BUCKET.createException(
                    "Bucket %s does not exist".formatted(bucket));
              }
            });
  }

  /** Creates a bucket unless it exists. */
  public CompletableFuture<?> createBucket(String bucket) {
    if (!isValidName(bucket)) {
      throw S3Error.INVALID_BUCKET_NAME.createException("Invalid bucket name " + bucket);
    }
    return registers.updateValue(
        Key.encodeText(NAMESPACE + bucket),
        value ->
            value.isPresent()
                ? Optional.empty()
                : Optional.of(StoredObject.createEmpty(Map.of()).replaceValue(value)));
  }

  /** Deletes an empty bucket. An object written concurrently reappears if it is created again. */
  public CompletableFuture<?> deleteBucket(String bucket) {
    if (permanentBuckets.contains(bucket)) {
      throw S3Error.OPERATION_ABORTED.createException(
          "Bucket %s is named in the nodes' settings and cannot be deleted".formatted(bucket));
    }
    return lister
        .listObjects(bucket, new Listing.Query("", "", "", 1))
        .thenCompose(
            listing -> {
              if (!listing.objects().isEmpty()) {
                throw S3Error.BUCKET_NOT_EMPTY.createException(
                    "Bucket %s is not empty".formatted(bucket));
              }
              return registers.updateValue(
                  Key.encodeText(NAMESPACE + bucket),
                  value -> Optional.of(value.withDeletion(System.currentTimeMillis())));
            });
  }

  /** Returns each bucket's creation time in milliseconds, by name; 0 for a permanent bucket. */
  public CompletableFuture<SortedMap<String, Long>> listBuckets() {
    return lister
        .listNamespace(NAMESPACE, new Listing.Query("", "", "", Integer.MAX_VALUE))
        .thenApply(
            listing -> {
              SortedMap<String, Long> buckets = new TreeMap<>();
              listing
                  .objects()
                  .forEach((name, entry) -> buckets.put(name, entry.lastModifiedMillis()));
              permanentBuckets.forEach(name -> buckets.put(name, 0L));
              return buckets;
            });
  }
}
