package io.tablelog.core.file;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One field's statistics for a sequence of files. Each file that has any gets an entry: the number
 * of files skipped since the previous entry, and then the counts and bounds. Immutable.
 */
public final class StatisticsColumn {
  private final int fieldId;

  /** The counts and bounds of each entry. */
  private final FrontCodedStrings entries;

  /** The index of each entry's file, or null if that equals the entry's own index. */
  private final int @Nullable [] fileIndexes;

  private StatisticsColumn(int fieldId, FrontCodedStrings entries, int @Nullable [] fileIndexes) {
    this.fieldId = fieldId;
    this.entries = entries;
    this.fileIndexes = fileIndexes;
  }

  /** Returns the encoding of each column that any of {@code files} has, by field id. */
  public static SortedMap<Integer, byte[]> encodeColumns(Iterable<DataFile> files) {
    SortedMap<Integer, Encoder> encoders = new TreeMap<>();
    // Most files have the columns of their predecessor, which saves a lookup for each column.
    List<Encoder> recent = new ArrayList<>();
    int fileIndex = 0;
    for (DataFile file : files) {
      StatisticsCursor cursor = file.seekStatistics();
      for (int index = 0; cursor.readNext(); index++) {
        if (index == recent.size() || recent.get(index).fieldId != cursor.fieldId) {
          recent.subList(index, recent.size()).clear();
          recent.add(encoders.computeIfAbsent(cursor.fieldId, Encoder::new));
        }
        recent.get(index).addEntry(fileIndex, cursor);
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
    FrontCodedStrings.Builder entries = new FrontCodedStrings.Builder(bytes.length + fileCount);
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
      int valuesOffset = reader.position;
      cursor.readValues();
      fileIndexes[entryCount++] = (int) fileIndex;
      entries.addString(bytes, valuesOffset, reader.position);
    }
    return new StatisticsColumn(
        fieldId,
        entries.build(),
        fileIndex + 1 == entryCount ? null : Arrays.copyOf(fileIndexes, entryCount));
  }

  /** Returns the size of this column's arrays. */
  public long getMemoryByteCount() {
    return entries.getMemoryByteCount()
        + (fileIndexes == null ? 0 : (long) Integer.BYTES * fileIndexes.length);
  }

  Reader createReader() {
    return new Reader();
  }

  /** Reads the statistics of consecutive files fastest. Not thread-safe. */
  final class Reader {
    private final FrontCodedStrings.Cursor cursor = entries.createCursor();

    /**
     * Appends the statistics of the file at {@code fileIndex}, if it has any, to its description.
     */
    void writeStatistics(int fileIndex, ByteWriter description) {
      int entryIndex =
          fileIndexes == null ? fileIndex : Arrays.binarySearch(fileIndexes, fileIndex);
      if (entryIndex >= 0 && entryIndex < entries.size()) {
        ByteWriter values = cursor.readString(entryIndex);
        description.writeVarint(fieldId);
        description.writeBytes(values.bytes, 0, values.length);
      }
    }
  }

  private static final class Encoder {
    private final ByteWriter writer = new ByteWriter(64);
    private final int fieldId;
    private int nextFileIndex;

    Encoder(int fieldId) {
      this.fieldId = fieldId;
    }

    void addEntry(int fileIndex, StatisticsCursor statistics) {
      writer.writeVarint(fileIndex - nextFileIndex);
      statistics.copyValues(writer);
      nextFileIndex = fileIndex + 1;
    }
  }
}
