package io.tablelog.data.input;

import com.github.luben.zstd.ZstdIOException;
import com.github.luben.zstd.ZstdInputStream;
import com.google.common.base.CharMatcher;
import com.google.common.io.MoreFiles;
import io.tablelog.data.engine.Session;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.stream.Stream;
import java.util.zip.ZipException;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;

/**
 * Prepares text files for DuckDB, which reads UTF-8 without a byte-order mark. It would also
 * decompress, but takes a truncated Zstandard stream for a complete one.
 */
final class TextFiles {
  private TextFiles() {}

  /**
   * Returns {@code path}, or a plain copy if it is compressed, or has a byte-order mark or an
   * encoding.
   */
  static Path convertToUtf8(Session session, Path path, String encoding) {
    String extension = MoreFiles.getFileExtension(path).toLowerCase(Locale.ROOT);
    boolean compressed = extension.equals("gz") || extension.equals("zst");
    try (InputStream file = Files.newInputStream(path);
        BOMInputStream input =
            BOMInputStream.builder()
                .setInputStream(compressed ? decompressStream(file, extension) : file)
                .setByteOrderMarks(
                    ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
                .get()) {
      String charset = input.hasBOM() ? input.getBOMCharsetName() : encoding;
      if (charset.isEmpty() && !compressed) {
        return path;
      }
      Path copy = session.createDirectory().resolve("utf8");
      if (charset.isEmpty()) {
        Files.copy(input, copy);
        return copy;
      }
      try (Writer output = Files.newBufferedWriter(copy)) {
        new InputStreamReader(input, Charset.forName(charset).newDecoder()).transferTo(output);
      } catch (CharacterCodingException e) {
        throw new IllegalArgumentException(path + " is not valid " + charset, e);
      }
      return copy;
    } catch (EOFException | ZipException | ZstdIOException e) {
      throw new IllegalArgumentException(
          "%s is truncated, or is not a valid .%s file: %s".formatted(path, extension, e), e);
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot read " + path + ": " + e, e);
    }
  }

  /** Counts the consecutive empty lines that follow the first {@code skippedLineCount} lines. */
  static int countBlankLines(Path path, int skippedLineCount) {
    // Latin-1 decodes any bytes, which leaves it to DuckDB to locate invalid UTF-8.
    try (Stream<String> lines = Files.lines(path, StandardCharsets.ISO_8859_1)) {
      return (int) lines.skip(skippedLineCount).takeWhile(String::isEmpty).count();
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot read " + path + ": " + e, e);
    }
  }

  /** Returns whether the last non-empty line has at most {@code maxByteCount} bytes. */
  static boolean endsWithinLineLimit(Path path, int maxByteCount) {
    try (InputStream input = Files.newInputStream(path)) {
      input.skipNBytes(Math.max(0, Files.size(path) - 2L * maxByteCount));
      String tail =
          CharMatcher.anyOf("\r\n")
              .trimTrailingFrom(new String(input.readAllBytes(), StandardCharsets.ISO_8859_1));
      int lineStart = Math.max(tail.lastIndexOf('\n'), tail.lastIndexOf('\r')) + 1;
      return tail.length() - lineStart <= maxByteCount;
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot read " + path + ": " + e, e);
    }
  }

  private static InputStream decompressStream(InputStream input, String extension)
      throws IOException {
    if (input.available() == 0) {
      throw new EOFException("The file is empty");
    }
    return extension.equals("gz") ? new StrictGzipInputStream(input) : new ZstdInputStream(input);
  }
}
