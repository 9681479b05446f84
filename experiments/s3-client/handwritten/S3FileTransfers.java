package handwritten;

import static handwritten.Retries.retryOperation;

import io.tablelog.storage.ObjectNotFoundException;
import io.tablelog.storage.StorageException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import software.amazon.awssdk.http.SdkHttpMethod;

/** Blocking transfers between local files and objects. Each holds at most one part in memory. */
final class S3FileTransfers {
  private static final int MIN_PART_BYTES = 8 << 20;
  private static final int MAX_PART_COUNT = 10_000;
  private static final int MAX_UPLOAD_ATTEMPTS = 8;

  private final S3Transport transport;

  S3FileTransfers(S3Transport transport) {
    this.transport = transport;
  }

  void uploadFile(String key, Path source) {
    for (int attempt = 1; ; attempt++) {
      try {
        attemptUpload(key, source);
        return;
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
        sendWithRetries(new S3Request(SdkHttpMethod.PUT, key, input.readAllBytes()));
      } else {
        uploadMultipart(key, input, byteCount);
      }
    } catch (IOException e) {
      throw new StorageException("Cannot read the upload source " + source + ": " + e, false, e);
    }
  }

  void downloadFile(String key, Path target) {
    retryOperation(
        () -> {
          S3Response response =
              transport.sendRequest(
                  new S3Request(SdkHttpMethod.GET, key), body -> copyToFile(body, target));
          if (response.isKeyAbsent()) {
            throw new ObjectNotFoundException(key);
          }
          return response.requireSuccess();
        });
  }

  private static byte[] copyToFile(InputStream body, Path target) throws IOException {
    try (OutputStream output = Files.newOutputStream(target)) {
      body.transferTo(output);
    } catch (FileSystemException e) {
      throw new StorageException("Cannot write the download target " + target + ": " + e, false, e);
    }
    return new byte[0];
  }

  private void uploadMultipart(String key, InputStream input, long byteCount) throws IOException {
    S3Request start =
        new S3Request(SdkHttpMethod.POST, key, new byte[0]).addParameter("uploads", "");
    String uploadId =
        XmlDocuments.getChildText(
            retryOperation(
                () ->
                    XmlDocuments.parseResponse(
                        transport.sendRequest(start), "InitiateMultipartUploadResult")),
            "UploadId");
    try {
      int partBytes = (int) Math.max(MIN_PART_BYTES, byteCount / MAX_PART_COUNT + 1);
      List<Map<String, String>> parts = new ArrayList<>();
      for (long offset = 0; offset < byteCount; offset += partBytes) {
        String partNumber = Integer.toString(parts.size() + 1);
        S3Response response =
            sendWithRetries(
                new S3Request(SdkHttpMethod.PUT, key, input.readNBytes(partBytes))
                    .addParameter("partNumber", partNumber)
                    .addParameter("uploadId", uploadId));
        parts.add(Map.of("PartNumber", partNumber, "ETag", response.requireHeader("ETag")));
      }
      completeUpload(key, uploadId, parts);
    } catch (IOException | StorageException e) {
      try {
        transport.sendRequest(
            new S3Request(SdkHttpMethod.DELETE, key).addParameter("uploadId", uploadId));
      } catch (StorageException abortFailure) {
        e.addSuppressed(abortFailure);
      }
      throw e;
    }
  }

  private void completeUpload(String key, String uploadId, List<Map<String, String>> parts) {
    S3Request request =
        new S3Request(
                SdkHttpMethod.POST,
                key,
                XmlDocuments.writeItems("CompleteMultipartUpload", "Part", parts, Map.of()))
            .addParameter("uploadId", uploadId);
    retryOperation(
        () -> {
          S3Response response = transport.sendRequest(request);
          if (response.isUploadAbsent()) {
            // An attempt whose response was lost may have consumed the upload id.
            throw new UploadLostException(key);
          }
          return XmlDocuments.parseResponse(
              response.requireNoError(), "CompleteMultipartUploadResult");
        });
  }

  private S3Response sendWithRetries(S3Request request) {
    return retryOperation(() -> transport.sendRequest(request).requireNoError());
  }

  /** The upload id is no longer valid, so only a new upload can establish the object's content. */
  private static final class UploadLostException extends StorageException {
    private static final long serialVersionUID = 1L;

    UploadLostException(String key) {
      super("The multipart upload of " + key + " no longer exists", false);
    }
  }
}
