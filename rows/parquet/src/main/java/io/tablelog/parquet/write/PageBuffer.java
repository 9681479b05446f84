package io.tablelog.parquet.write;

import com.google.common.primitives.Ints;
import io.tablelog.parquet.batch.ScalarVector;
import io.tablelog.parquet.format.HybridEncoding;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** The entries of a leaf's next data page, before encoding. */
final class PageBuffer {
  /** The same limits as parquet-java's. A page is the unit that readers skip. */
  static final int MAX_ROW_COUNT = 20_000;

  private static final int MAX_BYTE_COUNT = 1 << 20;

  private final FileSchema.Leaf leaf;
  private final ScalarVector values;

  // A top-level column stores no levels, because they follow from its nulls.
  private int[] repetitionLevels = {};
  private int[] definitionLevels = {};
  private int rowCount;
  private long maxByteCount;

  PageBuffer(FileSchema.Leaf leaf) {
    this.leaf = leaf;
    this.values = ScalarVector.createVector(leaf.field().type());
  }

  /** Returns a value or null for each entry. */
  ScalarVector getValues() {
    return values;
  }

  int getRowCount() {
    return isTopLevel() ? values.getSize() : rowCount;
  }

  private long getByteCount() {
    return values.getByteCount() + (isTopLevel() ? 0 : 2L * Integer.BYTES * values.getSize());
  }

  /** Returns the size of the largest page so far, whose memory the next page reuses. */
  long getRetainedByteCount() {
    return Math.max(maxByteCount, getByteCount());
  }

  boolean isFull() {
    return getRowCount() >= MAX_ROW_COUNT || getByteCount() >= MAX_BYTE_COUNT;
  }

  /** Appends an entry of a leaf of a nested column. */
  void appendEntry(int repetitionLevel, int definitionLevel, @Nullable Object value) {
    int index = values.getSize();
    repetitionLevels = Ints.ensureCapacity(repetitionLevels, index + 1, index / 2 + 8);
    definitionLevels = Ints.ensureCapacity(definitionLevels, index + 1, index / 2 + 8);
    repetitionLevels[index] = repetitionLevel;
    definitionLevels[index] = definitionLevel;
    rowCount += repetitionLevel == 0 ? 1 : 0;
    values.appendObject(value);
  }

  /**
   * Returns a little-endian buffer with the levels, and room for {@code valuesByteCount} more
   * bytes.
   */
  ByteBuffer encodeLevels(long valuesByteCount) {
    int count = values.getSize();
    int levelsByteCount =
        Integer.BYTES
            + HybridEncoding.getMaxByteCount(
                count, HybridEncoding.getBitWidth(leaf.maxDefinitionLevel()));
    ByteBuffer output =
        ByteBuffer.allocate(Math.toIntExact(2L * levelsByteCount + valuesByteCount))
            .order(ByteOrder.LITTLE_ENDIAN);
    appendLevels(
        leaf.maxRepetitionLevel(),
        output,
        bitWidth -> HybridEncoding.encodeValues(repetitionLevels, count, bitWidth, output));
    appendLevels(
        leaf.maxDefinitionLevel(), output, bitWidth -> encodeDefinitionLevels(bitWidth, output));
    return output;
  }

  void clearEntries() {
    maxByteCount = getRetainedByteCount();
    values.clearValues();
    rowCount = 0;
  }

  private static void appendLevels(
      int maxLevel, ByteBuffer output, IntConsumer encodeWithBitWidth) {
    if (maxLevel > 0) {
      int start = output.putInt(0).position();
      encodeWithBitWidth.accept(HybridEncoding.getBitWidth(maxLevel));
      output.putInt(start - Integer.BYTES, output.position() - start);
    }
  }

  private void encodeDefinitionLevels(int bitWidth, ByteBuffer output) {
    if (values.getNullCount() == 0) {
      HybridEncoding.encodeRun(leaf.maxDefinitionLevel(), values.getSize(), bitWidth, output);
      return;
    }
    int[] levels = definitionLevels;
    if (isTopLevel()) {
      levels = new int[values.getSize()];
      for (int index = 0; index < levels.length; index++) {
        levels[index] = values.isNull(index) ? 0 : 1;
      }
    }
    HybridEncoding.encodeValues(levels, values.getSize(), bitWidth, output);
  }

  private boolean isTopLevel() {
    return leaf.path().size() == 1;
  }
}
