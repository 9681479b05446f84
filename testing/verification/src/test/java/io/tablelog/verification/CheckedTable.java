package io.tablelog.verification;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.tablelog.client.Append;
import io.tablelog.client.AsyncTable;
import io.tablelog.client.BatchId;
import io.tablelog.client.BatchReusedException;
import io.tablelog.client.CommitConflictException;
import io.tablelog.client.CommitOutcomeUnknownException;
import io.tablelog.client.CommitRefusedException;
import io.tablelog.client.Committed;
import io.tablelog.client.FileAllocator;
import io.tablelog.client.ScanPlan;
import io.tablelog.client.Snapshot;
import io.tablelog.client.SourceIdMismatchException;
import io.tablelog.client.VersionUnavailableException;
import io.tablelog.core.file.ColumnStatistics;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.StatisticsSelection;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.schema.Value;
import io.tablelog.storage.ObjectNotFoundException;
import io.tablelog.verification.ReferenceModel.Intent;
import io.tablelog.verification.ReferenceModel.Version;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** A table handle whose every answer is checked against the reference model. */
final class CheckedTable {
  private static final int ID_FIELD = Row.DEFINITION.getSchema().getFields().get(0).id();
  private static final int TAG_FIELD = Row.DEFINITION.getPartitionFieldIds().get(0);

  final Cluster.Client client;
  final AsyncTable table;
  final long incarnation;
  private boolean replacesTable;
  private final Cluster cluster;
  private final EventLoop loop;
  private final ReferenceModel model;
  private long highestVersion;

  private CheckedTable(Cluster cluster, Cluster.Client client, AsyncTable table, long incarnation) {
    this.cluster = cluster;
    this.client = client;
    this.table = table;
    this.incarnation = incarnation;
    this.loop = cluster.loop;
    this.model = cluster.model;
  }

  static CompletableFuture<CheckedTable> loadTable(Cluster cluster, Cluster.Client client) {
    return client
        .catalog()
        .loadTable(Cluster.TABLE)
        .thenCompose(
            table ->
                table
                    .getSnapshot(Duration.ofDays(1))
                    .thenApply(
                        first -> new CheckedTable(cluster, client, table, first.getIncarnation())));
  }

  static CompletableFuture<CheckedTable> loadUpgradedTable(Cluster cluster, Cluster.Client client) {
    return loadTable(cluster, client)
        .thenCompose(loaded -> loaded.table.upgradeFormat().thenApply(unused -> loaded));
  }

  /** Returns the first of the incarnations that this one continues through replacements. */
  long getFirstIncarnation() {
    return model.getBatchScope(incarnation);
  }

  /** Returns a checker for a replacement, whose batch may also be that of any earlier creation. */
  CheckedTable createReplacementChecker() {
    CheckedTable checker = new CheckedTable(cluster, client, table, incarnation);
    checker.replacesTable = true;
    return checker;
  }

  private Version findCommit(BatchId batch) {
    Version creation = replacesTable ? model.findBatch(0, batch) : null;
    return creation != null ? creation : model.findBatch(incarnation, batch);
  }

  /** Writes one file for each tag in {@code rows}. Some files have no statistics. */
  CompletableFuture<List<DataFile>> writeFiles(FileAllocator allocator, List<Row> rows) {
    return writeTrackedRows(allocator, Lists.transform(rows, TrackedRow::createNew));
  }

  CompletableFuture<List<DataFile>> writeTrackedRows(
      FileAllocator allocator, List<TrackedRow> rows) {
    return Futures.collectResults(
        rows.stream()
            .collect(
                Collectors.groupingBy(
                    tracked -> tracked.row().tag(), TreeMap::new, Collectors.toList()))
            .values()
            .stream()
            .map(partition -> writeFile(allocator.allocatePath(), partition))
            .toList());
  }

  /** Reads each file's rows. Fails with {@link ObjectNotFoundException} if one is missing. */
  CompletableFuture<List<FileRows>> readFiles(List<DataFile> files) {
    return Futures.mapConcurrently(
        files, 16, file -> FileRows.readFile(table.getObjectStore(), file));
  }

  CompletableFuture<Committed> appendRows(BatchId batch, List<Row> rows) {
    return prepareAppend(rows).thenCompose(append -> append.commitBatch(batch));
  }

  /** An append whose files have been written. */
  record PreparedAppend(CheckedTable owner, Append append, Intent intent, List<DataFile> files) {
    CompletableFuture<Committed> commitBatch(BatchId batch) {
      return owner
          .checkCommit(batch, intent, true, () -> append.commitBatchAsync(batch))
          .whenComplete((committed, failure) -> append.close());
    }
  }

  CompletableFuture<PreparedAppend> prepareAppend(List<Row> rows) {
    return prepareAppend("append", rows);
  }

  CompletableFuture<PreparedAppend> prepareAppend(String operation, List<Row> rows) {
    return prepareAppend(operation, rows, Append::getFileAllocator);
  }

  CompletableFuture<PreparedAppend> prepareAppend(
      String operation, List<Row> rows, Function<Append, FileAllocator> selectAllocator) {
    Intent intent =
        model.createIntent(operation, before -> Lists.newArrayList(Iterables.concat(before, rows)));
    return table
        .beginAppend()
        .thenCompose(
            append ->
                writeFiles(selectAllocator.apply(append), rows)
                    .whenComplete(
                        (files, failure) -> {
                          if (failure != null) {
                            append.close();
                          }
                        })
                    .thenApply(
                        files -> {
                          intent.amountFieldId = Row.getAmountFieldId(append.getDefinition());
                          append.addFiles(files);
                          append.setOperation(intent.label);
                          return new PreparedAppend(this, append, intent, files);
                        }));
  }

  /**
   * Sends a commit and checks its outcome. After an unknown outcome it may send it again.
   *
   * @param intent null if the entry does not carry a label
   */
  CompletableFuture<Committed> checkCommit(
      BatchId batch, Intent intent, boolean isBlind, Supplier<CompletableFuture<Committed>> send) {
    Version earlier = findCommit(batch);
    String operation = intent != null ? intent.operation : isBlind ? "append" : "restore";
    return send.get()
        .thenApply(committed -> checkAcknowledgement(batch, operation, intent, earlier, committed))
        .exceptionallyCompose(
            wrapped -> {
              Throwable failure = Futures.unwrapFailure(wrapped);
              if (failure instanceof CommitOutcomeUnknownException && loop.drawChance(0.5)) {
                Failures.checkExpected(loop, failure);
                return checkCommit(batch, intent, isBlind, send);
              }
              if (failure instanceof CommitRefusedException refusal) {
                checkRefusal(batch, operation, intent, earlier, refusal);
                loop.checkInvariant(
                    !isBlind
                        || !(refusal instanceof CommitConflictException conflict)
                        || (intent != null
                            && intent.amountFieldId != 0
                            && model.getVersion(conflict.getConflictingVersion()).incarnation()
                                == incarnation
                            && intent.amountFieldId
                                < model.getAmountFieldId(conflict.getConflictingVersion())),
                    "P4: a blind append was refused for a conflict",
                    batch);
              }
              return CompletableFuture.failedFuture(failure);
            });
  }

  CompletableFuture<ScanPlan> planScan(RowFilter filter, Duration maxStaleness) {
    long minimumVersion =
        Math.max(
            highestVersion,
            model.findVersionAt(loop.getNanoTime() - maxStaleness.toNanos()).number());
    return table
        .planScan(filter.predicate(), maxStaleness)
        .thenApply(
            plan -> {
              long version = plan.snapshot().getVersion();
              loop.checkInvariant(
                  version >= minimumVersion, "P2: a read is stale", version, minimumVersion);
              highestVersion = Math.max(highestVersion, version);
              checkFiles(plan.snapshot(), filter, plan.files());
              return plan;
            });
  }

  /** Reads {@code version}, which must succeed unless that version has expired. */
  CompletableFuture<Void> travelToVersion(RowFilter filter, long version) {
    return Futures.recoverFailure(
        table
            .planScanAt(filter.predicate(), version)
            .thenAccept(
                plan -> {
                  loop.checkInvariant(
                      plan.snapshot().getVersion() == version
                          && !model.precedesCreatedRows(version),
                      "P2: wrong version",
                      version);
                  checkFiles(plan.snapshot(), filter, plan.files());
                }),
        VersionUnavailableException.class,
        failure -> {
          loop.checkInvariant(
              version < Math.max(getFirstIncarnation(), model.protection.getOldestRetainedVersion())
                  || (version < incarnation && model.getVersion(version).incarnation() == 0)
                  || model.precedesCreatedRows(version),
              "P5: a retained version is unavailable",
              version);
          return completedFuture(null);
        });
  }

  CompletableFuture<Void> checkBatchLookup(BatchId batch) {
    Version earlier = findCommit(batch);
    return table
        .findBatch(batch)
        .thenAccept(
            found -> {
              Version version = findCommit(batch);
              loop.checkInvariant(
                  found.isEmpty()
                      ? earlier == null
                      : version != null && version.number() == found.get().version(),
                  "P3: a batch lookup is wrong",
                  batch,
                  found);
            })
        .thenCompose(unused -> checkLastBatch(batch.writerId()));
  }

  private CompletableFuture<Void> checkLastBatch(String writerId) {
    long earlierNumber = model.findLastBatchNumber(incarnation, writerId);
    return table
        .findLastBatch(writerId)
        .thenCompose(
            found -> {
              long number = found.map(last -> last.batch().batchNumber()).orElse(-1L);
              loop.checkInvariant(
                  earlierNumber <= number
                      && number <= model.findLastBatchNumber(incarnation, writerId),
                  "P3: a writer's last batch is wrong",
                  found);
              return found.isPresent()
                  ? checkUndoingRestore(found.get().version())
                  : completedFuture(null);
            });
  }

  private CompletableFuture<Void> checkUndoingRestore(long version) {
    long earlierHead = model.getHead().number();
    return table
        .findUndoingRestore(version)
        .thenAccept(
            restore ->
                loop.checkInvariant(
                    LongStream.rangeClosed(earlierHead, model.getHead().number())
                        .anyMatch(head -> model.derivesFrom(head, version) == restore.isEmpty()),
                    "P3: the restore that undid a commit is wrong",
                    version,
                    restore));
  }

  /** Checks that {@code files} belong to the snapshot's version and hold all matching rows. */
  void checkFiles(Snapshot snapshot, RowFilter filter, List<DataFile> files) {
    StatisticsSelection filteredColumns =
        StatisticsSelection.of(filter.bindPredicate(snapshot).getFieldIds());
    Version expected = model.getVersion(snapshot.getVersion());
    Set<String> paths = new HashSet<>(Lists.transform(files, DataFile::getPhysicalPath));
    loop.checkInvariant(
        paths.size() == files.size()
            && files.stream().allMatch(file -> hasOriginalStatistics(file, filteredColumns))
            && files.stream().allMatch(expected::hasFile)
            && expected.getPaths().stream()
                .filter(path -> !paths.contains(path))
                .flatMap(path -> expected.files().get(path).listLiveRows().stream())
                .map(TrackedRow::row)
                .noneMatch(filter::matchesRow)
            && snapshot.getUnrecordedTotals().fileCount() == expected.getPaths().size()
            && snapshot.getUnrecordedTotals().rowCount() == expected.rows().size()
            && snapshot.getUnrecordedTotals().deletedRowCount()
                == expected.files().values().stream()
                    .mapToLong(live -> live.deletedPositions().cardinality())
                    .sum()
            && snapshot.getDefinitionVersion() == expected.definitionVersion(),
        "P2: a read differs from its version",
        snapshot.getVersion());
  }

  private boolean hasOriginalStatistics(DataFile file, StatisticsSelection selection) {
    DataFile original = model.getDescription(file);
    return original != null
        && file.hasContentOf(original)
        && file.getStatistics().containsAll(selection.projectFile(original).getStatistics());
  }

  private Committed checkAcknowledgement(
      BatchId batch, String operation, Intent intent, Version earlier, Committed committed) {
    Version version = findCommit(batch);
    loop.checkInvariant(
        version != null, "P1: an acknowledged commit is not in the log", batch, committed);
    if (version != null) {
      loop.checkInvariant(
          version.number() == committed.version()
              && version.batch().equals(batch)
              && version.operation().equals(operation),
          "P3: an acknowledgement names another version, source id or operation",
          batch,
          committed);
      loop.checkInvariant(
          committed.duplicate() || (earlier == null && version.intent() == intent),
          "P3: a duplicate was acknowledged as new",
          batch);
    }
    highestVersion = Math.max(highestVersion, committed.version());
    return committed;
  }

  private void checkRefusal(
      BatchId batch,
      String operation,
      Intent intent,
      Version earlier,
      CommitRefusedException refusal) {
    loop.traceEvent(() -> client.node().name + " is refused: " + refusal);
    if (refusal instanceof BatchReusedException reused) {
      Version version = findCommit(batch);
      loop.checkInvariant(
          version != null
              && version.number() == reused.getOriginalVersion()
              && !(reused instanceof SourceIdMismatchException
                  ? version.batch().equals(batch)
                  : version.operation().equals(operation)),
          "P3: a retry was refused as other work",
          batch);
    } else {
      loop.checkInvariant(earlier == null, "a committed batch was refused", batch, refusal);
    }
    if (intent != null) {
      loop.checkInvariant(!intent.committed, "a committed request was refused", batch, refusal);
      intent.refused = true;
    }
  }

  private CompletableFuture<DataFile> writeFile(String path, List<TrackedRow> trackedRows) {
    byte[] bytes = TrackedRow.encodeRows(trackedRows);
    List<Row> rows = Lists.transform(trackedRows, TrackedRow::row);
    DataFile.Builder file =
        DataFile.builder()
            .setPath(path)
            .setByteCount(bytes.length)
            .setRowCount(rows.size())
            .addPartitionValue(TAG_FIELD, Value.ofString(rows.get(0).tag()));
    if (loop.drawChance(0.9)) {
      LongSummaryStatistics ids = rows.stream().mapToLong(Row::id).summaryStatistics();
      file.addStatistics(
          new ColumnStatistics(
              ID_FIELD, 0, 0, Value.ofLong(ids.getMin()), Value.ofLong(ids.getMax())));
    }
    return table
        .getObjectStore()
        .putObject(path, bytes)
        .thenApply(unused -> model.recordDescription(file.build()));
  }
}
