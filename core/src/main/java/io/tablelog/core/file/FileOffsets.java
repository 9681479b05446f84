package io.tablelog.core.file;

/**
 * Locates the fields of a valid file encoding. Every sort, merge and hash does that for each file,
 * so these methods repeat none of the checks of {@link FileValidator}.
 */
final class FileOffsets {
  private FileOffsets() {}

  /** Returns the offset after the partition that starts at {@code offset}. */
  static int skipPartition(byte[] bytes, int offset) {
    int position = offset;
    while (bytes[position] != 0) {
      position = skipVarints(bytes, position, 1);
      // The only zero byte of a value is its last, also if the value is NULL.
      while (bytes[position] != 0) {
        position++;
      }
      position++;
    }
    return position + 1;
  }

  /** Returns the offset after {@code count} varints that start at {@code offset}. */
  static int skipVarints(byte[] bytes, int offset, int count) {
    int position = offset;
    // Counting the last bytes takes one unpredictable branch, instead of one for each varint.
    for (int remainingCount = count; remainingCount > 0; position++) {
      remainingCount -= ~bytes[position] >>> (Integer.SIZE - 1);
    }
    return position;
  }
}
