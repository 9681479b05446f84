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

/**
 * The partitions that other transactions have declared, which is how compactors share a table. A
 * declaration only avoids duplicate work: the log checks every commit regardless.
 */
record DeclaredRewrites(BoundPredicate predicate) {
  /** Longer than a compactor needs to withdraw a declaration that came second. */
  private static final Duration WITHDRAWAL_TIMEOUT = Duration.ofSeconds(1);

  /** Reads the declarations of all transactions. */
  static DeclaredRewrites readAll(Table table) {
    return readLeases(table, lease -> true);
  }

  /** Reads the declarations of all transactions but {@code own}. */
  static DeclaredRewrites readOthers(Table table, Transaction own) {
    long ownLeaseId = own.getFileAllocator().getLeaseId();
    return readLeases(table, lease -> lease.id() != ownLeaseId);
  }

  /** Like {@link #readOthers}, but first lets other compactors withdraw from {@code partitions}. */
  static DeclaredRewrites readLasting(Table table, Transaction own, List<Partition> partitions) {
    DeclaredRewrites declared = readOthers(table, own);
    if (partitions.stream().noneMatch(declared::coversPartition)) {
      return declared;
    }
    Delays.sleepFor(WITHDRAWAL_TIMEOUT);
    return readOthers(table, own);
  }

  boolean coversPartition(Partition partition) {
    return predicate.mayMatch(DataFile.builder().setPath("any").setPartition(partition).build());
  }

  private static DeclaredRewrites readLeases(
      Table table, java.util.function.Predicate<LeaseInfo> isIncluded) {
    // The holder of an overdue lease has died or is paused. If it resumes, its commit is checked.
    Instant now = table.getClock().instant();
    return new DeclaredRewrites(
        BoundPredicate.or(
            table.getLeases().stream()
                .filter(isIncluded)
                .filter(lease -> lease.renewedAt().plus(lease.timeout()).isAfter(now))
                .flatMap(lease -> lease.declaredPredicate().stream())
                .toList()));
  }
}
