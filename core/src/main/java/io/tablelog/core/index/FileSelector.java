package io.tablelog.core.index;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileList;
import io.tablelog.core.file.Partition;
import io.tablelog.core.file.StatisticsSelection;
import io.tablelog.core.part.LoadPriority;
import io.tablelog.core.part.PartStore;
import io.tablelog.core.schema.PartitionSpec;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Selects the added files of a source that a predicate may match. Every strategy gives the result
 * of {@link BoundPredicate#mayMatch}. Removed files are selected by key range alone, so an addition
 * is never selected without its removal.
 */
final class FileSelector {
  private static final int MAX_UNINDEXED_FILE_COUNT = 256;
  private static final CompletableFuture<List<FileMerger.Input>> NO_INPUTS =
      CompletableFuture.completedFuture(List.of());

  /** The spans to select from, in each side of {@code files}, the content of {@code source}. */
  private record Sides(Source source, FilePart files, List<Span> added, List<Span> removed) {}

  private final BoundPredicate predicate;
  private final StatisticsSelection statistics;
  private final PartStore store;
  private final LoadPriority priority;
  private final ScanExecutor executor;
  private final boolean readsStatistics;
  private final boolean matchesWholeRanges;
  private final @Nullable BoundsQuery boundsQuery;

  /** {@code mayIndexBounds} is false when bounds indexes would be evicted before their next use. */
  FileSelector(
      BoundPredicate predicate,
      StatisticsSelection statistics,
      List<PartitionSpec> specs,
      boolean mayIndexBounds,
      PartStore store,
      LoadPriority priority,
      ScanExecutor executor) {
    this.store = store;
    this.priority = priority;
    this.executor = executor;
    List<Integer> fieldIds = listFilteredFieldIds(predicate, specs);
    readsStatistics = !fieldIds.isEmpty();
    matchesWholeRanges = PartitionRanges.areExact(predicate, specs);
    this.statistics = statistics.withFields(fieldIds);
    this.predicate = readsStatistics ? moveStatisticsFirst(predicate, fieldIds) : predicate;
    boundsQuery = mayIndexBounds ? BoundsQuery.chooseQuery(predicate, fieldIds) : null;
  }

  /** Returns the fields whose statistics {@code predicate} reads. */
  static List<Integer> listFilteredFieldIds(BoundPredicate predicate, List<PartitionSpec> specs) {
    List<Integer> fieldIds = new ArrayList<>(predicate.getFieldIds());
    fieldIds.removeIf(fieldId -> Iterables.all(specs, spec -> spec.hasIdentityField(fieldId)));
    return fieldIds;
  }

  /** Returns the statistics that the selected files have, which include those of the predicate. */
  StatisticsSelection getStatistics() {
    return statistics;
  }

  /** Returns whether {@link #selectFiles} would read {@code part} from storage. */
  boolean needsDownload(StoredPart part) {
    return !part.isResident(statistics, store) && !isExcluded(part, searchCachedIndex(part));
  }

  /** Returns the selected additions and removals of {@code source} in {@code ranges}. */
  CompletableFuture<List<FileMerger.Input>> selectFiles(Source source, List<KeyRange> ranges) {
    if (!(source instanceof StoredPart part)) {
      return source
          .loadFiles(statistics, store, priority)
          .thenCompose(files -> filterSides(findSides(source, files, ranges), null));
    }
    boolean isWhole = ranges.size() == 1 && ranges.get(0).containsRange(part.getRange());
    int[] candidates =
        isWhole || !part.isResident(statistics, store) ? searchCachedIndex(part) : null;
    if (isExcluded(part, candidates)) {
      return NO_INPUTS;
    }
    return part.loadFiles(statistics, store, priority)
        .thenCompose(
            files -> {
              Sides sides =
                  isWhole
                      ? new Sides(
                          part, files, coverFiles(files.added()), coverFiles(files.removed()))
                      : findSides(part, files, ranges);
              return candidates == null
                  ? chooseFilter(part, sides)
                  : filterSides(sides, candidates);
            });
  }

  private static boolean isExcluded(StoredPart part, int @Nullable [] candidates) {
    return candidates != null && candidates.length == 0 && part.getRemovedByteCount() == 0;
  }

  private int @Nullable [] searchCachedIndex(StoredPart part) {
    return boundsQuery == null ? null : boundsQuery.searchCachedIndex(part, store);
  }

  private CompletableFuture<List<FileMerger.Input>> chooseFilter(StoredPart part, Sides sides) {
    int fileCount = Span.countFiles(sides.added());
    SortedFiles added = sides.files().added();
    // Building an index costs a few evaluations per file, which a narrow scan would not recover.
    if (boundsQuery != null && fileCount > 0 && fileCount >= added.getFileCount() / 8) {
      return boundsQuery
          .searchFiles(part, added, store)
          .thenCompose(candidates -> filterSides(sides, candidates));
    }
    return filterSides(
        sides, fileCount > MAX_UNINDEXED_FILE_COUNT ? searchCachedIndex(part) : null);
  }

  /**
   * {@code candidates} are the ascending indexes of the additions that may match, or null for all.
   */
  private CompletableFuture<List<FileMerger.Input>> filterSides(
      Sides sides, int @Nullable [] candidates) {
    if (sides.added().isEmpty() && sides.removed().isEmpty()) {
      return NO_INPUTS;
    }
    SortedFiles added = sides.files().added();
    int fileCount = candidates == null ? Span.countFiles(sides.added()) : candidates.length;
    return TaskDispatcher.computeValue(
        executor,
        fileCount > (readsStatistics ? 1 : 4) * TaskDispatcher.MAX_INLINE_FILE_COUNT,
        () ->
            createInputs(
                sides,
                candidates == null
                    ? filterSpans(added, sides.added())
                    : filterCandidates(added, sides.added(), candidates)));
  }

  private List<FileMerger.Input> createInputs(Sides sides, List<Span> matches) {
    FileMerger.Input added = sides.files().added().createInput(matches, false);
    if (sides.source().getLayout() == PartLayout.ROWS) {
      added =
          new FileMerger.Input(
              Lists.transform(added.slices(), slice -> FileList.projectFiles(statistics, slice)),
              false,
              added.fileCount());
    }
    return sides.removed().isEmpty()
        ? List.of(added)
        : List.of(added, sides.files().removed().createInput(sides.removed(), true));
  }

  private static Sides findSides(Source source, FilePart files, List<KeyRange> ranges) {
    return new Sides(
        source, files, findSpans(files.added(), ranges), findSpans(files.removed(), ranges));
  }

  private static List<Span> coverFiles(SortedFiles files) {
    return files.getFileCount() == 0 ? List.of() : List.of(new Span(0, files.getFileCount()));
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
          IndexSearch.findNext(
              next + 1,
              ranges.size(),
              i -> files.getFile(to).compareToKey(ranges.get(i).end()) < 0);
    }
    return spans;
  }

  /** Evaluates the predicate for each file, or once per partition if it reads no statistics. */
  private List<Span> filterSpans(SortedFiles files, List<Span> spans) {
    if (matchesWholeRanges) {
      return spans;
    }
    List<Span> matches = new ArrayList<>();
    for (Span span : spans) {
      if (readsStatistics) {
        filterFiles(files, span, matches);
      } else {
        filterPartitions(files, span, matches);
      }
    }
    return matches;
  }

  private void filterFiles(SortedFiles files, Span span, List<Span> matches) {
    int index = span.from();
    for (DataFile file : Iterables.concat(files.createInput(List.of(span), false).slices())) {
      executor.checkCancellation();
      if (predicate.mayMatch(file)) {
        appendSpan(matches, index, index + 1);
      }
      index++;
    }
  }

  private void filterPartitions(SortedFiles files, Span span, List<Span> matches) {
    DataFile last = files.getFile(span.to() - 1);
    for (int from = span.from(); from < span.to(); ) {
      executor.checkCancellation();
      DataFile first = files.getFile(from);
      Partition partition = first.getPartition();
      int to =
          last.isInPartition(partition)
              ? span.to()
              : IndexSearch.findNext(
                  from + 1, span.to(), i -> !files.getFile(i).isInPartition(partition));
      if (predicate.mayMatch(first)) {
        appendSpan(matches, from, to);
      }
      from = to;
    }
  }

  /** Evaluates the predicate for each of the ascending {@code candidates} in {@code spans}. */
  private List<Span> filterCandidates(SortedFiles files, List<Span> spans, int[] candidates) {
    List<Span> matches = new ArrayList<>();
    int next = 0;
    for (Span span : spans) {
      for (; next < candidates.length && candidates[next] < span.to(); next++) {
        executor.checkCancellation();
        int index = candidates[next];
        if (index >= span.from() && predicate.mayMatch(files.describeFile(index))) {
          appendSpan(matches, index, index + 1);
        }
      }
    }
    return matches;
  }

  /** Appends {@code [from, to)}, or extends the last span if that is adjacent. */
  private static void appendSpan(List<Span> spans, int from, int to) {
    int lastIndex = spans.size() - 1;
    if (lastIndex >= 0 && spans.get(lastIndex).to() == from) {
      spans.set(lastIndex, new Span(spans.get(lastIndex).from(), to));
    } else {
      spans.add(new Span(from, to));
    }
  }
}
