package io.tablelog.testing;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import com.github.luben.zstd.ZstdInputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Makes the content of a stored object searchable, without relying on its format. */
public final class ObjectText {
  private static final String ZSTD_MAGIC =
      toText(new byte[] {0x28, (byte) 0xb5, 0x2f, (byte) 0xfd});

  private ObjectText() {}

  /** Returns one character for each byte. */
  public static String toText(byte[] bytes) {
    return new String(bytes, ISO_8859_1);
  }

  /** Returns the text of {@code bytes}, and of each Zstandard frame that they contain. */
  public static String decodeObject(byte[] bytes) {
    String raw = toText(bytes);
    StringBuilder text = new StringBuilder(raw);
    for (int offset = raw.indexOf(ZSTD_MAGIC);
        offset >= 0;
        offset = raw.indexOf(ZSTD_MAGIC, offset + 1)) {
      text.append(decodeFrame(bytes, offset));
    }
    return text.toString();
  }

  /**
   * Returns the files under an unchanging {@code directory} whose decoded text has {@code value}.
   */
  public static List<Path> findFiles(Path directory, String value) throws IOException {
    List<Path> matches = new ArrayList<>();
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        if (decodeObject(Files.readAllBytes(file)).contains(value)) {
          matches.add(file);
        }
      }
    }
    return matches;
  }

  private static String decodeFrame(byte[] bytes, int offset) {
    try {
      int byteCount = (int) Zstd.findFrameCompressedSize(bytes, offset);
      try (InputStream frame =
          new ZstdInputStream(new ByteArrayInputStream(bytes, offset, byteCount))) {
        return toText(frame.readAllBytes());
      }
    } catch (IOException | ZstdException notAFrame) {
      return "";
    }
  }
}
