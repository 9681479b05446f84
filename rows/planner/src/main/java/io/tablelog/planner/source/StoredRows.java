package io.tablelog.planner.source;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import io.tablelog.planner.engine.Execution;
import io.tablelog.planner.engine.Prefetcher;
import io.tablelog.planner.engine.SerializableSupplier;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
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
  private static final byte[] NO_ROW = {};

  private final Buckets buckets;
  private final SerializableSupplier<Buckets> sharedBuckets;
  private final RunStorage storage;
  private final InsertPartitioner partitioner;
  private final Execution execution;
  private @Nullable DriverCopy driverCopy;

  StoredRows(
      Buckets buckets, RunStorage storage, InsertPartitioner partitioner, Execution execution) {
    this.partitioner = partitioner;
    this.buckets = buckets;
    this.sharedBuckets = execution.broadcastValue(buckets);
    this.storage = storage;
    this.execution = execution;
  }

  @Override
  public <T extends Serializable> List<Assignment<T>> assignLookups(
      List<List<T>> groups, KeyScanner<T> scanner) {
    ShuffleTasks shuffle = new ShuffleTasks(sharedBuckets, storage, partitioner);
    List<SerializableSupplier<ImmutableList<SortedRun>>> scans = new ArrayList<>();
    List<T> inputs = new ArrayList<>();
    BitSet groupEnds = new BitSet();
    for (List<T> group : groups) {
      int firstNumber = inputs.size();
      scans.add(() -> shuffle.writeRequests(group, firstNumber, scanner));
      inputs.addAll(group);
      groupEnds.set(inputs.size());
    }
    var requests = broadcastRuns(execution.runTasks("Reading keys", scans));
    var responses =
        broadcastRuns(
            runOnBuckets(
                "Joining keys", number -> () -> shuffle.answerRequests(number, requests.get())));
    SortedRun.splitKeys(responses.get(), 2 * Buckets.getTaskByteCount(execution))
        .forEach(range -> groupEnds.set(range.lastKey() + 1));

    List<Assignment<T>> assignments = new ArrayList<>();
    for (int start = 0, end; start < inputs.size(); start = end) {
      end = groupEnds.nextSetBit(start + 1);
      SortKeyRange numbers = new SortKeyRange(start, end - 1);
      assignments.add(
          new Assignment<>(
              List.copyOf(inputs.subList(start, end)),
              () -> shuffle.readResponses(responses.get(), numbers)));
    }
    return assignments;
  }

  @Override
  public SourceLookup openDriverLookup() {
    if (driverCopy == null) {
      driverCopy = new DriverCopy(buckets, storage.getStore());
      driverCopy.downloadRuns();
    }
    driverCopy.discardFetchedRows();
    return driverCopy;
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
            runOnBuckets(
                "Partitioning new rows",
                number -> () -> shuffle.routeInserts(number, indexes.get())));
    List<SerializableSupplier<RowBlock>> blocks = new ArrayList<>();
    for (SortKeyRange range :
        SortedRun.splitKeys(runs.get(), 2 * Buckets.getTaskByteCount(execution))) {
      blocks.add(() -> shuffle.readInserts(runs.get(), range));
    }
    return blocks;
  }

  @Override
  public void close() {
    if (driverCopy != null) {
      driverCopy.close();
    }
  }

  private <T extends Serializable> List<T> runOnBuckets(
      String description, IntFunction<SerializableSupplier<T>> taskFactory) {
    return execution.runTasks(
        description, IntStream.range(0, buckets.buckets().size()).mapToObj(taskFactory).toList());
  }

  private SerializableSupplier<ImmutableList<SortedRun>> broadcastRuns(
      List<? extends List<SortedRun>> runs) {
    return execution.broadcastValue(ImmutableList.copyOf(Iterables.concat(runs)));
  }

  /** The steps that run in tasks. */
  private record ShuffleTasks(
      SerializableSupplier<Buckets> sharedBuckets,
      RunStorage storage,
      InsertPartitioner partitioner)
      implements Serializable {
    /** A request is a key hash, with the number of its input in place of a source index. */
    <T> ImmutableList<SortedRun> writeRequests(
        List<T> inputs, int firstNumber, KeyScanner<T> scanner) {
      Buckets filters = sharedBuckets.get();
      RunWriter writer = new RunWriter(storage);
      try (var scans =
          new Prefetcher<>(
              storage.engine().getExecutor(),
              inputs,
              Prefetcher.getCountPerCore(storage.getStore()),
              scanner::getWeight,
              input -> scanner.scanKeys(input, filters::mayContain))) {
        for (int index = 0; index < inputs.size(); index++) {
          int number = firstNumber + index;
          scans
              .takeNext()
              .forEach(
                  hash ->
                      writer
                          .prepareBlock()
                          .addRow(KeyFilter.computeSortKey(hash), hash, number, NO_ROW));
        }
      }
      return writer.finishRuns();
    }

    /** Stores a bucket's rows by the number of each input that requested them. */
    ImmutableList<SortedRun> answerRequests(int bucketNumber, List<SortedRun> requestRuns) {
      Buckets.Bucket bucket = sharedBuckets.get().buckets().get(bucketNumber);
      SourceIndex index = new SourceIndex(bucket.readRows(storage.getStore()));
      RowBlock rows = index.getRows();
      RunWriter writer = new RunWriter(storage);

      int[] lastRecipients = new int[rows.getRowCount()];
      Arrays.fill(lastRecipients, -1);
      SortedRun.fetchPages(
          storage.getStore(),
          requestRuns.stream().map(run -> run.findPages(bucket.range())).toList(),
          (bytes, runIndex) -> {
            RowBlock requests = new RowBlock(bytes.length);
            requests.addEncodedRows(bytes, bucket.range()::containsKey);
            for (int request = 0; request < requests.getRowCount(); request++) {
              int number = requests.getSourceIndex(request);
              for (int ordinal = index.findFirst(requests.getKeyHash(request));
                  ordinal != SourceIndex.END && lastRecipients[ordinal] != number;
                  ordinal = index.findNext(ordinal)) {
                lastRecipients[ordinal] = number;
                writer.prepareBlock().copyRow(rows, ordinal, number, rows.getSourceIndex(ordinal));
              }
            }
          });
      return writer.finishRuns();
    }

    SourceIndex readResponses(List<SortedRun> runs, SortKeyRange inputNumbers) {
      RowBlock received = SortedRun.readRange(storage.getStore(), runs, inputNumbers);
      RowBlock distinct = new RowBlock(received.getByteCount());
      BitSet seen = new BitSet();
      for (int ordinal = 0; ordinal < received.getRowCount(); ordinal++) {
        int sourceIndex = received.getSourceIndex(ordinal);
        if (!seen.get(sourceIndex)) {
          seen.set(sourceIndex);
          distinct.copyRow(received, ordinal, 0, sourceIndex);
        }
      }
      return new SourceIndex(distinct);
    }

    /** Sorts rows by partition. The low 12 bits of the sort key let tasks share a large one. */
    ImmutableList<SortedRun> routeInserts(int bucketNumber, RoaringBitmap sourceIndexes) {
      RowBlock rows = sharedBuckets.get().buckets().get(bucketNumber).readRows(storage.getStore());
      RunWriter writer = new RunWriter(storage);
      partitioner.partitionRows(
          rows,
          IntStream.range(0, rows.getRowCount())
              .filter(ordinal -> sourceIndexes.contains(rows.getSourceIndex(ordinal))),
          (partition, ordinal) -> {
            int sourceIndex = rows.getSourceIndex(ordinal);
            int sortKey =
                (KeyFilter.computeSortKey(partition.hashCode()) << 12)
                    | ((sourceIndex >>> 14) & 0xFFF);
            writer.prepareBlock().copyRow(rows, ordinal, sortKey, sourceIndex);
          });
      return writer.finishRuns();
    }

    RowBlock readInserts(List<SortedRun> runs, SortKeyRange range) {
      RowBlock rows = SortedRun.readRange(storage.getStore(), runs, range);
      return rows.sortRows(rows::getSourceIndex);
    }
  }
}
