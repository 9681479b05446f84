package io.tablelog.core.index;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import io.tablelog.core.file.StatisticsSelection;
import io.tablelog.core.format.PartReference;
import io.tablelog.core.part.LoadPriority;
import io.tablelog.core.part.PartStore;
import io.tablelog.core.part.PartWriter;
import io.tablelog.core.runtime.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Writes the sum of {@code inputs} within {@code ranges} as new parts.
 *
 * @param tier the lowest tier of the output, unless the output is small
 * @param keepsTier whether the output has {@code tier} whatever its size
 */
record MergeJob(List<? extends Source> inputs, List<KeyRange> ranges, int tier, boolean keepsTier) {
  private static final int COMPLETION_CONCURRENCY = 2;

  /** Returns the tier of consecutive {@code parts}. */
  static int chooseTier(List<FilePart> parts, int minimumTier, PartStore store) {
    long byteCount = parts.stream().mapToLong(FilePart::getEncodedByteCount).sum();
    int sizeTier = MergePlanner.computeTier(byteCount, store);
    return sizeTier < MergePlanner.FIRST_LARGE_TIER ? sizeTier : Math.max(sizeTier, minimumTier);
  }

  CompletableFuture<List<PartReference>> writeOutput(
      PartLayout layout, PartWriter writer, InheritedStatistics inherited) {
    PartStore store = writer.getStore();
    return Futures.collectResults(inputs.stream().map(input -> loadInput(input, store)).toList())
        .thenCompose(
            parts ->
                TaskDispatcher.computeValue(
                    store.getScheduler().getBackgroundExecutor(),
                    true,
                    () -> mergeParts(parts, layout, store)))
        .thenCompose(
            run -> {
              int runTier = keepsTier ? tier : chooseTier(run, tier, store);
              return Iterables.any(run, inherited::isIncomplete)
                  ? writeCompleted(run, runTier, layout, writer, inherited)
                  : PartCodec.writeParts(run, runTier, layout, writer);
            });
  }

  /** Completes few parts at a time, because statistics can multiply their size. */
  private CompletableFuture<List<PartReference>> writeCompleted(
      List<FilePart> run,
      int runTier,
      PartLayout layout,
      PartWriter writer,
      InheritedStatistics inherited) {
    return Futures.mapConcurrently(
            run,
            COMPLETION_CONCURRENCY,
            part ->
                inherited
                    .completePart(part, layout)
                    .thenCompose(
                        completed ->
                            PartCodec.writeParts(
                                completed,
                                keepsTier
                                    ? tier
                                    : Math.max(
                                        runTier, chooseTier(completed, tier, writer.getStore())),
                                layout,
                                writer)))
        .thenApply(written -> ImmutableList.copyOf(Iterables.concat(written)));
  }

  /**
   * The merge replaces {@code input}, so the columns that no scan uses do not stay in the cache.
   */
  private static CompletableFuture<FilePart> loadInput(Source input, PartStore store) {
    return input
        .loadFiles(StatisticsSelection.ALL, store, LoadPriority.BULK)
        .whenComplete(
            (files, failure) -> {
              if (input instanceof StoredPart part) {
                ColumnarPartCodec.evictComplete(part.getReference(), store);
              }
            });
  }

  private List<FilePart> mergeParts(List<FilePart> parts, PartLayout layout, PartStore store) {
    List<FileMerger.Input> slices = new ArrayList<>();
    for (FilePart part : parts) {
      ranges.forEach(range -> slices.addAll(part.sliceRange(range)));
    }
    return PartBuilder.mergeInputs(slices, layout, store);
  }
}
