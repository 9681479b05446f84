package io.tablelog.migration;

import com.github.luben.zstd.ZstdInputStream;
import com.github.luben.zstd.ZstdOutputStream;
import io.tablelog.client.internal.support.ScratchDirectory;
import io.tablelog.core.file.DataFile;
import io.tablelog.migration.source.SourceFile;
import io.tablelog.parquet.deletion.DeletionVectorCodec;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Holds source files in a local file, so that all are checked before any is committed. Adding is
 * thread-safe.
 */
final class FileSpool implements AutoCloseable {
  private static final int BUFFER_BYTE_COUNT = 1 << 20;

  private final ScratchDirectory directory =
      new ScratchDirectory(Path.of(System.getProperty("java.io.tmpdir")));
  private final Path path = directory.getPath().resolve("files");
  private final DataOutputStream output;
  private @Nullable DataInputStream input;
  private long remainingCount;

  FileSpool() {
    try {
      output =
          new DataOutputStream(
              new BufferedOutputStream(
                  new ZstdOutputStream(Files.newOutputStream(path), 1), BUFFER_BYTE_COUNT));
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot create " + path + ": " + e.getMessage(), e);
    }
  }

  void addFile(SourceFile file) {
    byte[] description = file.file().toBytes();
    byte[] vector =
        file.deletedPositions().isEmpty()
            ? new byte[0]
            : DeletionVectorCodec.encodeBlob(file.deletedPositions());
    synchronized (this) {
      try {
        for (byte[] bytes : List.of(description, vector)) {
          output.writeInt(bytes.length);
          output.write(bytes);
        }
      } catch (IOException e) {
        throw new UncheckedIOException("Cannot write " + path + ": " + e.getMessage(), e);
      }
      remainingCount++;
    }
  }

  synchronized long getRemainingCount() {
    return remainingCount;
  }

  /**
   * Removes and returns files of about {@code maxByteCount} encoded bytes. No file can be added
   * afterwards.
   */
  synchronized List<SourceFile> takeFiles(long maxByteCount) {
    List<SourceFile> files = new ArrayList<>();
    try {
      if (input == null) {
        output.close();
        input =
            new DataInputStream(
                new BufferedInputStream(
                    new ZstdInputStream(Files.newInputStream(path)), BUFFER_BYTE_COUNT));
      }
      for (long byteCount = 0; byteCount < maxByteCount && remainingCount > 0; remainingCount--) {
        byte[] description = input.readNBytes(input.readInt());
        byte[] vector = input.readNBytes(input.readInt());
        files.add(
            new SourceFile(
                DataFile.fromBytes(description),
                vector.length == 0
                    ? new RoaringBitmap()
                    : DeletionVectorCodec.decodeBlob(ByteBuffer.wrap(vector))));
        byteCount += description.length + vector.length;
      }
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot read " + path + ": " + e.getMessage(), e);
    }
    return files;
  }

  @Override
  public synchronized void close() {
    try (directory) {
      (input == null ? output : input).close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
