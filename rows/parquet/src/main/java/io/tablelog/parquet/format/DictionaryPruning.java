package io.tablelog.parquet.format;

import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.Type;

/** Controls whether other readers skip a row group of a new file by its dictionaries. */
public final class DictionaryPruning {
  private DictionaryPruning() {}

  /**
   * Returns whether a reader can test {@code chunk} for a value by its dictionary or Bloom filter.
   */
  static boolean allowsPruningByValue(ColumnMetaData chunk) {
    if (chunk.isSetBloom_filter_offset()) {
      return true;
    }
    return chunk.isSetEncoding_stats()
        ? chunk.getEncoding_stats().stream()
            .noneMatch(
                pages ->
                    pages.getPage_type() != PageType.DICTIONARY_PAGE
                        && pages.getEncoding() == Encoding.PLAIN)
        : chunk.getEncodings().contains(Encoding.PLAIN_DICTIONARY)
            && !chunk.getEncodings().contains(Encoding.PLAIN);
  }

  /**
   * Removes from a floating-point {@code chunk} the evidence that its dictionary holds every value.
   * Iceberg orders -0.0 before 0.0, and would skip a dictionary with only -0.0 for {@code x = 0}.
   */
  public static void disableFloatingPointPruning(ColumnMetaData chunk) {
    if (chunk.getType() == Type.FLOAT || chunk.getType() == Type.DOUBLE) {
      chunk.unsetEncoding_stats();
      if (!chunk.getEncodings().contains(Encoding.PLAIN)) {
        chunk.addToEncodings(Encoding.PLAIN);
      }
    }
  }
}
