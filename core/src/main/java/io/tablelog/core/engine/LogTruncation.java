package io.tablelog.core.engine;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.primitives.Longs;
import io.tablelog.core.file.Upload;
import io.tablelog.core.head.HeadProbe;
import io.tablelog.core.log.LogFile;
import io.tablelog.core.log.LogHint;
import io.tablelog.core.log.LogPacks;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.state.LeaseIds;
import io.tablelog.core.state.TableState;
import io.tablelog.storage.ObjectStore;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Detects the loss of the newest log objects. The hint may be wrong, so a pack or the objects of a
 * lease that the log has not opened must confirm it.
 */
final class LogTruncation {
  private LogTruncation() {}

  /** Confirms the head with {@code probe}, and describes the loss if there is one. */
  static CompletableFuture<Optional<String>> findTruncation(ObjectStore store, HeadProbe probe) {
    return LogHint.readHint(store)
        .thenCompose(
            hintedSequence ->
                probe
                    .confirmHead()
                    .thenCompose(
                        head ->
                            isHintConfirmed(store, head, hintedSequence)
                                .thenApply(
                                    isConfirmed ->
                                        isConfirmed
                                            ? Optional.of(
                                                describeLoss(head.getSequence(), hintedSequence))
                                            : Optional.empty())));
  }

  private static CompletableFuture<Boolean> isHintConfirmed(
      ObjectStore store, TableState head, long hintedSequence) {
    if (hintedSequence <= head.getSequence()) {
      return completedFuture(false);
    }
    return Futures.mapConcurrently(
            List.of(Upload.DATA_PREFIX, Upload.METADATA_PREFIX), 2, store::listDirectories)
        .thenApply(
            names ->
                names.stream()
                    .flatMap(List::stream)
                    .flatMap(name -> Stream.ofNullable(Longs.tryParse(name)))
                    .anyMatch(leaseId -> !LeaseIds.wasOpened(head.getHeader(), leaseId)))
        .thenCombine(
            LogPacks.hasCopyAfter(store, head.getSequence(), hintedSequence), Boolean::logicalOr)
        // A concurrent writer creates the next log object before any of those objects.
        .thenCompose(
            hasLaterObject ->
                hasLaterObject
                    ? store
                        .headObject(LogFile.getKey(head.getSequence() + 1))
                        .thenApply(Optional::isEmpty)
                    : completedFuture(false));
  }

  private static String describeLoss(long headSequence, long hintedSequence) {
    return "Log object %s is missing, although log_hint and other objects show that the log reached sequence=%d. Restore the later log objects before any commit, or accept their loss with `tablelog checkpoint`"
        .formatted(LogFile.getKey(headSequence + 1), hintedSequence);
  }
}
