package io.tablelog.parquet.write;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tablelog.client.internal.support.ScratchDirectory;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.Partition;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.StatisticsPolicy;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.parquet.batch.ColumnLoop;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.parquet.format.ParquetFooter;
import io.tablelog.parquet.write.ChunkEncoder.WrittenChunk;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.ColumnOrder;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.TypeDefinedOrder;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;

/**
 * Encodes one Parquet file, with Zstandard, page checksums and page indexes. Not thread-safe. It
 * throws {@link IllegalArgumentException} for a value that {@link ValueRules} or the schema
 * forbids.
 */
public final class FileEncoder {
  private static final byte[] MAGIC = {'P', 'A', 'R', '1'};

  /** parquet-java ignores some statistics unless the writer's name has this form. */
  private static final String CREATED_BY = "tablelog version 1.0.0 (build 1)";

  /** Row groups are the unit by which engines split a file among threads. */
  private static final int MAX_GROUP_ROW_COUNT = 1_000_000;

  private static final long MAX_GROUP_BYTE_COUNT = 64 << 20;

  /** The approximate size in memory of an empty chunk's encoder, or of a chunk's metadata. */
  private static final int CHUNK_OVERHEAD_BYTE_COUNT = 1024;

  private final FileSchema schema;
  private final FileContent content;
  private final List<ColumnEncoder> columns = new ArrayList<>();
  private final List<RowGroup> rowGroups = new ArrayList<>();
  private final List<WrittenChunk> writtenChunks = new ArrayList<>();
  private long rowCount;
  private int groupRowCount;
  private long encodedByteCount;
  private long bufferedByteCount;

  /**
   * Creates an encoder. Only a large file needs {@code directory}, which must be in a {@link
   * ScratchDirectory}.
   */
  public FileEncoder(FileSchema schema, Supplier<Path> directory) {
    this.schema = schema;
    this.content = new FileContent(directory);
    content.appendBytes(MAGIC);
  }

  /** Writes the rows of {@code batch}, whose first columns are those of the schema. */
  public void writeBatch(RowBatch batch) throws IOException {
    writeRows(batch, null, 0, batch.getRowCount(), ColumnLoop.SEQUENTIAL);
  }

  /** Completes the file in the temporary directory. */
  public Path finishLocalFile() throws IOException {
    writeFooter();
    return content.spillBytes();
  }

  /** Completes the file, and returns its bytes. */
  public byte[] finishBytes() throws IOException {
    return writeFooter().readBytes();
  }

  /** Writes the rows at {@code indexes[start, end)}, or at {@code [start, end)} without indexes. */
  void writeRows(RowBatch batch, int @Nullable [] indexes, int start, int end, ColumnLoop loop)
      throws IOException {
    if (columns.isEmpty()) {
      Iterator<FileSchema.Leaf> leaves = schema.getLeaves().iterator();
      schema.getColumns().forEach(field -> columns.add(new ColumnEncoder(field, leaves)));
    }
    loop.forEachColumn(
        columns.size(),
        index -> columns.get(index).writeValues(batch.getColumn(index), indexes, start, end));
    rowCount += end - start;
    groupRowCount += end - start;
    measureRowGroup();
    if (groupRowCount >= MAX_GROUP_ROW_COUNT || encodedByteCount >= MAX_GROUP_BYTE_COUNT) {
      spillRowGroup();
    }
  }

  /** Does most of the work of finishing a small file, with {@code loop}. */
  void finishPages(ColumnLoop loop) throws IOException {
    loop.forEachColumn(columns.size(), index -> columns.get(index).finishPages());
  }

  public long getRowCount() {
    return rowCount;
  }

  /** Returns the size of the file so far, without the pages that are not encoded yet. */
  long getByteCount() {
    return content.getByteCount() + encodedByteCount;
  }

  /** Returns the memory that {@link #spillRowGroup} releases. */
  public long getBufferedByteCount() {
    return bufferedByteCount;
  }

  /** Returns the memory that only finishing the file releases. */
  long getMetadataByteCount() {
    return (long) CHUNK_OVERHEAD_BYTE_COUNT * (schema.getLeaves().size() + writtenChunks.size());
  }

  /** Ends the current row group, and moves it to the temporary file. */
  public void spillRowGroup() throws IOException {
    finishRowGroup();
    content.spillBytes();
  }

  /** Completes the file, and returns its content. */
  @CanIgnoreReturnValue
  FileContent writeFooter() throws IOException {
    finishRowGroup();
    ByteArrayOutputStream tail = new ByteArrayOutputStream();
    writePageIndexes(tail);
    content.appendBytes(tail.toByteArray());
    content.appendBytes(
        ParquetFooter.encodeFooter(
            new FileMetaData(1, schema.getElements(), rowCount, rowGroups)
                .setCreated_by(CREATED_BY)
                .setColumn_orders(
                    Collections.nCopies(
                        schema.getLeaves().size(),
                        ColumnOrder.TYPE_ORDER(new TypeDefinedOrder())))));
    return content;
  }

  /** Describes the completed file, with the statistics that {@link StatisticsPolicy} selects. */
  DataFile describeFile(TableDefinition definition, String path, Partition partition) {
    DataFile.Builder file =
        DataFile.builder()
            .setPath(path)
            .setPartition(partition)
            .setByteCount(content.getByteCount())
            .setRowCount(rowCount);
    Set<Integer> fieldIds = StatisticsPolicy.listFieldIds(definition);
    List<FileSchema.Leaf> leaves = schema.getLeaves();
    for (int leafIndex = 0; leafIndex < leaves.size(); leafIndex++) {
      Field field = leaves.get(leafIndex).field();
      if (fieldIds.contains(field.id())) {
        ValueStatistics statistics = ValueStatistics.EMPTY;
        for (int index = leafIndex; index < writtenChunks.size(); index += leaves.size()) {
          statistics = statistics.mergeWith(writtenChunks.get(index).statistics());
        }
        file.addStatistics(statistics.toColumnStatistics(field));
      }
    }
    return file.build();
  }

  private void measureRowGroup() {
    encodedByteCount = 0;
    bufferedByteCount = 0;
    for (ColumnEncoder column : columns) {
      for (ChunkEncoder chunk : column.getChunks()) {
        encodedByteCount += chunk.getEncodedByteCount();
        bufferedByteCount += chunk.getBufferedByteCount();
      }
    }
  }

  private void finishRowGroup() throws IOException {
    if (groupRowCount == 0) {
      return;
    }
    RowGroup group =
        new RowGroup(new ArrayList<>(), 0, groupRowCount).setFile_offset(content.getByteCount());
    for (ColumnEncoder column : columns) {
      for (WrittenChunk chunk : column.writeChunks(content)) {
        ColumnMetaData metadata = chunk.metadata().getMeta_data();
        group.setTotal_byte_size(
            group.getTotal_byte_size() + metadata.getTotal_uncompressed_size());
        group.addToColumns(chunk.metadata());
        writtenChunks.add(chunk);
      }
    }
    rowGroups.add(group.setTotal_compressed_size(content.getByteCount() - group.getFile_offset()));
    columns.clear();
    groupRowCount = 0;
    measureRowGroup();
  }

  /**
   * Writes the offset indexes last, so that the request for the footer usually returns them too.
   */
  private void writePageIndexes(ByteArrayOutputStream tail) throws IOException {
    for (WrittenChunk chunk : writtenChunks) {
      if (chunk.columnIndex() != null) {
        int start = tail.size();
        Util.writeColumnIndex(chunk.columnIndex(), tail);
        chunk
            .metadata()
            .setColumn_index_offset(content.getByteCount() + start)
            .setColumn_index_length(tail.size() - start);
      }
    }
    for (WrittenChunk chunk : writtenChunks) {
      int start = tail.size();
      Util.writeOffsetIndex(chunk.offsetIndex(), tail);
      chunk
          .metadata()
          .setOffset_index_offset(content.getByteCount() + start)
          .setOffset_index_length(tail.size() - start);
    }
  }
}
