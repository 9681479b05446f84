package io.tablelog.planner.source;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import io.tablelog.planner.engine.Execution;
import io.tablelog.planner.engine.SerializableSupplier;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * A source that does not fit in memory. In a large round, tasks send the key hashes that pass the
 * Bloom filters to the buckets, which send back the rows. So no column of the target is shuffled.
 * In a small round, the driver reads single pages from a copy on its disk.
 */
final class StoredRows implements SourceRows {

  private final Buckets buckets;
  private final SerializableSupplier<Buckets> sharedBuckets;
  private final RunStorage storage;
  private final InsertPartitioner partitioner;
  private final Execution execution;

  /** About as many source rows as fill a block. */
  private final long blockRowCount;

  private @Nullable DriverCopy driverCopy;

  StoredRows(
      Buckets buckets,
      int rowCount,
      RunStorage storage,
      InsertPartitioner partitioner,
      Execution execution) {
    this.partitioner = partitioner;
    this.buckets = buckets;
    this.blockRowCount = 1L + rowCount / buckets.buckets().size();
    this.sharedBuckets = execution.broadcastValue(buckets);
    this.storage = storage;
    this.execution = execution;
  }

  @Override
  public <T extends Serializable> List<Assignment<T>> assignLookups(
      List<List<T>> groups, KeyScanner<T> scanner) {
    ShuffleTasks shuffle = new ShuffleTasks(sharedBuckets, storage, partitioner);
    List<T> inputs = groups.stream().flatMap(List::stream).toList();
    RowSlices slices =
        RowSlices.sliceInputs(
            inputs.stream().mapToLong(scanner::getRowCount).toArray(), blockRowCount);
    List<SerializableSupplier<ImmutableList<SortedRun>>> scans = new ArrayList<>();
    BitSet groupEnds = new BitSet();
    int inputCount = 0;
    for (List<T> group : groups) {
      RowSlices groupSlices = slices.selectInputs(inputCount, inputCount + group.size());
      scans.add(() -> shuffle.writeRequests(group, groupSlices, scanner));
      inputCount += group.size();
      groupEnds.set(inputCount);
    }
    var requests = broadcastRuns(execution.runTasks("Reading keys", scans));
    var responses =
        broadcastRuns(
            runTasks(
                "Joining keys",
                buckets.buckets().size(),
                number -> () -> shuffle.answerRequests(number, requests.get())));
    NavigableSet<Integer> blockEnds = new TreeSet<>();
    for (SortKeyRange block :
        SortedRun.splitKeys(responses.get(), 2 * execution.getBlockByteCount())) {
      blockEnds.add(block.lastKey() + 1);
      groupEnds.set(slices.findInput(block.lastKey()) + 1);
    }

    List<Assignment<T>> assignments = new ArrayList<>();
    for (int start = 0, end; start < inputs.size(); start = end) {
      end = groupEnds.nextSetBit(start + 1);
      RowSlices taskSlices = slices.selectInputs(start, end);
      List<SortKeyRange> blocks = taskSlices.splitNumbers(blockEnds);
      assignments.add(
          new Assignment<>(
              List.copyOf(inputs.subList(start, end)),
              () ->
                  new ReceivedRows(
                      shuffle.sharedBuckets().get(),
                      shuffle.storage(),
                      responses.get(),
                      taskSlices,
                      blocks)));
    }
    return assignments;
  }

  @Override
  public SourceLookup openDriverLookup() {
    if (driverCopy == null) {
      driverCopy = new DriverCopy(buckets, storage.getStore(), storage.runByteCount());
      driverCopy.downloadRuns();
    }
    driverCopy.discardFetchedRows();
    return buckets.largeKeys().extendLookup(driverCopy, storage.getStore());
  }

  @Override
  public List<SerializableSupplier<RowBlock>> distributeInserts(RoaringBitmap sourceIndexes) {
    if (driverCopy != null) {
      // A small round has just fetched the rows that lost their last match.
      RowBlock fetched = driverCopy.selectFetchedRows(sourceIndexes);
      if (fetched.getRowCount() == sourceIndexes.getCardinality()) {
        return List.of(() -> fetched);
      }
    }
    ShuffleTasks shuffle = new ShuffleTasks(sharedBuckets, storage, partitioner);
    SerializableSupplier<RoaringBitmap> indexes = execution.broadcastValue(sourceIndexes);
    var runs =
        broadcastRuns(
            runTasks(
                "Partitioning new rows",
                buckets.listRuns().size(),
                number -> () -> shuffle.routeInserts(number, indexes.get())));
    List<SerializableSupplier<RowBlock>> blocks = new ArrayList<>();
    long taskByteCount = 2 * execution.getBlockByteCount();
    for (SortKeyRange range : SortedRun.splitKeys(runs.get(), taskByteCount)) {
      for (RangePart part : RangePart.splitRange(runs.get(), range, taskByteCount)) {
        blocks.add(() -> shuffle.readInserts(runs.get(), part));
      }
    }
    return blocks;
  }

  @Override
  public void close() {
    if (driverCopy != null) {
      driverCopy.close();
    }
  }

  private <T extends Serializable> List<T> runTasks(
      String description, int taskCount, IntFunction<SerializableSupplier<T>> taskFactory) {
    return execution.runTasks(
        description, IntStream.range(0, taskCount).mapToObj(taskFactory).toList());
  }

  private SerializableSupplier<ImmutableList<SortedRun>> broadcastRuns(
      List<? extends List<SortedRun>> runs) {
    return execution.broadcastValue(ImmutableList.copyOf(Iterables.concat(runs)));
  }
}
