package io.tablelog.core.cleanup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.core.format.BatchKey;
import io.tablelog.core.format.BatchRecord;
import io.tablelog.core.format.DataChange;
import io.tablelog.core.format.Entry;
import io.tablelog.core.format.LogRecord;
import io.tablelog.core.format.TableHeader;
import io.tablelog.core.log.LogFile;
import io.tablelog.core.message.ChangesRequest;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.message.ReadResponse;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.state.StagedObject;
import io.tablelog.storage.ObjectInfo;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/**
 * Records each {@link StagedObject} that was uploaded again after its append, before it deletes
 * that upload. An append could otherwise not tell it from a repetition of the committed file.
 */
final class ReusedNames {

  /** A decision never changes, so any state from the pass's snapshot on will do. */
  private static final Duration MAX_STALENESS = Duration.ofMinutes(1);

  private final CleanupContext context;
  private final TableHeader header;
  private final Map<Long, CompletableFuture<Optional<ObjectInfo>>> logObjectsByVersion =
      new ConcurrentHashMap<>();

  ReusedNames(CleanupContext context, CleanupSnapshot snapshot) {
    this.context = context;
    this.header = snapshot.state().getHeader();
  }

  /** Deletes {@code orphans}, except a second upload whose record has not been accepted. */
  CompletableFuture<Void> deleteOrphans(List<ObjectInfo> orphans) {
    List<ObjectInfo> garbage = new ArrayList<>();
    List<ObjectInfo> staged = new ArrayList<>();
    orphans.forEach(object -> (mayBeRepeated(object) ? staged : garbage).add(object));
    if (staged.isEmpty()) {
      return context.deleter().deleteOrphans(garbage);
    }
    return Futures.mapConcurrently(staged, CleanupContext.CONCURRENCY, this::prepareDeletion)
        .thenCompose(
            isDeletable -> {
              IntStream.range(0, staged.size())
                  .filter(isDeletable::get)
                  .forEach(index -> garbage.add(staged.get(index)));
              return context.deleter().deleteOrphans(garbage);
            });
  }

  /** Yields the record of the batch {@code key}, if it has committed. */
  CompletableFuture<Optional<BatchRecord>> findBatch(BatchKey key) {
    return context
        .engine()
        .readSnapshot(
            ReadRequest.newBuilder()
                .setTable(context.tableName())
                .setMinimumVersion(header.getVersion())
                .setMaxStalenessMs(MAX_STALENESS.toMillis())
                .setBatch(key.toBuilder().setIncarnation(header.getIncarnation()))
                .build())
        .thenApply(
            response ->
                Optional.of(response).filter(ReadResponse::hasBatch).map(ReadResponse::getBatch));
  }

  /** No append lands in an incarnation that has ended, or after a fence. */
  private boolean mayBeRepeated(ObjectInfo object) {
    return header.hasDefinition()
        && !header.hasFence()
        && StagedObject.parseKey(object.key())
            .filter(staged -> staged.incarnation() == header.getIncarnation())
            .isPresent();
  }

  private CompletableFuture<Boolean> prepareDeletion(ObjectInfo object) {
    StagedObject staged = StagedObject.parseKey(object.key()).orElseThrow();
    return findBatch(staged.getBatchKey())
        .thenCompose(
            decision ->
                decision
                    .filter(
                        batch -> batch.getSourceId().equals(StagedObject.Outcome.APPENDED.name()))
                    .map(
                        batch ->
                            logObjectsByVersion.computeIfAbsent(
                                batch.getVersion(), this::findLogObject))
                    .orElseGet(() -> completedFuture(Optional.empty())))
        .thenCompose(
            logObject ->
                logObject.filter(commit -> StagedObject.isUploadedAfter(object, commit)).isPresent()
                    ? recordReuse(staged)
                    : completedFuture(true));
  }

  private CompletableFuture<Optional<ObjectInfo>> findLogObject(long version) {
    return context
        .engine()
        .readChanges(
            ChangesRequest.newBuilder()
                .setTable(context.tableName())
                .setAfterVersion(version - 1)
                .setThroughVersion(version)
                .setAcceptsRedacted(true)
                .build())
        .thenCompose(
            page ->
                context
                    .engine()
                    .getStore()
                    .headObject(LogFile.getKey(page.getEntries(0).getLogSequence())));
  }

  private CompletableFuture<Boolean> recordReuse(StagedObject staged) {
    return context.commitRecord(
        LogRecord.newBuilder()
            .setEntry(
                Entry.newBuilder()
                    .setOperation(StagingSweep.OPERATION)
                    .setBatch(staged.getReuseKey())
                    .setSourceId(StagedObject.Outcome.EXPIRED.name())
                    .setData(DataChange.getDefaultInstance())));
  }
}
