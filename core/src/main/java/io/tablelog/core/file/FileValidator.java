package io.tablelog.core.file;

import static com.google.common.base.Preconditions.checkArgument;

/**
 * Checks file encodings, with an {@link IllegalArgumentException} for one that is not canonical.
 */
final class FileValidator {
  private FileValidator() {}

  static void checkEncoding(DataFile file) {
    checkArgument(
        file.end - file.offset <= DataFile.MAX_ENCODED_BYTE_COUNT,
        "File description has %s bytes, above the limit of %s",
        file.end - file.offset,
        DataFile.MAX_ENCODED_BYTE_COUNT);
    ByteReader reader = new ByteReader(file.bytes, file.offset, file.end);
    Partition.checkPartition(reader);
    PathCodec.PARQUET.checkPath(reader);
    int flags = reader.readByte();
    checkArgument(
        flags <= (DataFile.HAS_FIELD_IDS | FileAttributes.ALL_FLAGS),
        "File has unknown flags=%s",
        flags);
    reader.skipVarints(2 + FileAttributes.countVarints(flags));
    if (FileAttributes.hasVector(flags)) {
      var unused = DeletionVector.readVector(reader);
    }
    // Reading a varint checks it, and the lineage is nothing else.
    if (!FileAttributes.hasOnlyLineage(flags)) {
      checkAttributes(file);
    }
    for (StatisticsCursor cursor = file.seekStatistics(reader.position); cursor.readNext(); ) {
      cursor.checkBounds();
    }
  }

  static void checkCardinality(DataFile file) {
    checkArgument(
        file.getDeletedRowCount() <= file.getPhysicalRowCount(),
        "The deletion vector has cardinality=%s, above rowCount=%s",
        file.getDeletedRowCount(),
        file.getPhysicalRowCount());
  }

  private static void checkAttributes(DataFile file) {
    checkArgument(
        file.compareTo(file.withAttributes(file.getAttributes())) == 0,
        "The attributes of path=%s are not in their canonical encoding",
        file.getPhysicalPath());
    checkCardinality(file);
  }
}
