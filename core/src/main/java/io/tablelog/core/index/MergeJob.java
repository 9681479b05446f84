package io.tablelog.core.index;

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
  /** Returns the tier of consecutive {@code parts}. */
  static int chooseTier(List<FilePart> parts, int minimumTier, PartStore store) {
    long byteCount = parts.stream().mapToLong(FilePart::getEncodedByteCount).sum();
    int sizeTier = MergePlanner.computeTier(byteCount, store);
    return sizeTier < MergePlanner.FIRST_LARGE_TIER ? sizeTier : Math.max(sizeTier, minimumTier);
  }

  CompletableFuture<List<PartReference>> writeOutput(PartLayout layout, PartWriter writer) {
    PartStore store = writer.getStore();
    return Futures.collectResults(inputs.stream().map(input -> loadInput(input, store)).toList())
        .thenCompose(
            parts ->
                TaskDispatcher.computeValue(
                    store.getScheduler().getBackgroundExecutor(),
                    true,
                    () -> mergeParts(parts, layout, store)))
        .thenCompose(
            run ->
                PartCodec.writeParts(
                    run, keepsTier ? tier : chooseTier(run, tier, store), layout, writer));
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
