package io.tablelog.spark.read;

import io.tablelog.client.Change;
import io.tablelog.client.CommitConflictException;
import io.tablelog.client.VersionUnavailableException;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.expression.Predicates;
import io.tablelog.spark.session.Interrupts;
import io.tablelog.spark.session.TableVersion;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** A scan of an earlier query, whose result a write receives without that query's plan. */
final class EarlierRead {
  private final TableRead scan;
  private final boolean isMicroBatchRead;

  /** The commits that do not conflict, such as earlier writes of the same rows. */
  private final Set<Long> ownVersions = ConcurrentHashMap.newKeySet();

  EarlierRead(TableRead scan, boolean isMicroBatchRead) {
    this.scan = scan;
    this.isMicroBatchRead = isMicroBatchRead;
  }

  static EarlierRead ofDeclaredVersion(TableVersion target, long version) {
    TableVersion declared = target.withSnapshot(target.table().getSnapshotAt(version));
    return new EarlierRead(new TableRead(declared, Predicates.alwaysTrue(), false), false);
  }

  TableRead getScan() {
    return scan;
  }

  boolean isMicroBatchRead() {
    return isMicroBatchRead;
  }

  boolean readsTable(TableVersion target) {
    return scan.version().readsHeadOf(target) || scan.version().readsPredecessorOf(target);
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
    boolean isSameTable = scan.version().readsHeadOf(target);
    Predicate predicate =
        isSameTable
                && target
                    .getCommittedSchema()
                    .getFields()
                    .containsAll(scan.version().getCommittedSchema().getFields())
            ? scan.predicate()
            : Predicates.alwaysTrue();
    long afterVersion = isSameTable ? scan.version().snapshot().getVersion() : 0;
    long throughVersion = target.snapshot().getVersion();
    if (afterVersion < throughVersion) {
      try {
        Interrupts.runInterruptibly(
            () ->
                target
                    .table()
                    .readChanges(afterVersion, throughVersion, predicate)
                    .forEach(commit -> checkUnchanged(target, commit)));
      } catch (VersionUnavailableException e) {
        throw createConflict(target, 0, "its later commits have expired");
      }
    }
    return new TableRead(target, predicate, scan.dependsOnFileLayout());
  }

  private void checkUnchanged(TableVersion target, Change commit) {
    long version = commit.entry().version();
    // A group of several batches also has the changes of other writers.
    if (!(ownVersions.contains(version) && commit.entry().members().size() <= 1)
        && ReadSet.changesResult(commit, scan.dependsOnFileLayout())) {
      throw createConflict(
          target, version, "version " + version + " changed the rows that were read");
    }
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
