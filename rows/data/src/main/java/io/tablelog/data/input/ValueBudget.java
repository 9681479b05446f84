package io.tablelog.data.input;

/**
 * Limits the values of one record, each of which becomes several objects. Without a limit, a record
 * that almost fits the heap keeps the JVM in garbage collection instead of failing.
 */
final class ValueBudget {
  /**
   * A value takes up to 250 bytes, as a map does, and the reader's other records and the writer
   * need the rest.
   */
  private static final int HEAP_BYTES_PER_VALUE = 1024;

  static final long MAX_VALUE_COUNT = Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_VALUE;

  private long valueCount;

  /** Throws {@link IllegalArgumentException} if the record has too many values for the heap. */
  void addValues(int count) {
    valueCount += count;
    if (valueCount > MAX_VALUE_COUNT) {
      throw new IllegalArgumentException(
          "the record has over %s values, which is the limit for this heap; divide it, or give the JVM %s bytes for each value with -Xmx, as in TABLELOG_JAVA_OPTS"
              .formatted(MAX_VALUE_COUNT, HEAP_BYTES_PER_VALUE));
    }
  }
}
