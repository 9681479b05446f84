package io.tablelog.enginebench.workload;

import java.io.Serializable;
import java.util.List;

/**
 * Generated rows, numbered from {@code start} to {@code end}, exclusive. They cycle through {@code
 * dayCount} days, and take every {@code stride}-th key of each. The methods here and {@link
 * #formatQuery} compute the same values, in Java and in SQL.
 *
 * @param salt distinguishes the payloads of different batches
 */
public record RowRange(
    Settings settings,
    int firstDay,
    int dayCount,
    int offset,
    int stride,
    long salt,
    long start,
    long end)
    implements Serializable {
  /** Odd, so that user ids are distinct and unordered, and statistics prune no lookup. */
  private static final long USER_ID_FACTOR = 2_654_435_761L;

  private static final long USER_ID_COUNT = 1L << 32;
  private static final long SALT_FACTOR = 1_000_003;

  /** Returns the rows that {@code day} has before the jobs start. */
  public static RowRange ofLoadedDay(Settings settings, int day) {
    return new RowRange(settings, day, 1, 0, 1, 0, 0, settings.getLoadedRowsPerDay());
  }

  public int getDay(long number) {
    return firstDay + (int) (number % dayCount);
  }

  /** Returns the index of the row's key among the keys of its day. */
  public int getKeyIndex(long number) {
    return (int) ((offset + number / dayCount * stride) % settings.getKeysPerDay());
  }

  public long getUserId(long number) {
    long key = (long) getKeyIndex(number) * settings.dayCount() + getDay(number);
    return key * USER_ID_FACTOR % USER_ID_COUNT;
  }

  public long getSeed(long number) {
    return (getUserId(number) + number + salt * SALT_FACTOR) % Columns.SEED_COUNT;
  }

  /** Returns the values of all columns. */
  public List<Object> createRow(long number) {
    return Columns.createRow(getUserId(number), getDay(number), getSeed(number));
  }

  /** Returns a query for these rows. */
  public String formatQuery() {
    return formatQuery("range(%d, %d, 1, %d)".formatted(start, end, 1 + (end - start) / 2_000_000));
  }

  /** Returns a query for the rows whose numbers are the column {@code id} of {@code relation}. */
  public String formatQuery(String relation) {
    return """
        SELECT user_id, day, 0L AS revision, seed, %s FROM (
          SELECT CAST(%d + id %% %d AS INT) AS day,
            ((%d + id DIV %d * %d) %% %d * %d + day) * %d %% %d AS user_id,
            (user_id + id + %d) %% %d AS seed
          FROM %s)
        """
        .formatted(
            Columns.formatPayload(),
            firstDay,
            dayCount,
            offset,
            dayCount,
            stride,
            settings.getKeysPerDay(),
            settings.dayCount(),
            USER_ID_FACTOR,
            USER_ID_COUNT,
            salt * SALT_FACTOR,
            Columns.SEED_COUNT,
            relation);
  }
}
