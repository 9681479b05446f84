package io.tablelog.enginebench.workload;

import java.io.Serializable;
import java.util.AbstractList;
import java.util.List;
import java.util.Objects;

/**
 * Generated rows, numbered from {@code start} to {@code end}, exclusive. They cycle through {@code
 * dayCount} days, and take the same keys of each. The methods here and {@link #formatQuery} compute
 * the same values, in Java and in SQL.
 *
 * @param revisionStep a row's revision is its number times this value
 * @param salt distinguishes the payloads of different batches
 */
public record RowRange(
    Settings settings,
    int firstDay,
    int dayCount,
    Keys keys,
    int revisionStep,
    long salt,
    long start,
    long end)
    implements Serializable {
  /** Odd, so that user ids are distinct and unordered, and statistics prune no lookup. */
  private static final long USER_ID_FACTOR = 2_654_435_761L;

  private static final long USER_ID_COUNT = 1L << 32;
  private static final long SALT_FACTOR = 1_000_003;

  /** With more keys, the product that gives a user id overflows. */
  static final long MAX_KEY_COUNT = Long.MAX_VALUE / USER_ID_FACTOR;

  /** Of {@code keyCount} keys from {@code firstIndex}, every {@code stride}-th, cyclically. */
  public record Keys(int firstIndex, int offset, int stride, int keyCount)
      implements Serializable {}

  /** Returns the rows that {@code day} has before the jobs start. */
  public static RowRange ofLoadedDay(Settings settings, int day) {
    Keys keys = new Keys(0, 0, 1, settings.getKeysPerDay());
    return new RowRange(settings, day, 1, keys, 0, 0, 0, settings.getLoadedRowsPerDay());
  }

  public static long computeUserId(Settings settings, int day, int keyIndex) {
    return ((long) keyIndex * settings.dayCount() + day) * USER_ID_FACTOR % USER_ID_COUNT;
  }

  public SourceRow getRow(long number) {
    int day = firstDay + (int) (number % dayCount);
    int keyIndex =
        keys.firstIndex()
            + (int) ((keys.offset() + number / dayCount * keys.stride()) % keys.keyCount());
    long userId = computeUserId(settings, day, keyIndex);
    long seed = (userId + number + salt * SALT_FACTOR) % Columns.SEED_COUNT;
    return new SourceRow(day, keyIndex, userId, number * revisionStep, seed);
  }

  public List<SourceRow> listRows() {
    return listRows(start, 1);
  }

  /** Returns the rows of {@code day}, which is one of this range's days. */
  public List<SourceRow> listRowsOfDay(int day) {
    return listRows(start + Math.floorMod(day - firstDay - start, dayCount), dayCount);
  }

  /** The list computes a row whenever it is accessed, and stores none. */
  private List<SourceRow> listRows(long firstNumber, int step) {
    int rowCount = Math.toIntExact(Math.max(0, end - firstNumber + step - 1) / step);
    return new AbstractList<>() {
      @Override
      public SourceRow get(int index) {
        return getRow(firstNumber + (long) Objects.checkIndex(index, rowCount) * step);
      }

      @Override
      public int size() {
        return rowCount;
      }
    };
  }

  /** Returns a query for these rows. */
  public String formatQuery() {
    return formatQuery("range(%d, %d, 1, %d)".formatted(start, end, 1 + (end - start) / 2_000_000));
  }

  /** Returns a query for the rows whose numbers are the column {@code id} of {@code relation}. */
  public String formatQuery(String relation) {
    return """
        SELECT %s AS user_id, day, id * %d AS revision, seed, %s FROM (
          SELECT id, CAST(%d + id %% %d AS INT) AS day,
            ((%d + (%d + id DIV %d * %d) %% %d) * %d + day) * %d %% %d AS user_number,
            (user_number + id + %d) %% %d AS seed
          FROM %s)
        """
        .formatted(
            settings.keyShape().type().formatExpression("user_number"),
            revisionStep,
            Columns.formatPayload(),
            firstDay,
            dayCount,
            keys.firstIndex(),
            keys.offset(),
            dayCount,
            keys.stride(),
            keys.keyCount(),
            settings.dayCount(),
            USER_ID_FACTOR,
            USER_ID_COUNT,
            salt * SALT_FACTOR,
            Columns.SEED_COUNT,
            relation);
  }
}
