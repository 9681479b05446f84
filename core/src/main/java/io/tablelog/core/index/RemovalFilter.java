package io.tablelog.core.index;

import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileList;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Predicate;

/**
 * Drops the removed files from a scan's selected additions. Removals have no statistics to select
 * them by, so it searches them for each addition, and its cost follows the additions.
 */
final class RemovalFilter {
  private final PriorityQueue<FileMerger.Cursor> removals = new PriorityQueue<>();
  private final Predicate<FileList> output;

  private RemovalFilter(Predicate<FileList> output) {
    this.output = output;
  }

  /**
   * Passes the files that {@code inputs} add more often than they remove to {@code output}, in
   * order, until it returns false. Returns true if it accepted all files.
   */
  static boolean mergeLiveFiles(Iterable<FileMerger.Input> inputs, Predicate<FileList> output) {
    RemovalFilter filter = new RemovalFilter(output);
    List<FileMerger.Input> additions = new ArrayList<>();
    for (FileMerger.Input input : inputs) {
      if (!input.isRemoval()) {
        additions.add(input);
      } else if (input.fileCount() > 0) {
        filter.removals.add(new FileMerger.Cursor(input));
      }
    }
    return FileMerger.mergeInputs(additions, (files, isRemoval) -> filter.filterFiles(files));
  }

  private boolean filterFiles(FileList files) {
    int liveStart = 0;
    int index = findNextCandidate(files, 0);
    while (index < files.size()) {
      DataFile file = files.get(index);
      FileMerger.Cursor removal = removals.remove();
      boolean isRemoved = removal.getHead().compareTo(file) == 0;
      if (isRemoved ? removal.skipFiles(1) : removal.skipFilesBelow(file)) {
        removals.add(removal);
      }
      if (isRemoved) {
        if (!emitFiles(files, liveStart, index)) {
          return false;
        }
        liveStart = ++index;
      }
      index = findNextCandidate(files, index);
    }
    return emitFiles(files, liveStart, files.size());
  }

  /** Returns the index of the first file from {@code from} on that is not below every removal. */
  private int findNextCandidate(FileList files, int from) {
    if (removals.isEmpty()) {
      return files.size();
    }
    DataFile lowest = removals.element().getHead();
    return IndexSearch.findNext(
        from, files.size(), index -> files.get(index).compareTo(lowest) >= 0);
  }

  private boolean emitFiles(FileList files, int from, int to) {
    return from == to || output.test(files.subList(from, to));
  }
}
