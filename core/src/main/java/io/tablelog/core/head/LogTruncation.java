package io.tablelog.core.head;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.primitives.Longs;
import io.tablelog.core.file.Upload;
import io.tablelog.core.log.LogFile;
import io.tablelog.core.log.LogPacks;
import io.tablelog.core.log.TruncatedLogException;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.state.LeaseIds;
import io.tablelog.core.state.TableState;
import io.tablelog.storage.ObjectStore;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Detects the loss of the newest log objects. The hint may be wrong, so a pack or the objects of a
 * lease that the log has not opened must confirm it.
 */
final class LogTruncation {
  private static final Duration LISTING_TIMEOUT = Duration.ofSeconds(5);

  private LogTruncation() {}

  /** Fails if objects after {@code head}, which was found after the hint was read, are lost. */
  static CompletableFuture<Void> checkHead(
      ObjectStore store, TableState head, long hintedSequence, Scheduler scheduler) {
    if (hintedSequence <= head.getSequence()) {
      return completedFuture(null);
    }
    return LogPacks.hasCopyAfter(store, head.getSequence(), hintedSequence)
        .thenCompose(
            hasCopy -> hasCopy ? completedFuture(true) : hasUnopenedLease(store, head, scheduler))
        // A concurrent writer creates the next log object before any of those objects.
        .thenCompose(
            hasLaterObject ->
                hasLaterObject
                    ? store
                        .headObject(LogFile.getKey(head.getSequence() + 1))
                        .thenAccept(
                            next -> {
                              if (next.isEmpty()) {
                                throw new TruncatedLogException(head.getSequence(), hintedSequence);
                              }
                            })
                    : completedFuture(null));
  }

  /** Yields false if a listing fails or is slow, because no read or commit may depend on one. */
  private static CompletableFuture<Boolean> hasUnopenedLease(
      ObjectStore store, TableState head, Scheduler scheduler) {
    return Futures.mapConcurrently(
            List.of(Upload.DATA_PREFIX, Upload.METADATA_PREFIX), 2, store::listDirectories)
        .thenApply(
            names ->
                names.stream()
                    .flatMap(List::stream)
                    .flatMap(name -> Stream.ofNullable(Longs.tryParse(name)))
                    .anyMatch(leaseId -> !LeaseIds.wasOpened(head.getHeader(), leaseId)))
        .exceptionally(failure -> false)
        .applyToEither(
            scheduler.completeAfter(LISTING_TIMEOUT).thenApply(unused -> false),
            Function.identity());
  }
}
