package io.tablelog.verification;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.client.AsyncTransaction;
import io.tablelog.client.BatchId;
import io.tablelog.client.CommitConflictException;
import io.tablelog.client.Committed;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.runtime.Futures;
import io.tablelog.verification.ReferenceModel.Intent;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;

/** A copy-on-write transaction over the rows that match a filter. */
final class RewriteJob {
  private static final Duration RESERVATION = Duration.ofSeconds(5);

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
  }

  final AsyncTransaction transaction;
  private final Cluster cluster;
  private final CheckedTable table;
  private final Plan plan;
  private List<DataFile> inputs = List.of();
  private List<DataFile> outputs = List.of();

  private RewriteJob(Cluster cluster, CheckedTable table, Plan plan, AsyncTransaction transaction) {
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
    transaction.cancelAdditions(outputs);
    transaction.cancelRemovals(inputs);
    RowFilter filter = plan.filter();
    return (plan.isCompaction()
            ? transaction.scanFilesForCompaction(filter.predicate())
            : transaction.scanFiles(filter.predicate()))
        .thenCompose(
            files -> {
              table.checkFiles(transaction.getSnapshot(), filter, files);
              return table.readFiles(files).thenCompose(contents -> writeOutputs(files, contents));
            });
  }

  /** Commits, and after each of up to {@code redoCount} conflicts advances and tries again. */
  CompletableFuture<Committed> commitBatch(BatchId batch, int redoCount) {
    Intent intent = cluster.model.createIntent("write", plan.transaction());
    transaction.setOperation(intent.label);
    return Futures.recoverFailure(
        table.checkCommit(batch, intent, false, () -> transaction.commitBatch(batch)),
        CommitConflictException.class,
        conflict -> {
          checkConflict(conflict);
          if (redoCount == 0) {
            throw conflict;
          }
          return transaction
              .reserveRows(plan.filter().predicate(), RESERVATION)
              .thenCompose(unused -> advanceReadVersion())
              .thenCompose(unused -> commitBatch(batch, redoCount - 1));
        });
  }

  /** Moves to the head. The outputs are kept if the transaction reports no relevant change. */
  CompletableFuture<Void> advanceReadVersion() {
    return transaction
        .advanceReadVersion()
        .thenCompose(changes -> changes.isEmpty() ? completedFuture(null) : computeOutputs());
  }

  /** Checks that the version named by a conflict changed a file after the read version. */
  private void checkConflict(CommitConflictException conflict) {
    long version = conflict.getConflictingVersion();
    boolean isJustified =
        version > transaction.getSnapshot().getVersion()
            && (cluster.model.getVersion(version).operation().equals("upgrade")
                || conflict.getConflictingFiles().stream()
                    .map(DataFile::getPath)
                    .allMatch(
                        path ->
                            cluster.model.getVersion(version).paths().contains(path)
                                != cluster.model.getVersion(version - 1).paths().contains(path)));
    cluster.loop.checkInvariant(isJustified, "P4: a conflict has no cause", conflict);
    BoundPredicate predicate = plan.filter().bindPredicate(transaction.getSnapshot());
    cluster.loop.checkInvariant(
        conflict.getConflictingFiles().stream()
            .map(cluster.model::getDescription)
            .allMatch(predicate::mayMatch),
        "P4: the statistics of a conflicting file exclude the read predicate",
        conflict);
  }

  private CompletableFuture<Void> writeOutputs(List<DataFile> files, List<List<Row>> contents) {
    List<DataFile> touchedFiles = new ArrayList<>();
    List<Row> touchedRows = new ArrayList<>();
    for (int index = 0; index < files.size(); index++) {
      if (contents.get(index).stream().anyMatch(plan.filter()::matchesRow)) {
        touchedFiles.add(files.get(index));
        touchedRows.addAll(contents.get(index));
      }
    }
    List<Row> result = plan.transaction().apply(touchedRows);
    inputs = plan.rewritesMatches() ? touchedFiles : List.of();
    boolean omitsStatistics =
        transaction.getSnapshot().getFormatVersion() >= 2 && cluster.loop.drawChance(0.5);
    transaction.removeFiles(
        inputs.stream().map(file -> file.retainStatistics(fieldId -> !omitsStatistics)).toList());
    return table
        .writeFiles(
            transaction.getFileAllocator(),
            plan.rewritesMatches() ? result : result.subList(touchedRows.size(), result.size()))
        .thenAccept(
            written -> {
              outputs = written;
              transaction.addFiles(written);
            });
  }
}
