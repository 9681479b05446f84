package io.tablelog.verification;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import io.tablelog.client.AsyncTransaction;
import io.tablelog.client.BatchId;
import io.tablelog.client.DefinitionCheck;
import io.tablelog.client.ScanPlan;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.verification.ReferenceModel.Intent;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The operations that a worker draws from, with random arguments. */
final class Operations {
  enum Kind {
    APPEND(10),
    APPEND_UNDER_DURABLE_LEASE(1),
    MERGE(3),
    DELETE(1),
    SUMMARIZE(2),
    COMPACT(3),
    REMOVE_FILE(1),
    RESTORE(1),
    PLAN(5),
    TIME_TRAVEL(2),
    READ_CHANGES(1),
    FIND_BATCH(1),
    ALTER(1),
    CHECKPOINT(1),
    EXPORT(2),
    UPGRADE(1),
    DROP(1),
    REPLACE(1),
    CHANGE_FOREIGN_LEASE(1);

    final int weight;

    Kind(int weight) {
      this.weight = weight;
    }
  }

  private static final List<String> TAGS = List.of("a", "b", "c", "d");
  private static final int ID_COUNT = 40;

  private final Cluster cluster;
  private final EventLoop loop;
  private final Duration tick;
  private final CheckedTable table;

  Operations(Cluster cluster, Duration tick, CheckedTable table) {
    this.cluster = cluster;
    this.loop = cluster.loop;
    this.tick = tick;
    this.table = table;
  }

  CompletableFuture<?> runOperation(Kind kind, BatchId batch) {
    return switch (kind) {
      case APPEND -> table.appendRows(batch, drawRows(loop));
      case APPEND_UNDER_DURABLE_LEASE -> appendUnderDurableLease(batch);
      case MERGE -> rewriteRows(RewriteJob.Plan.createMerge(drawFilter(), drawRow(loop)), batch);
      case DELETE -> rewriteRows(RewriteJob.Plan.createDeletion(drawFilter()), batch);
      case SUMMARIZE ->
          rewriteRows(RewriteJob.Plan.createSummary(drawFilter(), drawId(), drawTag()), batch);
      case COMPACT ->
          rewriteRows(RewriteJob.Plan.createCompaction(RowFilter.matchTag(drawTag())), batch);
      case REMOVE_FILE -> removePlannedFile(batch);
      case RESTORE -> restoreVersion(batch);
      case PLAN ->
          table.planScan(
              drawFilter(),
              loop.drawElement(
                  List.of(Duration.ZERO, Duration.ofSeconds(1), tick.multipliedBy(100))));
      case TIME_TRAVEL ->
          loop.drawChance(0.3)
              ? travelToTime()
              : table.travelToVersion(drawFilter(), drawVersion(table.getFirstIncarnation()));
      case READ_CHANGES -> readChanges();
      case FIND_BATCH -> table.checkBatchLookup(batch);
      case CHANGE_FOREIGN_LEASE -> changeForeignLease();
      case ALTER -> alterTable();
      case CHECKPOINT -> table.client.getEngine().writeCheckpoint();
      case EXPORT ->
          cluster.model.format.isUpgraded()
              ? new ExportJob(loop, table.client, tick).exportHead()
              : completedFuture(null);
      case UPGRADE -> table.table.upgradeFormat().thenRun(this::checkNumbering);
      case REPLACE ->
          loop.drawChance(0.3)
              ? table.table.upgradeFormat().thenCompose(unused -> replaceTable(batch))
              : completedFuture(null);
      case DROP ->
          loop.drawChance(0.3)
              ? table.client.catalog().dropTable(Cluster.TABLE)
              : completedFuture(null);
    };
  }

  private CompletableFuture<?> rewriteRows(RewriteJob.Plan plan, BatchId batch) {
    // With the long tick, the longest of these is a 40-minute merge.
    Duration runTime =
        tick.multipliedBy(loop.drawElement(List.of(0L, 0L, 0L, 0L, 1L, 1L, 2L, 20L)));
    return table
        .table
        .beginTransaction()
        .thenApply(transaction -> drawJob(plan, transaction))
        .thenCompose(
            job ->
                runSometimes(() -> job.transaction.declareRewrite(plan.filter().predicate()))
                    .thenCompose(unused -> job.computeOutputs())
                    .thenCompose(unused -> runSometimes(job.transaction::stageFiles))
                    .thenCompose(unused -> table.client.node().completeAfter(runTime))
                    .thenCompose(unused -> runSometimes(job::advanceReadVersion))
                    .thenCompose(unused -> runSometimes(job.transaction::checkConflicts))
                    .thenCompose(
                        unused ->
                            loop.drawChance(0.3)
                                ? new DrivenRewrite(job, batch).commitRewrite()
                                : job.commitBatch(batch, loop.random.nextInt(3)))
                    .whenComplete(
                        (committed, failure) ->
                            Futures.observeOutcome(
                                job.transaction.close(), closed -> {}, ignored -> {})));
  }

  private RewriteJob drawJob(RewriteJob.Plan plan, AsyncTransaction transaction) {
    transaction.requestHold(loop.drawChance(0.5) ? Duration.ofSeconds(5) : Duration.ZERO);
    transaction.setPreviewListener(files -> {});
    if (plan.isCompaction() && !cluster.model.listMembers(table.incarnation).isEmpty()) {
      transaction.setLockPredicate(plan.filter().predicate());
    }
    // A hold delays no schema change, and the job asserts that it has no conflict during one.
    transaction.setDefinitionCheck(DefinitionCheck.NONE);
    if (transaction.getSnapshot().getFormatVersion() < 2
        || !plan.rewritesMatches()
        || loop.drawChance(0.3)) {
      return new RewriteJob(cluster, table, plan, transaction);
    }
    return plan.isCompaction()
        ? new MaskingCompactionJob(cluster, table, plan, transaction)
        : new RowChangeJob(cluster, table, plan, transaction);
  }

  /** Commits the files twice. Under another batch id, the second commit must be refused. */
  private CompletableFuture<?> appendUnderDurableLease(BatchId batch) {
    BatchId otherBatch = BatchId.of("once-" + table.client.node().createUniqueId(), 0);
    return table
        .table
        .openLease(cluster.leaseTimeout.multipliedBy(2))
        .thenCompose(
            lease ->
                table
                    .writeFiles(lease.createFileAllocator(), drawRows(loop))
                    .whenComplete((files, failure) -> lease.close()))
        .thenCompose(
            files ->
                table
                    .client
                    .node()
                    .completeAfter(
                        loop.drawDuration(tick.multipliedBy(loop.drawChance(0.2) ? 15 : 1)))
                    .thenCompose(unused -> commitFiles(files, batch))
                    .thenCompose(unused -> commitFiles(files, otherBatch)));
  }

  private CompletableFuture<?> commitFiles(List<DataFile> files, BatchId batch) {
    return table.checkCommit(
        batch, null, true, () -> table.table.commitFiles(files, batch, DefinitionCheck.NONE));
  }

  /** Removes a file that an earlier plan returned, and that may be gone by now. */
  private CompletableFuture<?> removePlannedFile(BatchId batch) {
    return table
        .planScan(RowFilter.ALL, Duration.ZERO)
        .thenCombine(
            table.client.node().completeAfter(tick.multipliedBy(2)), (plan, unused) -> plan)
        .thenCompose(
            plan ->
                plan.files().isEmpty()
                    ? completedFuture(null)
                    : removeFile(plan, batch).thenAccept(unused -> {}));
  }

  private CompletableFuture<?> removeFile(ScanPlan plan, BatchId batch) {
    DataFile file = loop.drawElement(plan.files());
    FileRows content =
        cluster.model.getVersion(plan.snapshot().getVersion()).files().get(file.getPhysicalPath());
    Intent intent =
        cluster.model.createIntent(
            "write",
            rows -> {
              List<Row> result = new ArrayList<>(rows);
              content.listLiveRows().forEach(tracked -> result.remove(tracked.row()));
              return result;
            });
    return table
        .table
        .beginTransaction()
        .thenCompose(
            transaction -> {
              transaction.removeFiles(List.of(file));
              if (transaction.getSnapshot().getFormatVersion() > 1 && loop.drawChance(0.3)) {
                transaction.setSchemaChanges(drawSchemaChanges());
              }
              transaction.setOperation(intent.label);
              return table
                  .checkCommit(batch, intent, false, () -> transaction.commitBatch(batch))
                  .whenComplete(
                      (committed, failure) ->
                          Futures.observeOutcome(transaction.close(), closed -> {}, ignored -> {}));
            });
  }

  /** Replaces the table with some of its rows, and sometimes reruns that job. */
  private CompletableFuture<?> replaceTable(BatchId batch) {
    Supplier<CompletableFuture<Void>> job =
        () ->
            new ReplacementJob(cluster, table.client, drawFilter(), loop.drawDuration(tick))
                .replaceTable(batch);
    return job.get().thenCompose(unused -> runSometimes(job));
  }

  /** Tries to renew or close the newest lease of another principal, which must be denied. */
  private CompletableFuture<?> changeForeignLease() {
    String principal = table.client.node().name;
    long leaseId =
        Iterables.getLast(
            Maps.filterValues(cluster.principalsByLeaseId, owner -> !owner.equals(principal))
                .keySet(),
            0L);
    if (leaseId == 0) {
      return completedFuture(null);
    }
    CommitRequest.Builder request = CommitRequest.newBuilder().setTable(Cluster.TABLE);
    if (loop.drawChance(0.5)) {
      request.getRecordBuilder().getRenewLeaseBuilder().setLeaseId(leaseId);
    } else {
      request.getRecordBuilder().getCloseLeaseBuilder().setLeaseId(leaseId);
    }
    return table.client.service().submitCommit(request.build());
  }

  private CompletableFuture<?> travelToTime() {
    ReferenceModel model = cluster.model;
    long timestampMs = model.drawTimestampMs();
    long minimumVersion = model.findStampedVersion(timestampMs, model.getSequence());
    return table
        .table
        .getSnapshotAt(Instant.ofEpochMilli(timestampMs))
        .thenAccept(
            snapshot ->
                loop.checkInvariant(
                    minimumVersion <= snapshot.getVersion()
                        && snapshot.getVersion()
                            <= model.findStampedVersion(timestampMs, model.getSequence()),
                    "P2: a time selected the wrong version",
                    snapshot.getVersion(),
                    minimumVersion));
  }

  private CompletableFuture<?> restoreVersion(BatchId batch) {
    long version = drawVersion(table.getFirstIncarnation());
    return (version < table.incarnation ? table.createReplacementChecker() : table)
        .checkCommit(batch, null, false, () -> table.table.restoreVersion(version, batch));
  }

  private CompletableFuture<?> readChanges() {
    long afterVersion = drawVersion(table.incarnation);
    return table
        .table
        .getSnapshot(Duration.ZERO)
        .thenCompose(
            head ->
                Futures.mapConcurrently(
                    List.of(RowFilter.ALL, drawFilter()),
                    2,
                    filter ->
                        new ChangeFeedCheck(cluster, table.table, filter, afterVersion)
                            .readThrough(head.getVersion())));
  }

  private void checkNumbering() {
    loop.checkInvariant(
        cluster.model.getHead().files().values().stream()
            .allMatch(live -> live.file().hasLineage()),
        "a file has no row ids after the upgrade");
  }

  private CompletableFuture<?> alterTable() {
    return table.table.alterTable(drawSchemaChanges());
  }

  private List<SchemaChange> drawSchemaChanges() {
    String column = "c" + table.client.node().createUniqueId();
    return loop.drawChance(0.3)
        ? List.of(
            SchemaChange.renameColumn("amount", column),
            SchemaChange.addColumn("amount", PrimitiveType.BIGINT))
        : List.of(SchemaChange.addColumn(column, PrimitiveType.INT));
  }

  private CompletableFuture<Void> runSometimes(Supplier<CompletableFuture<Void>> step) {
    return loop.drawChance(0.2) ? step.get() : completedFuture(null);
  }

  /** Draws a recent version, which is often at or just below the oldest retained one. */
  private long drawVersion(long firstVersion) {
    long head = cluster.model.getHead().number();
    long oldest = Math.max(firstVersion, cluster.model.protection.getOldestRetainedVersion() - 1);
    return loop.random.nextLong(
        oldest, (loop.drawChance(0.5) ? Math.min(head, oldest + 2) : head) + 1);
  }

  private RowFilter drawFilter() {
    long firstId = drawId();
    RowFilter ids = RowFilter.matchIds(firstId, firstId + loop.random.nextInt(8));
    RowFilter tag = RowFilter.matchTag(drawTag());
    return loop.drawElement(List.of(RowFilter.ALL, ids, tag, tag, tag.intersectFilter(ids)));
  }

  static List<Row> drawRows(EventLoop loop) {
    return Stream.generate(() -> drawRow(loop)).limit(loop.random.nextInt(1, 5)).toList();
  }

  private static Row drawRow(EventLoop loop) {
    return new Row(
        loop.random.nextInt(ID_COUNT), loop.drawElement(TAGS), loop.random.nextInt(1000));
  }

  private long drawId() {
    return loop.random.nextInt(ID_COUNT);
  }

  private String drawTag() {
    return loop.drawElement(TAGS);
  }
}
