package io.tablelog.data.input;

import static com.google.common.base.Preconditions.checkArgument;

import com.github.luben.zstd.ZstdIOException;
import com.google.common.base.Ascii;
import com.google.common.io.MoreFiles;
import java.io.BufferedInputStream;
import java.io.BufferedReader;
import java.io.EOFException;
import java.io.FilterReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.UnaryOperator;
import java.util.zip.ZipException;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;
import org.apache.commons.io.input.ProxyInputStream;
import org.apache.commons.io.input.TaggedInputStream;

/** Decompresses and decodes text files as a stream. */
final class TextFiles {
  /** The limit on the characters of a JSON line or a CSV record. */
  static final int MAX_RECORD_LENGTH = 16 << 20;

  private static final int BUFFER_SIZE = 1 << 16;

  /** Reads a whole text. */
  @FunctionalInterface
  interface TextConsumer<T> {
    T consumeText(BufferedReader text) throws IOException;
  }

  private TextFiles() {}

  /** Returns the extension that precedes any for compression, in lower case. */
  static String getFormatExtension(Path path) {
    String name =
        Ascii.toLowerCase(String.valueOf(path.getFileName())).replaceFirst("\\.(gz|zst)$", "");
    return name.substring(name.lastIndexOf('.') + 1);
  }

  /**
   * Passes the file's text to {@code consumer}, and adds {@code path} to the message of any error.
   */
  static <T> T readText(Path path, String encoding, TextConsumer<T> consumer) {
    String extension = Ascii.toLowerCase(MoreFiles.getFileExtension(path));
    String charset = encoding.isEmpty() ? "UTF-8" : encoding;
    try (InputStream file = new BufferedInputStream(Files.newInputStream(path), BUFFER_SIZE);
        BOMInputStream bytes =
            BOMInputStream.builder()
                .setInputStream(decompressStream(file, extension))
                .setByteOrderMarks(
                    ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
                .get()) {
      charset = bytes.hasBOM() ? bytes.getBOMCharsetName() : charset;
      Reader text = new InputStreamReader(bytes, Charset.forName(charset).newDecoder());
      try {
        return consumer.consumeText(new BufferedReader(new LineLengthLimiter(text), BUFFER_SIZE));
      } catch (UncheckedIOException e) {
        throw e.getCause();
      }
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(path + ": " + e.getMessage(), e);
    } catch (CharacterCodingException e) {
      throw new IllegalArgumentException(
          "%s is not valid %s; specify its encoding, such as --encoding windows-1252"
              .formatted(path, charset),
          e);
    } catch (EOFException | ZipException | ZstdIOException e) {
      throw new IllegalArgumentException(
          "%s is truncated, or is not a valid .%s file: %s".formatted(path, extension, e), e);
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot read " + path + ": " + e, e);
    }
  }

  private static InputStream decompressStream(InputStream input, String extension)
      throws IOException {
    if (!extension.equals("gz") && !extension.equals("zst")) {
      return input;
    }
    if (input.available() == 0) {
      throw new EOFException("The file is empty");
    }
    return extension.equals("gz") ? decompressGzip(input) : new StrictZstdInputStream(input);
  }

  /**
   * Decompresses all members of {@code file}, and throws {@link ZipException} for invalid bytes.
   * The JDK's stream ends without an error at a damaged header of any member but the first.
   */
  static InputStream decompressGzip(InputStream file) throws IOException {
    TaggedInputStream tagged = new TaggedInputStream(file);
    UnaryOperator<IOException> translateFailure =
        failure ->
            tagged.isCauseOf(failure) || failure instanceof EOFException
                ? failure
                : new ZipException(failure.getMessage());
    try {
      return new ProxyInputStream(
          GzipCompressorInputStream.builder()
              .setInputStream(tagged)
              .setDecompressConcatenated(true)
              .get()) {
        @Override
        protected void handleIOException(IOException failure) throws IOException {
          throw translateFailure.apply(failure);
        }
      };
    } catch (IOException e) {
      throw translateFailure.apply(e);
    }
  }

  /** Keeps {@link BufferedReader#readLine} from holding a whole file that has no line breaks. */
  private static final class LineLengthLimiter extends FilterReader {
    private int lineLength;

    LineLengthLimiter(Reader text) {
      super(text);
    }

    @Override
    public int read(char[] buffer, int offset, int length) throws IOException {
      int count = in.read(buffer, offset, length);
      int end = offset + Math.max(0, count);
      int lineStart = end;
      while (lineStart > offset && buffer[lineStart - 1] != '\n' && buffer[lineStart - 1] != '\r') {
        lineStart--;
      }
      lineLength = (lineStart == offset ? lineLength : 0) + end - lineStart;
      checkArgument(
          lineLength <= MAX_RECORD_LENGTH, "a line has over %s characters", MAX_RECORD_LENGTH);
      return count;
    }
  }
}
