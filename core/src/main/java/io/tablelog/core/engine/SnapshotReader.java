package io.tablelog.core.engine;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.core.commit.CompoundCommits;
import io.tablelog.core.commit.FormatRules;
import io.tablelog.core.expression.PredicateCodec;
import io.tablelog.core.file.FileList;
import io.tablelog.core.format.TableFormat;
import io.tablelog.core.format.TableHeader;
import io.tablelog.core.head.HeadProbe;
import io.tablelog.core.head.LogFollower;
import io.tablelog.core.head.StatisticsResolver;
import io.tablelog.core.head.VersionResolver;
import io.tablelog.core.log.CorruptLogException;
import io.tablelog.core.log.LogFile;
import io.tablelog.core.log.LogReader;
import io.tablelog.core.log.TableFormats;
import io.tablelog.core.log.TimeSearch;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.message.ReadResponse;
import io.tablelog.core.message.StatisticsLookup;
import io.tablelog.core.part.PartStore;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.service.ServiceException;
import io.tablelog.core.state.BatchScopes;
import io.tablelog.core.state.LeaseIds;
import io.tablelog.core.state.MigrationSources;
import io.tablelog.core.state.TableState;
import io.tablelog.core.state.TableVersion;
import io.tablelog.storage.StorageException;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Answers read requests. Reads never block commits. */
final class SnapshotReader {

  /** A fixed version never changes; this bounds only how late its expiry is noticed. */
  private static final Duration RETENTION_STALENESS = Duration.ofSeconds(10);

  /** Evaluating a larger predicate is a long computation, even on the files of one partition. */
  private static final int MAX_SHORT_PREDICATE_BYTE_COUNT = 8 << 10;

  private record CreationSearch(
      long incarnation, CompletableFuture<Boolean> hasRows, boolean isRetry) {}

  private final LogFollower follower;
  private final HeadProbe probe;
  private final VersionResolver versions;
  private final LogReader log;
  private final AlterationCheck alterations;

  private volatile boolean hasPlanned;
  private volatile CreationSearch creationSearch =
      new CreationSearch(0, completedFuture(false), /* isRetry= */ false);

  SnapshotReader(
      LogFollower follower,
      HeadProbe probe,
      VersionResolver versions,
      LogReader log,
      PartStore parts) {
    this.follower = follower;
    this.probe = probe;
    this.versions = versions;
    this.log = log;
    this.alterations = new AlterationCheck(versions, log, parts);
  }

  CompletableFuture<ReadResponse> readSnapshot(ReadRequest request, ReadExecution<?> execution) {
    if (!request.getResumeToken().isEmpty() && !request.hasVersion()) {
      throw new IllegalArgumentException("resumeToken requires the version of the first page");
    }
    boolean isLong = request.getPredicate().getSerializedSize() > MAX_SHORT_PREDICATE_BYTE_COUNT;
    Executor queued = isLong ? execution : execution::queueStep;
    Executor inline = isLong ? execution : execution::runOrQueueStep;
    Optional<PageQuery> query =
        request.hasPredicate()
            ? Optional.of(
                new PageQuery(
                    PredicateCodec.decodePredicate(request.getPredicate()), request, execution))
            : Optional.empty();
    return switch (request.getSelectorCase()) {
      case SELECTOR_NOT_SET ->
          confirmHead(query, queued).thenCompose(state -> readHead(request, query));
      case MAX_STALENESS_MS ->
          reachVersion(request.getMinimumVersion(), Duration.ofMillis(request.getMaxStalenessMs()))
              .thenComposeAsync(state -> readHead(request, query), inline);
      case VERSION ->
          reachVersion(request.getVersion(), RETENTION_STALENESS)
              .thenComposeAsync(state -> readVersion(request, query, request.getVersion()), inline);
      case TIMESTAMP_MS ->
          findVersionAt(request.getTimestampMs())
              .thenComposeAsync(version -> readVersion(request, query, version), queued);
    };
  }

  /** Describes the newest state in memory. */
  CompletableFuture<ReadResponse> describeKnownHead() {
    return readHead(ReadRequest.getDefaultInstance(), Optional.empty());
  }

  /** Returns a recent state that has {@code version}, or else the confirmed head. */
  CompletableFuture<TableState> reachVersion(long version, Duration maxStaleness) {
    TableState state = follower.findState();
    return state == null || state.getVersion() < version
        ? probe.confirmHead()
        : probe.confirmWithin(maxStaleness);
  }

  /**
   * The first plan finds no part in the cache, so it also scans the known state while the probe is
   * in flight. That result is discarded: the answer comes from the confirmed state.
   */
  private CompletableFuture<TableState> confirmHead(Optional<PageQuery> query, Executor executor) {
    CompletableFuture<TableState> confirmed = probe.confirmHead(executor);
    TableState known = follower.findState();
    if (!hasPlanned && known != null && query.isPresent()) {
      hasPlanned = true;
      executor.execute(
          () -> {
            var unused = query.get().scanIndex(known.toVersion());
          });
    }
    return confirmed;
  }

  private CompletableFuture<Long> findVersionAt(long timestampMs) {
    return probe
        .confirmHead()
        .thenCompose(state -> TimeSearch.findSequence(log, state.getSequence(), timestampMs))
        .thenCompose(
            sequence -> {
              if (sequence == 0) {
                throw new ServiceException(
                    ServiceException.Code.VERSION_UNAVAILABLE,
                    "The table has no version at or before " + Instant.ofEpochMilli(timestampMs));
              }
              return log.readFile(sequence);
            })
        .thenCompose(file -> requireArrivedBy(file, timestampMs))
        .thenCompose(file -> requireUnambiguous(file, timestampMs));
  }

  private CompletableFuture<LogFile> requireArrivedBy(LogFile found, long timestampMs) {
    return TimeSearch.findLaterArrival(follower.getStore(), found, timestampMs)
        .thenApply(
            arrival -> {
              if (arrival.isPresent()) {
                throw new ServiceException(
                    ServiceException.Code.VERSION_UNAVAILABLE,
                    "The time %s is ambiguous, because a writer was paused or a clock was wrong: the log has version %d at %s, but the store received it at %s. Select a version by its number"
                        .formatted(
                            Instant.ofEpochMilli(timestampMs),
                            found.body().getVersion(),
                            Instant.ofEpochMilli(found.body().getTimestampMs()),
                            arrival.get()));
              }
              return found;
            });
  }

  private CompletableFuture<Long> requireUnambiguous(LogFile found, long timestampMs) {
    long version = found.body().getVersion();
    return TimeSearch.findLaterPredecessor(
            log, follower.getStore(), found.getSequence(), timestampMs)
        .thenApply(
            later -> {
              if (later.isPresent()) {
                throw new ServiceException(
                    ServiceException.Code.VERSION_UNAVAILABLE,
                    "The time %s is ambiguous, because a writer's clock was wrong: the log has version %d at %s, and then version %d at %s. Select a version by its number"
                        .formatted(
                            Instant.ofEpochMilli(timestampMs),
                            later.get().body().getVersion(),
                            Instant.ofEpochMilli(later.get().body().getTimestampMs()),
                            version,
                            Instant.ofEpochMilli(found.body().getTimestampMs())));
              }
              return version;
            });
  }

  private CompletableFuture<ReadResponse> readHead(ReadRequest request, Optional<PageQuery> query) {
    return follower.runWithRecovery(
        state -> {
          if (state.getVersion() < request.getMinimumVersion()) {
            throw new ServiceException(
                ServiceException.Code.INTERNAL,
                "The log ends at version %d, but the client has seen version %d; the store has lost log objects"
                    .formatted(state.getVersion(), request.getMinimumVersion()));
          }
          return readPage(request, query, state.toVersion())
              .thenCompose(page -> answerStatisticsLookup(request, state, page))
              .thenCompose(page -> addHeadFields(request, state, page));
        });
  }

  private CompletableFuture<ReadResponse> readVersion(
      ReadRequest request, Optional<PageQuery> query, long version) {
    return versions
        .runAt(
            version,
            target ->
                CompoundCommits.requireComplete(target.header(), follower.getState(), log)
                    .thenCompose(
                        unused ->
                            query.isEmpty()
                                ? completedFuture(null)
                                : alterations.checkFiles(target.header(), follower.getState()))
                    .thenCompose(unused -> readPage(request, query, target)))
        .thenCompose(
            page -> follower.runWithRecovery(state -> addHeadFields(request, state, page)));
  }

  private CompletableFuture<ReadResponse.Builder> readPage(
      ReadRequest request, Optional<PageQuery> query, TableVersion version) {
    TableHeader header = version.header();
    ReadResponse.Builder response =
        ReadResponse.newBuilder()
            .setVersion(header.getVersion())
            .setTimestampMs(header.getVersionTimestampMs())
            .setExists(header.hasDefinition())
            .setIncarnation(header.getIncarnation())
            .setDefinitionVersion(header.getDefinitionVersion())
            .setFileCount(header.getFileCount())
            .setFileDigest(header.getFileDigest())
            .setRowCount(header.getRowCount())
            .setDeletedRowCount(header.getDeletedRowCount())
            .setByteCount(header.getByteCount());
    MigrationSources.findSource(header)
        .map(
            source ->
                request.getIncludesStreamPositions()
                    ? source
                    : source.toBuilder().clearStreamPositions().build())
        .ifPresent(response::setSource);
    if (header.hasDefinition()
        && header.getDefinitionVersion() != request.getKnownDefinitionVersion()) {
      response.setDefinition(header.getDefinition());
    }
    if (request.getIncludesUndrop()) {
      response
          .setUndrop(TableVersion.describeUndrop(header))
          .setRestoredTable(TableVersion.describeRestoredTable(header));
    }
    return query.isEmpty() ? completedFuture(response) : query.get().addFiles(version, response);
  }

  private CompletableFuture<ReadResponse.Builder> answerStatisticsLookup(
      ReadRequest request, TableState head, ReadResponse.Builder response) {
    if (!request.hasStatisticsLookup()) {
      return completedFuture(response);
    }
    StatisticsLookup lookup = request.getStatisticsLookup();
    return new StatisticsResolver(follower, versions)
        .loadStatistics(
            FileList.fromBytes(lookup.getFiles()),
            PageQuery.selectStatistics(request, head.getHeader().getFormat()),
            lookup.getVersion())
        .thenApply(
            files ->
                response.setFiles(
                    FileList.of(files).limitByteCount(PageQuery.PAGE_BYTE_COUNT).toBytes()));
  }

  private CompletableFuture<ReadResponse> addHeadFields(
      ReadRequest request, TableState state, ReadResponse.Builder response) {
    TableFormat format = state.getHeader().getFormat();
    FormatRules.checkRead(request, format);
    response
        .setFormat(format.toBuilder().setVersion(TableFormats.getVersion(format)))
        .setEnforcesDefinitionVersion(true)
        .setBatchScope(BatchScopes.getScope(response.getIncarnation(), state.getHeader()))
        .setRetentionVersion(state.getHeader().getRetention().getVersion())
        .setLogSequence(state.getSequence())
        .setLogChecksum(state.position().checksum())
        .setCheckpointSequence(state.getHeader().getCheckpoint().getSequence());
    if (!request.hasPredicate()) {
      response.setCapabilities(TableFormats.CAPABILITIES);
    }
    if (state.getHeader().hasNaming()) {
      response.setNaming(state.getHeader().getNaming());
    }
    if (request.getIncludesIdentities()) {
      response
          .setPromotionId(state.getHeader().getPromotionId())
          .clearFormerIdentities()
          .addAllFormerIdentities(state.getHeader().getFormerIdentitiesList());
    }
    if (request.getIncludesLeases()) {
      response
          .clearLeases()
          .addAllLeases(
              state.getLeases().values().stream().sorted(LeaseIds.OPENING_ORDER).toList());
    }
    return BatchReader.addBatchFields(request, state, log, response)
        .thenCombine(
            findOldestVersion(state),
            (unused, oldestVersion) -> response.setOldestRetainedVersion(oldestVersion).build());
  }

  /** Skips the version that {@link CompoundCommits#requireComplete} refuses. */
  private CompletableFuture<Long> findOldestVersion(TableState state) {
    long retainedVersion = Math.max(1, state.getHeader().getRetention().getVersion());
    long incarnation = state.getHeader().getIncarnation();
    return retainedVersion > incarnation
        ? completedFuture(retainedVersion)
        : searchCreation(state).thenApply(hasRows -> hasRows ? incarnation + 1 : retainedVersion);
  }

  /**
   * Searches once for each incarnation. A damaged or unreadable old log object must not fail reads
   * of the head, so a failed search yields false, and no read waits for its retry.
   */
  private CompletableFuture<Boolean> searchCreation(TableState state) {
    long incarnation = state.getHeader().getIncarnation();
    CreationSearch search = creationSearch;
    if (search.incarnation() != incarnation || search.hasRows().isCompletedExceptionally()) {
      search =
          new CreationSearch(
              incarnation,
              Futures.recoverFailure(
                  CompoundCommits.isCreatedWithRows(incarnation, state, log),
                  CorruptLogException.class,
                  damage -> completedFuture(false)),
              /* isRetry= */ search.incarnation() == incarnation);
      creationSearch = search;
    }
    if (search.isRetry() && !search.hasRows().isDone()) {
      return completedFuture(false);
    }
    return Futures.recoverFailure(
        search.hasRows(), StorageException.class, failure -> completedFuture(false));
  }
}
