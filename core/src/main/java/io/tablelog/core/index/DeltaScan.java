package io.tablelog.core.index;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Iterables;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileList;
import io.tablelog.core.file.StatisticsSelection;
import io.tablelog.core.index.ChangeIndex.ChangedFile;
import io.tablelog.core.part.PartStore;
import io.tablelog.core.schema.PartitionSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Computes how the result of a scan has changed since a version. It reads no storage. */
final class DeltaScan {
  /** A page of a whole scan costs less than evaluating and sorting more changes. */
  private static final int MAX_FILE_COUNT = 4 * TaskDispatcher.MAX_INLINE_FILE_COUNT;

  private static final int MAX_INLINE_BUILD_BYTE_COUNT = 1 << 20;

  private final BoundPredicate predicate;
  private final StatisticsSelection statistics;
  private final List<KeyRange> ranges;
  private final PartStore store;
  private final ScanExecutor executor;

  private final List<List<ChangedFile>> inlineFiles = new ArrayList<>();
  private final List<FileMerger.Input> stagedFiles = new ArrayList<>();
  private final List<DataFile> additions = new ArrayList<>();
  private final List<DataFile> removals = new ArrayList<>();

  DeltaScan(
      BoundPredicate predicate,
      StatisticsSelection statistics,
      List<PartitionSpec> specs,
      PartStore store,
      ScanExecutor executor) {
    this.predicate = predicate;
    this.statistics = statistics.withFields(FileSelector.listFilteredFieldIds(predicate, specs));
    this.store = store;
    this.executor = executor;
    ranges = PartitionRanges.computeRanges(predicate, specs);
  }

  /** Yields empty if the changes are too many, or if a staged part of them is not cached. */
  CompletableFuture<Optional<FileDelta>> scanChanges(List<ChangeIndex> indexes, long baseVersion) {
    long unbuiltByteCount = 0;
    for (ChangeIndex index : indexes) {
      unbuiltByteCount += index.isBuilt() ? 0 : index.getByteCount();
    }
    return TaskDispatcher.runTask(
        executor,
        unbuiltByteCount > MAX_INLINE_BUILD_BYTE_COUNT,
        () -> searchIndexes(indexes, baseVersion));
  }

  private CompletableFuture<Optional<FileDelta>> searchIndexes(
      List<ChangeIndex> indexes, long baseVersion) {
    List<StoredPart> parts = new ArrayList<>();
    for (ChangeIndex index : indexes) {
      index.collectFiles(baseVersion, ranges, inlineFiles);
      index.collectParts(baseVersion, ranges, parts);
    }
    for (StoredPart part : Iterables.filter(parts, part -> part.mayMatch(predicate))) {
      FilePart files = part.findCachedFiles(store);
      if (files == null) {
        return completedFuture(Optional.empty());
      }
      ranges.forEach(range -> stagedFiles.addAll(files.sliceRange(range)));
    }
    if (inlineFiles.isEmpty() && stagedFiles.isEmpty()) {
      return completedFuture(Optional.of(FileDelta.EMPTY));
    }
    long fileCount =
        inlineFiles.stream().mapToLong(List::size).sum()
            + stagedFiles.stream().mapToLong(FileMerger.Input::fileCount).sum();
    return fileCount > MAX_FILE_COUNT
        ? completedFuture(Optional.empty())
        : TaskDispatcher.computeValue(
            executor,
            fileCount > TaskDispatcher.MAX_INLINE_FILE_COUNT / 2,
            () -> Optional.of(computeDelta()));
  }

  private FileDelta computeDelta() {
    for (ChangedFile file : Iterables.concat(inlineFiles)) {
      selectFiles(file.copyFile(), file.isRemoval());
    }
    for (FileMerger.Input input : stagedFiles) {
      input.slices().forEach(slice -> selectFiles(slice, input.isRemoval()));
    }
    FileList.Builder added = new FileList.Builder(0);
    FileList.Builder removed = new FileList.Builder(0);
    FileMerger.mergeInputs(
        List.of(PartBuilder.sortFiles(additions, false), PartBuilder.sortFiles(removals, true)),
        (files, isRemoval) -> {
          (isRemoval ? removed : added).addAll(files);
          return true;
        });
    return new FileDelta(added.build(), removed.build());
  }

  /** A removal has no statistics that its addition lacks, so it matches whenever that does. */
  private void selectFiles(FileList files, boolean isRemoval) {
    StatisticsSelection selection = isRemoval ? StatisticsSelection.NONE : statistics;
    for (DataFile file : files) {
      executor.checkCancellation();
      if (predicate.mayMatch(file)) {
        (isRemoval ? removals : additions).add(selection.projectFile(file));
      }
    }
  }
}
