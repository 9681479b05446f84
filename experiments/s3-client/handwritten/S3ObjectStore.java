package handwritten;

import io.tablelog.storage.BlockingExecutor;
import io.tablelog.storage.CreateResult;
import io.tablelog.storage.ListPage;
import io.tablelog.storage.ObjectInfo;
import io.tablelog.storage.ObjectKeys;
import io.tablelog.storage.ObjectNotFoundException;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.StorageException;
import io.tablelog.storage.StoredObject;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import software.amazon.awssdk.http.SdkHttpMethod;

/**
 * A store in one prefix of an S3 bucket. The service must enforce {@code If-None-Match: *}.
 * Modification times have a resolution of one second.
 */
public final class S3ObjectStore implements ObjectStore {
  private static final int MAX_REQUEST_COUNT = 1024;
  private static final int MAX_BULK_OPERATION_COUNT = 32;
  private static final int MAX_LISTING_COUNT = 256;
  private static final int MAX_DELETION_COUNT = 64;

  private final String bucket;
  private final String rootPrefix;
  private final S3Transport transport;
  private final S3FileTransfers transfers;
  private final S3BucketOperations bucketOperations;
  private final BlockingExecutor requestExecutor =
      new BlockingExecutor("tablelog-s3-request", MAX_REQUEST_COUNT);

  /** Separate threads keep transfers, listings and deletes from delaying commits. */
  private final BlockingExecutor bulkExecutor =
      new BlockingExecutor("tablelog-s3-bulk", MAX_BULK_OPERATION_COUNT);

  /** Listings are slow but small, so many may run at once, and none waits behind a deletion. */
  private final BlockingExecutor listingExecutor =
      new BlockingExecutor("tablelog-s3-listing", MAX_LISTING_COUNT);

  private final BlockingExecutor deletionExecutor =
      new BlockingExecutor("tablelog-s3-deletion", MAX_DELETION_COUNT);

  private volatile boolean bucketConfirmed;

  /** Opens a whole bucket, without I/O. */
  public S3ObjectStore(S3Settings settings, String bucket) {
    this(settings, bucket, "");
  }

  /** Opens the directory {@code prefix} of a bucket, without I/O. */
  public S3ObjectStore(S3Settings settings, String bucket, String prefix) {
    if (!bucket.matches("[A-Za-z0-9][A-Za-z0-9._-]{0,254}")) {
      throw new IllegalArgumentException("Invalid S3 bucket name \"" + bucket + "\"");
    }
    this.bucket = bucket;
    this.rootPrefix = ObjectKeys.toDirectoryPrefix(prefix);
    this.transport =
        new S3Transport(
            settings,
            bucket,
            MAX_REQUEST_COUNT + MAX_BULK_OPERATION_COUNT + MAX_LISTING_COUNT + MAX_DELETION_COUNT);
    this.transfers = new S3FileTransfers(transport);
    this.bucketOperations = new S3BucketOperations(transport, rootPrefix);
  }

  @Override
  public CompletableFuture<Optional<StoredObject>> getObject(String key) {
    return requestExecutor.submitOperation(
        () -> {
          S3Response response =
              transport.sendRequest(new S3Request(SdkHttpMethod.GET, resolveKey(key)));
          if (response.isKeyAbsent()) {
            return Optional.empty();
          }
          return Optional.of(
              new StoredObject(
                  response.requireSuccess().body(),
                  response.getLastModified(),
                  response.requireHeader("ETag")));
        });
  }

  @Override
  public CompletableFuture<byte[]> getRange(String key, long offset, int length) {
    return requestExecutor.submitOperation(
        () -> {
          ObjectKeys.validateRange(key, offset, length);
          return readRange(key, offset, length).orElseThrow(() -> new ObjectNotFoundException(key));
        });
  }

  @Override
  public CompletableFuture<Optional<ObjectInfo>> headObject(String key) {
    return requestExecutor.submitOperation(
        () -> {
          S3Response response =
              transport.sendRequest(new S3Request(SdkHttpMethod.HEAD, resolveKey(key)));
          if (response.getStatus() == 404) {
            confirmBucket(key);
            return Optional.empty();
          }
          long byteCount =
              Long.parseLong(response.requireSuccess().requireHeader("Content-Length"));
          return Optional.of(new ObjectInfo(key, byteCount, response.getLastModified()));
        });
  }

  @Override
  public CompletableFuture<CreateResult> createIfAbsent(String key, byte[] bytes) {
    return requestExecutor.submitOperation(
        () -> {
          S3Request request =
              new S3Request(SdkHttpMethod.PUT, resolveKey(key), bytes)
                  .addHeader("If-None-Match", "*");
          try {
            S3Response response = transport.sendRequest(request);
            if (response.getStatus() == 412) {
              return CreateResult.ALREADY_EXISTS;
            }
            response.requireNoError();
            return CreateResult.CREATED;
          } catch (StorageException e) {
            if (e.isRetryable()) {
              return CreateResult.UNKNOWN;
            }
            throw e;
          }
        });
  }

  @Override
  public CompletableFuture<Boolean> replaceIfMatch(String key, byte[] bytes, String expectedEtag) {
    return requestExecutor.submitOperation(
        () -> {
          S3Response response =
              transport.sendRequest(
                  new S3Request(SdkHttpMethod.PUT, resolveKey(key), bytes)
                      .addHeader("If-Match", expectedEtag));
          if (response.getStatus() == 412 || response.isKeyAbsent()) {
            return false;
          }
          response.requireNoError();
          return true;
        });
  }

  @Override
  public CompletableFuture<Void> putObject(String key, byte[] bytes) {
    return requestExecutor.submitAction(
        () ->
            transport
                .sendRequest(new S3Request(SdkHttpMethod.PUT, resolveKey(key), bytes))
                .requireNoError());
  }

  @Override
  public CompletableFuture<Void> uploadFile(String key, Path source) {
    return bulkExecutor.submitAction(() -> transfers.uploadFile(resolveKey(key), source));
  }

  @Override
  public CompletableFuture<Void> downloadFile(String key, Path target) {
    return bulkExecutor.submitAction(() -> transfers.downloadFile(resolveKey(key), target));
  }

  @Override
  public CompletableFuture<Void> deleteObjects(List<String> keys) {
    List<String> bucketKeys;
    try {
      bucketKeys = keys.stream().map(this::resolveKey).toList();
    } catch (StorageException e) {
      return CompletableFuture.failedFuture(e);
    }
    List<CompletableFuture<Void>> batches = new ArrayList<>();
    for (int start = 0;
        start < bucketKeys.size();
        start += S3BucketOperations.MAX_DELETE_KEY_COUNT) {
      int end = Math.min(start + S3BucketOperations.MAX_DELETE_KEY_COUNT, bucketKeys.size());
      List<String> batch = bucketKeys.subList(start, end);
      batches.add(deletionExecutor.submitAction(() -> bucketOperations.deleteObjects(batch)));
    }
    return CompletableFuture.allOf(batches.toArray(CompletableFuture<?>[]::new));
  }

  @Override
  public CompletableFuture<ListPage> listObjects(String prefix, String startAfter) {
    return listingExecutor.submitOperation(() -> bucketOperations.listObjects(prefix, startAfter));
  }

  @Override
  public CompletableFuture<List<String>> listDirectories(String prefix) {
    return listingExecutor.submitOperation(() -> bucketOperations.listDirectories(prefix));
  }

  @Override
  public String getLocation(String key) {
    return "s3://" + bucket + "/" + rootPrefix + ObjectKeys.validatePrefix(key);
  }

  @Override
  public Optional<String> findLastFailure() {
    return transport.findLastFailure();
  }

  @Override
  public void close() {
    requestExecutor.close();
    bulkExecutor.close();
    listingExecutor.close();
    deletionExecutor.close();
    transport.close();
  }

  private String resolveKey(String key) {
    return ObjectKeys.validateKey(rootPrefix + key);
  }

  private Optional<byte[]> readRange(String key, long offset, int length) {
    // HTTP cannot express an empty range.
    String range = "bytes=" + offset + "-" + (offset + Math.max(length, 1) - 1);
    S3Response response =
        transport.sendRequest(
            new S3Request(SdkHttpMethod.GET, resolveKey(key)).addHeader("Range", range));
    if (response.isKeyAbsent()) {
      return Optional.empty();
    }
    if (response.getStatus() == 416) {
      return Optional.of(new byte[0]);
    }
    byte[] body = response.requireSuccess().body();
    // With status 200, the service ignored the range and sent the whole object.
    int start = response.getStatus() == 206 ? 0 : (int) Math.min(offset, body.length);
    int count = Math.min(length, body.length - start);
    return Optional.of(
        count == body.length ? body : Arrays.copyOfRange(body, start, start + count));
  }

  /** A HEAD response has no error code, so one GET must show that its 404 refers to the key. */
  private void confirmBucket(String key) {
    if (!bucketConfirmed) {
      var unused = readRange(key, 0, 1);
      bucketConfirmed = true;
    }
  }
}
