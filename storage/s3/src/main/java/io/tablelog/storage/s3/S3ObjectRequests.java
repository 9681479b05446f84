package io.tablelog.storage.s3;

import io.tablelog.storage.CreateResult;
import io.tablelog.storage.StorageException;
import io.tablelog.storage.StoredObject;
import io.tablelog.storage.ThrottledException;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.core.sync.ResponseTransformer;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.services.s3.model.ChecksumMode;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Blocking single requests for objects in memory. Keys include the root prefix. */
final class S3ObjectRequests {
  private static final int MAX_HEAD_ATTEMPTS = 3;

  private final S3Transport transport;

  S3ObjectRequests(S3Transport transport) {
    this.transport = transport;
  }

  Optional<StoredObject> getObject(String key) {
    return readObject(key, null, S3ObjectRequests::readStoredObject);
  }

  Optional<byte[]> getRange(String key, long offset, int length) {
    // HTTP cannot express an empty range.
    String range = "bytes=" + offset + "-" + (offset + Math.max(length, 1) - 1);
    try {
      return readObject(
          key,
          range,
          body -> {
            byte[] bytes = body.readAllBytes();
            // With status 200, the service ignored the range and sent the whole object.
            int start =
                body.response().sdkHttpResponse().statusCode() == 206
                    ? 0
                    : (int) Math.min(offset, bytes.length);
            int count = Math.min(length, bytes.length - start);
            return count == bytes.length ? bytes : Arrays.copyOfRange(bytes, start, start + count);
          });
    } catch (StorageException e) {
      if (e.getCause() instanceof S3Exception response && response.statusCode() == 416) {
        return Optional.of(new byte[0]);
      }
      throw e;
    }
  }

  Optional<HeadObjectResponse> headObject(String key) {
    for (int attempt = 0; attempt < MAX_HEAD_ATTEMPTS; attempt++) {
      Optional<HeadObjectResponse> found = sendHead(key);
      // A HEAD response has no error code, so a GET must show that its 404 refers to the key.
      if (found.isPresent() || getRange(key, 0, 1).isEmpty()) {
        return found;
      }
    }
    throw new StorageException(
        "HEAD of key=" + key + " gets HTTP 404, but GET finds the object", true);
  }

  private Optional<HeadObjectResponse> sendHead(String key) {
    return transport.sendRequest(
        SdkHttpMethod.HEAD,
        key,
        (client, overrides) -> {
          try {
            return Optional.of(
                client.headObject(
                    request ->
                        request
                            .bucket(transport.getBucket())
                            .key(key)
                            .overrideConfiguration(overrides)));
          } catch (NoSuchKeyException e) {
            return Optional.empty();
          }
        });
  }

  CreateResult createIfAbsent(String key, byte[] bytes) {
    try {
      return sendPut(
              key,
              bytes,
              request -> request.ifNoneMatch("*"),
              response -> response.statusCode() == 412)
          ? CreateResult.CREATED
          : CreateResult.ALREADY_EXISTS;
    } catch (StorageException e) {
      if (e.isRetryable() && !(e instanceof ThrottledException)) {
        return CreateResult.UNKNOWN;
      }
      throw e;
    }
  }

  boolean replaceIfMatch(String key, byte[] bytes, String expectedEtag) {
    return sendPut(
        key,
        bytes,
        request -> request.ifMatch(expectedEtag),
        response -> response.statusCode() == 412 || S3Errors.isKeyAbsent(response));
  }

  void putObject(String key, byte[] bytes) {
    var unused =
        transport.sendUpload(
            key, bytes.length, createPutCall(key, bytes, request -> {}, response -> false));
  }

  /** Consumes the content of an object. */
  interface BodyReader<T> {
    T readBody(ResponseInputStream<GetObjectResponse> body) throws IOException;
  }

  /** Reads an object, or its {@code range}. The result is empty if the key is absent. */
  <T> Optional<T> readObject(String key, @Nullable String range, BodyReader<T> reader) {
    // The SDK verifies a checksum only if the request asks for it, and a range has none.
    GetObjectRequest.Builder request =
        GetObjectRequest.builder()
            .bucket(transport.getBucket())
            .key(key)
            .range(range)
            .checksumMode(
                range == null && transport.validatesReads() ? ChecksumMode.ENABLED : null);
    return transport.sendRequest(
        SdkHttpMethod.GET,
        key,
        (client, overrides) -> {
          try (ResponseInputStream<GetObjectResponse> body =
              client.getObject(
                  request.overrideConfiguration(overrides).build(),
                  // Any other timeout starts a thread that never ends.
                  ResponseTransformer.toInputStream(Duration.ZERO))) {
            return Optional.of(reader.readBody(body));
          } catch (S3Exception response) {
            if (S3Errors.isKeyAbsent(response)) {
              return Optional.empty();
            }
            throw response;
          }
        });
  }

  /** Sends a conditional write, which waits for no upload, because commits use those. */
  private boolean sendPut(
      String key,
      byte[] bytes,
      Consumer<PutObjectRequest.Builder> condition,
      Predicate<S3Exception> isRefusal) {
    return transport.sendRequest(
        SdkHttpMethod.PUT, key, bytes.length, createPutCall(key, bytes, condition, isRefusal));
  }

  /**
   * The call returns true if the object was written, and false for a response that {@code
   * isRefusal} accepts.
   */
  private S3Transport.Call<Boolean> createPutCall(
      String key,
      byte[] bytes,
      Consumer<PutObjectRequest.Builder> condition,
      Predicate<S3Exception> isRefusal) {
    PutObjectRequest.Builder request =
        transport
            .getWriteOptions()
            .createPutRequest()
            .bucket(transport.getBucket())
            .key(key)
            .applyMutation(condition);
    return (client, overrides) -> {
      try {
        client.putObject(
            request.overrideConfiguration(overrides).build(), S3Transport.createBody(bytes));
        return true;
      } catch (S3Exception response) {
        if (isRefusal.test(response)) {
          return false;
        }
        throw response;
      }
    };
  }

  private static StoredObject readStoredObject(ResponseInputStream<GetObjectResponse> body)
      throws IOException {
    byte[] bytes = body.readAllBytes();
    GetObjectResponse response = body.response();
    if (response.lastModified() == null || response.eTag() == null) {
      throw new StorageException(
          "The response to a GET has no Last-Modified or ETag header; check that the endpoint is an S3 service",
          false);
    }
    return new StoredObject(bytes, response.lastModified(), response.eTag());
  }
}
