package io.tablelog.core.index;

import com.google.common.collect.Iterables;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileList;
import io.tablelog.core.file.StatisticsSelection;
import io.tablelog.core.part.LoadPriority;
import io.tablelog.core.part.PartStore;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;

/** The inline files of consecutive entries. They are sorted when first read, not when applied. */
final class TailSegment implements Source {

  private static final int MAX_INLINE_SORT_BYTE_COUNT = 256 << 10;

  private final ChangeIndex index;
  private final AtomicReference<CompletableFuture<FilePart>> files = new AtomicReference<>();
  private final AtomicReference<CompletableFuture<FilePart>> additions = new AtomicReference<>();
  private final boolean mayInheritStatistics;

  /** Wraps {@code changes}, which are in version order and not empty. */
  TailSegment(List<FileChange> changes) {
    index = new ChangeIndex(changes);
    mayInheritStatistics = Iterables.any(changes, FileChange::mayInheritStatistics);
  }

  boolean mayInheritStatistics() {
    return mayInheritStatistics;
  }

  ChangeIndex getIndex() {
    return index;
  }

  List<FileChange> getChanges() {
    return index.getChanges();
  }

  @Override
  public long getByteCount() {
    return index.getByteCount();
  }

  @Override
  public long getRemovedByteCount() {
    return getChanges().stream()
        .mapToLong(change -> change.removed().getInlineFiles().size())
        .sum();
  }

  @Override
  public PartLayout getLayout() {
    return PartLayout.ROWS;
  }

  @Override
  public CompletableFuture<FilePart> loadFiles(
      StatisticsSelection statistics, PartStore store, LoadPriority priority) {
    return sortOnce(files, store, () -> sortChanges(store));
  }

  /**
   * Returns the added files that have their own statistics, also those that the segment removes
   * again, because a later description may inherit from them.
   */
  CompletableFuture<FilePart> loadAdditions(PartStore store) {
    return getRemovedByteCount() == 0
        ? loadFiles(StatisticsSelection.ALL, store, LoadPriority.INTERACTIVE)
        : sortOnce(additions, store, this::sortAdditions);
  }

  private CompletableFuture<FilePart> sortOnce(
      AtomicReference<CompletableFuture<FilePart>> result,
      PartStore store,
      Supplier<FilePart> sortFiles) {
    CompletableFuture<FilePart> current = result.get();
    // A failure, such as a full heap, must not outlast its cause.
    if (current != null && !current.isCompletedExceptionally()) {
      return current;
    }
    CompletableFuture<Void> start = new CompletableFuture<>();
    CompletableFuture<FilePart> created =
        start.thenCompose(
            unused ->
                TaskDispatcher.computeUrgently(
                    store, getByteCount() > MAX_INLINE_SORT_BYTE_COUNT, sortFiles));
    if (!result.compareAndSet(current, created)) {
      return sortOnce(result, store, sortFiles);
    }
    start.complete(null);
    return created;
  }

  private FilePart sortAdditions() {
    List<DataFile> added = new ArrayList<>();
    for (FileChange change : getChanges()) {
      added.addAll(FileList.wrapTrusted(change.added().getInlineFiles().toByteArray()));
    }
    added.removeIf(DataFile::inheritsStatistics);
    return new FilePart(
        new SortedFiles(PartBuilder.sortFiles(added, false).slices()), SortedFiles.EMPTY);
  }

  private FilePart sortChanges(PartStore store) {
    List<DataFile> added = new ArrayList<>();
    List<DataFile> removed = new ArrayList<>();
    for (FileChange change : getChanges()) {
      added.addAll(FileList.wrapTrusted(change.added().getInlineFiles().toByteArray()));
      removed.addAll(FileList.wrapTrusted(change.removed().getInlineFiles().toByteArray()));
    }
    List<FileMerger.Input> inputs =
        List.of(PartBuilder.sortFiles(added, false), PartBuilder.sortFiles(removed, true));
    return PartBuilder.mergeInputs(inputs, store.getCache().getPartByteCount()).stream()
        .reduce(FilePart.EMPTY, FilePart::concatFiles);
  }
}
