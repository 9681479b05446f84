package io.tablelog.promisecheck.history;

/** The rows of {@code partition} whose id is from {@code minId} to {@code maxId}, inclusive. */
public record RowRange(int partition, long minId, long maxId) {
  public boolean containsRow(Row row) {
    return row.partition() == partition && row.id() >= minId && row.id() <= maxId;
  }
}
