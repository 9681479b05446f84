package io.tablelog.simulator.s3;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.primitives.Longs;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import io.tablelog.simulator.object.BlobStore;
import io.tablelog.simulator.object.ContentWriter;
import io.tablelog.simulator.object.S3Error;
import io.tablelog.simulator.object.StoredObject;
import java.io.ByteArrayOutputStream;
import java.util.Base64;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decodes and verifies a request body. Object content is streamed to the store; XML is buffered.
 */
final class RequestBody {
  private static final long MAX_OBJECT_BYTES = 5L << 30;
  private static final long MAX_XML_BYTES = 8L << 20;

  private final S3Request request;
  private final Operation operation;
  private final @Nullable ContentWriter writer;
  private final ByteArrayOutputStream xml = new ByteArrayOutputStream();
  private final @Nullable AwsChunkedDecoder chunkedDecoder;
  private final Map<String, ChecksumAlgorithm.Calculation> checksums = new HashMap<>();
  private CompletableFuture<?> capacity = completedFuture(null);
  private long size;

  /** The verified body: {@code object} for an upload, and otherwise {@code xml}. */
  record Content(@Nullable StoredObject object, byte[] xml) {}

  RequestBody(S3Request request, Operation operation, BlobStore blobStore) {
    this.request = request;
    this.operation = operation;
    writer = operation.isUpload() ? blobStore.createWriter() : null;
    HttpHeaders headers = request.headers();
    checkSize(getDeclaredSize().orElse(0L));
    boolean isChunked = headers.get("x-amz-content-sha256", "").startsWith("STREAMING-");
    chunkedDecoder = isChunked ? new AwsChunkedDecoder() : null;
    for (ChecksumAlgorithm algorithm : ChecksumAlgorithm.values()) {
      String header = algorithm.getHeaderName();
      // A completion request's checksum header describes the object, not the XML.
      if (operation != Operation.COMPLETE_UPLOAD
          && (headers.contains(header) || headers.containsValue("x-amz-trailer", header, true))) {
        checksums.put(header, algorithm.startCalculation());
      }
    }
  }

  long getSize() {
    return size;
  }

  /** Consumes bytes from the wire; the returned future completes when there is room for more. */
  CompletableFuture<?> receiveBytes(ByteBuf bytes) {
    if (chunkedDecoder == null) {
      addContent(bytes);
    } else {
      chunkedDecoder.decodeBytes(bytes, this::addContent);
    }
    return capacity;
  }

  private void addContent(ByteBuf content) {
    byte[] bytes = ByteBufUtil.getBytes(content);
    size += bytes.length;
    checkSize(size);
    checksums.values().forEach(checksum -> checksum.input().accept(bytes));
    if (writer == null) {
      xml.writeBytes(bytes);
    } else {
      capacity = writer.appendBytes(bytes);
    }
  }

  /**
   * Verifies length and checksums. The content of an upload is durable when the future completes.
   */
  CompletableFuture<Content> finishContent() {
    HttpHeaders trailers =
        chunkedDecoder == null ? EmptyHttpHeaders.INSTANCE : chunkedDecoder.getTrailers();
    if (size != getDeclaredSize().orElse(size)) {
      throw S3Error.INCOMPLETE_BODY.createException(
          "The body has %d bytes; expected %d".formatted(size, getDeclaredSize().orElse(size)));
    }
    Map<String, String> storedHeaders =
        writer == null ? new HashMap<>() : request.getStoredHeaders();
    checksums.forEach(
        (header, checksum) -> {
          String actual = Base64.getEncoder().encodeToString(checksum.result().get());
          checkDigest(header, request.headers().get(header, trailers.get(header, "")), actual);
          storedHeaders.put(header, actual);
        });
    if (writer == null) {
      checkMd5(() -> ContentWriter.createMd5().digest(xml.toByteArray()));
      return completedFuture(new Content(null, xml.toByteArray()));
    }
    return writer
        .finishObject(storedHeaders, operation == Operation.PUT_OBJECT)
        .thenApply(
            object -> {
              checkMd5(() -> HexFormat.of().parseHex(object.etag()));
              return new Content(object, new byte[0]);
            });
  }

  void releaseBuffers() {
    if (chunkedDecoder != null) {
      chunkedDecoder.releaseBuffers();
    }
  }

  /** Frees the stored content of a request that will not be executed. */
  void discardContent() {
    if (writer != null) {
      writer.discardContent();
    }
  }

  private Optional<Long> getDeclaredSize() {
    HttpHeaders headers = request.headers();
    return Optional.ofNullable(
        Longs.tryParse(
            headers.get("x-amz-decoded-content-length", headers.get("Content-Length", ""))));
  }

  private void checkSize(long byteCount) {
    long limit = operation.isUpload() ? MAX_OBJECT_BYTES : MAX_XML_BYTES;
    if (byteCount > limit) {
      throw S3Error.ENTITY_TOO_LARGE.createException(
          "The body has %d bytes or more; the limit is %d".formatted(byteCount, limit));
    }
  }

  private void checkMd5(Supplier<byte[]> actual) {
    String expected = request.headers().get("Content-MD5");
    if (expected != null && !expected.matches("[A-Za-z0-9+/]{22}==")) {
      throw S3Error.INVALID_DIGEST.createException("Content-MD5 is not a Base64 MD5 digest");
    } else if (expected != null) {
      checkDigest("Content-MD5", expected, Base64.getEncoder().encodeToString(actual.get()));
    }
  }

  private static void checkDigest(String header, String expected, String actual) {
    if (!expected.equals(actual)) {
      throw S3Error.BAD_DIGEST.createException(
          "%s is '%s', but the body has '%s'".formatted(header, expected, actual));
    }
  }
}
