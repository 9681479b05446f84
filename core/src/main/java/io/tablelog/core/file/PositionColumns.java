package io.tablelog.core.file;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Iterables;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Encodes files that get a new part of deleted positions. A file's description before and after
 * that change share all but the new part, so it is stored once, in columns that compress well.
 */
public final class PositionColumns {
  /** The signed difference of two sums of such numbers still fits a varint. */
  private static final long MAX_NUMBER = 1L << 60;

  /** In the stored order. */
  private enum Column {
    PARTITIONS,
    PATHS,
    ATTRIBUTES,
    STATISTICS,
    PART_COUNTS,
    OBJECT_INDEXES,
    OBJECT_PATHS,
    OFFSETS,
    SIZES,
    DELETION_TIMES
  }

  /** A part of a vector, whose object's path is still encoded. */
  private record EncodedPart(ByteBuffer path, long offset, long byteCount, long cardinality) {}

  private record EncodedVector(List<EncodedPart> parts, long oldestDeletionTimeMs) {
    static EncodedVector readVector(DataFile file) {
      if (!file.hasDeletionVector()) {
        return new EncodedVector(List.of(), 0);
      }
      ByteReader reader = new ByteReader(file.bytes, file.getVectorOffset(), file.end);
      ByteBuffer path = readPath(reader);
      long offset = reader.readVarint();
      long byteCount = reader.readVarint();
      List<EncodedPart> parts = new ArrayList<>(DeletionVector.MAX_PART_COUNT);
      if (byteCount == DeletionVector.HAS_EARLIER_PARTS) {
        for (int count = reader.readInt(); count > 0; count--) {
          parts.add(
              new EncodedPart(
                  readPath(reader), reader.readVarint(), reader.readVarint(), reader.readVarint()));
        }
        byteCount = reader.readVarint();
      }
      parts.add(new EncodedPart(path, offset, byteCount, reader.readVarint() - countRows(parts)));
      return new EncodedVector(parts, reader.readVarint());
    }

    boolean hasSmallNumbers() {
      return oldestDeletionTimeMs <= MAX_NUMBER
          && Iterables.all(
              parts, part -> part.offset() <= MAX_NUMBER && part.byteCount() <= MAX_NUMBER);
    }

    void writeTo(ByteWriter writer) {
      EncodedPart newest = parts.get(parts.size() - 1);
      writePath(newest.path(), writer);
      writer.writeVarint(newest.offset());
      if (parts.size() > 1) {
        writer.writeVarint(DeletionVector.HAS_EARLIER_PARTS);
        writer.writeVarint(parts.size() - 1);
        for (EncodedPart part : parts.subList(0, parts.size() - 1)) {
          writePath(part.path(), writer);
          writer.writeVarint(part.offset());
          writer.writeVarint(part.byteCount());
          writer.writeVarint(part.cardinality());
        }
      }
      writer.writeVarint(newest.byteCount());
      writer.writeVarint(countRows(parts));
      writer.writeVarint(oldestDeletionTimeMs);
    }

    private static long countRows(List<EncodedPart> parts) {
      long rowCount = 0;
      for (EncodedPart part : parts) {
        rowCount += part.cardinality();
      }
      return rowCount;
    }
  }

  /** A Puffin object, and the end of its last encoded part. */
  private static final class PuffinObject {
    final int index;
    final ByteBuffer path;
    long endOffset;

    PuffinObject(int index, ByteBuffer path) {
      this.index = index;
      this.path = path;
    }
  }

  /** The descriptions of the same files before and after they got their parts. */
  public record Replacements(FileList removed, FileList added) {}

  private PositionColumns() {}

  /** Collects files. Not thread-safe. */
  public static final class Encoder {
    private final ByteWriter[] columns = new ByteWriter[Column.values().length];
    private final Map<ByteBuffer, PuffinObject> objects = new HashMap<>();
    private long lastDeletionTimeMs;

    public Encoder() {
      Arrays.setAll(columns, index -> new ByteWriter(256));
    }

    /**
     * Adds a file, or returns false unless {@code added} inherits its statistics, and differs from
     * {@code removed} only by a vector that keeps the first parts of the removed one.
     */
    public boolean tryAddFile(DataFile removed, DataFile added) {
      if (!added.inheritsStatistics() || !differOnlyByVector(removed, added)) {
        return false;
      }
      EncodedVector before = EncodedVector.readVector(removed);
      EncodedVector after = EncodedVector.readVector(added);
      int keptCount = after.parts().size() - 1;
      if (!before.hasSmallNumbers()
          || !after.hasSmallNumbers()
          || keptCount > before.parts().size()
          || !before.parts().subList(0, keptCount).equals(after.parts().subList(0, keptCount))) {
        return false;
      }
      byte[] bytes = removed.bytes;
      int pathOffset = FileOffsets.skipPartition(bytes, removed.offset);
      getColumn(Column.PARTITIONS).writeBytes(bytes, removed.offset, pathOffset);
      getColumn(Column.PATHS).writeBytes(bytes, pathOffset, removed.getFlagsOffset());
      getColumn(Column.ATTRIBUTES)
          .writeBytes(bytes, removed.getFlagsOffset(), removed.getVectorOffset());
      getColumn(Column.STATISTICS).writeVarint(removed.end - removed.getIdentityEnd());
      getColumn(Column.STATISTICS).writeBytes(bytes, removed.getIdentityEnd(), removed.end);
      getColumn(Column.PART_COUNTS).writeVarint(before.parts().size());
      getColumn(Column.PART_COUNTS).writeVarint(keptCount);
      before.parts().forEach(this::addPart);
      addPart(after.parts().get(keptCount));
      if (!before.parts().isEmpty()) {
        addDeletionTime(before.oldestDeletionTimeMs());
      }
      addDeletionTime(after.oldestDeletionTimeMs());
      return true;
    }

    /** Returns the columns, none of which is empty if a file was added. */
    public List<byte[]> finishColumns() {
      return Arrays.stream(columns).map(ByteWriter::toBytes).toList();
    }

    private static boolean differOnlyByVector(DataFile removed, DataFile added) {
      int removedFlags = removed.getFlagsOffset();
      int addedFlags = added.getFlagsOffset();
      return removed.compareSortKeys(added) == 0
          && (removed.bytes[removedFlags] | FileAttributes.HAS_VECTOR) == added.bytes[addedFlags]
          && Arrays.equals(
              removed.bytes,
              removedFlags + 1,
              removed.getVectorOffset(),
              added.bytes,
              addedFlags + 1,
              added.getVectorOffset())
          && removed.hasContentOf(added);
    }

    private void addPart(EncodedPart part) {
      PuffinObject object = objects.get(part.path());
      if (object == null) {
        object = new PuffinObject(objects.size(), part.path());
        objects.put(part.path(), object);
        writePath(part.path(), getColumn(Column.OBJECT_PATHS));
      }
      getColumn(Column.OBJECT_INDEXES).writeVarint(object.index);
      writeDifference(part.offset() - object.endOffset, getColumn(Column.OFFSETS));
      getColumn(Column.SIZES).writeVarint(part.byteCount());
      getColumn(Column.SIZES).writeVarint(part.cardinality());
      object.endOffset = part.offset() + part.byteCount();
    }

    private void addDeletionTime(long timeMs) {
      writeDifference(timeMs - lastDeletionTimeMs, getColumn(Column.DELETION_TIMES));
      lastDeletionTimeMs = timeMs;
    }

    private ByteWriter getColumn(Column column) {
      return columns[column.ordinal()];
    }
  }

  /**
   * Decodes the result of {@link Encoder#finishColumns}.
   *
   * @throws IllegalArgumentException if {@code columns} are malformed
   */
  public static Replacements decodeColumns(List<byte[]> columns) {
    checkArgument(
        columns.size() == Column.values().length,
        "Added positions have %s columns, expected %s",
        columns.size(),
        Column.values().length);
    try {
      return new Decoder(columns).readFiles();
    } catch (IndexOutOfBoundsException failure) {
      throw new IllegalArgumentException("Added positions are truncated", failure);
    }
  }

  private static final class Decoder {
    private final List<ByteReader> columns;
    private final List<PuffinObject> objects = new ArrayList<>();
    private final FileList.Builder removed = new FileList.Builder(1024);
    private final FileList.Builder added = new FileList.Builder(1024);
    private final ByteWriter file = new ByteWriter(256);
    private long lastDeletionTimeMs;

    Decoder(List<byte[]> columns) {
      this.columns = columns.stream().map(bytes -> new ByteReader(bytes, 0, bytes.length)).toList();
    }

    Replacements readFiles() {
      while (getColumn(Column.PARTITIONS).hasRemaining()) {
        readFile();
      }
      checkArgument(
          columns.stream().noneMatch(ByteReader::hasRemaining),
          "The columns of added positions have different numbers of files");
      return new Replacements(removed.build(), added.build());
    }

    private void readFile() {
      file.length = 0;
      ByteReader partitions = getColumn(Column.PARTITIONS);
      copyUntil(partitions, FileOffsets.skipPartition(partitions.bytes, partitions.position));
      writePath(readPath(getColumn(Column.PATHS)), file);
      int flagsOffset = file.length;
      ByteReader attributes = getColumn(Column.ATTRIBUTES);
      int varintCount = 2 + FileAttributes.countVarints(attributes.bytes[attributes.position]);
      copyUntil(
          attributes,
          FileOffsets.skipVarints(attributes.bytes, attributes.position + 1, varintCount));
      int vectorOffset = file.length;

      List<EncodedPart> parts = new ArrayList<>(DeletionVector.MAX_PART_COUNT);
      for (int count = getColumn(Column.PART_COUNTS).readInt(); count > 0; count--) {
        parts.add(readPart());
      }
      if (!parts.isEmpty()) {
        new EncodedVector(parts, readDeletionTime()).writeTo(file);
      }
      ByteReader statistics = getColumn(Column.STATISTICS);
      int statisticsOffset = statistics.skipString();
      file.writeBytes(statistics.bytes, statisticsOffset, statistics.position);
      removed.addEncoding(file.bytes, 0, file.length);
      long contentHash = new DataFile(file.bytes, 0, file.length).computeContentHash();

      parts.subList(getColumn(Column.PART_COUNTS).readInt(), parts.size()).clear();
      parts.add(readPart());
      file.length = vectorOffset;
      file.bytes[flagsOffset] |= FileAttributes.HAS_VECTOR;
      new EncodedVector(parts, readDeletionTime()).writeTo(file);
      DataFile.writeOmission(contentHash, file);
      added.addEncoding(file.bytes, 0, file.length);
    }

    private EncodedPart readPart() {
      int index = getColumn(Column.OBJECT_INDEXES).readInt();
      if (index == objects.size()) {
        objects.add(new PuffinObject(index, readPath(getColumn(Column.OBJECT_PATHS))));
      }
      PuffinObject object = objects.get(index);
      long offset = object.endOffset + readDifference(getColumn(Column.OFFSETS));
      long byteCount = getColumn(Column.SIZES).readVarint();
      object.endOffset = offset + byteCount;
      return new EncodedPart(object.path, offset, byteCount, getColumn(Column.SIZES).readVarint());
    }

    private long readDeletionTime() {
      lastDeletionTimeMs += readDifference(getColumn(Column.DELETION_TIMES));
      return lastDeletionTimeMs;
    }

    private void copyUntil(ByteReader column, int end) {
      file.writeBytes(column.bytes, column.position, end);
      column.position = end;
    }

    private ByteReader getColumn(Column column) {
      return columns.get(column.ordinal());
    }
  }

  private static ByteBuffer readPath(ByteReader reader) {
    int start = reader.position;
    PathCodec.skipPath(reader);
    return ByteBuffer.wrap(reader.bytes, start, reader.position - start);
  }

  private static void writePath(ByteBuffer path, ByteWriter writer) {
    writer.writeBytes(
        path.array(), path.arrayOffset() + path.position(), path.arrayOffset() + path.limit());
  }

  private static void writeDifference(long difference, ByteWriter writer) {
    writer.writeVarint(CodedOutputStream.encodeZigZag64(difference));
  }

  private static long readDifference(ByteReader reader) {
    return CodedInputStream.decodeZigZag64(reader.readVarint());
  }
}
