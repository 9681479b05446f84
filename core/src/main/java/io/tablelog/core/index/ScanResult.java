package io.tablelog.core.index;

import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileList;
import java.io.Serializable;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;

/**
 * The ascending files of a scan. Results of the same scan at several versions share the blocks in
 * which no file changed. Immutable.
 */
public final class ScanResult extends AbstractList<DataFile> implements RandomAccess, Serializable {
  private static final long serialVersionUID = 1L;

  /** A change copies its block, and visits every other block once. */
  private static final int MAX_BLOCK_FILE_COUNT = 512;

  private final FileList[] blocks;
  private final int[] startIndexes;

  /** Wraps non-empty {@code blocks}, none of which is a view of a larger list. */
  private ScanResult(List<FileList> blocks) {
    this.blocks = blocks.toArray(FileList[]::new);
    startIndexes = new int[blocks.size() + 1];
    for (int index = 0; index < blocks.size(); index++) {
      startIndexes[index + 1] = startIndexes[index] + blocks.get(index).size();
    }
  }

  /** Wraps {@code page}, which the first change splits into blocks. */
  public static ScanResult fromPage(FileList page) {
    return new ScanResult(page.isEmpty() ? List.of() : List.of(page));
  }

  /** Returns the files of consecutive {@code pages}, without copying them. */
  public static ScanResult concatPages(List<ScanResult> pages) {
    return new ScanResult(pages.stream().flatMap(page -> Arrays.stream(page.blocks)).toList());
  }

  /** Returns the result at the version to which {@code delta} leads. */
  public ScanResult applyDelta(FileDelta delta) {
    if (delta.getEncodedByteCount() == 0) {
      return this;
    }
    if (isEmpty()) {
      return fromPage(delta.added());
    }
    List<FileList> next = new ArrayList<>(blocks.length + 1);
    FileList added = delta.added();
    FileList removed = delta.removed();
    for (int index = 0; index < blocks.length; index++) {
      FileList blockAdded = takeThroughBlock(added, index);
      FileList blockRemoved = takeThroughBlock(removed, index);
      addBlocks(changeBlock(blocks[index], blockAdded, blockRemoved), next);
      added = added.subList(blockAdded.size(), added.size());
      removed = removed.subList(blockRemoved.size(), removed.size());
    }
    return new ScanResult(next);
  }

  /** Returns the heap memory that the files retain. */
  public long getMemoryByteCount() {
    long byteCount = 0;
    for (FileList block : blocks) {
      byteCount += block.getMemoryByteCount();
    }
    return byteCount;
  }

  @Override
  public DataFile get(int index) {
    int found = Arrays.binarySearch(startIndexes, Objects.checkIndex(index, size()));
    int blockIndex = found >= 0 ? found : -found - 2;
    return blocks[blockIndex].get(index - startIndexes[blockIndex]);
  }

  @Override
  public int size() {
    return startIndexes[blocks.length];
  }

  /** Returns the leading {@code files} that are below the block after {@code blockIndex}. */
  private FileList takeThroughBlock(FileList files, int blockIndex) {
    if (files.isEmpty() || blockIndex == blocks.length - 1) {
      return files;
    }
    DataFile limit = blocks[blockIndex + 1].get(0);
    return files.subList(
        0, IndexSearch.findNext(0, files.size(), index -> files.get(index).compareTo(limit) >= 0));
  }

  private static FileList changeBlock(FileList block, FileList added, FileList removed) {
    if (added.isEmpty() && removed.isEmpty()) {
      return block;
    }
    FileList.Builder changed =
        new FileList.Builder(block.getEncodedByteCount() + added.getEncodedByteCount());
    RemovalFilter.mergeLiveFiles(
        List.of(
            FileMerger.Input.wrapList(block, false),
            FileMerger.Input.wrapList(added, false),
            FileMerger.Input.wrapList(removed, true)),
        files -> {
          changed.addAll(files);
          return true;
        });
    return changed.build();
  }

  private static void addBlocks(FileList files, List<FileList> blocks) {
    int blockCount = (files.size() + MAX_BLOCK_FILE_COUNT - 1) / MAX_BLOCK_FILE_COUNT;
    for (long index = 0; index < blockCount; index++) {
      FileList slice =
          files.subList(
              (int) (index * files.size() / blockCount),
              (int) ((index + 1) * files.size() / blockCount));
      blocks.add(blockCount == 1 ? files : FileList.concatLists(List.of(slice)));
    }
  }
}
