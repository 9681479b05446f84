package io.tablelog.core.index;

import com.google.protobuf.ByteString;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.file.FileList;
import io.tablelog.core.file.StatisticsSelection;
import io.tablelog.core.part.LoadPriority;
import io.tablelog.core.part.PartStore;
import io.tablelog.core.runtime.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Produces one page of a scan. It advances through the key space in windows that double in size
 * until the page is full, so it selects little more than it returns, and holds a bounded number of
 * parts however large the table is.
 */
final class PageScan {
  private static final int FIRST_WINDOW_PART_COUNT = 2;
  private static final int MAX_WINDOW_PART_COUNT = 512;
  private static final int MAX_INLINE_PART_COUNT = 64;
  private static final int MAX_INLINE_MERGE_FILE_COUNT = 2 * TaskDispatcher.MAX_INLINE_FILE_COUNT;

  private final IndexSegments sources;
  private final PartStore store;
  private final BoundPredicate predicate;
  private final FileSelector selector;
  private final LoadPriority priority;
  private final List<KeyRange> ranges;
  private final int maxByteCount;
  private final ScanExecutor executor;
  private final List<FileList> slices = new ArrayList<>();
  private final List<FileList> windowFiles = new ArrayList<>();
  private final List<StoredPart> openParts = new ArrayList<>();

  // The parts that no window has reached, in start order.
  private List<StoredPart> pendingParts;
  private byte[] position;
  private int windowPartCount = FIRST_WINDOW_PART_COUNT;
  private int byteCount;
  private ByteString resumeToken = ByteString.EMPTY;

  PageScan(
      IndexSegments sources,
      PartStore store,
      BoundPredicate predicate,
      StatisticsSelection statistics,
      byte[] start,
      int maxByteCount,
      ScanExecutor executor) {
    this.sources = sources;
    this.store = store;
    this.predicate = predicate;
    this.maxByteCount = maxByteCount;
    this.executor = executor;
    ranges =
        clipRanges(
            PartitionRanges.computeRanges(predicate, sources.specs()),
            new KeyRange(start, KeyRange.ALL.end()));
    // The first window has every part that covers this key, so they load in one round of requests.
    position = ranges.isEmpty() ? start : ranges.get(0).start();
    pendingParts = sources.findOverlapping(ranges);
    priority =
        pendingParts.size() > MAX_INLINE_PART_COUNT ? LoadPriority.BULK : LoadPriority.INTERACTIVE;
    long boundsByteCount = 0;
    for (StoredPart part : pendingParts) {
      boundsByteCount += BoundsIndex.estimateByteCount(part);
    }
    boolean mayIndexBounds = boundsByteCount < store.getCache().getMaxSummaryByteCount();
    selector =
        new FileSelector(
            predicate, statistics, sources.specs(), mayIndexBounds, store, priority, executor);
  }

  CompletableFuture<FilePage> readPage() {
    boolean isWide = priority == LoadPriority.BULK;
    if (isWide) {
      executor.checkWideScan();
    }
    return TaskDispatcher.runTask(executor, isWide, () -> readWindows(isWide))
        .thenApply(unused -> buildPage());
  }

  private CompletableFuture<Void> readWindows(boolean isLong) {
    pendingParts.removeIf(part -> !part.mayMatch(predicate));
    pendingParts.sort(StoredPart.START_ORDER);
    return readWindow()
        .thenCompose(
            continues ->
                continues
                    ? Futures.repeatStep(
                        () -> TaskDispatcher.runTask(executor, isLong, this::readWindow))
                    : CompletableFuture.completedFuture(null));
  }

  /** Adds the next window's files to the page, and yields whether to continue. */
  private CompletableFuture<Boolean> readWindow() {
    int partCount = countWindowParts();
    byte[] end =
        partCount < pendingParts.size()
            ? pendingParts.get(partCount).getRange().start()
            : KeyRange.ALL.end();
    openParts.addAll(pendingParts.subList(0, partCount));
    pendingParts = pendingParts.subList(partCount, pendingParts.size());
    List<KeyRange> windowRanges = clipRanges(ranges, new KeyRange(position, end));
    List<CompletableFuture<List<FileMerger.Input>>> selections = new ArrayList<>();
    for (Source source : openParts) {
      selections.add(selector.selectFiles(source, windowRanges));
    }
    for (Source source : sources.tail().getSegments()) {
      selections.add(selector.selectFiles(source, windowRanges));
    }
    readAhead();
    openParts.removeIf(part -> !KeyRange.isBefore(end, part.getRange().end()));
    position = end;
    windowPartCount = Math.min(2 * windowPartCount, MAX_WINDOW_PART_COUNT);
    return Futures.collectResults(selections).thenCompose(this::mergeSelections);
  }

  private int countWindowParts() {
    long downloadBudget = IndexSegments.computeWorkingByteCount(store);
    int count = 0;
    int optionalCount = 0;
    for (; count < pendingParts.size(); count++) {
      StoredPart part = pendingParts.get(count);
      if (KeyRange.isBefore(position, part.getRange().start())
          && (optionalCount++ >= windowPartCount || downloadBudget <= 0)) {
        break;
      }
      downloadBudget -=
          selector.needsDownload(part) ? part.estimateByteCount(selector.getStatistics()) : 0;
    }
    return count;
  }

  /** Starts to load the parts of later windows and pages. Their readers report any failure. */
  private void readAhead() {
    long budget = IndexSegments.computeWorkingByteCount(store) / 2;
    for (int index = 0; index < pendingParts.size() && budget > 0; index++) {
      StoredPart part = pendingParts.get(index);
      budget -= part.estimateByteCount(selector.getStatistics());
      if (selector.needsDownload(part)) {
        var unused = part.loadFiles(selector.getStatistics(), store, priority);
      }
    }
  }

  private CompletableFuture<Boolean> mergeSelections(List<List<FileMerger.Input>> selections) {
    List<FileMerger.Input> inputs = new ArrayList<>();
    selections.forEach(inputs::addAll);
    long addedFileCount = 0;
    for (FileMerger.Input input : inputs) {
      addedFileCount += input.isRemoval() ? 0 : input.fileCount();
    }
    return TaskDispatcher.computeValue(
        executor,
        addedFileCount > MAX_INLINE_MERGE_FILE_COUNT,
        () -> {
          boolean hasCapacity = RemovalFilter.mergeLiveFiles(inputs, this::addFiles);
          boolean continues = hasCapacity && !pendingParts.isEmpty();
          // Slices would keep the blocks of evicted parts reachable during the later windows.
          windowFiles.addAll(continues ? List.of(FileList.concatLists(slices)) : slices);
          slices.clear();
          return continues;
        });
  }

  private boolean addFiles(FileList files) {
    int count = Math.max(files.countFilesWithin(maxByteCount - byteCount), byteCount == 0 ? 1 : 0);
    FileList accepted = count == files.size() ? files : files.subList(0, count);
    slices.add(accepted);
    byteCount += accepted.getEncodedByteCount();
    if (count < files.size()) {
      resumeToken = ByteString.copyFrom(files.get(count).getSortKey());
    }
    return resumeToken.isEmpty();
  }

  private FilePage buildPage() {
    return new FilePage(FileList.concatLists(windowFiles), resumeToken);
  }

  private static List<KeyRange> clipRanges(List<KeyRange> ranges, KeyRange window) {
    List<KeyRange> clipped = new ArrayList<>(1);
    for (KeyRange range : ranges) {
      if (range.overlapsRange(window)) {
        clipped.add(range.intersectRange(window));
      }
    }
    return clipped;
  }
}
