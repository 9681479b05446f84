package io.tablelog.core.file;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Maps;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One field's statistics for a sequence of files. Each file that has any gets an entry: the number
 * of files skipped since the previous entry, and then the counts and bounds. Immutable.
 */
public final class StatisticsColumn {
  private final int fieldId;
  private final byte[] bytes;
  private final int[] entryOffsets;

  /** The index of each entry's file, or null if that equals the entry's own index. */
  private final int @Nullable [] fileIndexes;

  private StatisticsColumn(
      int fieldId, byte[] bytes, int[] entryOffsets, int @Nullable [] fileIndexes) {
    this.fieldId = fieldId;
    this.bytes = bytes;
    this.entryOffsets = entryOffsets;
    this.fileIndexes = fileIndexes;
  }

  /** Returns the encoding of each column that any of {@code files} has, by field id. */
  public static SortedMap<Integer, byte[]> encodeColumns(Iterable<DataFile> files) {
    Map<Integer, Encoder> encoders = new HashMap<>();
    int fileIndex = 0;
    for (DataFile file : files) {
      for (StatisticsCursor cursor = file.seekStatistics(); cursor.readNext(); ) {
        encoders
            .computeIfAbsent(cursor.fieldId, unused -> new Encoder())
            .addEntry(fileIndex, cursor);
      }
      fileIndex++;
    }
    return new TreeMap<>(Maps.transformValues(encoders, encoder -> encoder.writer.toBytes()));
  }

  /**
   * Takes ownership of one result of {@link #encodeColumns} for {@code fileCount} files.
   *
   * @throws IllegalArgumentException if {@code bytes} is malformed
   */
  public static StatisticsColumn decodeColumn(int fieldId, byte[] bytes, int fileCount) {
    int[] entryOffsets = new int[fileCount + 1];
    int[] fileIndexes = new int[fileCount];
    int entryCount = 0;
    long fileIndex = -1;
    ByteReader reader = new ByteReader(bytes, 0, bytes.length);
    StatisticsCursor cursor = new StatisticsCursor(reader);
    while (reader.hasRemaining()) {
      fileIndex += reader.readInt() + 1L;
      checkArgument(
          fileIndex < fileCount,
          "Statistics have fileIndex=%s, but fileCount=%s",
          fileIndex,
          fileCount);
      cursor.readValues();
      fileIndexes[entryCount++] = (int) fileIndex;
      entryOffsets[entryCount] = reader.position;
    }
    return new StatisticsColumn(
        fieldId,
        bytes,
        Arrays.copyOf(entryOffsets, entryCount + 1),
        fileIndex + 1 == entryCount ? null : Arrays.copyOf(fileIndexes, entryCount));
  }

  /** Returns the size of this column's arrays. */
  public long getMemoryByteCount() {
    return bytes.length
        + (long) Integer.BYTES
            * (entryOffsets.length + (fileIndexes == null ? 0 : fileIndexes.length));
  }

  /** Appends the statistics of the file at {@code fileIndex}, if it has any, to its description. */
  void writeStatistics(int fileIndex, ByteWriter description) {
    int entryIndex = fileIndexes == null ? fileIndex : Arrays.binarySearch(fileIndexes, fileIndex);
    if (entryIndex >= 0 && entryIndex < entryOffsets.length - 1) {
      ByteReader entry =
          new ByteReader(bytes, entryOffsets[entryIndex], entryOffsets[entryIndex + 1]);
      entry.skipVarints(1);
      description.writeVarint(fieldId);
      description.writeBytes(bytes, entry.position, entry.end);
    }
  }

  private static final class Encoder {
    private final ByteWriter writer = new ByteWriter(64);
    private int nextFileIndex;

    void addEntry(int fileIndex, StatisticsCursor statistics) {
      writer.writeVarint(fileIndex - nextFileIndex);
      statistics.copyValues(writer);
      nextFileIndex = fileIndex + 1;
    }
  }
}
