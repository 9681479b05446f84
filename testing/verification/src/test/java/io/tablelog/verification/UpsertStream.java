package io.tablelog.verification;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.tablelog.client.BatchId;
import io.tablelog.client.Committed;
import io.tablelog.client.DurableLease;
import io.tablelog.client.GroupedBatch;
import io.tablelog.client.LeaseClosedException;
import io.tablelog.client.PermissionDeniedException;
import io.tablelog.client.PredecessorException;
import io.tablelog.client.PreviousBatch;
import io.tablelog.core.file.Upload;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.service.ServiceException;
import io.tablelog.verification.GroupModel.Conditions;
import io.tablelog.verification.ReferenceModel.Intent;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;

/** A process that sends one batch on each tick to one or two sequencers, or commits it alone. */
final class UpsertStream {
  private final Simulation simulation;
  private final Cluster cluster;
  private final EventLoop loop;
  private final Cluster.Client client;
  private final String writerId;
  private CheckedTable table;
  private DurableLease lease;
  private List<Long> uploadNumbers = List.of();

  /** What this process takes for the writer's last batch, or null if it must look that up. */
  private PreviousBatch lastBatch;

  UpsertStream(Simulation simulation, Cluster.Client client) {
    this.simulation = simulation;
    this.cluster = simulation.cluster;
    this.loop = cluster.loop;
    this.client = client;
    this.writerId = client.node().name;
  }

  CompletableFuture<Void> runStep() {
    return loadTable()
        .thenCompose(unused -> CompletableFuture.allOf(prepareInput(), loadLastBatch()))
        .thenCompose(unused -> sendNextBatch());
  }

  private CompletableFuture<Void> loadTable() {
    if (table != null && table.incarnation == cluster.model.getHead().incarnation()) {
      return completedFuture(null);
    }
    abandonLease();
    lastBatch = null;
    return CheckedTable.loadUpgradedTable(cluster, client).thenAccept(loaded -> table = loaded);
  }

  private CompletableFuture<Void> loadLastBatch() {
    return lastBatch != null
        ? completedFuture(null)
        : table
            .table
            .findLastBatch(writerId)
            .thenAccept(
                last ->
                    lastBatch =
                        last.map(found -> PreviousBatch.of(found.batch()))
                            .orElse(PreviousBatch.NONE));
  }

  /** A batch has no uploaded input, a new one, or that of the previous batch. */
  private CompletableFuture<Void> prepareInput() {
    if (lease == null) {
      uploadNumbers = List.of();
      return table.table.openLease(cluster.leaseTimeout).thenAccept(opened -> lease = opened);
    }
    if (loop.drawChance(0.6)) {
      uploadNumbers = loop.drawChance(0.2) ? uploadNumbers : List.of();
      return completedFuture(null);
    }
    String path = lease.createFileAllocator().allocatePath();
    uploadNumbers = List.of(Upload.parseKey(path).orElseThrow().number());
    return table.table.getObjectStore().putObject(path, new byte[1]);
  }

  /** Some batches are reruns, and some compete with another successor of their predecessor. */
  private CompletableFuture<Void> sendNextBatch() {
    PreviousBatch predecessor = lastBatch;
    if (loop.drawChance(0.2)) {
      long number = lastBatch.batchNumber() - loop.random.nextInt(1, 4);
      predecessor = number < 0 ? PreviousBatch.NONE : new PreviousBatch(number, "usual");
    }
    BatchId batch =
        BatchId.of(writerId, predecessor.batchNumber() + (loop.drawChance(0.1) ? 2 : 1))
            .withSourceId(loop.drawChance(0.1) ? "other" : "usual");
    List<Row> rows = Operations.drawRows(loop);
    boolean isAlone = loop.drawChance(0.15);
    boolean isAppend = isAlone || loop.drawChance(0.2);
    Intent intent =
        isAppend
            ? cluster.model.createIntent(
                "append", before -> Lists.newArrayList(Iterables.concat(before, rows)))
            : cluster.model.createIntent("upsert", createUpsert(rows));
    Conditions conditions =
        new Conditions(
            writerId,
            isAlone || loop.drawChance(0.8) ? predecessor : null,
            /* hasIncreasingNumber= */ !isAppend,
            loop.drawChance(0.05) ? findForeignLeaseId() : lease.getId(),
            uploadNumbers);
    cluster.model.groups.registerConditions(intent, conditions);
    long highestNumber = cluster.model.findLastBatchNumber(table.incarnation, writerId);
    CompletableFuture<Committed> commit =
        isAlone
            ? commitAlone(batch, intent, rows, conditions.predecessor())
            : table.checkCommit(
                batch, intent, false, () -> sendToSequencers(batch, intent, rows, conditions));
    return commit
        .whenComplete(
            (committed, failure) -> {
              // Continuing after an unknown outcome sends a batch ahead of its predecessor.
              lastBatch =
                  loop.drawChance(failure == null ? 0.9 : 0.3) ? PreviousBatch.of(batch) : null;
              if (failure == null) {
                simulation.statistics.add(
                    committed.duplicate() ? "stream reruns" : "stream batches");
              } else {
                checkCause(Futures.unwrapFailure(failure), batch, conditions, highestNumber);
              }
            })
        .thenAccept(committed -> {});
  }

  private void checkCause(
      Throwable failure, BatchId batch, Conditions conditions, long earlierHighestNumber) {
    if (failure instanceof PredecessorException refusal) {
      PreviousBatch expected = conditions.predecessor();
      PreviousBatch highest = cluster.model.findHighestBatch(table.incarnation, writerId);
      if (expected == null) {
        simulation.statistics.add("late change batches");
        loop.checkInvariant(
            conditions.hasIncreasingNumber() && highest.batchNumber() > batch.batchNumber(),
            "a batch was refused although its writer has no higher one",
            refusal);
        return;
      }
      loop.checkInvariant(
          refusal.isMissing()
              ? earlierHighestNumber < expected.batchNumber()
              : highest.batchNumber() >= expected.batchNumber() && !highest.equals(expected),
          "a batch was refused although it follows its predecessor",
          refusal);
    }
  }

  private CompletableFuture<Committed> commitAlone(
      BatchId batch, Intent intent, List<Row> rows, PreviousBatch predecessor) {
    return table
        .table
        .beginTransaction()
        .thenCompose(
            transaction ->
                table
                    .writeFiles(transaction.getFileAllocator(), rows)
                    .thenCompose(
                        files -> {
                          transaction.addFiles(files);
                          transaction.setOperation(intent.label);
                          transaction.setPredecessor(predecessor);
                          return table.checkCommit(
                              batch, intent, false, () -> transaction.commitBatch(batch));
                        })
                    .whenComplete(
                        (committed, failure) ->
                            Futures.observeOutcome(
                                transaction.close(), closed -> {}, ignored -> {})));
  }

  private CompletableFuture<Committed> sendToSequencers(
      BatchId batch, Intent intent, List<Row> rows, Conditions conditions) {
    GroupedBatch member =
        GroupedBatch.of(batch, intent.label)
            .withPrincipal(writerId, /* isAdmin= */ false)
            .withLease(conditions.leaseId(), conditions.uploadNumbers())
            .withRequestId(loop.random.nextLong());
    if (conditions.hasIncreasingNumber()) {
      member = member.withIncreasingNumber();
    }
    StreamBatch sent =
        new StreamBatch(
            table.incarnation,
            conditions.predecessor() == null
                ? member
                : member.withPredecessor(conditions.predecessor()),
            intent,
            rows,
            new CompletableFuture<>());
    boolean isForbidden = conditions.leaseId() != lease.getId();
    intent.refused = isForbidden;
    for (int copyCount = loop.random.nextInt(1, 3); copyCount > 0; copyCount--) {
      simulation.drawSequencer().enqueueBatch(sent);
    }
    client
        .node()
        .scheduleTask(
            simulation.settings.tick().multipliedBy(2),
            () ->
                sent.outcome()
                    .completeExceptionally(
                        new ServiceException(
                            ServiceException.Code.SERVER_UNAVAILABLE, "No answer")));
    return sent.outcome()
        .whenCompleteAsync((committed, failure) -> {}, client.node())
        .exceptionallyCompose(
            failure -> resolveFailure(sent, isForbidden, Futures.unwrapFailure(failure)));
  }

  private CompletableFuture<Committed> resolveFailure(
      StreamBatch sent, boolean isForbidden, Throwable failure) {
    if (failure instanceof PermissionDeniedException && isForbidden) {
      simulation.statistics.add("denied members");
      throw new ServiceException(ServiceException.Code.PERMISSION_DENIED, failure.getMessage());
    }
    long leaseId = lease.getId();
    if (failure instanceof LeaseClosedException && !isForbidden) {
      loop.checkInvariant(
          !cluster.model.protection.isLeaseOpen(leaseId), "an open lease was refused", leaseId);
      abandonLease();
    }
    if (!(failure instanceof PredecessorException refusal) || !refusal.isMissing()) {
      return failedFuture(failure);
    }
    // Another sequencer could commit its copy after the predecessor, unless the lease has closed.
    abandonLease();
    return table
        .table
        .releaseLease(leaseId)
        .thenCompose(
            unused -> table.table.findDuplicate(sent.member().getBatch(), sent.intent().operation))
        .thenApply(duplicate -> duplicate.orElseThrow(() -> refusal));
  }

  private void abandonLease() {
    if (lease != null) {
      lease.close();
      lease = null;
    }
  }

  private long findForeignLeaseId() {
    return Iterables.getLast(
        Maps.filterValues(cluster.principalsByLeaseId, owner -> !owner.equals(writerId)).keySet(),
        lease.getId());
  }

  static UnaryOperator<List<Row>> createUpsert(List<Row> rows) {
    return before -> {
      List<Row> after = new ArrayList<>(before);
      for (Row row : rows) {
        after.removeIf(old -> old.id() == row.id());
        after.add(row);
      }
      return after;
    };
  }
}
