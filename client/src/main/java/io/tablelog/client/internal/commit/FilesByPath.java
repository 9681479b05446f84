package io.tablelog.client.internal.commit;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Iterables;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Files with distinct paths, in insertion order. Not thread-safe.
 *
 * <p>It holds no object per file, because a long transaction keeps its files for many garbage
 * collections. A map from paths took five objects and twice the memory.
 */
final class FilesByPath {
  /** Keeps a block of typical files below the size that G1 allocates as whole regions. */
  private static final int MAX_BLOCK_FILE_COUNT = 1024;

  private final List<Block> blocks = new ArrayList<>();

  /** An open-addressing table of 1 + blockIndex * MAX_BLOCK_FILE_COUNT + fileIndex; 0 is free. */
  private long[] slots = new long[0];

  /** Removed files are counted too, because they keep their slots. */
  private int storedFileCount;

  /** The hashes spare a probe the parsing of each file that it passes. */
  private record Block(FileList files, boolean[] isPresent, int[] pathHashes) {}

  /**
   * Adds those of {@code files} that are absent.
   *
   * @throws IllegalArgumentException if a path is present with other metadata
   */
  void addFiles(Collection<DataFile> files) {
    for (List<DataFile> blockFiles : Iterables.partition(files, MAX_BLOCK_FILE_COUNT)) {
      storedFileCount += blockFiles.size();
      if (2 * storedFileCount > slots.length) {
        growSlots();
      }
      blocks.add(
          new Block(
              FileList.of(blockFiles),
              new boolean[blockFiles.size()],
              blockFiles.stream().mapToInt(FilesByPath::hashPath).toArray()));
      for (int fileIndex = 0; fileIndex < blockFiles.size(); fileIndex++) {
        insertFile(blocks.size() - 1, fileIndex);
      }
    }
  }

  /** Removes the files that have the paths of {@code files}. */
  void removeFiles(Collection<DataFile> files) {
    if (storedFileCount == 0) {
      return;
    }
    for (DataFile file : files) {
      long slot = slots[findSlotIndex(file, hashPath(file))];
      if (slot != 0) {
        getBlock(slot).isPresent()[getFileIndex(slot)] = false;
      }
    }
  }

  /** Returns the file that has the path of {@code file}, or null. */
  @Nullable DataFile findFile(DataFile file) {
    long slot = storedFileCount == 0 ? 0 : slots[findSlotIndex(file, hashPath(file))];
    return slot == 0 ? null : getFile(slot);
  }

  List<DataFile> listFiles() {
    List<DataFile> files = new ArrayList<>(storedFileCount);
    for (Block block : blocks) {
      for (int fileIndex = 0; fileIndex < block.files().size(); fileIndex++) {
        if (block.isPresent()[fileIndex]) {
          files.add(block.files().get(fileIndex));
        }
      }
    }
    return files;
  }

  private void insertFile(int blockIndex, int fileIndex) {
    Block block = blocks.get(blockIndex);
    DataFile file = block.files().get(fileIndex);
    int slotIndex = findSlotIndex(file, block.pathHashes()[fileIndex]);
    if (slots[slotIndex] == 0) {
      slots[slotIndex] = 1 + (long) blockIndex * MAX_BLOCK_FILE_COUNT + fileIndex;
      block.isPresent()[fileIndex] = true;
    } else {
      checkArgument(
          getFile(slots[slotIndex]).equals(file),
          "File %s is listed twice with different metadata",
          file.getPhysicalPath());
    }
  }

  /** Returns the index of the slot with the path of {@code file}, or else of a free slot. */
  private int findSlotIndex(DataFile file, int pathHash) {
    int mask = slots.length - 1;
    for (int slotIndex = pathHash & mask; ; slotIndex = (slotIndex + 1) & mask) {
      long slot = slots[slotIndex];
      if (slot == 0
          || (getBlock(slot).pathHashes()[getFileIndex(slot)] == pathHash
              && getBlock(slot).isPresent()[getFileIndex(slot)]
              && haveSamePath(getFile(slot), file))) {
        return slotIndex;
      }
    }
  }

  private static boolean haveSamePath(DataFile left, DataFile right) {
    return left.compareSortKeys(right) == 0
        || left.getPhysicalPath().equals(right.getPhysicalPath());
  }

  private static int hashPath(DataFile file) {
    return (int) file.computePathHash();
  }

  private void growSlots() {
    slots = new long[4 * Integer.highestOneBit(storedFileCount)];
    for (int blockIndex = 0; blockIndex < blocks.size(); blockIndex++) {
      boolean[] isPresent = blocks.get(blockIndex).isPresent();
      for (int fileIndex = 0; fileIndex < isPresent.length; fileIndex++) {
        if (isPresent[fileIndex]) {
          insertFile(blockIndex, fileIndex);
        }
      }
    }
  }

  private DataFile getFile(long slot) {
    return getBlock(slot).files().get(getFileIndex(slot));
  }

  private Block getBlock(long slot) {
    return blocks.get((int) ((slot - 1) / MAX_BLOCK_FILE_COUNT));
  }

  private static int getFileIndex(long slot) {
    return (int) ((slot - 1) % MAX_BLOCK_FILE_COUNT);
  }
}
