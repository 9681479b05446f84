package io.tablelog.planner.source;

import com.google.common.collect.ImmutableList;
import com.google.common.primitives.ImmutableLongArray;
import io.tablelog.planner.engine.Prefetcher;
import io.tablelog.planner.engine.SerializableSupplier;
import java.io.Serializable;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/** The steps of a {@link StoredRows} shuffle that run in tasks. */
record ShuffleTasks(
    SerializableSupplier<Buckets> sharedBuckets, RunStorage storage, InsertPartitioner partitioner)
    implements Serializable {
  private static final byte[] NO_ROW = {};

  /** A request is a key hash, with the number of its slice in place of a source index. */
  <T> ImmutableList<SortedRun> writeRequests(
      List<T> inputs, RowSlices slices, SourceRows.KeyScanner<T> scanner) {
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
        KeyCandidates candidates = scans.takeNext();
        for (int candidate = 0; candidate < candidates.positions().length(); candidate++) {
          long hash = candidates.keyHashes().get(candidate);
          int number = slices.getNumber(index, candidates.positions().get(candidate));
          writer.prepareBlock().addRow(KeyFilter.computeSortKey(hash), hash, number, NO_ROW);
        }
      }
    }
    return writer.finishRuns();
  }

  /** Stores a bucket's rows by the number of each slice that requested them. */
  ImmutableList<SortedRun> answerRequests(int bucketNumber, List<SortedRun> requestRuns) {
    Buckets.Bucket bucket = sharedBuckets.get().buckets().get(bucketNumber);
    SourceIndex index = new SourceIndex(bucket.run().readRows(storage.getStore()));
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
          int[] chains =
              index.findChains(
                  ImmutableLongArray.copyOf(
                      IntStream.range(0, requests.getRowCount()).mapToLong(requests::getKeyHash)));
          for (int request = 0; request < requests.getRowCount(); request++) {
            int number = requests.getSourceIndex(request);
            for (int ordinal = chains[request];
                ordinal != SourceIndex.END && lastRecipients[ordinal] != number;
                ordinal = index.findNext(ordinal)) {
              lastRecipients[ordinal] = number;
              writer.prepareBlock().copyRow(rows, ordinal, number, rows.getSourceIndex(ordinal));
            }
          }
        });
    return writer.finishRuns();
  }

  /** Sorts rows by partition. The low 12 bits of the sort key let tasks share a large one. */
  ImmutableList<SortedRun> routeInserts(int runIndex, RoaringBitmap sourceIndexes) {
    RowBlock rows = sharedBuckets.get().listRuns().get(runIndex).readRows(storage.getStore());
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

  RowBlock readInserts(List<SortedRun> runs, RangePart part) {
    RowBlock rows =
        SortedRun.readPages(storage.getStore(), part.findPages(runs), part.range()::containsKey);
    return rows.sortRows(rows::getSourceIndex);
  }
}
