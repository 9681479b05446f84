package io.tablelog.verification;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import io.tablelog.client.AsyncTransaction;
import io.tablelog.client.BatchId;
import io.tablelog.client.Change;
import io.tablelog.client.CommitConflictException;
import io.tablelog.client.Committed;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.DeletionVector;
import io.tablelog.core.runtime.Futures;
import io.tablelog.verification.ReferenceModel.Intent;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** A copy-on-write transaction over the rows that match a filter. */
class RewriteJob {
  private static final Duration RESERVATION = Duration.ofSeconds(5);
  private static final Duration FIRST_HOLD = Duration.ofMillis(600);

  /**
   * What the job does.
   *
   * @param transaction maps any superset of the matching rows to its replacement, and leaves the
   *     other rows unchanged
   * @param rewritesMatches false if the transaction only adds rows
   */
  record Plan(
      RowFilter filter,
      UnaryOperator<List<Row>> transaction,
      boolean rewritesMatches,
      boolean isCompaction) {
    static Plan createCompaction(RowFilter filter) {
      return new Plan(filter, UnaryOperator.identity(), true, true);
    }

    static Plan createDeletion(RowFilter filter) {
      return new Plan(
          filter,
          rows -> rows.stream().filter(row -> !filter.matchesRow(row)).toList(),
          true,
          false);
    }

    /** Increments the matching rows, or inserts {@code inserted} if there is none. */
    static Plan createMerge(RowFilter filter, Row inserted) {
      UnaryOperator<List<Row>> merge =
          rows -> {
            List<Row> result = new ArrayList<>(rows);
            result.replaceAll(
                row ->
                    filter.matchesRow(row) ? new Row(row.id(), row.tag(), row.amount() + 1) : row);
            if (rows.stream().noneMatch(filter::matchesRow)) {
              result.add(inserted);
            }
            return result;
          };
      return new Plan(filter, merge, true, false);
    }

    /** Inserts a checksum of the matching rows. Two of these can form a write skew. */
    static Plan createSummary(RowFilter filter, long id, String tag) {
      UnaryOperator<List<Row>> summarize =
          rows -> {
            List<Row> result = new ArrayList<>(rows);
            long sum =
                rows.stream()
                    .filter(filter::matchesRow)
                    .mapToLong(row -> row.id() + row.amount())
                    .sum();
            result.add(new Row(id, tag, sum));
            return result;
          };
      return new Plan(filter, summarize, false, false);
    }

    boolean matchesRow(TrackedRow tracked) {
      return filter.matchesRow(tracked.row());
    }

    /** Returns the rows to write for any superset of the matching rows. Updates keep their ids. */
    List<TrackedRow> computeRows(List<TrackedRow> inputRows) {
      List<TrackedRow> kept = new ArrayList<>();
      for (TrackedRow input : inputRows) {
        if (isCompaction || !rewritesMatches || !matchesRow(input)) {
          kept.add(input);
        } else {
          transaction
              .apply(List.of(input.row()))
              .forEach(row -> kept.add(new TrackedRow(row, input.rowId(), TrackedRow.UNASSIGNED)));
        }
      }
      List<Row> result = transaction.apply(Lists.transform(inputRows, TrackedRow::row));
      return Stream.concat(
              rewritesMatches ? kept.stream() : Stream.empty(),
              result.stream().skip(kept.size()).map(TrackedRow::createNew))
          .toList();
    }
  }

  final AsyncTransaction transaction;
  final Cluster cluster;
  final CheckedTable table;
  final Plan plan;

  /** The files that the transaction removes. */
  List<DataFile> inputs = List.of();

  List<DataFile> outputs = List.of();

  private int conflictCount;
  private long heldUntilNanos;

  RewriteJob(Cluster cluster, CheckedTable table, Plan plan, AsyncTransaction transaction) {
    this.cluster = cluster;
    this.table = table;
    this.plan = plan;
    this.transaction = transaction;
  }

  static CompletableFuture<RewriteJob> beginJob(Cluster cluster, CheckedTable table, Plan plan) {
    return table
        .table
        .beginTransaction()
        .thenApply(begun -> new RewriteJob(cluster, table, plan, begun));
  }

  List<DataFile> getOutputs() {
    return outputs;
  }

  /** Reads the matching files at the read version, and replaces any earlier outputs. */
  CompletableFuture<Void> computeOutputs() {
    return scanFiles().thenCompose(this::writeOutputs);
  }

  /** Reads the files that may match at the read version. */
  CompletableFuture<List<FileRows>> scanFiles() {
    RowFilter filter = plan.filter();
    return (plan.isCompaction()
            ? transaction.scanFilesForCompaction(filter.predicate())
            : transaction.scanFiles(filter.predicate()))
        .thenCompose(
            files -> {
              table.checkFiles(transaction.getSnapshot(), filter, files);
              return table.readFiles(files);
            });
  }

  /** Commits, and after each of up to {@code redoCount} conflicts advances and tries again. */
  CompletableFuture<Committed> commitBatch(BatchId batch, int redoCount) {
    Intent intent = cluster.model.createIntent("write", plan.transaction());
    transaction.setOperation(intent.label);
    long sentNanos = cluster.loop.getNanoTime();
    return Futures.recoverFailure(
        table.checkCommit(batch, intent, false, () -> transaction.commitBatch(batch)),
        CommitConflictException.class,
        conflict -> {
          checkConflict(conflict);
          checkHold(conflict, sentNanos);
          if (redoCount == 0) {
            throw conflict;
          }
          return reserveUnlessHolding()
              .thenCompose(unused -> advanceReadVersion())
              .thenCompose(unused -> commitBatch(batch, redoCount - 1));
        });
  }

  /** Moves to the head. The outputs are kept if the transaction reports no relevant change. */
  CompletableFuture<Void> advanceReadVersion() {
    return transaction
        .advanceReadVersion()
        .thenCompose(changes -> changes.isEmpty() ? completedFuture(null) : applyChanges(changes));
  }

  /** Redoes the work that {@code changes} affect. */
  CompletableFuture<Void> applyChanges(List<Change> changes) {
    return computeOutputs();
  }

  /** Writes the deleted positions of all {@code files} to one object, as their new vectors. */
  CompletableFuture<Void> replaceVectors(List<FileRows> files) {
    if (files.isEmpty()) {
      return completedFuture(null);
    }
    return Futures.collectResults(
            files.stream()
                .map(
                    content ->
                        FileRows.readParts(table.table.getObjectStore(), chooseKeptParts(content)))
                .toList())
        .thenCompose(keptPositions -> writeParts(files, keptPositions.iterator()));
  }

  private CompletableFuture<Void> writeParts(List<FileRows> files, Iterator<BitSet> keptPositions) {
    String path = transaction.getFileAllocator().allocateVectorPath();
    ByteArrayOutputStream object = new ByteArrayOutputStream();
    for (FileRows content : files) {
      BitSet positions = (BitSet) content.deletedPositions().clone();
      positions.andNot(keptPositions.next());
      byte[] blob = positions.toByteArray();
      transaction.replaceVector(
          content.file(),
          new DeletionVector(
              path,
              object.size(),
              blob.length,
              content.deletedPositions().cardinality(),
              0,
              chooseKeptParts(content)));
      object.writeBytes(blob);
    }
    return table.table.getObjectStore().putObject(path, object.toByteArray());
  }

  /** Keeps all committed parts, or merges the newest ones, depending on the deleted positions. */
  private static List<DeletionVector.Part> chooseKeptParts(FileRows content) {
    DataFile file = content.file();
    if (!file.hasLineage()
        || content.deletedPositions().cardinality() == file.getDeletedRowCount()) {
      return List.of();
    }
    return file.listVectorParts().stream()
        .limit(
            Math.floorMod(
                content.deletedPositions().hashCode() + file.computePathHash(),
                DeletionVector.MAX_PART_COUNT))
        .toList();
  }

  /** Returns those of {@code files} that have a live row for which {@code condition} holds. */
  static List<FileRows> selectFiles(List<FileRows> files, Predicate<TrackedRow> condition) {
    return files.stream().filter(file -> file.listLiveRows().stream().anyMatch(condition)).toList();
  }

  private CompletableFuture<Void> reserveUnlessHolding() {
    if (transaction.isHolding()) {
      return cluster.keepsHolds ? appendDuringHold() : completedFuture(null);
    }
    return plan.isCompaction()
        ? transaction.reserveRewrites(plan.filter().predicate(), RESERVATION)
        : transaction.reserveRows(plan.filter().predicate(), RESERVATION);
  }

  /**
   * Gives an append the time to break the hold. Few random appends arrive within one. The next
   * advance of the read version absorbs that append, so no conflict would reveal it.
   */
  private CompletableFuture<Void> appendDuringHold() {
    Node node = table.client.node();
    Row row = new Row(0, "a", 0);
    CompletableFuture<Void> delay = node.completeAfter(FIRST_HOLD.dividedBy(2));
    Futures.observeOutcome(
        table.appendRows(BatchId.of("held-" + node.createUniqueId(), 0), List.of(row)),
        committed ->
            cluster.loop.checkInvariant(
                delay.isDone()
                    || plan.isCompaction()
                    || !plan.filter().matchesRow(row)
                    || cluster.model.getVersion(committed.version()).commitNanos()
                        >= heldUntilNanos,
                "an append landed during a hold",
                committed),
        failure -> Failures.checkExpected(cluster.loop, failure));
    return delay;
  }

  /** Checks that no blind append has broken the hold that the first refusal granted. */
  private void checkHold(CommitConflictException conflict, long sentNanos) {
    ReferenceModel.Version cause = cluster.model.getVersion(conflict.getConflictingVersion());
    cluster.loop.checkInvariant(
        !cluster.keepsHolds
            || !cause.operation().equals("append")
            || cause.commitNanos() >= heldUntilNanos,
        "an append broke a hold",
        conflict);
    heldUntilNanos =
        ++conflictCount == 1 && transaction.isHolding() ? sentNanos + FIRST_HOLD.toNanos() : 0;
  }

  /** Checks that the version named by a conflict changed a file after the read version. */
  private void checkConflict(CommitConflictException conflict) {
    long version = conflict.getConflictingVersion();
    boolean isJustified =
        version > transaction.getSnapshot().getVersion()
            && conflict.getConflictingFiles().stream()
                .allMatch(
                    file ->
                        cluster.model.getVersion(version).hasFile(file)
                            != cluster.model.getVersion(version - 1).hasFile(file));
    cluster.loop.checkInvariant(isJustified, "P4: a conflict has no cause", conflict);
    BoundPredicate predicate = plan.filter().bindPredicate(transaction.getSnapshot());
    cluster.loop.checkInvariant(
        conflict.getConflictingFiles().stream()
            .map(cluster.model::getDescription)
            .allMatch(predicate::mayMatch),
        "P4: the statistics of a conflicting file exclude the read predicate",
        conflict);
  }

  private CompletableFuture<Void> writeOutputs(List<FileRows> files) {
    transaction.cancelAdditions(outputs);
    transaction.cancelRemovals(inputs);
    List<FileRows> touched = selectFiles(files, plan::matchesRow);
    inputs = plan.rewritesMatches() ? Lists.transform(touched, FileRows::file) : List.of();
    boolean omitsStatistics =
        transaction.getSnapshot().getFormatVersion() >= 2 && cluster.loop.drawChance(0.5);
    transaction.removeFiles(
        inputs.stream().map(file -> file.retainStatistics(fieldId -> !omitsStatistics)).toList());
    return table
        .writeTrackedRows(
            transaction.getFileAllocator(), plan.computeRows(FileModel.listLiveRows(touched)))
        .thenAccept(
            written -> {
              outputs = written;
              transaction.addFiles(written);
            });
  }
}
