package io.tablelog.jobs.compaction;

import io.tablelog.client.LeaseInfo;
import io.tablelog.client.Table;
import io.tablelog.client.Transaction;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.Partition;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.Predicate;

/**
 * The rows that transactions have declared or reserved. Compactors read them only to avoid
 * duplicate work and delays: the log checks every commit regardless.
 */
record LeaseClaims(BoundPredicate declaredRows, BoundPredicate reservedRows) {
  /** Longer than a compactor needs to withdraw a declaration that came second. */
  private static final Duration WITHDRAWAL_TIMEOUT = Duration.ofSeconds(1);

  /** Reads the claims of all transactions. */
  static LeaseClaims readAll(Table table) {
    return readLeases(table, lease -> true);
  }

  /** Reads the claims of all transactions but {@code own}. */
  static LeaseClaims readOthers(Table table, Transaction own) {
    long ownLeaseId = own.getFileAllocator().getLeaseId();
    return readLeases(table, lease -> lease.id() != ownLeaseId);
  }

  /** Like {@link #readOthers}, but first lets other compactors withdraw from {@code partitions}. */
  static LeaseClaims readClaimsAfterBackoff(
      Table table, Transaction own, List<Partition> partitions) {
    LeaseClaims claims = readOthers(table, own);
    if (partitions.stream().noneMatch(claims::isDeclared)) {
      return claims;
    }
    Delays.sleepFor(WITHDRAWAL_TIMEOUT);
    return readOthers(table, own);
  }

  /** Returns whether a transaction intends to rewrite files of {@code partition}. */
  boolean isDeclared(Partition partition) {
    return mayMatch(declaredRows, partition);
  }

  /** Returns whether a reservation may delay the commit of a compaction of {@code partition}. */
  boolean isReserved(Partition partition) {
    return mayMatch(reservedRows, partition);
  }

  private static boolean mayMatch(BoundPredicate predicate, Partition partition) {
    return predicate.mayMatch(DataFile.builder().setPath("any").setPartition(partition).build());
  }

  private static LeaseClaims readLeases(Table table, Predicate<LeaseInfo> isIncluded) {
    Instant now = table.getClock().instant();
    List<LeaseInfo> leases = table.getLeases().stream().filter(isIncluded).toList();
    // The holder of an overdue lease has died or is paused. If it resumes, its commit is checked.
    List<BoundPredicate> declared =
        leases.stream()
            .filter(lease -> lease.renewedAt().plus(lease.timeout()).isAfter(now))
            .flatMap(lease -> lease.declaredPredicate().stream())
            .toList();
    List<BoundPredicate> reserved =
        leases.stream()
            .flatMap(lease -> lease.reservations().stream())
            .filter(reservation -> reservation.endTime().isAfter(now))
            .map(LeaseInfo.ReservedRows::predicate)
            .toList();
    return new LeaseClaims(BoundPredicate.or(declared), BoundPredicate.or(reserved));
  }
}
