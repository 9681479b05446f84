package io.tablelog.parquet.write;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import com.google.common.io.ByteStreams;
import io.tablelog.client.internal.support.ScratchDirectory;
import io.tablelog.core.file.Partition;
import io.tablelog.core.schema.Field;
import io.tablelog.parquet.batch.BatchCodec;
import io.tablelog.parquet.batch.RowBatch;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Rows that are not encoded yet, by partition: first in memory, and then in one temporary file.
 * Encoding them as they arrive would give each of thousands of partitions many tiny row groups.
 */
final class DeferredRows implements Closeable {
  private static final int MAX_BATCH_BYTE_COUNT = 1 << 20;

  /** The approximate size in memory of an empty vector, or of a {@link Segment}. */
  private static final int OBJECT_BYTE_COUNT = 96;

  private final List<Field> columns;
  private final ScratchDirectory scratch;
  private final Map<Partition, PartitionRows> partitions = new LinkedHashMap<>();
  private @Nullable FileChannel spillFile;
  private long bufferedByteCount;
  private long spilledByteCount;
  private long segmentCount;

  private record Segment(long offset, int byteCount) {}

  private static final class PartitionRows {
    private final List<Segment> segments = new ArrayList<>();
    private @Nullable RowBatch buffer;
    private long bufferByteCount;
  }

  DeferredRows(List<Field> columns, ScratchDirectory scratch) {
    this.columns = columns;
    this.scratch = scratch;
  }

  List<Partition> listPartitions() {
    return List.copyOf(partitions.keySet());
  }

  /** Returns the memory that {@link #spillRows} releases. */
  long getBufferedByteCount() {
    return bufferedByteCount;
  }

  /** Returns the memory that locates the spilled rows, which only {@link #close} releases. */
  long getIndexByteCount() {
    return segmentCount * OBJECT_BYTE_COUNT;
  }

  long getSpilledByteCount() {
    return spilledByteCount;
  }

  /** Copies the rows at {@code indexes[start, end)}, or at {@code [start, end)} without indexes. */
  void addRows(Partition partition, RowBatch batch, int @Nullable [] indexes, int start, int end) {
    PartitionRows rows = partitions.computeIfAbsent(partition, unused -> new PartitionRows());
    if (rows.buffer == null) {
      rows.buffer = new RowBatch(columns);
      rows.bufferByteCount = 0;
      bufferedByteCount += (long) OBJECT_BYTE_COUNT * columns.size();
    }
    if (indexes == null) {
      rows.buffer.appendRange(batch, start, end);
    } else {
      rows.buffer.appendSelection(batch, indexes, start, end);
    }
    long byteCount = rows.buffer.getByteCount();
    bufferedByteCount += byteCount - rows.bufferByteCount;
    rows.bufferByteCount = byteCount;
  }

  /** Moves all buffered rows to the temporary file. */
  void spillRows() throws IOException {
    if (spillFile == null) {
      spillFile =
          FileChannel.open(
              Files.createTempFile(scratch.getPath(), null, null), READ, WRITE, DELETE_ON_CLOSE);
    }
    BatchCodec codec = new BatchCodec();
    for (PartitionRows rows : partitions.values()) {
      if (rows.buffer != null) {
        ByteBuffer bytes = codec.encodeRows(rows.buffer);
        rows.segments.add(new Segment(spilledByteCount, bytes.remaining()));
        rows.buffer = null;
        segmentCount++;
        while (bytes.hasRemaining()) {
          spilledByteCount += spillFile.write(bytes, spilledByteCount);
        }
      }
    }
    bufferedByteCount = 0;
  }

  /** Removes any rows of {@code partition}, and passes them to {@code sink} in their order. */
  void drainRows(Partition partition, PartitionSplitter.RowSink<IOException> sink)
      throws IOException {
    PartitionRows rows = partitions.remove(partition);
    if (rows == null) {
      return;
    }
    RowBatch batch = new RowBatch(columns);
    for (Segment segment : rows.segments) {
      byte[] bytes = new byte[segment.byteCount()];
      ByteStreams.readFully(
          Channels.newInputStream(requireNonNull(spillFile).position(segment.offset())), bytes);
      BatchCodec.decodeRows(ByteBuffer.wrap(bytes), batch);
      if (batch.getByteCount() >= MAX_BATCH_BYTE_COUNT) {
        sink.writeRows(partition, batch, null, 0, batch.getRowCount());
        batch.clearRows();
      }
    }
    if (rows.buffer != null) {
      bufferedByteCount -= rows.bufferByteCount;
      batch.appendRange(rows.buffer, 0, rows.buffer.getRowCount());
    }
    sink.writeRows(partition, batch, null, 0, batch.getRowCount());
  }

  /** Discards the remaining rows and the temporary file. The object stays usable. */
  @Override
  public void close() throws IOException {
    partitions.clear();
    bufferedByteCount = 0;
    spilledByteCount = 0;
    segmentCount = 0;
    if (spillFile != null) {
      spillFile.close();
      spillFile = null;
    }
  }
}
