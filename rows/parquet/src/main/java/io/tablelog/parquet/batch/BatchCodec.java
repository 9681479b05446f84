package io.tablelog.parquet.batch;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Serializes rows at the speed of a memory copy, for a temporary file or a shuffle. The format may
 * change in any release, so it must not be stored.
 */
public final class BatchCodec {
  private ByteBuffer output = ByteBuffer.allocate(0);

  /** Returns the encoding of {@code batch}, in a buffer that the next call reuses. */
  public ByteBuffer encodeRows(RowBatch batch) {
    output.clear();
    reserveBytes(Integer.BYTES).putInt(batch.getRowCount());
    for (int index = 0; index < batch.getFields().size(); index++) {
      batch.getColumn(index).serializeVector(this);
    }
    return output.flip();
  }

  /** Appends the rows that {@link #encodeRows} encoded for a batch with the same columns. */
  public static void decodeRows(ByteBuffer input, RowBatch target) {
    int rowCount = input.order(ByteOrder.LITTLE_ENDIAN).getInt();
    for (int index = 0; index < target.getFields().size(); index++) {
      target.getColumn(index).deserializeVector(input);
    }
    target.finishRows(rowCount);
  }

  /** Returns the output, with room for {@code byteCount} more bytes. */
  ByteBuffer reserveBytes(long byteCount) {
    if (output.remaining() < byteCount) {
      int capacity =
          ColumnVector.growCapacity(
              output.capacity(), Math.toIntExact(output.position() + byteCount));
      output = ByteBuffer.allocate(capacity).order(ByteOrder.LITTLE_ENDIAN).put(output.flip());
    }
    return output;
  }
}
