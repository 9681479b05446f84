package io.tablelog.spark.read;

import io.tablelog.client.Change;
import io.tablelog.client.CommitConflictException;
import io.tablelog.client.VersionUnavailableException;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.expression.Predicates;
import io.tablelog.spark.session.Interrupts;
import io.tablelog.spark.session.TableVersion;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** A scan of an earlier query, whose result a write receives without that query's plan. */
final class EarlierRead {
  private final TableRead scan;
  private final boolean isMicroBatchRead;

  /** The commits that do not conflict, such as earlier writes of the same rows. */
  private final Set<Long> ownVersions;

  /** No commit up to this version conflicts, so a later write need not read those again. */
  private final AtomicLong validatedVersion = new AtomicLong();

  private volatile boolean hasPassedRowCheck;
  private volatile @Nullable ReusedScan reusedScan;

  EarlierRead(TableRead scan, boolean isMicroBatchRead) {
    this(scan, isMicroBatchRead, ConcurrentHashMap.newKeySet());
  }

  private EarlierRead(TableRead scan, boolean isMicroBatchRead, Set<Long> ownVersions) {
    this.scan = scan;
    this.isMicroBatchRead = isMicroBatchRead;
    this.ownVersions = ownVersions;
  }

  /** Returns the read of a scan that has just been planned. */
  static EarlierRead ofPlannedScan(TableRead scan, boolean isMicroBatchRead) {
    EarlierRead read = new EarlierRead(scan, isMicroBatchRead);
    if (!isMicroBatchRead && !scan.version().timeTravel()) {
      read.reusedScan =
          new ReusedScan(
              scan.version().table(), scan.scannedVersion(), ReusedScan.takeSequenceNumber());
    }
    return read;
  }

  /** Returns empty for a union of scans, a stream's scan and time travel. */
  Optional<ReusedScan> findReusedScan() {
    return Optional.ofNullable(reusedScan);
  }

  /** Returns a read that shares the thread-safe set {@code versions} with its caller. */
  EarlierRead withOwnVersions(Set<Long> versions) {
    return new EarlierRead(scan, isMicroBatchRead, versions);
  }

  static EarlierRead ofDeclaredVersion(TableVersion target, ReadVersions.Declaration declaration) {
    ReadVersions.checkTable(target, declaration);
    TableVersion declared =
        target.withSnapshot(target.table().getSnapshotAt(declaration.version()));
    EarlierRead read =
        new EarlierRead(new TableRead(declared, Predicates.alwaysTrue(), false), false);
    if (declared.readsPredecessorOf(target)) {
      throw read.createReplacementConflict(target);
    }
    return read;
  }

  TableRead getScan() {
    return scan;
  }

  boolean isMicroBatchRead() {
    return isMicroBatchRead;
  }

  boolean readsTable(TableVersion target) {
    return scan.version().readsHeadOf(target)
        || scan.version().readsPredecessorOf(target)
        || (!scan.version().timeTravel() && scan.version().isFormerTableOf(target));
  }

  /** Returns whether a row change from the driver's rows has validated this read. */
  boolean hasPassedRowCheck() {
    return hasPassedRowCheck;
  }

  void recordPassedRowCheck() {
    hasPassedRowCheck = true;
  }

  void addOwnCommit(long version) {
    ownVersions.add(version);
  }

  /**
   * Returns the equivalent scan of {@code target}, from whose version on the commit validates it.
   *
   * @throws CommitConflictException if a commit up to that version may have changed the result
   */
  TableRead advanceVersion(TableVersion target) {
    visitConflicts(
        target,
        0,
        version -> {
          throw createConflict(target, version);
        });
    return new TableRead(target, getPredicate(target), scan.dependsOnFileLayout());
  }

  private Predicate getPredicate(TableVersion target) {
    return scan.version().readsHeadOf(target)
            && target
                .getCommittedSchema()
                .getFields()
                .containsAll(scan.version().getCommittedSchema().getFields())
        ? scan.predicate()
        : Predicates.alwaysTrue();
  }

  /**
   * Passes each commit in ({@code skippedVersion}, {@code target}] that may have changed the result
   * to {@code visitor}.
   */
  void visitConflicts(TableVersion target, long skippedVersion, LongConsumer visitor) {
    boolean isSameTable = scan.version().readsHeadOf(target);
    long unchangedVersion =
        isSameTable ? Math.max(scan.version().snapshot().getVersion(), validatedVersion.get()) : 0;
    long afterVersion = Math.max(unchangedVersion, skippedVersion);
    long throughVersion = target.snapshot().getVersion();
    if (afterVersion >= throughVersion) {
      return;
    }
    try {
      Interrupts.runInterruptibly(
          () -> {
            boolean isUnchanged = isSameTable && afterVersion == unchangedVersion;
            for (Change commit :
                target.table().readChanges(afterVersion, throughVersion, getPredicate(target))) {
              if (isConflict(commit)) {
                isUnchanged = false;
                visitor.accept(commit.entry().version());
              }
            }
            if (isUnchanged) {
              validatedVersion.accumulateAndGet(throughVersion, Math::max);
            }
          });
    } catch (VersionUnavailableException e) {
      throw createExpiryConflict(target);
    }
  }

  private boolean isConflict(Change commit) {
    // A group of several batches also has the changes of other writers.
    return !(ownVersions.contains(commit.entry().version()) && commit.entry().members().size() <= 1)
        && ReadSet.changesResult(commit, scan.dependsOnFileLayout());
  }

  CommitConflictException createConflict(TableVersion target, long version) {
    return createConflict(
        target, version, "version " + version + " changed the rows that were read");
  }

  CommitConflictException createExpiryConflict(TableVersion target) {
    return createConflict(target, 0, "its later commits have expired");
  }

  CommitConflictException createReplacementConflict(TableVersion target) {
    return createConflict(
        target, target.snapshot().getIncarnation(), "another table has that name now");
  }

  private CommitConflictException createConflict(TableVersion target, long version, String cause) {
    return new CommitConflictException(
        "The input of this write may have been computed from version %s of table %s, and %s. Compute the input again. For an RDD or collected rows, set the write option read-version or the setting %s to the version that they come from, or to none if they do not depend on the table"
            .formatted(
                scan.version().snapshot().getVersion(),
                target.table().getName(),
                cause,
                ReadVersions.SETTING),
        version,
        List.of());
  }
}
