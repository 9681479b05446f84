package io.tablelog.planner.source;

import com.google.common.base.Suppliers;
import com.google.common.math.IntMath;
import io.tablelog.core.file.Partition;
import io.tablelog.planner.engine.Execution;
import io.tablelog.planner.engine.SerializableSupplier;
import java.io.Serializable;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** A source that fits in memory. Every process has all of it, and builds its index once. */
final class BroadcastRows implements SourceRows {
  /** Fewer inserts are not worth a task of their own. */
  private static final int MIN_TASK_ROW_COUNT = 20_000;

  private final IndexedBlock block;
  private final InsertPartitioner partitioner;
  private final Execution execution;

  /** A statement that runs wholly in the driver broadcasts nothing. */
  private final Supplier<SerializableSupplier<IndexedBlock>> broadcast;

  private static final class IndexedBlock implements Serializable {
    private static final long serialVersionUID = 1;

    /** Ordinals equal source indexes. */
    final RowBlock rows;

    private transient @Nullable SourceIndex index;

    IndexedBlock(RowBlock rows) {
      this.rows = rows;
    }

    synchronized SourceIndex getIndex() {
      if (index == null) {
        index = new SourceIndex(rows);
      }
      return index;
    }

    RowBlock selectRows(RoaringBitmap sourceIndexes) {
      RowBlock selected = new RowBlock();
      sourceIndexes.forEach(
          (int sourceIndex) -> selected.copyRow(rows, sourceIndex, 0, sourceIndex));
      return selected;
    }
  }

  BroadcastRows(RowBlock rows, InsertPartitioner partitioner, Execution execution) {
    this.block = new IndexedBlock(rows);
    this.partitioner = partitioner;
    this.execution = execution;
    this.broadcast = Suppliers.memoize(() -> execution.broadcastValue(block));
  }

  @Override
  public <T extends Serializable> List<Assignment<T>> assignLookups(
      List<List<T>> groups, KeyScanner<T> scanner) {
    SerializableSupplier<TaskSource> source = shareIndex();
    return groups.stream().map(inputs -> new Assignment<>(inputs, source)).toList();
  }

  private SerializableSupplier<TaskSource> shareIndex() {
    if (block.rows.getRowCount() == 0) {
      return () -> TaskSource.ofLookup(SourceIndex.EMPTY);
    }
    SerializableSupplier<IndexedBlock> shared = broadcast.get();
    return () -> TaskSource.ofLookup(shared.get().getIndex());
  }

  @Override
  public Optional<RowBlock> findRowsInMemory() {
    return Optional.of(block.rows);
  }

  @Override
  public SourceLookup openDriverLookup() {
    return block.getIndex();
  }

  @Override
  public List<SerializableSupplier<RowBlock>> distributeInserts(RoaringBitmap sourceIndexes) {
    int rowCount = sourceIndexes.getCardinality();
    int taskCount = Math.min(execution.getParallelism(), rowCount / MIN_TASK_ROW_COUNT);
    if (taskCount <= 1) {
      RowBlock rows = block.selectRows(sourceIndexes);
      return List.of(() -> rows);
    }
    int taskRowCount = IntMath.divide(rowCount, taskCount, RoundingMode.CEILING);
    SerializableSupplier<IndexedBlock> shared = broadcast.get();
    InsertPartitioner taskPartitioner = partitioner;
    List<SerializableSupplier<HashMap<Partition, RoaringBitmap>>> tasks = new ArrayList<>();
    for (RoaringBitmap indexes : packIndexes(List.of(sourceIndexes), taskRowCount)) {
      tasks.add(() -> groupByPartition(taskPartitioner, shared.get().rows, indexes));
    }
    Map<Partition, RoaringBitmap> groups = new TreeMap<>();
    for (var result : execution.runTasks("Partitioning new rows", tasks)) {
      result.forEach(
          (partition, indexes) ->
              groups.computeIfAbsent(partition, unused -> new RoaringBitmap()).or(indexes));
    }
    List<SerializableSupplier<RowBlock>> blocks = new ArrayList<>();
    for (RoaringBitmap indexes : packIndexes(groups.values(), taskRowCount)) {
      blocks.add(() -> shared.get().selectRows(indexes));
    }
    return blocks;
  }

  @Override
  public void close() {}

  @SuppressWarnings("NonApiType") // A task's result must be serializable.
  private static HashMap<Partition, RoaringBitmap> groupByPartition(
      InsertPartitioner partitioner, RowBlock rows, RoaringBitmap sourceIndexes) {
    HashMap<Partition, RoaringBitmap> groups = new HashMap<>();
    partitioner.partitionRows(
        rows,
        sourceIndexes.stream(),
        (partition, sourceIndex) ->
            groups.computeIfAbsent(partition, unused -> new RoaringBitmap()).add(sourceIndex));
    return groups;
  }

  /** Concatenates {@code groups}, and cuts the result into sets of {@code maxCount} indexes. */
  private static List<RoaringBitmap> packIndexes(Collection<RoaringBitmap> groups, int maxCount) {
    List<RoaringBitmap> packed = new ArrayList<>();
    int freeCount = 0;
    for (RoaringBitmap group : groups) {
      for (RoaringBitmap remaining = group; !remaining.isEmpty(); ) {
        if (freeCount == 0) {
          packed.add(new RoaringBitmap());
          freeCount = maxCount;
        }
        RoaringBitmap taken = remaining.limit(freeCount);
        packed.get(packed.size() - 1).or(taken);
        freeCount -= taken.getCardinality();
        remaining = RoaringBitmap.andNot(remaining, taken);
      }
    }
    return packed;
  }
}
