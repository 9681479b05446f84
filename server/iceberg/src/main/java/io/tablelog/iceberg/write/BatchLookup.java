package io.tablelog.iceberg.write;

import io.tablelog.client.BatchGroups;
import io.tablelog.client.BatchId;
import io.tablelog.client.Committed;
import io.tablelog.client.OperationMismatchException;
import io.tablelog.core.engine.TableEngine;
import io.tablelog.core.format.BatchKey;
import io.tablelog.core.format.BatchRecord;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.message.ReadResponse;
import io.tablelog.core.message.TimestampedEntry;
import io.tablelog.core.state.StagedObject;
import io.tablelog.core.state.TableState;
import io.tablelog.parquet.store.Transfers;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Reads the batches of {@code incarnation}, from a state at least as new as {@code head}. A method
 * blocks unless it returns a future.
 */
record BatchLookup(TableEngine engine, TableState head, long incarnation) {
  static final int CONCURRENCY = 64;

  /** Yields the batch whose source id is the outcome of {@code object}, if it has one. */
  CompletableFuture<Optional<BatchRecord>> findDecision(StagedObject object) {
    return findBatch(object.getBatchKey());
  }

  boolean hasOutcome(StagedObject object, StagedObject.Outcome outcome) {
    return findOutcome(object).equals(Optional.of(outcome.name()));
  }

  Optional<String> findOutcome(StagedObject object) {
    return Transfers.awaitResult(findDecision(object)).map(BatchRecord::getSourceId);
  }

  CompletableFuture<Optional<BatchRecord>> findBatch(String writerId, long batchNumber) {
    return findBatch(createKey(writerId, batchNumber));
  }

  CompletableFuture<Optional<BatchRecord>> findLastBatch(String writerId) {
    return sendRead(ReadRequest.newBuilder().setBatch(createKey(writerId, 0)))
        .thenCompose(
            response ->
                response.getMaximumBatchNumber() < 0
                    ? CompletableFuture.completedFuture(Optional.empty())
                    : findBatch(writerId, response.getMaximumBatchNumber()));
  }

  List<String> listWriterIds() {
    return Transfers.awaitResult(
        BatchGroups.listWriterIds(this::sendRead, engine.getName(), incarnation));
  }

  TimestampedEntry readEntry(long version) {
    return Transfers.awaitResult(BatchGroups.readEntry(engine, engine.getName(), version));
  }

  /** Throws {@link IllegalArgumentException} unless {@code operation} committed the batch. */
  Committed confirmDuplicate(BatchRecord original, String operation) {
    BatchId id = BatchId.of(original.getKey().getWriterId(), original.getKey().getBatchNumber());
    try {
      return Transfers.awaitResult(
          BatchGroups.confirmDuplicate(
              engine, engine.getName(), id, operation, original.getVersion()));
    } catch (OperationMismatchException mismatch) {
      throw new IllegalArgumentException(mismatch.getMessage(), mismatch);
    }
  }

  BatchKey createKey(String writerId, long batchNumber) {
    return BatchKey.newBuilder()
        .setIncarnation(incarnation)
        .setWriterId(writerId)
        .setBatchNumber(batchNumber)
        .build();
  }

  BatchLookup refreshHead() {
    return new BatchLookup(engine, Transfers.awaitResult(engine.confirmHead()), incarnation);
  }

  CompletableFuture<Optional<BatchRecord>> findBatch(BatchKey key) {
    return sendRead(ReadRequest.newBuilder().setBatch(key))
        .thenApply(
            response ->
                Optional.of(response).filter(ReadResponse::hasBatch).map(ReadResponse::getBatch));
  }

  private CompletableFuture<ReadResponse> sendRead(ReadRequest.Builder request) {
    return engine.readSnapshot(
        request
            .setTable(engine.getName())
            .setMinimumVersion(Math.max(request.getMinimumVersion(), head.getVersion()))
            .setMaxStalenessMs(Duration.ofMinutes(1).toMillis())
            .setKnownDefinitionVersion(head.getHeader().getDefinitionVersion())
            .build());
  }
}
