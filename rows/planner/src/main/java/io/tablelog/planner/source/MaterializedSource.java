package io.tablelog.planner.source;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Streams;
import io.tablelog.client.TableWrite;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.PartitionField;
import io.tablelog.planner.engine.Execution;
import io.tablelog.planner.engine.RowEngine;
import io.tablelog.planner.engine.Source;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A source that has been scanned, once. Its rows have indexes from 0.
 *
 * @param keyPredicate matches every target row that a source row can match
 */
public record MaterializedSource(int rowCount, Predicate keyPredicate, SourceRows rows)
    implements AutoCloseable {
  private static final long MAX_BROADCAST_BYTE_COUNT = 1 << 30;

  /**
   * Scans {@code source}, if there is one, and keeps it in memory if it fits and otherwise in the
   * table's store.
   */
  public static MaterializedSource materializeSource(
      RowEngine engine, @Nullable Source source, Execution execution, TableWrite write) {
    InsertPartitioner partitioner = new InsertPartitioner(engine, write.getDefinition());
    if (source == null) {
      return new MaterializedSource(
          0, Predicates.alwaysFalse(), new BroadcastRows(new RowBlock(), partitioner, execution));
    }
    RunStorage storage =
        new RunStorage(engine, write.getFileAllocator(), execution.getBlockByteCount());
    long maxByteCount = Math.min(execution.getMaxBroadcastByteCount(), MAX_BROADCAST_BYTE_COUNT);
    long maxSplitByteCount = maxByteCount / Math.max(1, source.getSplitCount());
    List<Field> keyFields = List.copyOf(source.getKeyFields());
    List<Integer> partitionIds =
        write.getDefinition().getPartitioning().listFields().stream()
            .map(PartitionField::sourceId)
            .toList();
    List<SplitCollector.Split> splits =
        source.scanRows(
            () ->
                new SplitCollector(
                    storage, maxSplitByteCount, createSummaries(keyFields, partitionIds)));
    checkRowCount(splits.stream().mapToLong(SplitCollector.Split::rowCount).sum());
    long byteCount = splits.stream().mapToLong(SplitCollector.Split::getByteCount).sum();
    boolean fits = byteCount <= maxByteCount;

    List<KeySummary> summaries = createSummaries(keyFields, partitionIds);
    RowBlock inlineRows = fits ? new RowBlock((int) byteCount) : new RowBlock();
    SplitRuns runs = new SplitRuns();
    int rowCount = 0;
    for (SplitCollector.Split split : splits) {
      Streams.forEachPair(
          summaries.stream(), split.keySummaries().stream(), KeySummary::addSummary);
      inlineRows.copyRows(split.inlineRows(), rowCount);
      for (SortedRun run : split.runs()) {
        runs.addRun(run, rowCount);
      }
      rowCount += split.rowCount();
    }
    Predicate keyPredicate =
        splits.stream().noneMatch(SplitCollector.Split::hasMatchableRows)
            ? Predicates.alwaysFalse()
            : Predicates.and(
                source.getTargetPredicate(),
                Predicates.and(summaries.stream().map(KeySummary::toPredicate).toList()));
    if (fits) {
      runs.readRange(storage.getStore(), SortKeyRange.ALL, inlineRows);
      RowBlock rows =
          runs.runs().isEmpty() ? inlineRows : inlineRows.sortRows(inlineRows::getSourceIndex);
      return new MaterializedSource(
          rowCount, keyPredicate, new BroadcastRows(rows, partitioner, execution));
    }
    storage.writeRuns(inlineRows).forEach(run -> runs.addRun(run, 0));
    Buckets buckets = Buckets.createBuckets(runs, byteCount, storage, execution);
    return new MaterializedSource(
        rowCount, keyPredicate, new StoredRows(buckets, rowCount, storage, partitioner, execution));
  }

  @Override
  public void close() {
    rows.close();
  }

  static void checkRowCount(long rowCount) {
    checkArgument(
        rowCount <= Integer.MAX_VALUE,
        "The source has more than %s rows; split the merge",
        Integer.MAX_VALUE);
  }

  private static List<KeySummary> createSummaries(
      List<Field> keyFields, List<Integer> partitionIds) {
    return keyFields.stream()
        .map(field -> new KeySummary(field, partitionIds.contains(field.id())))
        .toList();
  }
}
