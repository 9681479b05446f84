package io.tablelog.parquet.format;

import static com.google.common.base.Preconditions.checkArgument;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdInputStream;
import io.airlift.compress.Decompressor;
import io.airlift.compress.lz4.Lz4Decompressor;
import io.airlift.compress.lz4.Lz4HadoopStreams;
import io.airlift.compress.snappy.SnappyDecompressor;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Deque;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.zip.GZIPInputStream;
import org.apache.parquet.format.CompressionCodec;
import org.brotli.dec.BrotliInputStream;

/** Compresses and decompresses pages. The codecs of parquet-java would require Hadoop. */
public final class PageCodecs {
  /** See journal/decisions/parquet-writer.md for the sizes and times of other levels. */
  private static final int ZSTD_LEVEL = 1;

  // Creating a context costs more than a small page. Thread-local ones would leak native memory.
  private static final Deque<ZstdCompressCtx> COMPRESSORS = new ConcurrentLinkedDeque<>();
  private static final Deque<ZstdDecompressCtx> DECOMPRESSORS = new ConcurrentLinkedDeque<>();

  private PageCodecs() {}

  /** Compresses the first {@code length} bytes of {@code page} with Zstandard. */
  public static byte[] compressPage(byte[] page, int length) {
    ZstdCompressCtx context = COMPRESSORS.poll();
    if (context == null) {
      context = new ZstdCompressCtx().setLevel(ZSTD_LEVEL);
    }
    try {
      byte[] output = new byte[Math.toIntExact(Zstd.compressBound(length))];
      return Arrays.copyOf(
          output, context.compressByteArray(output, 0, output.length, page, 0, length));
    } finally {
      COMPRESSORS.push(context);
    }
  }

  /** Decompresses {@code input} from {@code offset} on, to exactly {@code length} bytes. */
  static void decompressPage(
      CompressionCodec codec, byte[] input, int offset, byte[] output, int length)
      throws IOException {
    int inputLength = input.length - offset;
    InputStream stream = new ByteArrayInputStream(input, offset, inputLength);
    int actualLength =
        switch (codec) {
          case UNCOMPRESSED -> readStream(stream, output, length);
          case SNAPPY ->
              new SnappyDecompressor().decompress(input, offset, inputLength, output, 0, length);
          case LZ4_RAW ->
              new Lz4Decompressor().decompress(input, offset, inputLength, output, 0, length);
          case ZSTD -> decompressZstd(input, offset, output, length);
          case GZIP -> readStream(new GZIPInputStream(stream), output, length);
          case LZ4 -> readStream(new Lz4HadoopStreams().createInputStream(stream), output, length);
          case BROTLI -> readStream(new BrotliInputStream(stream), output, length);
          case LZO ->
              throw new IllegalArgumentException(
                  "values compressed with %s cannot be checked; write the file with another codec"
                      .formatted(codec));
        };
    checkArgument(actualLength == length, "a page has %s bytes, expected %s", actualLength, length);
  }

  /** Like {@link #decompressPage}, without holding the decompressed page in the heap. */
  static InputStream openPage(CompressionCodec codec, byte[] input, int offset, int length)
      throws IOException {
    InputStream stream = new ByteArrayInputStream(input, offset, input.length - offset);
    return switch (codec) {
      case UNCOMPRESSED -> stream;
      case ZSTD -> new ZstdInputStream(stream);
      case GZIP -> new GZIPInputStream(stream);
      case LZ4 -> new Lz4HadoopStreams().createInputStream(stream);
      case BROTLI -> new BrotliInputStream(stream);
      case SNAPPY -> decompressToFile(new SnappyDecompressor(), input, offset, length);
      case LZ4_RAW -> decompressToFile(new Lz4Decompressor(), input, offset, length);
      case LZO -> throw new IllegalArgumentException("values compressed with LZO cannot be read");
    };
  }

  /** Linux unlinks the file at once. */
  static FileChannel createTemporaryFile() throws IOException {
    return FileChannel.open(
        Files.createTempFile("tablelog-page-", null),
        StandardOpenOption.READ,
        StandardOpenOption.WRITE,
        StandardOpenOption.DELETE_ON_CLOSE);
  }

  /** The libraries of Snappy and LZ4 decompress only whole pages. */
  private static InputStream decompressToFile(
      Decompressor decompressor, byte[] input, int offset, int length) throws IOException {
    FileChannel file = createTemporaryFile();
    try {
      ByteBuffer output = file.map(FileChannel.MapMode.READ_WRITE, 0, length);
      decompressor.decompress(ByteBuffer.wrap(input, offset, input.length - offset), output);
      checkArgument(
          !output.hasRemaining(), "a page has %s bytes, expected %s", output.position(), length);
      return Channels.newInputStream(file);
    } catch (IOException | RuntimeException e) {
      file.close();
      throw e;
    }
  }

  private static int decompressZstd(byte[] input, int offset, byte[] output, int length) {
    ZstdDecompressCtx context =
        Objects.requireNonNullElseGet(DECOMPRESSORS.poll(), ZstdDecompressCtx::new);
    try {
      return context.decompressByteArray(output, 0, length, input, offset, input.length - offset);
    } finally {
      DECOMPRESSORS.push(context);
    }
  }

  private static int readStream(InputStream stream, byte[] output, int length) throws IOException {
    try (stream) {
      return stream.readNBytes(output, 0, length);
    }
  }
}
