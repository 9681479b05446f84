package io.tablelog.core.index;

import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileList;
import io.tablelog.core.part.PartStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;

/** Copies sorted files into parts of at least half the target size, unless there is only one. */
final class PartBuilder {
  private static final int BLOCKS_PER_PART = 16;

  /** A columnar part grows until it has as many files as a part of such descriptions. */
  private static final int NOMINAL_FILE_BYTE_COUNT = 128;

  private static final int MAX_COLUMNAR_SIZE_RATIO = 6;

  private final int partByteCount;
  private final long maxPartByteCount;
  private final List<FilePart> parts = new ArrayList<>();
  private final Side added = new Side();
  private final Side removed = new Side();
  private long currentByteCount;
  private long currentFileCount;

  private PartBuilder(int partByteCount, long maxPartByteCount) {
    this.partByteCount = partByteCount;
    this.maxPartByteCount = maxPartByteCount;
  }

  /** Returns the sum of {@code inputs}, as consecutive parts. */
  static List<FilePart> mergeInputs(List<FileMerger.Input> inputs, int partByteCount) {
    return new PartBuilder(partByteCount, partByteCount).buildParts(inputs);
  }

  /**
   * Like the other form, for a checkpoint. A scan's cost follows the number of columnar parts, and
   * not their size, so those of a wide table are larger.
   */
  static List<FilePart> mergeInputs(
      List<FileMerger.Input> inputs, PartLayout layout, PartStore store) {
    int partByteCount = store.getCache().getPartByteCount();
    long maxPartByteCount =
        layout == PartLayout.ROWS
            ? partByteCount
            : Math.min(
                (long) MAX_COLUMNAR_SIZE_RATIO * partByteCount,
                IndexSegments.computeWorkingByteCount(store)
                    / IndexSegments.MIN_WORKING_PART_COUNT);
    return new PartBuilder(partByteCount, maxPartByteCount).buildParts(inputs);
  }

  /** Returns a merge input with {@code files} in sorted order. */
  static FileMerger.Input sortFiles(Collection<DataFile> files, boolean isRemoval) {
    DataFile[] sorted = files.toArray(DataFile[]::new);
    Arrays.sort(sorted, DataFile::compareEncodings);
    List<FileList> slices = new ArrayList<>();
    int sliceSize = 1024;
    for (int start = 0; start < sorted.length; start += sliceSize) {
      int end = Math.min(start + sliceSize, sorted.length);
      slices.add(FileList.of(Arrays.asList(sorted).subList(start, end)));
    }
    return new FileMerger.Input(slices, isRemoval);
  }

  private boolean addFiles(FileList files, boolean isRemoval) {
    Side side = isRemoval ? removed : added;
    for (FileList remaining = files; !remaining.isEmpty(); ) {
      int count = side.addLeadingFiles(remaining);
      currentFileCount += count;
      boolean hasEnoughFiles = currentFileCount * NOMINAL_FILE_BYTE_COUNT >= partByteCount;
      if (currentByteCount >= (hasEnoughFiles ? partByteCount : maxPartByteCount)) {
        parts.add(finishPart());
      }
      remaining = remaining.subList(count, remaining.size());
    }
    return true;
  }

  private FilePart finishPart() {
    currentByteCount = 0;
    currentFileCount = 0;
    return new FilePart(added.finishFiles(), removed.finishFiles());
  }

  private List<FilePart> buildParts(List<FileMerger.Input> inputs) {
    FileMerger.mergeInputs(inputs, this::addFiles);
    FilePart last = finishPart();
    if (!parts.isEmpty() && last.getEncodedByteCount() < partByteCount / 2) {
      last = parts.remove(parts.size() - 1).concatFiles(last);
    }
    if (last.getEncodedByteCount() > 0) {
      parts.add(last);
    }
    return parts;
  }

  private final class Side {
    private final List<FileList> blocks = new ArrayList<>();
    private FileList.Builder block = new FileList.Builder(0);

    /** Adds at least one file, and at most enough to fill a block. Returns their number. */
    int addLeadingFiles(FileList files) {
      int blockByteCount = partByteCount / BLOCKS_PER_PART;
      int count = Math.max(1, files.countFilesWithin(blockByteCount - block.getEncodedByteCount()));
      FileList leading = files.subList(0, count);
      block.addAll(leading);
      currentByteCount += leading.getEncodedByteCount();
      if (block.getEncodedByteCount() >= blockByteCount) {
        finishBlock();
      }
      return count;
    }

    SortedFiles finishFiles() {
      finishBlock();
      SortedFiles files = new SortedFiles(blocks);
      blocks.clear();
      return files;
    }

    private void finishBlock() {
      if (block.getEncodedByteCount() > 0) {
        blocks.add(block.build());
        block = new FileList.Builder(block.getEncodedByteCount() * 9 / 8);
      }
    }
  }
}
