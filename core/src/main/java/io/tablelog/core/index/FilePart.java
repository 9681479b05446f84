package io.tablelog.core.index;

import io.tablelog.core.part.Cacheable;
import java.util.List;

/**
 * A change to the multiset of live files. The index is the sum of such changes, so they can be
 * merged in any order and in any grouping.
 */
record FilePart(SortedFiles added, SortedFiles removed) implements Cacheable {
  static final FilePart EMPTY = new FilePart(SortedFiles.EMPTY, SortedFiles.EMPTY);

  /** Returns the opposite change. */
  FilePart negateFiles() {
    return new FilePart(/* added= */ removed, /* removed= */ added);
  }

  /** Returns this change followed by {@code later}, none of whose files is lower. */
  FilePart concatFiles(FilePart later) {
    return new FilePart(added.concatFiles(later.added), removed.concatFiles(later.removed));
  }

  /** Returns the merge inputs for the files in {@code range}. */
  List<FileMerger.Input> sliceRange(KeyRange range) {
    return List.of(
        new FileMerger.Input(added.sliceRange(range), false),
        new FileMerger.Input(removed.sliceRange(range), true));
  }

  int countFiles() {
    return added.getFileCount() + removed.getFileCount();
  }

  int getEncodedByteCount() {
    return added.getEncodedByteCount() + removed.getEncodedByteCount();
  }

  @Override
  public long getMemoryByteCount() {
    return added.getMemoryByteCount() + removed.getMemoryByteCount();
  }
}
