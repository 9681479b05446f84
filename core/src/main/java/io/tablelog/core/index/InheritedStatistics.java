package io.tablelog.core.index;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileList;
import io.tablelog.core.file.StatisticsSelection;
import io.tablelog.core.part.PartStore;
import io.tablelog.core.runtime.Futures;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Gives statistics to the files that got deleted positions after the checkpoint, and whose entries
 * therefore describe them without any. Such a file was live at the checkpoint, or a later entry
 * added it whole, so {@code sources} always have its statistics. Scans and checkpoints pass their
 * results through this class, so no description leaves the index without them.
 *
 * <p>A scan may skip the removal of such a description by the removal's statistics, and still
 * select the description. The predicate then excludes the completed file, which is dropped here.
 */
record InheritedStatistics(IndexSegments sources, PartStore store) {
  /** Bounds the lookups for files that no longer fit a page once they have their statistics. */
  private static final int PAGE_STEP_FILE_COUNT = 4096;

  /** Returns {@code files} in their order, with {@code statistics} wherever the index has them. */
  CompletableFuture<List<DataFile>> completeFiles(
      List<DataFile> files, StatisticsSelection statistics) {
    return findAdditions(files, statistics)
        .thenApply(
            additions ->
                additions.isEmpty()
                    ? files
                    : files.stream().map(file -> completeFile(file, additions)).toList());
  }

  /** Returns the next page of a scan, which has a file if any remain. */
  CompletableFuture<FilePage> scanFiles(
      BoundPredicate predicate,
      StatisticsSelection statistics,
      byte[] start,
      int maxByteCount,
      ScanExecutor executor) {
    StatisticsSelection selection = addFilteredFields(statistics, predicate);
    if (selection.equals(StatisticsSelection.NONE) || !sources.tail().mayInheritStatistics()) {
      return new PageScan(sources, store, predicate, statistics, start, maxByteCount, executor)
          .readPage();
    }
    FilePage[] page = {new FilePage(FileList.EMPTY, ByteString.copyFrom(start))};
    return Futures.repeatStep(
            () -> {
              byte[] position = page[0].resumeToken().toByteArray();
              return new PageScan(
                      sources, store, predicate, statistics, position, maxByteCount, executor)
                  .readPage()
                  .thenCompose(
                      selected ->
                          completePage(selected, predicate, selection, maxByteCount, executor))
                  .thenApply(
                      completed -> {
                        page[0] = completed;
                        return completed.files().isEmpty() && !completed.resumeToken().isEmpty();
                      });
            })
        .thenApply(unused -> page[0]);
  }

  /** Yields empty if {@code delta} has a file whose statistics the index no longer has. */
  CompletableFuture<Optional<FileDelta>> completeDelta(
      FileDelta delta, BoundPredicate predicate, StatisticsSelection statistics) {
    StatisticsSelection selection = addFilteredFields(statistics, predicate);
    List<DataFile> incompleteFiles =
        delta.added().stream()
            .filter(file -> file.inheritsStatistics() && selection.isOmittedFrom(file))
            .toList();
    if (incompleteFiles.isEmpty()) {
      return completedFuture(Optional.of(delta));
    }
    return findAdditions(incompleteFiles, selection)
        .thenApply(
            additions ->
                Iterables.all(incompleteFiles, additions::containsKey)
                    ? Optional.of(
                        new FileDelta(
                            selectFiles(delta.added(), additions, predicate), delta.removed()))
                    : Optional.empty());
  }

  /** Returns {@code part} with all statistics of its added files, split for {@code layout}. */
  CompletableFuture<List<FilePart>> completePart(FilePart part, PartLayout layout) {
    List<DataFile> added = Lists.newArrayList(Iterables.concat(part.added().getBlocks()));
    return completeFiles(added, StatisticsSelection.ALL)
        .thenApplyAsync(
            completed ->
                PartBuilder.mergeInputs(
                    List.of(
                        PartBuilder.sortFiles(completed, false),
                        new FileMerger.Input(part.removed().getBlocks(), true)),
                    layout,
                    store),
            store.getScheduler().getBackgroundExecutor());
  }

  /** Returns whether {@link #completePart} may change {@code part}. */
  boolean isIncomplete(FilePart part) {
    return sources.tail().mayInheritStatistics()
        && Iterables.any(Iterables.concat(part.added().getBlocks()), DataFile::omitsStatistics);
  }

  private CompletableFuture<FilePage> completePage(
      FilePage selected,
      BoundPredicate predicate,
      StatisticsSelection statistics,
      int maxByteCount,
      ScanExecutor executor) {
    Iterator<List<DataFile>> steps =
        Lists.partition(selected.files(), PAGE_STEP_FILE_COUNT).iterator();
    boolean isLong = selected.files().size() > TaskDispatcher.MAX_INLINE_FILE_COUNT / 4;
    FileList.Builder completed = new FileList.Builder(selected.files().getEncodedByteCount());
    return Futures.repeatStep(
            () -> {
              if (!steps.hasNext() || completed.getEncodedByteCount() > maxByteCount) {
                return completedFuture(false);
              }
              List<DataFile> files = steps.next();
              return TaskDispatcher.runTask(
                      executor, isLong, () -> findAdditions(files, statistics))
                  .thenApply(
                      additions -> {
                        completed.addAll(selectFiles(files, additions, predicate));
                        return true;
                      });
            })
        .thenApply(
            unused -> {
              FileList files = completed.build();
              FileList fitting = files.limitByteCount(maxByteCount);
              if (fitting.size() < files.size()) {
                return endPageBefore(fitting, files.get(fitting.size()));
              }
              return steps.hasNext()
                  ? endPageBefore(files, steps.next().get(0))
                  : new FilePage(files, selected.resumeToken());
            });
  }

  private static FilePage endPageBefore(FileList files, DataFile next) {
    return new FilePage(files, ByteString.copyFrom(next.getSortKey()));
  }

  private CompletableFuture<Map<DataFile, DataFile>> findAdditions(
      List<DataFile> files, StatisticsSelection statistics) {
    List<DataFile> incompleteFiles = files.stream().filter(statistics::isOmittedFrom).toList();
    return incompleteFiles.isEmpty()
        ? completedFuture(Map.of())
        : new FileLookup(incompleteFiles, store).findAdditions(sources, statistics);
  }

  private static FileList selectFiles(
      List<DataFile> files, Map<DataFile, DataFile> additions, BoundPredicate predicate) {
    if (additions.isEmpty()) {
      return FileList.of(files);
    }
    List<DataFile> selected = new ArrayList<>(files.size());
    for (DataFile file : files) {
      DataFile completed = completeFile(file, additions);
      if (predicate.mayMatch(completed)) {
        selected.add(completed);
      }
    }
    return FileList.of(selected);
  }

  private static DataFile completeFile(DataFile file, Map<DataFile, DataFile> additions) {
    DataFile addition = additions.get(file);
    return addition == null ? file : file.withStatisticsOf(addition);
  }

  private StatisticsSelection addFilteredFields(
      StatisticsSelection statistics, BoundPredicate predicate) {
    return statistics.withFields(FileSelector.listFilteredFieldIds(predicate, sources.specs()));
  }
}
