package io.tablelog.core.cleanup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.core.engine.TableEngine;
import io.tablelog.core.file.Upload;
import io.tablelog.core.format.Lease;
import io.tablelog.core.format.TableDefinitionProto;
import io.tablelog.core.format.TableHeader;
import io.tablelog.core.log.LogFile;
import io.tablelog.core.log.LogRedaction;
import io.tablelog.core.log.LogSearch;
import io.tablelog.core.part.DamagedPartException;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.Listings;
import io.tablelog.core.service.TableNames;
import io.tablelog.core.state.ConsumedUploads;
import io.tablelog.core.state.LeaseIds;
import io.tablelog.core.state.LeasePins;
import io.tablelog.core.state.StagedObject;
import io.tablelog.core.state.TableState;
import io.tablelog.storage.ObjectInfo;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Computes the {@link ErasureBacklog} of one state. It writes nothing. */
record BacklogReader(
    TableEngine engine,
    TableState head,
    ErasureSchedule schedule,
    Function<TableDefinitionProto, Duration> resolveRetention) {
  static CompletableFuture<BacklogReader> openReader(TableEngine engine, CleanupOptions options) {
    return engine
        .confirmHead()
        .thenCompose(
            head ->
                new DroppedIncarnations(engine)
                    .findLastDefinition(head.getHeader())
                    .thenCombine(
                        StoredRetention.readRetention(engine.getStore(), options),
                        (definition, stored) ->
                            new BacklogReader(
                                engine,
                                head,
                                options.resolveSchedule(definition, stored),
                                last -> options.resolveRetention(last, stored))));
  }

  CompletableFuture<ErasureBacklog> readBacklog(
      Optional<Instant> uploadCutoff, boolean searchesLog) {
    Instant cutoff = uploadCutoff.orElseGet(() -> getWallTime().minus(schedule.getPurgeAge()));
    List<Lease> leases = head.getLeases().values().stream().sorted(LeaseIds.OPENING_ORDER).toList();
    CompletableFuture<List<ErasureDelay>> delays =
        Futures.mapConcurrently(leases, CleanupContext.CONCURRENCY, this::findPinDelay)
            .thenCombine(
                findUploadDelays(leases, cutoff, searchesLog),
                (pins, uploads) ->
                    Stream.of(
                            List.of(findFormatDelay(), findFenceDelay(), findMarkerDelay()),
                            pins,
                            uploads)
                        .flatMap(List::stream)
                        .flatMap(Optional::stream)
                        .toList())
            .thenCompose(found -> addDropDelays(head.getHeader(), found));
    return findOldestDeadline()
        .thenCombine(
            delays,
            (deadline, found) ->
                new ErasureBacklog(
                    head.getVersion(),
                    getErasableSequence(),
                    getErasedSequence(),
                    deadline,
                    schedule.retention(),
                    found));
  }

  private CompletableFuture<Optional<Instant>> findOldestDeadline() {
    if (getErasableSequence() <= getErasedSequence()) {
      return completedFuture(Optional.empty());
    }
    return LogSearch.findFirst(
            engine.getLog(),
            head.getSequence(),
            object -> LogRedaction.getErasableSequence(object) > getErasedSequence())
        .thenCompose(this::readTimestamp)
        .thenApply(time -> Optional.of(time.plus(schedule.getMetadataDeadline())));
  }

  /**
   * Versions expire in order, so a longer retention before {@code header} delays all later ones.
   */
  private CompletableFuture<List<ErasureDelay>> addDropDelays(
      TableHeader header, List<ErasureDelay> delays) {
    return new DroppedIncarnations(engine)
        .findRetainedHeader(header, head.getSequence())
        .thenComposeAsync(
            last ->
                last.isEmpty()
                    ? completedFuture(delays)
                    : findDropDelay(last.get())
                        .thenCompose(
                            delay ->
                                addDropDelays(
                                    last.get(),
                                    Stream.concat(delays.stream(), delay.stream()).toList())),
            engine.getParts().getScheduler());
  }

  private CompletableFuture<Optional<ErasureDelay>> findDropDelay(TableHeader last) {
    Duration retention = resolveRetention.apply(last.getDefinition());
    if (retention.compareTo(schedule.retention()) <= 0) {
      return completedFuture(Optional.empty());
    }
    long dropVersion = last.getVersion() + 1;
    return LogSearch.findVersion(engine.getLog(), head.getSequence(), dropVersion)
        .thenCompose(this::readTimestamp)
        .thenApply(
            dropTime ->
                Optional.of(
                    new ErasureDelay(
                        ErasureDelay.Cause.DROPPED_TABLE,
                        0,
                        "The table %s that version %d dropped is retained until %s, and no later version expires before that"
                            .formatted(
                                engine.getName(),
                                dropVersion,
                                dropTime.plus(retention).truncatedTo(ChronoUnit.SECONDS)))));
  }

  private Optional<ErasureDelay> findFormatDelay() {
    String message =
        "The log of format version 1 cannot be redacted; upgrade all servers, then run `tablelog upgrade %s`"
            .formatted(engine.getName());
    return head.getHeader().hasErasure()
        ? Optional.empty()
        : Optional.of(new ErasureDelay(ErasureDelay.Cause.FORMAT_VERSION_1, 0, message));
  }

  private Optional<ErasureDelay> findFenceDelay() {
    TableHeader header = head.getHeader();
    String reference = TableNames.referToDirectory(engine.getName());
    String message =
        "The table %s is fenced, because its replica %s has been promoted, so deleted values stay in its files; run `tablelog drop %s`"
            .formatted(reference, header.getFence().getReplicaLocation(), reference);
    return header.hasFence() && header.hasDefinition()
        ? Optional.of(new ErasureDelay(ErasureDelay.Cause.FENCED_TABLE, 0, message))
        : Optional.empty();
  }

  private Optional<ErasureDelay> findMarkerDelay() {
    String message =
        "With a retention of %s, the delete markers of table %s keep deleted keys for up to %s, despite its erasure deadline of %s; set the properties retention and erasure-deadline in one alteration"
            .formatted(
                schedule.retention(),
                engine.getName(),
                schedule.markerAge().plus(schedule.retention()).truncatedTo(ChronoUnit.SECONDS),
                schedule.deadline());
    return head.getHeader().getDefinition().getPrimaryKey().getSequenceFieldId() != 0
            && schedule.keepsMarkersBeyondDeadline()
        ? Optional.of(new ErasureDelay(ErasureDelay.Cause.DELETE_MARKERS, 0, message))
        : Optional.empty();
  }

  private CompletableFuture<Optional<ErasureDelay>> findPinDelay(Lease lease) {
    if (!lease.hasPinnedVersion() || getErasableSequence() <= getErasedSequence()) {
      return completedFuture(Optional.empty());
    }
    ErasureDelay delay =
        describeDelay(
            ErasureDelay.Cause.PIN, lease, "pins version " + LeasePins.getOldestVersion(lease));
    return LogSearch.findVersion(
            engine.getLog(), head.getSequence(), LeasePins.getOldestVersion(lease) + 1)
        .thenCompose(
            superseding ->
                superseding > getErasableSequence()
                    ? completedFuture(false)
                    : readTimestamp(superseding)
                        .thenApply(time -> !time.plus(schedule.retention()).isAfter(getWallTime())))
        .thenApply(isExpired -> isExpired ? Optional.of(delay) : Optional.empty());
  }

  private CompletableFuture<List<Optional<ErasureDelay>>> findUploadDelays(
      List<Lease> leases, Instant cutoff, boolean searchesLog) {
    return StoreClock.countOldObjects(
            leases.size(),
            index ->
                readTimestamp(leases.get((int) index).getOpenedSequence())
                    .thenApply(opened -> !opened.isAfter(cutoff)))
        .thenCompose(
            count ->
                Futures.mapConcurrently(
                    leases.subList(0, count.intValue()),
                    CleanupContext.CONCURRENCY,
                    lease -> findUploadDelay(lease, cutoff, searchesLog)));
  }

  private CompletableFuture<Optional<ErasureDelay>> findUploadDelay(
      Lease lease, Instant cutoff, boolean searchesLog) {
    if (ExportErasure.protectsExports(lease)) {
      return completedFuture(Optional.empty());
    }
    return countUncommittedObjects(Upload.DATA_PREFIX, lease, cutoff, searchesLog)
        .thenCombine(
            countUncommittedObjects(Upload.METADATA_PREFIX, lease, cutoff, searchesLog), Long::sum)
        .thenApply(
            fileCount ->
                fileCount == 0
                    ? Optional.empty()
                    : Optional.of(
                        describeDelay(
                            ErasureDelay.Cause.UNCOMMITTED_FILES,
                            lease,
                            "protects %d uncommitted objects, which may hold copies of deleted rows"
                                .formatted(fileCount))));
  }

  private CompletableFuture<Long> countUncommittedObjects(
      String prefix, Lease lease, Instant cutoff, boolean searchesLog) {
    AtomicLong fileCount = new AtomicLong();
    List<ObjectInfo> consumedData = new ArrayList<>();
    return Listings.visitRange(
            engine.getStore(),
            prefix + lease.getId() + "/",
            "",
            null,
            page -> {
              for (ObjectInfo object : page) {
                if (isUncommitted(object.key(), lease)) {
                  fileCount.addAndGet(object.lastModified().isAfter(cutoff) ? 0 : 1);
                } else if (searchesLog && Upload.parseDataKey(object.key()).isPresent()) {
                  consumedData.add(object);
                }
              }
            })
        .thenCompose(unused -> countOmittedObjects(lease, consumedData, cutoff))
        .thenApply(fileCount::addAndGet);
  }

  /** Counts the objects of consumed uploads that their commits omitted. */
  private CompletableFuture<Long> countOmittedObjects(
      Lease lease, List<ObjectInfo> consumedData, Instant cutoff) {
    Set<String> keys =
        consumedData.stream()
            .filter(object -> !object.lastModified().isAfter(cutoff))
            .map(ObjectInfo::key)
            .collect(Collectors.toCollection(HashSet::new));
    if (keys.isEmpty() || CommittedKeys.matchesDigest(lease, consumedData)) {
      return completedFuture(0L);
    }
    // An input leaves with its version.
    Set<Upload> inputs = new HashSet<>();
    // The files of a staged list that is lost, or that a redaction has just replaced, stay counted.
    return Futures.recoverFailure(
            new CommittedKeys(engine).visitCommits(List.of(lease), keys::remove, inputs::add),
            DamagedPartException.class,
            damage -> completedFuture(null))
        .thenApply(
            unused ->
                keys.stream()
                    .filter(key -> !inputs.contains(Upload.parseKey(key).orElseThrow()))
                    .count());
  }

  /** Cleanup deletes a staged object once it has committed. */
  private static boolean isUncommitted(String key, Lease lease) {
    return Upload.parseKey(key)
        .map(upload -> !ConsumedUploads.containsUpload(lease, upload.number()))
        .orElseGet(() -> StagedObject.parseKey(key).isPresent());
  }

  private static ErasureDelay describeDelay(ErasureDelay.Cause cause, Lease lease, String effect) {
    return new ErasureDelay(
        cause,
        lease.getId(),
        "Lease %d of \"%s\" %s".formatted(lease.getId(), lease.getOwner(), effect));
  }

  long getErasableSequence() {
    return head.getHeader().hasErasure()
        ? head.getHeader().getErasure().getErasableSequence()
        : head.getSequence();
  }

  private long getErasedSequence() {
    return ErasureQueries.getErasedSequence(head.getHeader().getErasure());
  }

  /** A timestamp in the future came from a wrong clock, and the store's replaces it. */
  CompletableFuture<Instant> readTimestamp(long sequence) {
    return engine
        .getLog()
        .readFile(sequence)
        .thenApply(file -> Instant.ofEpochMilli(file.body().getTimestampMs()))
        .thenCompose(
            time ->
                time.isAfter(getWallTime().plus(StoreClock.MAX_SKEW))
                    ? engine
                        .getStore()
                        .headObject(LogFile.getKey(sequence))
                        .thenApply(object -> object.map(ObjectInfo::lastModified).orElse(time))
                    : completedFuture(time));
  }

  private Instant getWallTime() {
    return engine.getParts().getScheduler().getWallTime();
  }
}
