package io.tablelog.storage.s3;

import static io.tablelog.storage.s3.Retries.retryOperation;

import io.tablelog.storage.ObjectNotFoundException;
import io.tablelog.storage.StorageException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.services.s3.model.ChecksumAlgorithm;
import software.amazon.awssdk.services.s3.model.CompleteMultipartUploadRequest;
import software.amazon.awssdk.services.s3.model.CompleteMultipartUploadResponse;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.CreateMultipartUploadRequest;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.UploadPartRequest;
import software.amazon.awssdk.services.s3.model.UploadPartResponse;

/** Blocking transfers between local files and objects. Each holds at most one part in memory. */
final class S3FileTransfers {
  private static final int MIN_PART_BYTES = 8 << 20;
  private static final int MAX_PART_COUNT = 10_000;
  private static final int XML_BYTES_PER_PART = 200;
  private static final int MAX_UPLOAD_ATTEMPTS = 8;

  /** S3 may take several minutes to assemble the parts, and sends whitespace meanwhile. */
  private static final Duration MAX_ASSEMBLY_TIME = Duration.ofMinutes(15);

  private final S3Transport transport;
  private final S3ObjectRequests objects;

  S3FileTransfers(S3Transport transport, S3ObjectRequests objects) {
    this.objects = objects;
    this.transport = transport;
  }

  void uploadFile(String key, Path source) {
    var unused =
        restartUploads(
            key,
            () -> {
              attemptUpload(key, source);
              return true;
            });
  }

  boolean uploadFileIfMatch(String key, Path source, Optional<String> expectedEtag) {
    return restartUploads(key, () -> attemptConditionalUpload(key, source, expectedEtag));
  }

  /** Repeats {@code upload}, with a new upload id, while it loses its id. */
  private static boolean restartUploads(String key, BooleanSupplier upload) {
    for (int attempt = 1; ; attempt++) {
      try {
        return upload.getAsBoolean();
      } catch (UploadLostException e) {
        if (attempt == MAX_UPLOAD_ATTEMPTS) {
          throw new StorageException("Cannot complete the multipart upload of " + key, true, e);
        }
      }
    }
  }

  private void attemptUpload(String key, Path source) {
    try (InputStream input = Files.newInputStream(source)) {
      long byteCount = Files.size(source);
      if (byteCount <= MIN_PART_BYTES) {
        byte[] bytes = input.readAllBytes();
        Retries.retryAction(() -> objects.putObject(key, bytes));
      } else {
        uploadMultipart(key, input, byteCount, request -> {});
      }
    } catch (IOException e) {
      throw new StorageException("Cannot read the upload source " + source + ": " + e, false, e);
    }
  }

  private boolean attemptConditionalUpload(String key, Path source, Optional<String> expectedEtag) {
    try (InputStream input = Files.newInputStream(source)) {
      uploadMultipart(
          key,
          input,
          Files.size(source),
          request ->
              expectedEtag.ifPresentOrElse(request::ifMatch, () -> request.ifNoneMatch("*")));
      return true;
    } catch (IOException e) {
      throw new StorageException("Cannot read the upload source " + source + ": " + e, false, e);
    } catch (StorageException e) {
      if ((e instanceof UploadLostException lost && lost.mayHaveCompleted)
          || (e.getCause() instanceof S3Exception response && response.statusCode() == 412)) {
        return false;
      }
      throw e;
    }
  }

  void downloadFile(String key, Path target) {
    if (retryOperation(() -> objects.readObject(key, null, body -> copyToFile(body, target)))
        .isEmpty()) {
      throw new ObjectNotFoundException(key);
    }
  }

  private static long copyToFile(InputStream body, Path target) throws IOException {
    try (OutputStream output = Files.newOutputStream(target)) {
      return body.transferTo(output);
    } catch (FileSystemException e) {
      throw new StorageException("Cannot write the download target " + target + ": " + e, false, e);
    }
  }

  private void uploadMultipart(
      String key,
      InputStream input,
      long byteCount,
      Consumer<CompleteMultipartUploadRequest.Builder> condition)
      throws IOException {
    CreateMultipartUploadRequest.Builder start =
        transport.getWriteOptions().createUploadRequest().bucket(transport.getBucket()).key(key);
    String uploadId =
        retryOperation(
                () ->
                    transport.sendRequest(
                        SdkHttpMethod.POST,
                        key,
                        (client, overrides) ->
                            client.createMultipartUpload(
                                start.overrideConfiguration(overrides).build())))
            .uploadId();
    try {
      int partBytes = (int) Math.max(MIN_PART_BYTES, byteCount / MAX_PART_COUNT + 1);
      List<CompletedPart> parts = new ArrayList<>();
      for (long offset = 0; offset == 0 || offset < byteCount; offset += partBytes) {
        parts.add(uploadPart(key, uploadId, parts.size() + 1, input.readNBytes(partBytes)));
      }
      completeUpload(key, uploadId, parts, condition);
    } catch (IOException | StorageException e) {
      try {
        var unused =
            transport.sendRequest(
                SdkHttpMethod.DELETE,
                key,
                (client, overrides) ->
                    client.abortMultipartUpload(
                        request ->
                            request
                                .bucket(transport.getBucket())
                                .key(key)
                                .uploadId(uploadId)
                                .overrideConfiguration(overrides)));
      } catch (StorageException abortFailure) {
        e.addSuppressed(abortFailure);
      }
      throw e;
    }
  }

  private CompletedPart uploadPart(String key, String uploadId, int partNumber, byte[] bytes) {
    ChecksumAlgorithm checksum = transport.getWriteOptions().checksum();
    UploadPartRequest.Builder request =
        UploadPartRequest.builder()
            .bucket(transport.getBucket())
            .key(key)
            .uploadId(uploadId)
            .partNumber(partNumber)
            .checksumAlgorithm(checksum);
    UploadPartResponse response =
        retryOperation(
            () ->
                transport.sendUpload(
                    key,
                    bytes.length,
                    (client, overrides) ->
                        client.uploadPart(
                            request.overrideConfiguration(overrides).build(),
                            S3Transport.createBody(bytes))));
    CompletedPart.Builder part =
        CompletedPart.builder().partNumber(partNumber).eTag(response.eTag());
    if (checksum != null) {
      // An upload that declared an algorithm must list the checksum of each part.
      part.checksumCRC32(response.checksumCRC32())
          .checksumCRC32C(response.checksumCRC32C())
          .checksumSHA1(response.checksumSHA1())
          .checksumSHA256(response.checksumSHA256());
    }
    return part.build();
  }

  private void completeUpload(
      String key,
      String uploadId,
      List<CompletedPart> parts,
      Consumer<CompleteMultipartUploadRequest.Builder> condition) {
    CompleteMultipartUploadRequest.Builder request =
        CompleteMultipartUploadRequest.builder()
            .bucket(transport.getBucket())
            .key(key)
            .uploadId(uploadId)
            .multipartUpload(upload -> upload.parts(parts))
            .applyMutation(condition);
    S3Transport.Call<?> call =
        (client, overrides) -> {
          try {
            CompleteMultipartUploadResponse response =
                client.completeMultipartUpload(request.overrideConfiguration(overrides).build());
            if (response.eTag() == null) {
              // S3 sends status 200 before it assembles the object, and the result after it.
              throw new IOException("The response ended before the result of the upload");
            }
            return response;
          } catch (S3Exception response) {
            if (response.statusCode() == 404 || S3Errors.getCode(response).equals("NoSuchUpload")) {
              // An attempt whose response was lost may have consumed the upload id.
              throw new UploadLostException(key, /* mayHaveCompleted= */ true);
            }
            if (response.statusCode() == 409) {
              throw new UploadLostException(key, /* mayHaveCompleted= */ false);
            }
            throw response;
          }
        };
    var unused =
        retryOperation(
            () ->
                transport.sendRequest(
                    SdkHttpMethod.POST,
                    key,
                    parts.size() * XML_BYTES_PER_PART,
                    MAX_ASSEMBLY_TIME,
                    call));
  }

  /** The upload id is no longer valid, so only a new upload can establish the object's content. */
  private static final class UploadLostException extends StorageException {
    private static final long serialVersionUID = 1L;

    final boolean mayHaveCompleted;

    UploadLostException(String key, boolean mayHaveCompleted) {
      super("The multipart upload of " + key + " no longer exists", false);
      this.mayHaveCompleted = mayHaveCompleted;
    }
  }
}
