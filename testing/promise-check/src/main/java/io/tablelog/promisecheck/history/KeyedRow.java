package io.tablelog.promisecheck.history;

/**
 * One row of the table with the primary key {@code id}.
 *
 * @param note {@link #NULL_NOTE} for null
 */
public record KeyedRow(int partition, long id, long value, long note, long sequence) {
  public static final long NULL_NOTE = -1;
}
