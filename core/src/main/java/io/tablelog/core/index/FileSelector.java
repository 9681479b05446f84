package io.tablelog.core.index;

import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.file.FileList;
import io.tablelog.core.file.Partition;
import io.tablelog.core.part.LoadPriority;
import io.tablelog.core.part.PartStore;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Selects the files of a source that a predicate may match. Every strategy ends in {@link
 * BoundPredicate#mayMatch}, and a removal has no statistics that its addition lacks, so an addition
 * is never selected without its removal.
 */
final class FileSelector {
  private static final int MAX_UNINDEXED_FILE_COUNT = 256;
  private static final CompletableFuture<List<FileMerger.Input>> NO_INPUTS =
      CompletableFuture.completedFuture(List.of());

  /** The file indexes in {@code [from, to)}. */
  private record Span(int from, int to) {}

  /** The spans to select from, in each side of {@code files}. */
  private record Sides(FilePart files, List<Span> added, List<Span> removed) {
    static Sides coverPart(FilePart files) {
      return new Sides(files, coverFiles(files.added()), coverFiles(files.removed()));
    }

    int countFiles() {
      return countFiles(added) + countFiles(removed);
    }

    private static List<Span> coverFiles(SortedFiles files) {
      return files.getFileCount() == 0 ? List.of() : List.of(new Span(0, files.getFileCount()));
    }

    private static int countFiles(List<Span> spans) {
      int fileCount = 0;
      for (Span span : spans) {
        fileCount += span.to() - span.from();
      }
      return fileCount;
    }
  }

  private final BoundPredicate predicate;
  private final PartStore store;
  private final LoadPriority priority;
  private final ScanExecutor executor;
  private final boolean readsStatistics;
  private final @Nullable BoundsQuery boundsQuery;

  /** {@code mayIndexBounds} is false when bounds indexes would be evicted before their next use. */
  FileSelector(
      BoundPredicate predicate,
      List<Integer> partitionFieldIds,
      boolean mayIndexBounds,
      PartStore store,
      LoadPriority priority,
      ScanExecutor executor) {
    this.store = store;
    this.priority = priority;
    this.executor = executor;
    List<Integer> fieldIds = new ArrayList<>(predicate.getFieldIds());
    fieldIds.removeAll(partitionFieldIds);
    readsStatistics = !fieldIds.isEmpty();
    this.predicate = readsStatistics ? moveStatisticsFirst(predicate, fieldIds) : predicate;
    boundsQuery = mayIndexBounds ? BoundsQuery.chooseQuery(predicate, fieldIds) : null;
  }

  /** Returns whether {@link #selectFiles} would read {@code part} from storage. */
  boolean needsDownload(StoredPart part) {
    if (part.isResident(store)) {
      return false;
    }
    BoundsQuery.Candidates candidates = searchCachedIndex(part);
    return candidates == null || candidates.countFiles() > 0;
  }

  /** Returns the added and the removed files of {@code source} in {@code ranges} that may match. */
  CompletableFuture<List<FileMerger.Input>> selectFiles(Source source, List<KeyRange> ranges) {
    if (!(source instanceof StoredPart part)) {
      return source
          .loadFiles(store, priority)
          .thenCompose(files -> filterSpans(findSides(files, ranges)));
    }
    boolean isWhole = ranges.size() == 1 && ranges.get(0).containsRange(part.getRange());
    BoundsQuery.Candidates candidates =
        isWhole || !part.isResident(store) ? searchCachedIndex(part) : null;
    if (candidates != null && candidates.countFiles() == 0) {
      return NO_INPUTS;
    }
    return part.loadFiles(store, priority)
        .thenCompose(
            files -> {
              Sides sides = isWhole ? Sides.coverPart(files) : findSides(files, ranges);
              return candidates == null
                  ? chooseFilter(part, sides)
                  : filterCandidates(sides, candidates);
            });
  }

  private BoundsQuery.@Nullable Candidates searchCachedIndex(StoredPart part) {
    return boundsQuery == null ? null : boundsQuery.searchCachedIndex(part, store);
  }

  private CompletableFuture<List<FileMerger.Input>> chooseFilter(StoredPart part, Sides sides) {
    int fileCount = sides.countFiles();
    // Building an index costs a few evaluations per file, which a narrow scan would not recover.
    if (boundsQuery != null && fileCount > 0 && fileCount >= sides.files().countFiles() / 8) {
      return boundsQuery
          .searchFiles(part, sides.files(), store)
          .thenCompose(candidates -> filterCandidates(sides, candidates));
    }
    BoundsQuery.Candidates candidates =
        fileCount > MAX_UNINDEXED_FILE_COUNT ? searchCachedIndex(part) : null;
    return candidates == null ? filterSpans(sides) : filterCandidates(sides, candidates);
  }

  private CompletableFuture<List<FileMerger.Input>> filterSpans(Sides sides) {
    if (sides.added().isEmpty() && sides.removed().isEmpty()) {
      return NO_INPUTS;
    }
    return createInputs(
        sides.countFiles() > (readsStatistics ? 1 : 4) * Work.MAX_INLINE_FILE_COUNT,
        () -> filterSpans(sides.files().added(), sides.added()),
        () -> filterSpans(sides.files().removed(), sides.removed()));
  }

  private CompletableFuture<List<FileMerger.Input>> filterCandidates(
      Sides sides, BoundsQuery.Candidates candidates) {
    return createInputs(
        candidates.countFiles() > Work.MAX_INLINE_FILE_COUNT,
        () -> filterCandidates(sides.files().added(), sides.added(), candidates.added()),
        () -> filterCandidates(sides.files().removed(), sides.removed(), candidates.removed()));
  }

  private CompletableFuture<List<FileMerger.Input>> createInputs(
      boolean isLong, Supplier<List<FileList>> added, Supplier<List<FileList>> removed) {
    return Work.computeValue(
        executor,
        isLong,
        () ->
            List.of(
                new FileMerger.Input(added.get(), false),
                new FileMerger.Input(removed.get(), true)));
  }

  private static Sides findSides(FilePart files, List<KeyRange> ranges) {
    return new Sides(files, findSpans(files.added(), ranges), findSpans(files.removed(), ranges));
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
    if (files.getFileCount() == 0) {
      return List.of();
    }
    List<Span> spans = new ArrayList<>(1);
    for (int next = 0; next < ranges.size(); ) {
      int from = files.findIndex(ranges.get(next).start());
      if (from == files.getFileCount()) {
        break;
      }
      int to = files.findIndex(ranges.get(next).end());
      if (from < to) {
        spans.add(new Span(from, to));
      }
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

  /** Evaluates the predicate for each file, or once per partition if it reads no statistics. */
  private List<FileList> filterSpans(SortedFiles files, List<Span> spans) {
    if (spans.isEmpty()) {
      return List.of();
    }
    SliceCollector slices = new SliceCollector(files);
    for (Span span : spans) {
      if (predicate.equals(BoundPredicate.ALWAYS_TRUE)) {
        slices.addFiles(span.from(), span.to());
        continue;
      }
      for (int from = span.from(); from < span.to(); ) {
        executor.checkCancellation();
        int to = readsStatistics ? from + 1 : findPartitionEnd(files, from, span.to());
        if (predicate.mayMatch(files.getFile(from))) {
          slices.addFiles(from, to);
        }
        from = to;
      }
    }
    return slices.finishSlices();
  }

  private static int findPartitionEnd(SortedFiles files, int from, int limit) {
    Partition partition = files.getFile(from).getPartition();
    return files.getFile(limit - 1).isInPartition(partition)
        ? limit
        : Search.findNext(from + 1, limit, i -> !files.getFile(i).isInPartition(partition));
  }

  /** Evaluates the predicate for each of the ascending {@code candidates} in {@code spans}. */
  private List<FileList> filterCandidates(SortedFiles files, List<Span> spans, int[] candidates) {
    if (candidates.length == 0) {
      return List.of();
    }
    SliceCollector slices = new SliceCollector(files);
    int next = 0;
    for (Span span : spans) {
      for (; next < candidates.length && candidates[next] < span.to(); next++) {
        executor.checkCancellation();
        int index = candidates[next];
        if (index >= span.from() && predicate.mayMatch(files.getFile(index))) {
          slices.addFiles(index, index + 1);
        }
      }
    }
    return slices.finishSlices();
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
