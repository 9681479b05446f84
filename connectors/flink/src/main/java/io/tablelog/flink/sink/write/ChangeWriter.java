package io.tablelog.flink.sink.write;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.parquet.batch.BatchCodec;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.parquet.store.Transfers;
import io.tablelog.sequencer.ChangeBatch;
import io.tablelog.sequencer.ChangeBatchBuilder;
import io.tablelog.sequencer.ChangeBatchParts;
import io.tablelog.storage.ObjectStore;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.flink.types.Row;
import org.apache.flink.types.RowKind;
import org.jspecify.annotations.Nullable;

/**
 * Uploads the output of a {@link ChangeRouter} as chunks, each of which is an encoded {@link
 * ChangeBatch}. A {@link DataFile} describes a chunk by its path, its number of changes and their
 * uncompressed size. It is never committed.
 */
public final class ChangeWriter implements BatchWriter {
  private static final long CHUNK_BYTE_COUNT = 8 << 20;

  /**
   * How to interpret the changes.
   *
   * @param defersDeletes whether a {@code DELETE} is an update if its key returns. Flink SQL
   *     encodes some updates so, and they must keep the columns that the statement does not name.
   * @param checksOrder whether to fail at changes of a key that have no known order
   */
  public record Mode(boolean defersDeletes, boolean checksOrder, boolean allowsIgnoredChanges) {}

  /**
   * A change that deletes its key unless an update follows.
   *
   * @param isBeforeImage whether an {@code UPDATE_AFTER} of its origin would complete it
   */
  private record Retraction(@Nullable Object[] row, long originId, boolean isBeforeImage) {}

  private final TableDefinition definition;
  private final boolean defersDeletes;
  private final boolean allowsIgnoredChanges;
  private final @Nullable KeyOrigins keyOrigins;

  /** The index of the sequence column, or -1. */
  private final int sequenceIndex;

  private final List<Field> columns;
  private final int[] keyIndexes;

  /** The columns other than those of the key and the sequence column. */
  private final int[] valueIndexes;

  private final ObjectStore store;
  private final Supplier<String> allocatePath;
  private final Consumer<RowBatch> rowListener;
  private final RowBatch input;
  private final List<DataFile> chunks = new ArrayList<>();

  /** By key. They wait, so that an updated row keeps its row id and its other columns. */
  private final Map<List<?>, Retraction> retractions = new LinkedHashMap<>();

  private ChangeBatchBuilder builder;
  private CompletableFuture<Void> upload = CompletableFuture.completedFuture(null);

  public ChangeWriter(
      TableDefinition definition,
      Mode mode,
      ObjectStore store,
      Supplier<String> allocatePath,
      Consumer<RowBatch> rowListener) {
    this.definition = definition;
    this.columns = definition.getSchema().getFields();
    this.keyIndexes = ChangeRouter.listKeyIndexes(definition);
    this.defersDeletes = mode.defersDeletes();
    this.keyOrigins = mode.checksOrder() ? new KeyOrigins(definition) : null;
    this.sequenceIndex =
        definition
            .findPrimaryKey()
            .flatMap(key -> key.findSequenceField(definition.getSchema()))
            .map(columns::indexOf)
            .orElse(-1);
    this.valueIndexes =
        IntStream.range(0, columns.size())
            .filter(index -> index != sequenceIndex && !Ints.contains(keyIndexes, index))
            .toArray();
    this.store = store;
    this.allocatePath = allocatePath;
    this.rowListener = rowListener;
    this.input = ChangeRouter.createBatch(definition);
    this.allowsIgnoredChanges = mode.allowsIgnoredChanges();
    this.builder = createBuilder();
  }

  private ChangeBatchBuilder createBuilder() {
    ChangeBatchBuilder changes = ChangeBatch.builder(definition);
    return allowsIgnoredChanges ? changes.allowIgnoredChanges() : changes;
  }

  @Override
  public void writeRecord(Row record) {
    input.clearRows();
    ByteBuffer bytes = ByteBuffer.wrap(record.getFieldAs(1));
    long originId = bytes.getLong();
    BatchCodec.decodeRows(bytes, input);
    rowListener.accept(input);
    int columnCount = columns.size();
    for (int index = 0; index < input.getRowCount(); index++) {
      if (keyOrigins != null) {
        keyOrigins.addChange(input, index, originId);
      }
      @Nullable Object[] change = input.getRow(index);
      addChange(
          RowKind.fromByteValue(((Integer) requireNonNull(change[columnCount])).byteValue()),
          Arrays.copyOf(change, columnCount),
          BitSet.valueOf((byte[]) requireNonNull(change[columnCount + 1])),
          originId);
      uploadFullChunk();
    }
  }

  private void addChange(RowKind kind, @Nullable Object[] row, BitSet namedColumns, long originId) {
    boolean isLate = !retractions.isEmpty() && !resolveRetraction(kind, row, originId);
    if (kind == RowKind.INSERT || kind == RowKind.UPDATE_AFTER) {
      checkRequiredColumns(namedColumns);
      addUpsert(row, namedColumns);
    } else if (kind == RowKind.DELETE && !defersDeletes) {
      builder.addDelete(row);
    } else if (!isLate) {
      retractions.put(
          extractKey(row),
          new Retraction(retainAddress(row), originId, kind == RowKind.UPDATE_BEFORE));
    }
  }

  private void addUpsert(@Nullable Object[] row, BitSet namedColumns) {
    int columnCount = columns.size();
    if (namedColumns.length() <= columnCount) {
      builder.addUpsert(row, namedColumns);
      return;
    }
    Set<Integer> omittedMemberIds =
        namedColumns.get(columnCount, namedColumns.length()).stream()
            .boxed()
            .collect(Collectors.toSet());
    ChangeBatchParts.addPartialUpsert(
        builder, row, namedColumns.get(0, columnCount), omittedMemberIds);
  }

  /**
   * Applies or discards the retraction that precedes a change of its key.
   *
   * @return false if the retraction stays, because its sequence value supersedes the change
   */
  private boolean resolveRetraction(RowKind kind, @Nullable Object[] row, long originId) {
    List<?> key = extractKey(row);
    Retraction pending = retractions.get(key);
    if (pending == null) {
      return true;
    }
    boolean isAfterImage = pending.isBeforeImage() && kind == RowKind.UPDATE_AFTER;
    if (hasLowerSequence(row, pending.row())) {
      if (originId != pending.originId()) {
        return false;
      }
      if (defersDeletes && !isAfterImage) {
        retractions.put(key, new Retraction(pending.row(), originId, /* isBeforeImage= */ false));
        return false;
      }
    }
    retractions.remove(key);
    if (!isAfterImage && !defersDeletes) {
      builder.addDelete(pending.row());
    }
    return true;
  }

  /** The builder refuses a null, which is therefore not lower. */
  @SuppressWarnings("unchecked") // Each type of a sequence column has a comparable class.
  private boolean hasLowerSequence(@Nullable Object[] row, @Nullable Object[] other) {
    return sequenceIndex >= 0
        && row[sequenceIndex] != null
        && other[sequenceIndex] != null
        && ((Comparable<Object>) row[sequenceIndex]).compareTo(other[sequenceIndex]) < 0;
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
    builder = createBuilder();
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
    for (Retraction retraction : retractions.values()) {
      builder.addDelete(retraction.row());
      uploadFullChunk();
    }
    uploadChunk();
    Transfers.awaitResult(upload);
    return chunks;
  }

  @Override
  public void close() {}
}
