package io.tablelog.core.engine;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.core.format.BatchKey;
import io.tablelog.core.format.BatchRecord;
import io.tablelog.core.format.StreamPosition;
import io.tablelog.core.log.LogReader;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.message.ReadResponse;
import io.tablelog.core.state.BatchScopes;
import io.tablelog.core.state.MigrationSources;
import io.tablelog.core.state.TableState;
import io.tablelog.storage.ObjectKeys;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Answers the parts of a read request that tell a resumed job what became of its batches. */
final class BatchReader {

  private static final int MAX_WRITER_COUNT = 256;

  private BatchReader() {}

  /** Sets the batch fields and the restores of {@code response}, if {@code request} asks. */
  static CompletableFuture<Void> addBatchFields(
      ReadRequest request, TableState state, LogReader log, ReadResponse.Builder response) {
    CompletableFuture<Void> added =
        request.hasBatch()
            ? addBatch(
                state, BatchScopes.resolveKey(request.getBatch(), state.getHeader()), response)
            : completedFuture(null);
    if (request.getIncludesPrecedingWriters()) {
      added =
          added
              .thenCompose(
                  unused ->
                      listPrecedingWriters(
                          state, BatchScopes.resolveKey(request.getBatch(), state.getHeader())))
              .thenAccept(response::addAllPrecedingWriterIds);
    }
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
              BatchRecord found =
                  stored.record() != null
                      ? stored.record()
                      : MigrationSources.findAdoptedBatch(key, state.getHeader());
              long maximumBatchNumber =
                  Math.max(
                      stored.getMaximumBatchNumber(),
                      MigrationSources.getStreamPosition(key, state.getHeader()));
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

  private static CompletableFuture<List<String>> listPrecedingWriters(
      TableState state, BatchKey key) {
    Stream<String> adopted =
        MigrationSources.getBatchSource(key, state.getHeader()).getStreamPositionsList().stream()
            .map(StreamPosition::getWriterId)
            .filter(writerId -> ObjectKeys.ORDER.compare(writerId, key.getWriterId()) < 0);
    Stream<String> recent =
        state.tail().listBatchesAfter(0).stream()
            .map(BatchRecord::getKey)
            .filter(other -> other.getIncarnation() == key.getIncarnation())
            .map(BatchKey::getWriterId)
            .filter(writerId -> ObjectKeys.ORDER.compare(writerId, key.getWriterId()) < 0);
    return state
        .base()
        .batches()
        .listPrecedingWriters(key, MAX_WRITER_COUNT)
        .thenApply(
            stored ->
                Stream.concat(stored.stream(), Stream.concat(adopted, recent))
                    .distinct()
                    .sorted(ObjectKeys.ORDER.reversed())
                    .limit(MAX_WRITER_COUNT)
                    .toList());
  }
}
