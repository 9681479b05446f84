package io.tablelog.core.engine;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.core.format.BatchKey;
import io.tablelog.core.format.BatchRecord;
import io.tablelog.core.log.LogReader;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.message.ReadResponse;
import io.tablelog.core.state.BatchScopes;
import io.tablelog.core.state.TableState;
import java.util.concurrent.CompletableFuture;

/** Answers the parts of a read request that tell a resumed job what became of its batches. */
final class BatchReader {

  private BatchReader() {}

  /** Sets the batch fields and the restores of {@code response}, if {@code request} asks. */
  static CompletableFuture<Void> addBatchFields(
      ReadRequest request, TableState state, LogReader log, ReadResponse.Builder response) {
    CompletableFuture<Void> added =
        request.hasBatch()
            ? addBatch(
                state, BatchScopes.resolveKey(request.getBatch(), state.getHeader()), response)
            : completedFuture(null);
    return request.getIncludesRestores()
        ? added
            .thenCompose(unused -> RestoreSearch.listRestores(request, state, log))
            .thenAccept(response::setRestores)
        : added;
  }

  private static CompletableFuture<Void> addBatch(
      TableState state, BatchKey key, ReadResponse.Builder response) {
    return state
        .base()
        .batches()
        .lookUpBatch(key)
        .thenAccept(
            stored -> {
              BatchRecord found = stored.record();
              long maximumBatchNumber = stored.maximumBatchNumber();
              for (BatchRecord recent : state.tail().listBatchesAfter(0)) {
                BatchKey recentKey = recent.getKey();
                if (recentKey.getIncarnation() == key.getIncarnation()
                    && recentKey.getWriterId().equals(key.getWriterId())) {
                  maximumBatchNumber = Math.max(maximumBatchNumber, recentKey.getBatchNumber());
                  found = recentKey.getBatchNumber() == key.getBatchNumber() ? recent : found;
                }
              }
              response.setMaximumBatchNumber(maximumBatchNumber);
              if (found != null) {
                response.setBatch(found);
              }
            });
  }
}
