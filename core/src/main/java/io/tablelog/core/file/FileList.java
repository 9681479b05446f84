package io.tablelog.core.file;

import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.Serializable;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;

/**
 * An immutable list of files, stored as concatenated, length-prefixed encodings. The log, the wire
 * and the index all use this form, so moving files between them is a byte copy.
 */
public final class FileList extends AbstractList<DataFile>
    implements FileSequence, RandomAccess, Serializable {
  private static final long serialVersionUID = 1L;
  private static final int OBJECT_OVERHEAD_BYTE_COUNT = 80;

  /** The size of a description without statistics, from which offsets are allocated. */
  private static final int SMALL_FILE_BYTE_COUNT = 40;

  /** The list with no files. */
  public static final FileList EMPTY = new FileList(new byte[0], new int[1], 0, 0);

  private final byte[] bytes;
  // File i, with its length prefix, is at [offsets[firstIndex + i], offsets[firstIndex + i + 1]).
  private final int[] offsets;
  private final int firstIndex;
  private final int size;

  private FileList(byte[] bytes, int[] offsets, int firstIndex, int size) {
    this.bytes = bytes;
    this.offsets = offsets;
    this.firstIndex = firstIndex;
    this.size = size;
  }

  /** Returns a list of {@code files} in iteration order. */
  public static FileList of(Collection<DataFile> files) {
    if (files instanceof FileList list) {
      return list;
    }
    DataFile[] array = files.toArray(DataFile[]::new);
    int byteCount = 0;
    for (DataFile file : array) {
      byteCount = Math.addExact(byteCount, file.getListedByteCount());
    }
    Builder builder = new Builder(byteCount);
    for (DataFile file : array) {
      builder.addFile(file);
    }
    return builder.build();
  }

  /** Applies {@link StatisticsSelection#projectFile} to each of {@code files}. */
  public static FileList projectFiles(StatisticsSelection statistics, List<DataFile> files) {
    return of(statistics.includesAll() ? files : Lists.transform(files, statistics::projectFile));
  }

  /** Copies the files of {@code lists} into one list. */
  public static FileList concatLists(List<FileList> lists) {
    int byteCount = 0;
    for (FileList list : lists) {
      byteCount += list.getEncodedByteCount();
    }
    Builder files = new Builder(byteCount);
    lists.forEach(files::addAll);
    return files.build();
  }

  /** Returns the path hashes of the files of {@code lists}, in ascending order. */
  public static long[] sortPathHashes(List<FileList> lists) {
    int fileCount = 0;
    for (FileList list : lists) {
      fileCount += list.size;
    }
    long[] hashes = new long[fileCount];
    for (FileList list : lists) {
      for (int index = 0; index < list.size; index++) {
        hashes[--fileCount] = list.get(index).computePathHash();
      }
    }
    Arrays.sort(hashes);
    return hashes;
  }

  /**
   * Decodes the result of {@link #toBytes}.
   *
   * @throws IllegalArgumentException if any file's encoding is malformed
   */
  public static FileList fromBytes(ByteString bytes) {
    FileList files = wrapTrusted(bytes.toByteArray());
    files.checkEncoding();
    return files;
  }

  /**
   * Takes ownership of the bytes of a list that has been validated before, and checks only the
   * length prefixes.
   */
  public static FileList wrapTrusted(byte[] bytes) {
    int[] offsets = new int[bytes.length / SMALL_FILE_BYTE_COUNT + 2];
    int size = 0;
    for (ByteReader reader = new ByteReader(bytes, 0, bytes.length); reader.hasRemaining(); ) {
      reader.skipString();
      if (++size == offsets.length) {
        offsets = Arrays.copyOf(offsets, 2 * size);
      }
      offsets[size] = reader.position;
    }
    return new FileList(bytes, Arrays.copyOf(offsets, size + 1), 0, size);
  }

  /** Throws {@link IllegalArgumentException} if any file's encoding is malformed. */
  public void checkEncoding() {
    for (int index = 0; index < size; index++) {
      FileValidator.checkEncoding(get(index));
    }
  }

  /** Returns the encoding, without copying it. */
  public ByteString toBytes() {
    return UnsafeByteOperations.unsafeWrap(bytes, offsets[firstIndex], getEncodedByteCount());
  }

  /** Returns the size of {@link #toBytes}. */
  @Override
  public int getEncodedByteCount() {
    return offsets[firstIndex + size] - offsets[firstIndex];
  }

  @Override
  public long getMemoryByteCount() {
    return OBJECT_OVERHEAD_BYTE_COUNT + (long) Integer.BYTES * size + getEncodedByteCount();
  }

  /** Returns how many leading files fit in {@code maxByteCount} encoded bytes. */
  public int countFilesWithin(long maxByteCount) {
    if (maxByteCount >= getEncodedByteCount()) {
      return size;
    }
    int limit = offsets[firstIndex] + (int) Math.max(maxByteCount, 0);
    int index = Arrays.binarySearch(offsets, firstIndex, firstIndex + size, limit);
    return (index >= 0 ? index : -index - 2) - firstIndex;
  }

  /**
   * Returns the leading files that fit in {@code maxByteCount}, but at least one if there is any.
   */
  public FileList limitByteCount(long maxByteCount) {
    return subList(0, Math.max(countFilesWithin(maxByteCount), Math.min(size, 1)));
  }

  /** Computes the wrapping sum of the files' hashes, which does not depend on their order. */
  public long getDigest() {
    long digest = 0;
    for (int index = 0; index < size; index++) {
      digest += get(index).computeHash();
    }
    return digest;
  }

  @Override
  public DataFile get(int index) {
    int offset = offsets[firstIndex + Objects.checkIndex(index, size)];
    while (bytes[offset] < 0) {
      offset++;
    }
    return new DataFile(bytes, offset + 1, offsets[firstIndex + index + 1]);
  }

  @Override
  public int size() {
    return size;
  }

  /** Returns a view that shares this list's memory. */
  @Override
  public FileList subList(int fromIndex, int toIndex) {
    Objects.checkFromToIndex(fromIndex, toIndex, size);
    return new FileList(bytes, offsets, firstIndex + fromIndex, toIndex - fromIndex);
  }

  /** Serializes this list only, not the list that it is a view of. */
  private Object writeReplace() {
    return wrapTrusted(toBytes().toByteArray());
  }

  /** Appends files by copying their bytes. Not thread-safe. */
  public static final class Builder {
    private final ByteWriter writer;
    private int[] offsets;
    private int size;

    /** Creates a builder that grows when it exceeds {@code expectedByteCount}. */
    public Builder(int expectedByteCount) {
      writer = new ByteWriter(expectedByteCount);
      offsets = new int[expectedByteCount / SMALL_FILE_BYTE_COUNT + 2];
    }

    @CanIgnoreReturnValue
    public Builder addFile(DataFile file) {
      addEncoding(file.bytes, file.offset, file.end);
      return this;
    }

    void addEncoding(byte[] encoding, int offset, int end) {
      reserveFiles(1);
      writer.writeVarint(end - offset);
      writer.writeBytes(encoding, offset, end);
      offsets[++size] = writer.length;
    }

    @CanIgnoreReturnValue
    public Builder addAll(FileList files) {
      reserveFiles(files.size);
      int start = files.offsets[files.firstIndex];
      for (int index = 1; index <= files.size; index++) {
        offsets[size + index] = files.offsets[files.firstIndex + index] - start + writer.length;
      }
      size += files.size;
      writer.writeBytes(files.bytes, start, start + files.getEncodedByteCount());
      return this;
    }

    /** Returns the encoded size of the files added so far. */
    public int getEncodedByteCount() {
      return writer.length;
    }

    /** Returns the files added so far, in arrays with no unused capacity. */
    public FileList build() {
      return new FileList(writer.toBytes(), Arrays.copyOf(offsets, size + 1), 0, size);
    }

    /** Like {@link #build}, but saves a copy by keeping the unused capacity. */
    FileList buildUntrimmed() {
      return new FileList(writer.bytes, offsets, 0, size);
    }

    private void reserveFiles(int count) {
      if (size + count >= offsets.length) {
        offsets = Arrays.copyOf(offsets, Math.max(size + count + 1, 2 * offsets.length));
      }
    }
  }
}
