package io.tablelog.data.input;

import io.tablelog.data.engine.Session;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;

/** Prepares text files for DuckDB, which reads UTF-8 without a byte-order mark. */
final class TextFiles {
  private TextFiles() {}

  /** Returns {@code path}, or a converted copy if it has a byte-order mark or an encoding. */
  static Path convertToUtf8(Session session, Path path, String encoding) {
    try (BOMInputStream input =
        BOMInputStream.builder()
            .setPath(path)
            .setByteOrderMarks(ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
            .get()) {
      String charset = input.hasBOM() ? input.getBOMCharsetName() : encoding;
      if (charset.isEmpty()) {
        return path;
      }
      Path copy = session.createDirectory().resolve("utf8");
      try (Writer output = Files.newBufferedWriter(copy)) {
        new InputStreamReader(input, Charset.forName(charset).newDecoder()).transferTo(output);
      } catch (CharacterCodingException e) {
        throw new IllegalArgumentException(path + " is not valid " + charset, e);
      }
      return copy;
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot read " + path + ": " + e, e);
    }
  }
}
