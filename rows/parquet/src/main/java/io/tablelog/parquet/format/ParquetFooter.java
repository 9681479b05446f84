package io.tablelog.parquet.format;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.core.file.ColumnStatistics;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.StatisticsPolicy;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.parquet.store.ByteRange;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.parquet.store.RangeReader;
import io.tablelog.storage.ObjectStore;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnIndex;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Util;

/** The metadata at the end of a Parquet file. Reading it needs neither Hadoop nor a codec. */
public final class ParquetFooter {
  private static final int TRAILER_BYTE_COUNT = 8;
  private static final int MAGIC = 0x31524150;
  private static final int FIRST_READ_BYTE_COUNT = 64 * 1024;

  private final FileMetaData metadata;
  private final ParquetField root;
  private final WriterProfile writer;
  private final long byteCount;

  private ParquetFooter(FileMetaData metadata, long byteCount) {
    this.metadata = metadata;
    this.root = ParquetField.parseSchema(metadata.getSchema());
    this.writer = new WriterProfile(metadata);
    this.byteCount = byteCount;
  }

  /**
   * Reads the footer of a local file.
   *
   * @throws IllegalArgumentException if the file is not Parquet
   */
  public static ParquetFooter readFile(Path path) {
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "r")) {
      long byteCount = file.length();
      ByteBuffer trailer = readTail(file, (int) Math.min(byteCount, TRAILER_BYTE_COUNT));
      return parseTail(
          path.toString(),
          readTail(file, getTailLength(path.toString(), trailer, byteCount)),
          byteCount);
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot read " + path + ": " + e.getMessage(), e);
    }
  }

  /** Reads the footer of an object of {@code byteCount} bytes, usually with one request. */
  public static CompletableFuture<ParquetFooter> readObject(
      ObjectStore store, String key, long byteCount) {
    return readObject(new RangeReader(new FileStores.StoredFile(store, key)), byteCount);
  }

  /** Like {@link #readObject(ObjectStore, String, long)}, without a request for cached bytes. */
  public static CompletableFuture<ParquetFooter> readObject(RangeReader object, long byteCount) {
    String location = object.getLocation();
    return object
        .readRange(new ByteRange(Math.max(0, byteCount - FIRST_READ_BYTE_COUNT), byteCount))
        .thenCompose(
            tail -> {
              int length = getTailLength(location, tail, byteCount);
              return length <= tail.limit()
                  ? CompletableFuture.completedFuture(tail)
                  : object.readRange(new ByteRange(byteCount - length, byteCount));
            })
        .thenApply(tail -> parseTail(location, tail, byteCount));
  }

  private static ByteBuffer readTail(RandomAccessFile file, int length) throws IOException {
    byte[] tail = new byte[length];
    file.seek(file.length() - length);
    file.readFully(tail);
    return ByteBuffer.wrap(tail);
  }

  private static int getTailLength(String location, ByteBuffer tail, long byteCount) {
    ByteBuffer buffer = tail.order(ByteOrder.LITTLE_ENDIAN);
    checkArgument(
        tail.limit() >= TRAILER_BYTE_COUNT && buffer.getInt(tail.limit() - 4) == MAGIC,
        "%s is not a Parquet file, or is truncated or encrypted: it does not end with PAR1",
        location);
    int length = buffer.getInt(tail.limit() - TRAILER_BYTE_COUNT) + TRAILER_BYTE_COUNT;
    checkArgument(
        length > TRAILER_BYTE_COUNT && length < byteCount,
        "%s has an invalid footer length",
        location);
    return length;
  }

  private static ParquetFooter parseTail(String location, ByteBuffer tail, long byteCount) {
    int length = getTailLength(location, tail, byteCount);
    try {
      InputStream input =
          new ByteArrayInputStream(
              tail.array(),
              tail.arrayOffset() + tail.limit() - length,
              length - TRAILER_BYTE_COUNT);
      return new ParquetFooter(Util.readFileMetaData(input), byteCount);
    } catch (IOException | RuntimeException e) {
      throw new IllegalArgumentException(
          location + " has an invalid Parquet footer: " + e.getMessage(), e);
    }
  }

  /** Returns the struct whose children are the columns. */
  public ParquetField getRoot() {
    return root;
  }

  public long getByteCount() {
    return byteCount;
  }

  public long getRowCount() {
    return metadata.getRow_groups().stream().mapToLong(RowGroup::getNum_rows).sum();
  }

  /** Throws {@link IllegalArgumentException} unless this footer has the rows of {@code file}. */
  public void checkRowCount(DataFile file) {
    checkArgument(
        getRowCount() == file.getPhysicalRowCount(),
        "it has %s rows, but was committed with %s",
        getRowCount(),
        file.getPhysicalRowCount());
  }

  /** Returns the footer that the file would have with only {@code rowGroups}. */
  public ParquetFooter withRowGroups(List<RowGroup> rowGroups) {
    long rowCount = rowGroups.stream().mapToLong(RowGroup::getNum_rows).sum();
    FileMetaData selected =
        new FileMetaData(metadata.getVersion(), metadata.getSchema(), rowCount, rowGroups)
            .setCreated_by(metadata.getCreated_by())
            .setKey_value_metadata(metadata.getKey_value_metadata());
    // An order that this version of Parquet does not know cannot be encoded again.
    if (metadata.isSetColumn_orders()
        && metadata.getColumn_orders().stream().allMatch(order -> order.isSet())) {
      selected.setColumn_orders(metadata.getColumn_orders());
    }
    return new ParquetFooter(selected, byteCount);
  }

  /** Returns a copy of {@code group} without references to Bloom filters and page indexes. */
  public static RowGroup removeIndexOffsets(RowGroup group) {
    RowGroup copy = group.deepCopy();
    for (ColumnChunk chunk : copy.getColumns()) {
      chunk.unsetColumn_index_offset();
      chunk.unsetColumn_index_length();
      chunk.unsetOffset_index_offset();
      chunk.unsetOffset_index_length();
      chunk.getMeta_data().unsetBloom_filter_offset();
      chunk.getMeta_data().unsetBloom_filter_length();
    }
    return copy;
  }

  /** Returns the byte ranges of the chunks of the top-level columns at {@code columnIndexes}. */
  public List<ByteRange> listChunkRanges(Set<Integer> columnIndexes) {
    return LeafColumn.listLeaves(metadata.getSchema()).stream()
        .filter(leaf -> columnIndexes.contains(leaf.columnIndex()))
        .flatMap(leaf -> metadata.getRow_groups().stream().map(leaf::getChunkMetadata))
        .map(FileRanges::getChunkRange)
        .toList();
  }

  /** Returns the end of a file: {@code metadata}, its length and the magic number. */
  public static byte[] encodeFooter(FileMetaData metadata) throws IOException {
    ByteArrayOutputStream footer = new ByteArrayOutputStream();
    Util.writeFileMetaData(metadata, footer);
    footer.writeBytes(
        ByteBuffer.allocate(TRAILER_BYTE_COUNT)
            .order(ByteOrder.LITTLE_ENDIAN)
            .putInt(footer.size())
            .putInt(MAGIC)
            .array());
    return footer.toByteArray();
  }

  public WriterProfile getWriter() {
    return writer;
  }

  /** Returns the decoded footer, which the caller must not modify. */
  public FileMetaData getMetadata() {
    return metadata;
  }

  /**
   * Returns the indexes of the top-level columns whose bounds DuckDB must not use. Old writers
   * compared strings and decimals as signed bytes, floating-point bounds omit NaN, and DuckDB
   * misapplies the string bounds in page headers.
   */
  public Set<Integer> findColumnsWithMisleadingBounds() {
    return LeafColumn.listLeaves(metadata.getSchema()).stream()
        .filter(leaf -> new FooterStatistics(metadata, writer, leaf.field()).hasMisleadingBounds())
        .map(LeafColumn::columnIndex)
        .collect(Collectors.toUnmodifiableSet());
  }

  /** Returns the exact counts and untruncated bounds that the footer has for a scalar column. */
  public ColumnStatistics computeStatistics(ParquetField column, int fieldId) {
    return new FooterStatistics(metadata, writer, column).computeStatistics(fieldId);
  }

  /** Returns the statistics of each page of a scalar column's chunk. */
  public List<ColumnStatistics> computePageStatistics(
      ParquetField column, int fieldId, ColumnIndex pages) {
    FooterStatistics decoder = new FooterStatistics(metadata, writer, column);
    return IntStream.range(0, pages.getNull_pagesSize())
        .mapToObj(index -> decoder.decodePageStatistics(fieldId, pages, index))
        .toList();
  }

  /**
   * Describes a file that has field ids: its size, its row count and the statistics that {@link
   * StatisticsPolicy} selects. The caller sets the path and the partition.
   */
  public DataFile.Builder describeFile(TableDefinition definition) {
    return describeFile(definition, true);
  }

  /** Describes a file whose columns match by id if {@code hasFieldIds}, and otherwise by name. */
  public DataFile.Builder describeFile(TableDefinition definition, boolean hasFieldIds) {
    DataFile.Builder builder =
        DataFile.builder()
            .setByteCount(byteCount)
            .setRowCount(getRowCount())
            .setHasFieldIds(hasFieldIds);
    Set<Integer> fieldIds = StatisticsPolicy.listFieldIds(definition);
    for (Field field : definition.getSchema().getFields()) {
      if (fieldIds.contains(field.id())) {
        root.findChild(field, definition, hasFieldIds)
            .map(
                column ->
                    Bounds.truncateBounds(computeStatistics(column, field.id()), field.type()))
            .ifPresent(builder::addStatistics);
      }
    }
    return builder;
  }
}
