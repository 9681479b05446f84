package io.tablelog.core.state;

import io.tablelog.core.format.Lease;
import io.tablelog.core.format.TableHeader;
import io.tablelog.core.format.TableHeaderOrBuilder;
import java.util.Comparator;

/**
 * Derives a lease's id, with which its keys start, from its ordinal. In format version 1 the two
 * are equal, so all new objects share one key range, whose request rate S3 limits. From version 2
 * on, the id is three decimal digits that scatter consecutive leases, followed by the ordinal.
 */
public final class LeaseIds {
  /** Orders leases by the log object that opened them. Their ids say nothing about their age. */
  public static final Comparator<Lease> OPENING_ORDER =
      Comparator.comparingLong(Lease::getOpenedSequence).thenComparingLong(Lease::getId);

  private static final int FIRST_PREFIX = 100;
  private static final int PREFIX_LENGTH = 3;

  // Fibonacci hashing: any run of consecutive ordinals is spread almost evenly over the prefixes.
  private static final int PREFIX_COUNT = 610;
  private static final int PREFIX_STRIDE = 377;

  /** More than a source opens after its last copy, so a promoted replica reuses none of its ids. */
  private static final long SKIPPED_ORDINAL_COUNT = 1_000_000_000;

  private LeaseIds() {}

  /** Returns the id of the newest lease that {@code header} has opened, or 0 if there is none. */
  public static long getLastId(TableHeaderOrBuilder header) {
    return getId(header, header.getOpenedLeaseCount());
  }

  /** Returns the id of the lease with {@code ordinal}, which {@code header} has opened. */
  public static long getId(TableHeaderOrBuilder header, long ordinal) {
    return ordinal <= countConsecutiveIds(header) ? ordinal : scatterOrdinal(ordinal);
  }

  /** Returns whether the log up to {@code header} has opened {@code leaseId}. */
  public static boolean wasOpened(TableHeaderOrBuilder header, long leaseId) {
    if (leaseId <= countConsecutiveIds(header)) {
      return leaseId > 0;
    }
    String digits = Long.toString(leaseId);
    if (digits.length() <= PREFIX_LENGTH) {
      return false;
    }
    long ordinal = Long.parseLong(digits.substring(PREFIX_LENGTH));
    return ordinal > countConsecutiveIds(header)
        && ordinal <= header.getOpenedLeaseCount()
        && scatterOrdinal(ordinal) == leaseId;
  }

  /** Returns whether a promotion has skipped {@code leaseId}, which therefore counts as closed. */
  public static boolean wasSkipped(TableHeaderOrBuilder header, long leaseId) {
    if (leaseId <= countConsecutiveIds(header) || !wasOpened(header, leaseId)) {
      return false;
    }
    long ordinal = Long.parseLong(Long.toString(leaseId).substring(PREFIX_LENGTH));
    return header.getPromotedLeaseCountsList().stream()
        .anyMatch(count -> ordinal > count && ordinal <= count + SKIPPED_ORDINAL_COUNT);
  }

  static void skipOrdinals(TableHeader.Builder header) {
    header
        .addPromotedLeaseCounts(header.getOpenedLeaseCount())
        .setOpenedLeaseCount(header.getOpenedLeaseCount() + SKIPPED_ORDINAL_COUNT);
  }

  private static long countConsecutiveIds(TableHeaderOrBuilder header) {
    return header.hasFormat() ? header.getConsecutiveLeaseCount() : header.getOpenedLeaseCount();
  }

  private static long scatterOrdinal(long ordinal) {
    long prefix = FIRST_PREFIX + (ordinal * PREFIX_STRIDE) % PREFIX_COUNT;
    return Long.parseLong(Long.toString(prefix) + ordinal);
  }
}
