package io.tablelog.parquet.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import io.tablelog.core.file.ColumnStatistics;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.Type;
import io.tablelog.core.schema.Value;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Shortens string and binary bounds, because every server holds them in memory. */
public final class Bounds {
  /** Long enough to keep a UUID exact. */
  static final int MAX_BYTE_COUNT = 40;

  private Bounds() {}

  /** Returns statistics whose bounds are short, enclose the original ones, and decode. */
  public static ColumnStatistics truncateBounds(ColumnStatistics statistics, Type type) {
    if (type != PrimitiveType.STRING && type != PrimitiveType.BINARY) {
      return statistics;
    }
    boolean text = type == PrimitiveType.STRING;
    Value lower = statistics.lowerBound();
    Value upper = statistics.upperBound();
    if (lower != null) {
      lower = Value.fromBytes(getPrefix(lower.toBytes(), text));
    }
    if (upper != null) {
      byte[] prefix = getPrefix(upper.toBytes(), text);
      if (prefix.length < upper.getByteCount()) {
        upper = text ? findTextSuccessor(new String(prefix, UTF_8)) : findBinarySuccessor(prefix);
      }
    }
    return new ColumnStatistics(
        statistics.fieldId(), statistics.nullCount(), statistics.nanCount(), lower, upper);
  }

  /** Returns a short prefix, which for text is valid UTF-8 even if the writer cut a character. */
  private static byte[] getPrefix(byte[] bytes, boolean text) {
    int length = Math.min(bytes.length, MAX_BYTE_COUNT);
    while (text && !Utf8.isWellFormed(bytes, 0, length)) {
      length--;
    }
    return Arrays.copyOf(bytes, length);
  }

  private static @Nullable Value findTextSuccessor(String prefix) {
    int[] codePoints = prefix.codePoints().toArray();
    for (int index = codePoints.length - 1; index >= 0; index--) {
      if (codePoints[index] < Character.MAX_CODE_POINT) {
        int next = codePoints[index] + 1;
        codePoints[index] = next == Character.MIN_SURROGATE ? Character.MAX_SURROGATE + 1 : next;
        return Value.ofString(new String(codePoints, 0, index + 1));
      }
    }
    return null;
  }

  private static @Nullable Value findBinarySuccessor(byte[] prefix) {
    for (int index = prefix.length - 1; index >= 0; index--) {
      if (++prefix[index] != 0) {
        return Value.fromBytes(prefix, 0, index + 1);
      }
    }
    return null;
  }
}
