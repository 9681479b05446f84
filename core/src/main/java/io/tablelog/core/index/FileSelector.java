package io.tablelog.core.index;

import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.file.FileList;
import io.tablelog.core.file.Partition;
import io.tablelog.core.part.PartStore;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Selects the files of a source that a predicate may match. Every strategy ends in {@link
 * BoundPredicate#mayMatch}, so an addition and its removal are always selected together.
 */
final class FileSelector {
  private static final int MAX_UNINDEXED_FILE_COUNT = 256;

  /** The file indexes in {@code [from, to)}. */
  private record Span(int from, int to) {}

  private final BoundPredicate predicate;
  private final PartStore store;
  private final boolean readsStatistics;
  private final @Nullable BoundsQuery boundsQuery;

  /** {@code mayIndexBounds} is false when bounds indexes would be evicted before their next use. */
  FileSelector(
      BoundPredicate predicate,
      List<Integer> partitionFieldIds,
      boolean mayIndexBounds,
      PartStore store) {
    this.store = store;
    List<Integer> fieldIds = new ArrayList<>(predicate.getFieldIds());
    fieldIds.removeAll(partitionFieldIds);
    readsStatistics = !fieldIds.isEmpty();
    this.predicate = readsStatistics ? moveStatisticsFirst(predicate, fieldIds) : predicate;
    boundsQuery = mayIndexBounds ? BoundsQuery.chooseQuery(predicate, fieldIds) : null;
  }

  /** Returns the added and the removed files of {@code source} in {@code ranges} that may match. */
  CompletableFuture<List<FileMerger.Input>> selectFiles(Source source, List<KeyRange> ranges) {
    return source
        .loadFiles(store)
        .thenCompose(
            part ->
                selectSide(source, part.added(), false, ranges)
                    .thenCombine(
                        selectSide(source, part.removed(), true, ranges),
                        (added, removed) ->
                            List.of(
                                new FileMerger.Input(added, false),
                                new FileMerger.Input(removed, true))));
  }

  private CompletableFuture<List<FileList>> selectSide(
      Source source, SortedFiles files, boolean isRemoval, List<KeyRange> ranges) {
    boolean isWholeSource =
        source instanceof StoredPart part
            && ranges.size() == 1
            && ranges.get(0).containsRange(part.getRange());
    List<Span> spans =
        isWholeSource ? List.of(new Span(0, files.getFileCount())) : findSpans(files, ranges);
    int fileCount = 0;
    for (Span span : spans) {
      fileCount += span.to() - span.from();
    }
    if (fileCount == 0) {
      return CompletableFuture.completedFuture(List.of());
    }
    BoundsQuery query = boundsQuery;
    if (query != null && source instanceof StoredPart part) {
      // Building an index costs a few evaluations per file, which a narrow scan would not recover.
      if (fileCount >= files.getFileCount() / 8
          || (fileCount > MAX_UNINDEXED_FILE_COUNT && query.isIndexed(part, isRemoval, store))) {
        return query
            .findCandidates(part, isRemoval, files, store)
            .thenCompose(candidates -> filterCandidates(files, spans, candidates));
      }
    }
    if (readsStatistics) {
      BitSet candidates = new BitSet();
      spans.forEach(span -> candidates.set(span.from(), span.to()));
      return filterCandidates(files, spans, candidates);
    }
    return Work.computeValue(
        store, fileCount > 4 * Work.MAX_INLINE_FILE_COUNT, () -> filterPartitions(files, spans));
  }

  /** Key ranges have already applied most partition conditions, so those rarely reject a file. */
  private static BoundPredicate moveStatisticsFirst(
      BoundPredicate predicate, List<Integer> statisticsFieldIds) {
    if (!(predicate instanceof BoundPredicate.And and)) {
      return predicate;
    }
    Set<Integer> fieldIds = Set.copyOf(statisticsFieldIds);
    List<BoundPredicate> children = new ArrayList<>(and.children());
    children.sort(
        Comparator.comparing(child -> Collections.disjoint(fieldIds, child.getFieldIds())));
    return new BoundPredicate.And(children);
  }

  private static List<Span> findSpans(SortedFiles files, List<KeyRange> ranges) {
    List<Span> spans = new ArrayList<>(1);
    for (int next = 0; next < ranges.size(); ) {
      int from = files.findIndex(ranges.get(next).start());
      if (from == files.getFileCount()) {
        break;
      }
      int to = files.findIndex(ranges.get(next).end());
      spans.add(new Span(from, to));
      if (to == files.getFileCount()) {
        break;
      }
      next =
          Search.findNext(
              next + 1,
              ranges.size(),
              i -> files.getFile(to).compareToKey(ranges.get(i).end()) < 0);
    }
    return spans;
  }

  /** Evaluates the predicate once per partition. */
  private List<FileList> filterPartitions(SortedFiles files, List<Span> spans) {
    SliceCollector slices = new SliceCollector(files);
    for (Span span : spans) {
      if (predicate.equals(BoundPredicate.ALWAYS_TRUE)) {
        slices.addFiles(span.from(), span.to());
        continue;
      }
      for (int from = span.from(); from < span.to(); ) {
        Partition partition = files.getFile(from).getPartition();
        int to =
            Search.findNext(from + 1, span.to(), i -> !files.getFile(i).isInPartition(partition));
        if (predicate.mayMatch(files.getFile(from))) {
          slices.addFiles(from, to);
        }
        from = to;
      }
    }
    return slices.finishSlices();
  }

  /** Evaluates the predicate for each candidate in {@code spans}. */
  private CompletableFuture<List<FileList>> filterCandidates(
      SortedFiles files, List<Span> spans, BitSet candidates) {
    return Work.computeValue(
        store,
        candidates.cardinality() > Work.MAX_INLINE_FILE_COUNT,
        () -> {
          SliceCollector slices = new SliceCollector(files);
          for (Span span : spans) {
            for (int index = candidates.nextSetBit(span.from());
                index >= 0 && index < span.to();
                index = candidates.nextSetBit(index + 1)) {
              if (predicate.mayMatch(files.getFile(index))) {
                slices.addFiles(index, index + 1);
              }
            }
          }
          return slices.finishSlices();
        });
  }

  /** Joins adjacent index ranges into slices. */
  private static final class SliceCollector {
    private final SortedFiles files;
    private final List<FileList> slices = new ArrayList<>();
    private int pendingFrom;
    private int pendingTo;

    SliceCollector(SortedFiles files) {
      this.files = files;
    }

    void addFiles(int from, int to) {
      if (from != pendingTo) {
        files.collectSlices(pendingFrom, pendingTo, slices);
        pendingFrom = from;
      }
      pendingTo = to;
    }

    List<FileList> finishSlices() {
      files.collectSlices(pendingFrom, pendingTo, slices);
      return slices;
    }
  }
}
