package io.tablelog.verification;

import io.tablelog.client.BatchId;
import io.tablelog.client.Committed;
import io.tablelog.client.TableCreation;
import io.tablelog.core.runtime.Futures;
import io.tablelog.verification.ReferenceModel.Intent;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Replaces the table with its rows that match {@code filter}, which takes {@code runTime}. */
record ReplacementJob(Cluster cluster, Cluster.Client client, RowFilter filter, Duration runTime) {
  CompletableFuture<Void> replaceTable(BatchId batch) {
    return CheckedTable.loadTable(cluster, client)
        .thenCompose(
            table ->
                client
                    .catalog()
                    .beginReplace(Cluster.TABLE, Row.DEFINITION)
                    .thenCompose(
                        creation ->
                            writeRows(table, creation)
                                .thenCompose(unused -> client.node().completeAfter(runTime))
                                .thenCompose(unused -> commitBatch(table, creation, batch))
                                .whenComplete(
                                    (committed, failure) ->
                                        Futures.observeOutcome(
                                            creation.closeAsync(), closed -> {}, ignored -> {}))))
        .thenAccept(committed -> {});
  }

  private CompletableFuture<Void> writeRows(CheckedTable table, TableCreation creation) {
    return table
        .planScan(filter, Duration.ZERO)
        .thenCompose(
            plan -> {
              creation.recordRead(plan.snapshot(), filter.predicate());
              return table.readFiles(plan.files());
            })
        .thenCompose(
            rows ->
                table.writeFiles(
                    creation.getFileAllocator(),
                    FileModel.listLiveRows(rows).stream()
                        .map(TrackedRow::row)
                        .filter(filter::matchesRow)
                        .toList()))
        .thenAccept(creation::addFiles);
  }

  private CompletableFuture<Committed> commitBatch(
      CheckedTable table, TableCreation creation, BatchId batch) {
    ReferenceModel model = cluster.model;
    // The model applies the transaction after the drop and create entries.
    Intent intent =
        model.createIntent(
            "replace",
            empty ->
                model.getVersion(model.getHead().number() - 2).rows().stream()
                    .filter(filter::matchesRow)
                    .toList());
    creation.setOperation(intent.label);
    return table
        .createReplacementChecker()
        .checkCommit(batch, intent, false, () -> creation.commitBatchAsync(batch));
  }
}
