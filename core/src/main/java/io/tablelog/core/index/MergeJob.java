package io.tablelog.core.index;

import io.tablelog.core.format.PartReference;
import io.tablelog.core.part.PartStore;
import io.tablelog.core.part.PartWriter;
import io.tablelog.core.runtime.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Replaces {@code inputs} with new parts that have the same sum.
 *
 * @param range the keys that are merged into {@code tier}. The files of stored parts outside it are
 *     rewritten in their own tier, so that a dense tier does not receive wide, sparse parts.
 * @param tier the lowest tier of the output, unless the output is small
 */
record MergeJob(List<? extends Source> inputs, KeyRange range, int tier) {
  private record Run(List<FilePart> parts, int tier) {}

  /** Stores consecutive {@code parts} in the tier that suits their size. */
  static CompletableFuture<List<PartReference>> writeRun(
      List<FilePart> parts, int minimumTier, PartWriter writer) {
    long byteCount = parts.stream().mapToLong(FilePart::getEncodedByteCount).sum();
    int sizeTier = MergePlanner.computeTier(byteCount, writer.getStore());
    return PartCodec.writeParts(
        parts,
        sizeTier < MergePlanner.FIRST_LARGE_TIER ? sizeTier : Math.max(sizeTier, minimumTier),
        writer);
  }

  CompletableFuture<List<PartReference>> writeOutput(PartWriter writer) {
    PartStore store = writer.getStore();
    int partByteCount = store.getCache().getPartByteCount();
    return Futures.collect(inputs.stream().map(input -> input.loadFiles(store)).toList())
        .thenCompose(
            parts -> Work.computeValue(store, true, () -> mergeParts(parts, partByteCount)))
        .thenCompose(
            runs ->
                Futures.collect(
                    runs.stream().map(run -> writeRun(run.parts(), run.tier(), writer)).toList()))
        .thenApply(runs -> runs.stream().flatMap(List::stream).toList());
  }

  private List<Run> mergeParts(List<FilePart> parts, int partByteCount) {
    KeyRange below = new KeyRange(KeyRange.ALL.start(), range.start());
    KeyRange above = new KeyRange(range.end(), KeyRange.ALL.end());
    List<FileMerger.Input> inside = new ArrayList<>();
    Map<Integer, List<FileMerger.Input>> outsideByTier = new TreeMap<>();
    for (int index = 0; index < parts.size(); index++) {
      FilePart part = parts.get(index);
      inside.addAll(part.sliceRange(range));
      int inputTier = inputs.get(index) instanceof StoredPart stored ? stored.getTier() : 0;
      List<FileMerger.Input> outside =
          outsideByTier.computeIfAbsent(inputTier, key -> new ArrayList<>());
      outside.addAll(part.sliceRange(below));
      outside.addAll(part.sliceRange(above));
    }
    List<Run> runs = new ArrayList<>();
    runs.add(new Run(PartBuilder.mergeInputs(inside, partByteCount), tier));
    outsideByTier.forEach(
        (inputTier, outside) ->
            runs.add(new Run(PartBuilder.mergeInputs(outside, partByteCount), inputTier)));
    return runs;
  }
}
