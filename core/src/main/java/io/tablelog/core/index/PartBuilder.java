package io.tablelog.core.index;

import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;

/** Copies sorted files into parts of 0.5 to 1.5 times the target size, unless there is only one. */
final class PartBuilder {
  private static final int BLOCKS_PER_PART = 16;

  private final int partByteCount;
  private final List<FilePart> parts = new ArrayList<>();
  private final Side added = new Side();
  private final Side removed = new Side();
  private long currentByteCount;

  private PartBuilder(int partByteCount) {
    this.partByteCount = partByteCount;
  }

  /** Returns the sum of {@code inputs}, as consecutive parts. */
  static List<FilePart> mergeInputs(List<FileMerger.Input> inputs, int partByteCount) {
    PartBuilder builder = new PartBuilder(partByteCount);
    FileMerger.mergeInputs(inputs, builder::addFiles);
    return builder.buildParts();
  }

  /** Returns a merge input with {@code files} in sorted order. */
  static FileMerger.Input sortFiles(Collection<DataFile> files, boolean isRemoval) {
    DataFile[] sorted = files.toArray(DataFile[]::new);
    Arrays.sort(sorted);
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
      if (currentByteCount >= partByteCount) {
        parts.add(finishPart());
      }
      remaining = remaining.subList(count, remaining.size());
    }
    return true;
  }

  private FilePart finishPart() {
    currentByteCount = 0;
    return new FilePart(added.finishFiles(), removed.finishFiles());
  }

  private List<FilePart> buildParts() {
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
