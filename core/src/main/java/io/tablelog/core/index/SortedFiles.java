package io.tablelog.core.index;

import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileList;
import java.util.ArrayList;
import java.util.List;

/**
 * An immutable, sorted multiset of files. It is split into small blocks, because the G1 collector
 * rounds a large array up to whole regions, which can double its memory.
 */
final class SortedFiles {
  static final SortedFiles EMPTY = new SortedFiles(List.of());

  private static final int BLOCK_OVERHEAD_BYTE_COUNT = 80;

  private final List<FileList> blocks;
  private final int[] startIndexes;
  private final int byteCount;
  private final KeySamples keySamples;

  /** Wraps non-empty {@code blocks}, whose concatenation is sorted. */
  SortedFiles(List<FileList> blocks) {
    this.blocks = List.copyOf(blocks);
    startIndexes = new int[blocks.size() + 1];
    int total = 0;
    for (int block = 0; block < blocks.size(); block++) {
      startIndexes[block + 1] = startIndexes[block] + blocks.get(block).size();
      total = Math.addExact(total, blocks.get(block).getEncodedByteCount());
    }
    byteCount = total;
    keySamples = new KeySamples(getFileCount(), this::getFile);
  }

  List<FileList> getBlocks() {
    return blocks;
  }

  int getFileCount() {
    return startIndexes[blocks.size()];
  }

  int getEncodedByteCount() {
    return byteCount;
  }

  long getMemoryByteCount() {
    return byteCount
        + keySamples.getMemoryByteCount()
        + (long) Integer.BYTES * getFileCount()
        + (long) BLOCK_OVERHEAD_BYTE_COUNT * blocks.size();
  }

  long computeDigest() {
    return blocks.stream().mapToLong(FileList::getDigest).sum();
  }

  DataFile getFile(int index) {
    int block = findBlock(index);
    return blocks.get(block).get(index - startIndexes[block]);
  }

  /** Returns the index of the first file that is not below {@code key}. */
  int findIndex(byte[] key) {
    return keySamples.findIndex(key, this);
  }

  /** Appends views of the files in {@code [from, to)} to {@code slices}. */
  void collectSlices(int from, int to, List<FileList> slices) {
    for (int index = from; index < to; ) {
      int block = findBlock(index);
      int end = Math.min(to, startIndexes[block + 1]);
      slices.add(blocks.get(block).subList(index - startIndexes[block], end - startIndexes[block]));
      index = end;
    }
  }

  /** Returns views of the files in {@code range}. */
  List<FileList> sliceRange(KeyRange range) {
    List<FileList> slices = new ArrayList<>();
    collectSlices(findIndex(range.start()), findIndex(range.end()), slices);
    return slices;
  }

  /** Returns these files followed by {@code later}, none of which is lower. */
  SortedFiles concatFiles(SortedFiles later) {
    List<FileList> all = new ArrayList<>(blocks);
    all.addAll(later.blocks);
    return new SortedFiles(all);
  }

  private int findBlock(int index) {
    int low = 0;
    for (int count = blocks.size(); count > 1; count -= count / 2) {
      if (startIndexes[low + count / 2] <= index) {
        low += count / 2;
      }
    }
    return low;
  }
}
