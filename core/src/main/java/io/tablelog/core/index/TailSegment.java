package io.tablelog.core.index;

import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileList;
import io.tablelog.core.file.StatisticsSelection;
import io.tablelog.core.part.LoadPriority;
import io.tablelog.core.part.PartStore;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;

/** The inline files of consecutive entries. They are sorted when first read, not when applied. */
final class TailSegment implements Source {

  private static final int MAX_INLINE_SORT_BYTE_COUNT = 256 << 10;

  private final ChangeIndex index;
  private final AtomicReference<CompletableFuture<FilePart>> files = new AtomicReference<>();

  /** Wraps {@code changes}, which are in version order and not empty. */
  TailSegment(List<FileChange> changes) {
    index = new ChangeIndex(changes);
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
    CompletableFuture<FilePart> current = files.get();
    // A failure, such as a full heap, must not outlast its cause.
    if (current != null && !current.isCompletedExceptionally()) {
      return current;
    }
    CompletableFuture<Void> start = new CompletableFuture<>();
    CompletableFuture<FilePart> created =
        start.thenCompose(
            unused ->
                TaskDispatcher.computeUrgently(
                    store, getByteCount() > MAX_INLINE_SORT_BYTE_COUNT, () -> sortChanges(store)));
    if (!files.compareAndSet(current, created)) {
      return loadFiles(statistics, store, priority);
    }
    start.complete(null);
    return created;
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
