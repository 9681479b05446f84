package io.tablelog.storage.s3;

import io.tablelog.storage.BlockingExecutor;
import io.tablelog.storage.CreateResult;
import io.tablelog.storage.ListPage;
import io.tablelog.storage.ObjectInfo;
import io.tablelog.storage.ObjectKeys;
import io.tablelog.storage.ObjectNotFoundException;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.StorageException;
import io.tablelog.storage.StoredObject;
import io.tablelog.storage.ThrottledException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import software.amazon.awssdk.services.s3.model.ServerSideEncryption;

/**
 * A store in one prefix of an S3 bucket. The service must enforce {@code If-None-Match: *}.
 * Modification times have a resolution of one second.
 */
public final class S3ObjectStore implements ObjectStore {
  private static final int MAX_REQUEST_COUNT = 1024;
  private static final int MAX_BULK_OPERATION_COUNT = 32;
  private static final int MAX_LISTING_COUNT = 256;

  private final String bucket;
  private final String rootPrefix;
  private final S3Transport transport;
  private final S3FileTransfers transfers;
  private final S3ObjectRequests objects;
  private final S3Listings listings;
  private final S3Deleter deleter;
  private final BlockingExecutor readExecutor =
      new BlockingExecutor("tablelog-s3-read", MAX_REQUEST_COUNT);

  private final BlockingExecutor putExecutor =
      new BlockingExecutor("tablelog-s3-put", MAX_REQUEST_COUNT);

  /** A commit must not wait behind a backlog of reads or uploads. */
  private final BlockingExecutor writeExecutor =
      new BlockingExecutor("tablelog-s3-write", MAX_REQUEST_COUNT);

  /** Separate threads keep transfers, listings and deletes from delaying commits. */
  private final BlockingExecutor bulkExecutor =
      new BlockingExecutor("tablelog-s3-bulk", MAX_BULK_OPERATION_COUNT);

  /** Listings are slow but small, so many may run at once, and none waits behind a deletion. */
  private final BlockingExecutor listingExecutor =
      new BlockingExecutor("tablelog-s3-listing", MAX_LISTING_COUNT);

  /** Opens a whole bucket, without I/O. */
  public S3ObjectStore(S3Settings settings, String bucket) {
    this(settings, bucket, "");
  }

  /** Opens the directory {@code prefix} of a bucket, without I/O. */
  public S3ObjectStore(S3Settings settings, String bucket, String prefix) {
    if (!bucket.matches("[A-Za-z0-9][A-Za-z0-9._-]{0,254}")) {
      throw new IllegalArgumentException("Invalid S3 bucket name \"" + bucket + "\"");
    }
    if (bucket.endsWith("--x-s3") || bucket.endsWith("--xa-s3")) {
      throw new IllegalArgumentException(
          "The directory bucket \""
              + bucket
              + "\" is not supported, because its listings are not sorted");
    }
    this.bucket = bucket;
    this.rootPrefix = ObjectKeys.toDirectoryPrefix(prefix);
    this.transport = new S3Transport(settings, bucket);
    this.objects = new S3ObjectRequests(transport);
    this.transfers = new S3FileTransfers(transport, objects);
    this.listings = new S3Listings(transport, rootPrefix);
    this.deleter = new S3Deleter(transport);
  }

  @Override
  public CompletableFuture<Optional<StoredObject>> getObject(String key) {
    return ReadLimiter.submitRead(readExecutor, key, () -> objects.getObject(resolveKey(key)));
  }

  @Override
  public CompletableFuture<byte[]> getRange(String key, long offset, int length) {
    return ReadLimiter.submitRead(
        readExecutor,
        key,
        () -> {
          ObjectKeys.validateRange(key, offset, length);
          return objects
              .getRange(resolveKey(key), offset, length)
              .orElseThrow(() -> new ObjectNotFoundException(key));
        });
  }

  @Override
  public CompletableFuture<Optional<ObjectInfo>> headObject(String key) {
    return ReadLimiter.submitRead(
        readExecutor,
        key,
        () ->
            objects
                .headObject(resolveKey(key))
                .map(
                    response ->
                        new ObjectInfo(key, response.contentLength(), response.lastModified())));
  }

  @Override
  public CompletableFuture<CreateResult> createIfAbsent(String key, byte[] bytes) {
    return submitConditionalWrite(() -> objects.createIfAbsent(resolveKey(key), bytes));
  }

  @Override
  public CompletableFuture<Boolean> replaceIfMatch(String key, byte[] bytes, String expectedEtag) {
    return submitConditionalWrite(
        () -> objects.replaceIfMatch(resolveKey(key), bytes, expectedEtag));
  }

  @Override
  public CompletableFuture<Void> putObject(String key, byte[] bytes) {
    return putExecutor.submitAction(() -> objects.putObject(resolveKey(key), bytes));
  }

  @Override
  public CompletableFuture<Void> uploadFile(String key, Path source) {
    return bulkExecutor.submitAction(() -> transfers.uploadFile(resolveKey(key), source));
  }

  @Override
  public CompletableFuture<Optional<String>> findEtag(String key) {
    return ReadLimiter.submitRead(
        readExecutor,
        key,
        () ->
            Retries.retryOperation(() -> objects.headObject(resolveKey(key)))
                .map(response -> response.eTag()));
  }

  @Override
  public CompletableFuture<Boolean> uploadFileIfMatch(
      String key, Path source, Optional<String> expectedEtag) {
    return bulkExecutor.submitOperation(
        () -> transfers.uploadFileIfMatch(resolveKey(key), source, expectedEtag));
  }

  @Override
  public CompletableFuture<Void> downloadFile(String key, Path target) {
    return bulkExecutor.submitAction(() -> transfers.downloadFile(resolveKey(key), target));
  }

  @Override
  public CompletableFuture<Void> deleteObjects(List<String> keys) {
    try {
      return deleter.deleteObjects(keys.stream().map(this::resolveKey).toList());
    } catch (StorageException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  @Override
  public CompletableFuture<ListPage> listObjects(String prefix, String startAfter) {
    return listingExecutor.submitOperation(() -> listings.listObjects(prefix, startAfter));
  }

  @Override
  public CompletableFuture<List<String>> listDirectories(String prefix) {
    return listDirectories(prefix, List.of());
  }

  @Override
  public CompletableFuture<List<String>> listDirectories(
      String prefix, List<String> expectedNames) {
    return listings.listDirectories(prefix, expectedNames, listingExecutor);
  }

  @Override
  public String getLocation(String key) {
    return "s3://" + bucket + "/" + rootPrefix + ObjectKeys.validatePrefix(key);
  }

  @Override
  public Optional<String> findLastFailure() {
    return transport.findLastFailure();
  }

  /** Obtains credentials, and describes their source without a secret. */
  public CompletableFuture<String> describeCredentials() {
    return readExecutor.submitOperation(
        () -> {
          var unused = transport.getCredentials().resolveCredentials();
          return transport.getCredentials().getName();
        });
  }

  /**
   * Returns whether the bucket keeps old versions. Needs the permission {@code
   * s3:GetBucketVersioning}.
   */
  public CompletableFuture<Boolean> readIsVersioned() {
    return listingExecutor.submitOperation(() -> BucketConfiguration.readIsVersioned(transport));
  }

  /** Returns whether the object {@code key} has SSE-KMS, but no S3 Bucket Key. */
  public CompletableFuture<Boolean> readLacksBucketKey(String key) {
    return listingExecutor.submitOperation(
        () ->
            Retries.retryOperation(() -> objects.headObject(resolveKey(key)))
                .filter(object -> object.serverSideEncryption() == ServerSideEncryption.AWS_KMS)
                .filter(object -> !Boolean.TRUE.equals(object.bucketKeyEnabled()))
                .isPresent());
  }

  /** Needs the permission {@code s3:GetLifecycleConfiguration}. */
  public CompletableFuture<BucketConfiguration> readBucketConfiguration() {
    return listingExecutor.submitOperation(
        () -> BucketConfiguration.readConfiguration(transport, rootPrefix));
  }

  @Override
  public void close() {
    readExecutor.close();
    putExecutor.close();
    writeExecutor.close();
    bulkExecutor.close();
    listingExecutor.close();
    deleter.close();
    transport.close();
  }

  private String resolveKey(String key) {
    return ObjectKeys.validateKey(rootPrefix + key);
  }

  /** Deletions yield to a conditional write that is throttled, because commits use those. */
  private <T> CompletableFuture<T> submitConditionalWrite(Supplier<T> write) {
    return writeExecutor.submitOperation(
        () -> {
          try {
            return write.get();
          } catch (ThrottledException e) {
            deleter.recordThrottling();
            throw e;
          }
        });
  }
}
