package io.tablelog.core.schema;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import java.math.BigInteger;
import java.time.LocalDate;
import java.time.YearMonth;
import java.util.Locale;

/** Computes year, month, day and hour in UTC, as counts from 1970 that round down. */
final class TemporalTransforms {
  private static final int EPOCH_YEAR = 1970;
  private static final long MICROS_PER_HOUR = 3_600_000_000L;
  private static final long MICROS_PER_DAY = 24 * MICROS_PER_HOUR;

  /** Beyond the year of every date, and within the range of {@link LocalDate}. */
  private static final long MAX_YEAR_COUNT = 10_000_000;

  private TemporalTransforms() {}

  /** Returns the partition value of {@code source}, a count of days or of microseconds. */
  static long applyTransform(PartitionTransform transform, long source) {
    return switch (transform) {
      case YEAR_OF_DATE -> Math.floorDiv(countMonths(source), 12);
      case MONTH_OF_DATE -> countMonths(source);
      case DAY_OF_DATE -> source;
      case YEAR_OF_TIMESTAMP ->
          Math.floorDiv(countMonths(Math.floorDiv(source, MICROS_PER_DAY)), 12);
      case MONTH_OF_TIMESTAMP -> countMonths(Math.floorDiv(source, MICROS_PER_DAY));
      case DAY_OF_TIMESTAMP -> Math.floorDiv(source, MICROS_PER_DAY);
      case HOUR_OF_TIMESTAMP -> Math.floorDiv(source, MICROS_PER_HOUR);
      default -> throw new IllegalArgumentException("transform=" + transform + " is not temporal");
    };
  }

  /** Returns the lowest source value of {@code partitionValue}, which may exceed 64 bits. */
  static BigInteger computeStart(PartitionTransform transform, long partitionValue) {
    return switch (transform) {
      case YEAR_OF_DATE -> multiplyCounts(computeFirstDay(12 * partitionValue), 1);
      case MONTH_OF_DATE -> multiplyCounts(computeFirstDay(partitionValue), 1);
      case DAY_OF_DATE -> multiplyCounts(partitionValue, 1);
      case YEAR_OF_TIMESTAMP ->
          multiplyCounts(computeFirstDay(12 * partitionValue), MICROS_PER_DAY);
      case MONTH_OF_TIMESTAMP -> multiplyCounts(computeFirstDay(partitionValue), MICROS_PER_DAY);
      case DAY_OF_TIMESTAMP -> multiplyCounts(partitionValue, MICROS_PER_DAY);
      case HOUR_OF_TIMESTAMP -> multiplyCounts(partitionValue, MICROS_PER_HOUR);
      default -> throw new IllegalArgumentException("transform=" + transform + " is not temporal");
    };
  }

  /**
   * Returns text such as {@code 2024}, {@code 2024-03}, {@code 2024-03-09} or {@code
   * 2024-03-09-17}.
   */
  static String formatValue(PartitionTransform transform, long partitionValue) {
    return switch (transform) {
      case YEAR_OF_DATE, YEAR_OF_TIMESTAMP -> Long.toString(EPOCH_YEAR + partitionValue);
      case MONTH_OF_DATE, MONTH_OF_TIMESTAMP ->
          YearMonth.of(EPOCH_YEAR, 1).plusMonths(partitionValue).toString();
      case HOUR_OF_TIMESTAMP ->
          String.format(
              Locale.ROOT,
              "%s-%02d",
              LocalDate.ofEpochDay(Math.floorDiv(partitionValue, 24)),
              Math.floorMod(partitionValue, 24));
      default -> LocalDate.ofEpochDay(partitionValue).toString();
    };
  }

  /** A predicate's literal may lie beyond all dates, and then counts as the nearest one. */
  private static long countMonths(long dayCount) {
    LocalDate date = LocalDate.ofEpochDay(Ints.saturatedCast(dayCount));
    return 12L * (date.getYear() - EPOCH_YEAR) + date.getMonthValue() - 1;
  }

  private static long computeFirstDay(long monthCount) {
    return LocalDate.EPOCH
        .plusMonths(Longs.constrainToRange(monthCount, -12 * MAX_YEAR_COUNT, 12 * MAX_YEAR_COUNT))
        .toEpochDay();
  }

  private static BigInteger multiplyCounts(long count, long factor) {
    return BigInteger.valueOf(count).multiply(BigInteger.valueOf(factor));
  }
}
