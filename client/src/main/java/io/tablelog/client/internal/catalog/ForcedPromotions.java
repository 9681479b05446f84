package io.tablelog.client.internal.catalog;

import static io.tablelog.client.internal.support.Blocking.awaitResult;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.client.AsyncCatalog;
import io.tablelog.client.Catalog;
import io.tablelog.client.internal.replica.Replica;
import io.tablelog.client.internal.support.Failures;
import io.tablelog.core.format.FormerIdentity;
import io.tablelog.core.format.LogRecord;
import io.tablelog.core.format.ReplicaState;
import io.tablelog.core.log.LogCache;
import io.tablelog.core.log.LogFile;
import io.tablelog.core.log.LogReader;
import io.tablelog.core.log.LogSearch;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.message.ReadResponse;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Finds the promotions after which the source may have had other commits with the same versions.
 * The log shows them: only a planned promotion follows a fence. Methods block.
 */
final class ForcedPromotions {
  private final ReadResponse head;
  private final ReplicaState replica;
  private final LogReader log;

  // The state of the scan for one version.
  private Optional<String> fencedReplicaId = Optional.empty();
  private boolean isForced;

  private ForcedPromotions(ReadResponse head, ReplicaState replica, LogReader log) {
    this.head = head;
    this.replica = replica;
    this.log = log;
  }

  /** Returns the lowest version below {@code version} at which {@code directory} had one. */
  static Optional<Long> findVersionBefore(Catalog catalog, String directory, long version) {
    AsyncCatalog async = catalog.getAsync();
    ReadRequest request =
        ReadRequest.newBuilder().setTable(directory).setIncludesIdentities(true).build();
    ReadResponse head =
        awaitResult(
            Failures.callTranslated(() -> async.createClient().service().readSnapshot(request)));
    if (head.getPromotionId().isEmpty()) {
      return Optional.empty();
    }
    Replica replica = new Replica(async.getObjectStore(), directory);
    ReplicaState state =
        awaitResult(async.readStorage(replica::fetchState))
            .orElse(ReplicaState.getDefaultInstance());
    // A drop and a create clear the identities, but the versions continue.
    return Stream.concat(
            head.getFormerIdentitiesList().stream()
                .filter(former -> !former.getWasDropped())
                .map(FormerIdentity::getLastVersion),
            Stream.of(state.getPublishedVersion()))
        .filter(promoted -> promoted > 0 && promoted < version)
        .distinct()
        .sorted()
        .filter(
            promoted ->
                awaitResult(
                    async.retryDuringOutage(
                        () ->
                            new ForcedPromotions(
                                    head,
                                    state,
                                    new LogReader(directory, replica.getStore(), new LogCache(0)))
                                .isForcedAt(promoted))))
        .findFirst();
  }

  private CompletableFuture<Boolean> isForcedAt(long version) {
    // A fenced table accepts a drop, so the fence may precede the last version.
    return LogSearch.findVersion(log, head.getLogSequence(), version - 1)
        .thenCompose(
            sequence ->
                log.visitRange(
                    sequence,
                    head.getLogSequence(),
                    file -> completedFuture(visitObject(file, version))))
        .thenApply(unused -> isForced);
  }

  /** Returns whether a later object can change the result. */
  private boolean visitObject(LogFile file, long version) {
    if (file.body().getVersion() > version) {
      return false;
    }
    for (LogRecord record : file.body().getRecordsList()) {
      if (record.hasFence()) {
        fencedReplicaId = Optional.of(record.getFence().getReplicaId());
      } else if (record.hasPromote()) {
        boolean isNewest = record.getPromote().getPromotionId().equals(replica.getPromotionId());
        // After a fence for another replica, that one has continued the table.
        boolean isPlanned =
            fencedReplicaId
                .filter(id -> !isNewest || id.equals(replica.getReplicaId()))
                .isPresent();
        isForced = !isPlanned && file.body().getVersion() == version;
        fencedReplicaId = Optional.empty();
        if (isForced || isNewest) {
          return false;
        }
      }
    }
    return true;
  }
}
