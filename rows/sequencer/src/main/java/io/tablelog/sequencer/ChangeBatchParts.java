package io.tablelog.sequencer;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Maps;
import com.google.common.hash.Hashing;
import com.google.common.primitives.ImmutableIntArray;
import io.tablelog.core.schema.PrimaryKey;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.jobs.StreamSchemas;
import io.tablelog.parquet.batch.RowBatch;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Concatenates, projects and splits change batches. Internal to Tablelog's modules. */
public final class ChangeBatchParts {
  private ChangeBatchParts() {}

  /** Returns the key for which {@code batch} was built. */
  public static PrimaryKey getPrimaryKey(ChangeBatch batch) {
    return batch.getDefinition().findPrimaryKey().orElseThrow();
  }

  /** Returns the changes of {@code parts} in order. They must be built for one definition. */
  public static ChangeBatch concatBatches(List<ChangeBatch> parts) {
    ChangeBatch first = parts.get(0);
    if (parts.size() == 1) {
      return first;
    }
    ChangeBatch.checkSize(
        parts.stream().mapToLong(ChangeBatch::getChangeCount).sum(),
        parts.stream().mapToLong(ChangeBatch::getByteCount).sum());
    checkArgument(
        parts.stream().allMatch(part -> part.getDefinition().equals(first.getDefinition())),
        "The parts of a change batch have different table definitions");
    RowBatch rows = new RowBatch(first.getRows().getFields());
    rows.reserveRows(parts.stream().map(ChangeBatch::getRows).toList());
    List<NamedFields> columnSets =
        parts.stream().flatMap(part -> part.getColumnSets().stream()).distinct().toList();
    ImmutableIntArray.Builder operations = ImmutableIntArray.builder();
    for (ChangeBatch part : parts) {
      rows.appendRange(part.getRows(), 0, part.getChangeCount());
      int[] setIndexes = part.getColumnSets().stream().mapToInt(columnSets::indexOf).toArray();
      for (int index = 0; index < part.getChangeCount(); index++) {
        int operation = part.getOperation(index);
        operations.add(operation == ChangeBatch.DELETE ? operation : setIndexes[operation]);
      }
    }
    return new ChangeBatch(first.getDefinition(), rows, columnSets, operations.build());
  }

  /**
   * Returns {@code batch} without the fields that its table has dropped, which has the effect of a
   * commit before the drop. A batch for another key than that of {@code current} is unchanged.
   */
  public static ChangeBatch omitDroppedFields(ChangeBatch batch, TableDefinition current) {
    TableDefinition original = batch.getDefinition();
    return StreamSchemas.findReplacedField(original.getSchema(), current.getSchema()).isPresent()
            && current
                .findPrimaryKey()
                .filter(original.findPrimaryKey().orElseThrow()::hasColumnsOf)
                .isPresent()
        ? ChangeBatchCodec.decodeBatch(batch.toBytes(), current)
        : batch;
  }

  /**
   * Throws what {@code builder} would for upserts of {@code namedColumns}, had it no declaration.
   */
  public static void checkComplete(ChangeBatchBuilder builder, BitSet namedColumns) {
    builder.checkComplete(namedColumns);
  }

  /** Adds an upsert that lacks the nullable struct members {@code omittedMemberIds}. */
  public static void addPartialUpsert(
      ChangeBatchBuilder builder,
      @Nullable Object[] row,
      BitSet namedColumns,
      Set<Integer> omittedMemberIds) {
    builder.addUpsert(row, namedColumns, omittedMemberIds);
  }

  /**
   * Returns a batch with the same effect on every table, and only a few changes of each key. Each
   * upsert must name all required columns.
   */
  public static ChangeBatch omitSupersededChanges(ChangeBatch batch) {
    int[] indexes = EffectiveChanges.findIndexes(batch);
    return indexes.length == batch.getChangeCount() ? batch : selectChanges(batch, indexes);
  }

  /**
   * Returns the non-empty shards of {@code batch} by index. Within a process, a key has the same
   * index in every batch of one definition. The changes of a key keep their order.
   */
  public static Map<Integer, ChangeBatch> splitByKey(ChangeBatch batch, int shardCount) {
    @Nullable Object[] key = new Object[batch.getDefinition().getKeyFields().size()];
    Map<Integer, ImmutableIntArray.Builder> indexesByShard = new HashMap<>();
    for (int index = 0; index < batch.getChangeCount(); index++) {
      for (int column = 0; column < key.length; column++) {
        key[column] = batch.getRows().getColumn(column).getObject(index);
      }
      indexesByShard
          .computeIfAbsent(
              Hashing.consistentHash(Arrays.deepHashCode(key), shardCount),
              unused -> ImmutableIntArray.builder())
          .add(index);
    }
    return Map.copyOf(
        Maps.transformValues(
            indexesByShard, indexes -> selectChanges(batch, indexes.build().toArray())));
  }

  private static ChangeBatch selectChanges(ChangeBatch batch, int[] indexes) {
    RowBatch rows = new RowBatch(batch.getRows().getFields());
    rows.appendSelection(batch.getRows(), indexes, 0, indexes.length);
    return new ChangeBatch(
        batch.getDefinition(),
        rows,
        batch.getColumnSets(),
        ImmutableIntArray.copyOf(Arrays.stream(indexes).map(batch::getOperation)));
  }
}
