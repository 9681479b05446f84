package io.tablelog.flink;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.parquet.batch.BatchCodec;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.parquet.store.Transfers;
import io.tablelog.sequencer.ChangeBatch;
import io.tablelog.sequencer.ChangeBatchBuilder;
import io.tablelog.storage.ObjectStore;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.flink.types.Row;
import org.apache.flink.types.RowKind;
import org.jspecify.annotations.Nullable;

/**
 * Uploads the output of a {@link ChangeRouter} as chunks, each of which is an encoded {@link
 * ChangeBatch}. A {@link DataFile} describes a chunk by its path, its number of changes and their
 * uncompressed size. It is never committed.
 */
final class ChangeWriter implements BatchWriter {
  private static final long CHUNK_BYTE_COUNT = 8 << 20;

  private final TableDefinition definition;
  private final List<Field> columns;
  private final int[] keyIndexes;

  /** The columns other than those of the key and the sequence column. */
  private final int[] valueIndexes;

  private final ObjectStore store;
  private final Supplier<String> allocatePath;
  private final Consumer<RowBatch> rowListener;
  private final RowBatch input;
  private final List<DataFile> chunks = new ArrayList<>();

  /**
   * By key. One deletes its key only if no after-image follows, so that an updated row keeps its
   * row id and its other columns.
   */
  private final Map<List<?>, @Nullable Object[]> beforeImages = new LinkedHashMap<>();

  private ChangeBatchBuilder builder;
  private CompletableFuture<Void> upload = CompletableFuture.completedFuture(null);

  ChangeWriter(
      TableDefinition definition,
      ObjectStore store,
      Supplier<String> allocatePath,
      Consumer<RowBatch> rowListener) {
    this.definition = definition;
    this.columns = definition.getSchema().getFields();
    this.keyIndexes = ChangeRouter.listKeyIndexes(definition);
    Set<Field> addressFields = new HashSet<>(definition.getKeyFields());
    definition
        .findPrimaryKey()
        .flatMap(key -> key.findSequenceField(definition.getSchema()))
        .ifPresent(addressFields::add);
    this.valueIndexes =
        IntStream.range(0, columns.size())
            .filter(index -> !addressFields.contains(columns.get(index)))
            .toArray();
    this.store = store;
    this.allocatePath = allocatePath;
    this.rowListener = rowListener;
    this.input = ChangeRouter.createBatch(definition);
    this.builder = ChangeBatch.builder(definition);
  }

  @Override
  public void writeRecord(Row record) {
    input.clearRows();
    BatchCodec.decodeRows(ByteBuffer.wrap(record.getFieldAs(1)), input);
    rowListener.accept(input);
    int columnCount = columns.size();
    for (int index = 0; index < input.getRowCount(); index++) {
      @Nullable Object[] change = input.getRow(index);
      addChange(
          RowKind.fromByteValue(((Integer) requireNonNull(change[columnCount])).byteValue()),
          Arrays.copyOf(change, columnCount),
          BitSet.valueOf((byte[]) requireNonNull(change[columnCount + 1])));
      uploadFullChunk();
    }
  }

  private void addChange(RowKind kind, @Nullable Object[] row, BitSet namedColumns) {
    if (kind == RowKind.UPDATE_BEFORE || !beforeImages.isEmpty()) {
      @Nullable Object[] beforeImage =
          kind == RowKind.UPDATE_BEFORE
              ? beforeImages.put(extractKey(row), retainAddress(row))
              : beforeImages.remove(extractKey(row));
      if (beforeImage != null && kind != RowKind.UPDATE_AFTER) {
        builder.addDelete(beforeImage);
      }
    }
    if (kind == RowKind.DELETE) {
      builder.addDelete(row);
    } else if (kind != RowKind.UPDATE_BEFORE) {
      checkRequiredColumns(namedColumns);
      builder.addUpsert(row, namedColumns);
    }
  }

  /** The table would refuse a new key only after its checkpoint, when no source can replay it. */
  private void checkRequiredColumns(BitSet namedColumns) {
    for (int index = namedColumns.nextClearBit(0);
        index < columns.size();
        index = namedColumns.nextClearBit(index + 1)) {
      checkArgument(
          columns.get(index).nullable(),
          "An upsert lacks the required field '%s'",
          columns.get(index));
    }
  }

  /** Discards the values that a delete does not need. A source may emit many before-images. */
  private @Nullable Object[] retainAddress(@Nullable Object[] row) {
    for (int index : valueIndexes) {
      row[index] = null;
    }
    return row;
  }

  private List<?> extractKey(@Nullable Object[] row) {
    List<@Nullable Object> key = new ArrayList<>(keyIndexes.length);
    for (int index : keyIndexes) {
      key.add(row[index] instanceof byte[] bytes ? ByteBuffer.wrap(bytes) : row[index]);
    }
    return key;
  }

  private void uploadFullChunk() {
    if (builder.getByteCount() >= CHUNK_BYTE_COUNT) {
      uploadChunk();
    }
  }

  private void uploadChunk() {
    ChangeBatch changes = builder.build();
    builder = ChangeBatch.builder(definition);
    if (changes.getChangeCount() > 0) {
      byte[] bytes = changes.toBytes();
      String path = allocatePath.get();
      Transfers.awaitResult(upload);
      upload = store.putObject(path, bytes);
      chunks.add(
          DataFile.builder()
              .setPath(path)
              .setRowCount(changes.getChangeCount())
              .setByteCount(changes.getByteCount())
              .build());
    }
  }

  @Override
  public List<DataFile> finishFiles() {
    for (@Nullable Object[] row : beforeImages.values()) {
      builder.addDelete(row);
      uploadFullChunk();
    }
    uploadChunk();
    Transfers.awaitResult(upload);
    return chunks;
  }

  @Override
  public void close() {}
}
