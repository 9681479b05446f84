package io.tablelog.data.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.common.primitives.Bytes;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.Random;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;

class TextFilesTest {
  @Test
  void detectsTruncatedGzipHeaderAtEachOffsetNearBufferBoundary() throws IOException {
    for (int length = (1 << 16) - 60; length < (1 << 16) + 10; length++) {
      byte[] content = new byte[length];
      new Random(length).nextBytes(content);
      ByteArrayOutputStream output = new ByteArrayOutputStream();
      try (GZIPOutputStream gzip = new GZIPOutputStream(output)) {
        gzip.write(content);
      }
      byte[] member = output.toByteArray();

      assertThat(decompressFile(member)).isEqualTo(content);
      assertThat(decompressFile(Bytes.concat(member, member))).hasSize(2 * length);
      assertThatIOException()
          .as("length=%s", length)
          .isThrownBy(() -> decompressFile(Bytes.concat(member, Arrays.copyOf(member, 5))));
    }
  }

  private static byte[] decompressFile(byte[] file) throws IOException {
    try (var input = TextFiles.decompressGzip(new ByteArrayInputStream(file))) {
      return input.readAllBytes();
    }
  }
}
