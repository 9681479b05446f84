package io.tablelog.jobs.compaction;

import static java.util.Objects.requireNonNull;

import io.tablelog.client.LeaseInfo;
import io.tablelog.client.Table;
import io.tablelog.client.Transaction;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.Partition;
import io.tablelog.core.file.Upload;
import io.tablelog.core.schema.TableDefinition;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The files and rows that transactions have declared or reserved. Compactors read them only to
 * avoid duplicate work and delays: the log checks every commit regardless.
 *
 * @param declaredFiles the {@link FileDeclarations} of compactors
 * @param declaredRows the declarations of other transactions
 */
record LeaseClaims(
    BoundPredicate declaredFiles,
    BoundPredicate declaredRows,
    BoundPredicate reservedRows,
    Set<Long> sequencerLeaseIds) {
  /** Reads the claims of all transactions. */
  static LeaseClaims readAll(Table table) {
    return readLeases(table, lease -> true);
  }

  /** Reads the claims of all transactions but {@code own}. */
  static LeaseClaims readOthers(Table table, Transaction own) {
    long ownLeaseId = own.getFileAllocator().getLeaseId();
    return readLeases(table, lease -> lease.id() != ownLeaseId);
  }

  /** Returns whether any transaction intends to rewrite {@code file}. */
  boolean isDeclared(DataFile file) {
    return FileDeclarations.containsFile(declaredFiles, file) || isOverwritten(file.getPartition());
  }

  /** Returns whether {@code file} is one of the {@link SequencerFiles} of a running sequencer. */
  boolean isLeftToSequencer(DataFile file, TableDefinition definition) {
    Upload upload = sequencerLeaseIds.isEmpty() ? null : file.findUpload();
    return upload != null
        && sequencerLeaseIds.contains(upload.leaseId())
        && SequencerFiles.isMergeable(file, definition);
  }

  /** Returns whether a transaction other than a compaction has declared {@code partition}. */
  boolean isOverwritten(Partition partition) {
    return mayMatch(declaredRows, partition);
  }

  /** Returns whether a reservation may delay the commit of a compaction of {@code partition}. */
  boolean isReserved(Partition partition) {
    return mayMatch(reservedRows, partition);
  }

  private static boolean mayMatch(BoundPredicate predicate, Partition partition) {
    return !predicate.equals(BoundPredicate.ALWAYS_FALSE)
        && predicate.mayMatch(DataFile.builder().setPath("any").setPartition(partition).build());
  }

  private static LeaseClaims readLeases(Table table, Predicate<LeaseInfo> isIncluded) {
    Instant now = table.getClock().instant();
    List<LeaseInfo> leases = table.getLeases().stream().filter(isIncluded).toList();
    // The holder of an overdue lease has died or is paused. If it resumes, its commit is checked.
    Map<Boolean, List<BoundPredicate>> declared =
        leases.stream()
            .filter(lease -> lease.renewedAt().plus(lease.timeout()).isAfter(now))
            .flatMap(lease -> lease.declaredPredicate().stream())
            .collect(Collectors.partitioningBy(FileDeclarations::isFileDeclaration));
    List<BoundPredicate> reserved =
        leases.stream()
            .flatMap(lease -> lease.reservations().stream())
            .filter(reservation -> reservation.endTime().isAfter(now))
            .map(LeaseInfo.ReservedRows::predicate)
            .toList();
    return new LeaseClaims(
        BoundPredicate.or(requireNonNull(declared.get(true))),
        BoundPredicate.or(requireNonNull(declared.get(false))),
        BoundPredicate.or(reserved),
        leases.stream()
            .filter(lease -> lease.kind() == LeaseInfo.Kind.SEQUENCER)
            .filter(lease -> lease.renewedAt().plus(SequencerFiles.IDLE_TIMEOUT).isAfter(now))
            .map(LeaseInfo::id)
            .collect(Collectors.toSet()));
  }
}
