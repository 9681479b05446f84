package io.tablelog.core.cleanup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.primitives.Longs;
import io.tablelog.core.engine.TableEngine;
import io.tablelog.core.file.Upload;
import io.tablelog.core.format.LogRecord;
import io.tablelog.core.format.TableDefinitionProto;
import io.tablelog.core.format.TableHeader;
import io.tablelog.core.log.CorruptLogException;
import io.tablelog.core.log.InboxSlots;
import io.tablelog.core.log.LogFile;
import io.tablelog.core.log.LogReader;
import io.tablelog.core.log.LogSearch;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.service.ServiceException;
import io.tablelog.core.service.TableNames;
import io.tablelog.core.state.ExportKeys;
import io.tablelog.core.state.LeaseIds;
import io.tablelog.core.state.StateTransition;
import io.tablelog.core.state.TableState;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/** Finds the last state of dropped incarnations, whose retention property still applies. */
record DroppedIncarnations(TableEngine engine) {
  /** Returns the definition of {@code head}, or else the dropped one, or else an empty one. */
  CompletableFuture<TableDefinitionProto> findLastDefinition(TableHeader head) {
    return head.hasDefinition()
        ? completedFuture(head.getDefinition())
        : findLastHeader(head).thenApply(last -> last.orElse(head).getDefinition());
  }

  /**
   * Like {@link #findLastHeader}, but with the definition whose retention applies. After an undrop,
   * that is the definition of {@code header}, because both are one table.
   */
  CompletableFuture<Optional<TableHeader>> findRetainedHeader(
      TableHeader header, long headSequence) {
    return findLastHeader(header)
        .thenCompose(
            last ->
                last.isEmpty() || !header.hasDefinition()
                    ? completedFuture(last)
                    : isUndrop(header.getIncarnation(), headSequence)
                        .thenApply(
                            isUndrop ->
                                isUndrop
                                    ? Optional.of(
                                        last.get().toBuilder()
                                            .setDefinition(header.getDefinition())
                                            .build())
                                    : last));
  }

  /**
   * Yields the version of the last drop up to {@code header} that dropped a table named {@code
   * name} whose values may remain, or 0.
   *
   * @param searchesReusedDirectory whether to search for late uploads among the objects of a later
   *     table too, which replays the log up to the drop
   */
  CompletableFuture<Long> findUnerasedDrop(
      TableState head, TableHeader header, String name, boolean searchesReusedDirectory) {
    if (!mayHaveDrop(header, name)) {
      return completedFuture(0L);
    }
    return mayHaveRemains(head, getDropVersion(header))
        .thenCompose(
            hasRemains ->
                hasRemains || (header.hasDefinition() && !searchesReusedDirectory)
                    ? completedFuture(hasRemains)
                    : hasLateUpload(head, header))
        .thenComposeAsync(
            hasRemains ->
                hasRemains
                    ? matchDrop(head, header, name, searchesReusedDirectory)
                    : completedFuture(0L),
            engine.getParts().getScheduler());
  }

  /** Returns whether a table may have been dropped as {@code name} up to {@code header}. */
  boolean mayHaveDrop(TableHeader header, String name) {
    // A dropped table keeps its name, so only an earlier one can have had another.
    boolean mayHaveHadOtherName =
        header.getIncarnation() > 1 && header.getNaming().getRenameCount() > 0;
    return getDropVersion(header) > 0 && (mayHaveHadOtherName || hasName(header, name));
  }

  private CompletableFuture<Long> matchDrop(
      TableState head, TableHeader header, String name, boolean searchesReusedDirectory) {
    long dropVersion = getDropVersion(header);
    CompletableFuture<Boolean> wasUndone =
        header.hasDefinition()
            ? isUndrop(header.getIncarnation(), head.getSequence())
            : completedFuture(false);
    return findLastHeader(header)
        .thenCompose(
            last -> last.isPresent() ? completedFuture(last.get()) : replayLastHeader(dropVersion))
        .thenCompose(
            last ->
                wasUndone.thenCompose(
                    isUndrop ->
                        !isUndrop && hasName(last, name)
                            ? completedFuture(dropVersion)
                            : findUnerasedDrop(head, last, name, searchesReusedDirectory)));
  }

  /** Erasure never reaches a standalone export or a migration's source. */
  private CompletableFuture<Boolean> mayHaveRemains(TableState head, long dropVersion) {
    TableHeader header = head.getHeader();
    return LogSearch.findVersion(engine.getLog(), head.getSequence(), dropVersion)
        .thenCompose(engine.getLog()::readFile)
        .thenCombine(
            engine.getStore().listObjects(ExportKeys.STANDALONE_PREFIX, ""),
            (drop, exports) -> {
              Instant latestTime =
                  Instant.ofEpochMilli(drop.body().getTimestampMs()).plus(StoreClock.MAX_SKEW);
              return drop.getSequence() > ErasureQueries.getErasedSequence(header.getErasure())
                  || header.getSourcesList().stream()
                      .anyMatch(source -> source.getIncarnation() < dropVersion)
                  || exports.objects().stream()
                      .anyMatch(object -> object.lastModified().isBefore(latestTime));
            });
  }

  /** A paused writer can store a file or an inbox request after an erasure, which left neither. */
  private CompletableFuture<Boolean> hasLateUpload(TableState head, TableHeader header) {
    if (!header.hasDefinition()) {
      return engine
          .getStore()
          .listObjects(Upload.DATA_PREFIX, "")
          .thenCombine(
              InboxSlots.hasOccupiedSlot(engine.getStore()),
              (page, hasRequest) -> hasRequest || !page.objects().isEmpty());
    }
    // An undrop or a restore keeps the files of the incarnations that it continues.
    long dropVersion =
        header.getOriginalIncarnation() > 0
            ? header.getOriginalIncarnation() - 1
            : getDropVersion(header);
    if (dropVersion == 0) {
      return completedFuture(false);
    }
    return Futures.recoverFailure(
        LogSearch.findVersion(engine.getLog(), head.getSequence(), dropVersion)
            .thenCompose(engine.getLog()::readFile)
            .thenCompose(
                drop ->
                    hasFileOfEarlierLease(drop, dropVersion)
                        .thenCombine(
                            InboxSlots.hasMatchingSlot(
                                engine.getStore(),
                                slot -> slot.getBaseSequence() < drop.getSequence()),
                            Boolean::logicalOr)),
        CorruptLogException.class,
        damage -> {
          // The directory may never have had the name, and its own full sweep needs no replay.
          LoggerFactory.getLogger(DroppedIncarnations.class)
              .warn(
                  "Cannot search {}/ for the late uploads of dropped tables: {}",
                  engine.getName(),
                  damage.getMessage());
          return completedFuture(false);
        });
  }

  /** A drop closes every lease except that of a replacement, whose files are the successor's. */
  private CompletableFuture<Boolean> hasFileOfEarlierLease(LogFile drop, long dropVersion) {
    List<Long> keptLeaseIds =
        drop.body().getRecordsList().stream()
            .filter(LogRecord::hasKeepLease)
            .map(record -> record.getKeepLease().getLeaseId())
            .toList();
    return replayLastHeader(dropVersion)
        .thenCombine(
            engine.getStore().listDirectories(Upload.DATA_PREFIX),
            (last, names) ->
                names.stream()
                    .flatMap(name -> Stream.ofNullable(Longs.tryParse(name)))
                    .anyMatch(id -> LeaseIds.wasOpened(last, id) && !keptLeaseIds.contains(id)));
  }

  private boolean hasName(TableHeader header, String name) {
    return TableNames.resolveNaming(engine.getName(), header.getNaming()).getName().equals(name);
  }

  /** A drop is followed only by a create. */
  static long getDropVersion(TableHeader header) {
    return header.hasDefinition() ? header.getIncarnation() - 1 : header.getVersion();
  }

  private CompletableFuture<Boolean> isUndrop(long version, long headSequence) {
    return LogSearch.findVersion(engine.getLog(), headSequence, version)
        .thenCompose(engine.getLog()::readFile)
        .thenApply(
            file ->
                file.getEntries().stream()
                    .anyMatch(entry -> entry.getVersion() == version && entry.hasUndrop()));
  }

  /**
   * Returns the last header of the incarnation that was most recently dropped at {@code header}, or
   * empty if there is none or its versions have expired.
   */
  CompletableFuture<Optional<TableHeader>> findLastHeader(TableHeader header) {
    long dropVersion = getDropVersion(header);
    if (dropVersion <= 0) {
      return completedFuture(Optional.empty());
    }
    return Futures.recoverFailure(
        engine
            .runAtVersion(dropVersion - 1, last -> completedFuture(last.header()))
            .exceptionallyCompose(
                failure ->
                    BaselineRecovery.findDamage(failure).isPresent()
                        ? replayLastHeader(dropVersion)
                        : CompletableFuture.failedFuture(failure))
            .thenApply(Optional::of),
        ServiceException.class,
        failure ->
            failure.getCode() == ServiceException.Code.VERSION_UNAVAILABLE
                ? completedFuture(Optional.empty())
                : CompletableFuture.failedFuture(failure));
  }

  /**
   * Needs only the log. A baseline before a drop is replaced once the drop has expired, so that
   * expiry must not depend on the baseline.
   */
  private CompletableFuture<TableHeader> replayLastHeader(long dropVersion) {
    LogReader log = engine.getLog();
    return LogSearch.findVersion(log, engine.findState().orElseThrow().getSequence(), dropVersion)
        .thenCompose(log::readFile)
        .thenCompose(
            file ->
                BaselineRecovery.replayWithoutDigests(log, file.getSequence() - 1)
                    .thenApply(
                        before -> {
                          StateTransition transition =
                              new StateTransition(
                                  before, file.getSequence(), file.body().getTimestampMs());
                          file.body().getRecordsList().stream()
                              .takeWhile(record -> record.getEntry().getVersion() != dropVersion)
                              .forEach(transition::applyRecord);
                          return transition.finishTransition().getHeader();
                        }));
  }
}
