package io.tablelog.planner;

import io.tablelog.parquet.batch.RowBatch;
import java.io.Serializable;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** A row of the tests' table, which is partitioned by {@code part}, or of a source. */
record Row(@Nullable Long key, long part, long value) implements Serializable {
  static final String SCHEMA = "key bigint, part bigint, value bigint";

  static Row fromArray(@Nullable Object[] values) {
    return new Row((Long) values[0], (Long) values[1], (Long) values[2]);
  }

  static Row fromBytes(byte[] bytes) {
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    long key = buffer.getLong();
    return new Row(key < 0 ? null : key, buffer.getLong(), buffer.getLong());
  }

  @Nullable Object[] toArray() {
    return new Object[] {key, part, value};
  }

  byte[] toBytes() {
    return ByteBuffer.allocate(24)
        .putLong(key == null ? -1 : key)
        .putLong(part)
        .putLong(value)
        .array();
  }

  void appendTo(RowBatch batch) {
    Object[] values = toArray();
    for (int index = 0; index < values.length; index++) {
      batch.getColumn(index).appendObject(values[index]);
    }
  }
}
