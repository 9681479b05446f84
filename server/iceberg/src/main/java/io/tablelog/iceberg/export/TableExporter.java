package io.tablelog.iceberg.export;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.tablelog.core.engine.TableEngine;
import io.tablelog.core.format.TableHeader;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.service.RequestContext;
import io.tablelog.core.service.ServiceException;
import io.tablelog.core.state.BatchScopes;
import io.tablelog.core.state.TableState;
import io.tablelog.iceberg.metadata.ExportFiles;
import io.tablelog.iceberg.metadata.LoadResponse;
import io.tablelog.iceberg.metadata.MetadataEncoder;
import io.tablelog.iceberg.metadata.SnapshotHistory;
import io.tablelog.storage.ObjectNotFoundException;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Answers the loads of one table in one Iceberg format. Thread-safe. */
public final class TableExporter {

  private static final int MAX_CACHED_VERSION_COUNT = 64;

  private static final int MAX_ATTEMPT_COUNT = 5;

  private record Load(long minimumVersion, Duration maxStaleness, RequestContext context) {}

  private record LeasedVersion(long leaseId, long generation, long version) {}

  private final ExportedTable table;
  private final boolean isShared;
  private final Scheduler scheduler;
  private final HeadExporter heads;
  private final ExportPublisher publisher;
  private final AsyncCache<LeasedVersion, LoadResponse> responsesByVersion;

  /** {@code isShared} requires a table of format version 2. */
  public TableExporter(ExportedTable table, boolean isShared) {
    this.table = table;
    this.isShared = isShared;
    this.scheduler = table.resources().scheduler();
    ExportRegistry registry = isShared ? new SharedRegistry(table) : new LocalRegistry(table);
    ExportPacer pacer = new ExportPacer(table::getNanoTime);
    this.heads = new HeadExporter(table, registry, pacer);
    this.publisher = new ExportPublisher(table, registry, pacer);
    this.responsesByVersion =
        Caffeine.newBuilder()
            .executor(table.resources().threads().versions())
            .maximumSize(MAX_CACHED_VERSION_COUNT)
            .buildAsync();
    table.getEngine().findState().ifPresent(table::prefetchUnpublishedEntries);
  }

  /** Starts to bring the base export to the newest version that was loaded, if that is due. */
  public void publishIfDue() {
    ServedExport served = heads.findNewest().orElse(null);
    if (served != null && publisher.mayLack(served)) {
      table
          .resources()
          .pool()
          .findEngine(table.name())
          .flatMap(TableEngine::findState)
          .ifPresent(head -> publisher.publishIfDue(head, served));
    }
  }

  /**
   * Returns the table as of {@code head} or later.
   *
   * @param maxStaleness for this long after a large commit, the result may be the version before it
   */
  public CompletableFuture<LoadResponse> loadHead(
      TableState head, Duration maxStaleness, RequestContext context) {
    // Without a shared export, another server may already have returned the large commit.
    Load load = new Load(head.getVersion(), isShared ? maxStaleness : Duration.ZERO, context);
    return retryAfterExpiry(head, state -> awaitExport(state, load), Long.MAX_VALUE, 1)
        .thenCompose(ServedExport::response);
  }

  /** Returns a table whose only snapshot is {@code version}, of the table in {@code head}. */
  public CompletableFuture<LoadResponse> loadVersion(
      TableState head, long version, RequestContext context) {
    return retryAfterExpiry(
        head,
        state ->
            awaitExport(state, new Load(0, Duration.ZERO, context))
                .thenCompose(
                    served ->
                        responsesByVersion.get(
                            new LeasedVersion(served.lease().id(), served.generation(), version),
                            key -> exportVersion(served, version))),
        version,
        1);
  }

  /**
   * A purge may expire a version that {@code attempt} builds on, while {@code version} is retained.
   * It also deletes the objects of that version. A first attempt may share the export of an earlier
   * head, so it is repeated even if no version has expired since {@code head}.
   */
  private <T> CompletableFuture<T> retryAfterExpiry(
      TableState head,
      Function<TableState, CompletableFuture<T>> attempt,
      long version,
      int attemptNumber) {
    return Futures.recoverFailure(
        attempt.apply(head),
        RuntimeException.class,
        failure -> {
          boolean isExpired =
              failure instanceof ServiceException refusal
                  && refusal.getCode() == ServiceException.Code.VERSION_UNAVAILABLE;
          if (!isExpired && !(failure instanceof ObjectNotFoundException)) {
            return CompletableFuture.failedFuture(failure);
          }
          return table
              .getEngine()
              .confirmHead()
              .thenCompose(
                  nextHead -> {
                    if (!isExpired
                        && attemptNumber > 1
                        && nextHead.getHeader().getRetention().getVersion()
                            == head.getHeader().getRetention().getVersion()) {
                      throw failure;
                    }
                    checkRetry(nextHead.getHeader(), version, attemptNumber);
                    return retryAfterExpiry(nextHead, attempt, version, attemptNumber + 1);
                  });
        });
  }

  private static void checkRetry(TableHeader head, long version, int attemptCount) {
    long oldestVersion =
        Math.max(
            BatchScopes.getScope(head).getFirstIncarnation(), head.getRetention().getVersion());
    if (version < oldestVersion) {
      throw new ServiceException(
          ServiceException.Code.VERSION_UNAVAILABLE,
          "version=%d is not available; it expired during the load".formatted(version));
    }
    if (attemptCount == MAX_ATTEMPT_COUNT) {
      throw new ServiceException(
          ServiceException.Code.OVERLOADED,
          "Older versions expired during each of %d export attempts; load the table again"
              .formatted(attemptCount));
    }
  }

  private CompletableFuture<ServedExport> awaitExport(TableState head, Load load) {
    load.context().checkCancellation();
    table.checkState(head);
    return heads
        .exportHead(head)
        .thenCompose(
            served -> {
              if (served.isEmpty() || !isRecentEnough(served.get(), head, load)) {
                return publisher.publishNow().thenCompose(unused -> retryAtHead(load));
              }
              publisher.publishIfDue(head, served.get());
              return completedFuture(served.get());
            });
  }

  /** Staleness ends with a publication in either Iceberg format, which a load may have returned. */
  private boolean isRecentEnough(ServedExport served, TableState head, Load load) {
    Instant cutoff = scheduler.getWallTime().minus(load.maxStaleness());
    return served.export().getVersion() >= load.minimumVersion()
        || (!load.maxStaleness().isZero()
            && head.getHeader().getExportsList().stream()
                .allMatch(published -> published.getVersion() <= served.export().getVersion())
            && served.largeCommitTime().filter(cutoff::isBefore).isPresent());
  }

  private CompletableFuture<ServedExport> retryAtHead(Load load) {
    return table.getEngine().confirmHead().thenCompose(head -> awaitExport(head, load));
  }

  private LoadResponse exportVersion(ServedExport served, long version) {
    ExportFiles output = table.createOutput(served.lease().getVersionKeyPrefix(version));
    TableHeader header = table.readHeader(version);
    ExportBuilder builder = new ExportBuilder(table, version, SnapshotHistory.EMPTY, output);
    // A replacement gives the field ids other meanings.
    boolean isReplaced =
        header.getIncarnation() != table.readHeader(served.export().getVersion()).getIncarnation();
    Export export = isReplaced ? builder.exportAll() : builder.mergeChanges(served.export());
    LoadResponse response =
        new MetadataEncoder(export.layout(), header, export.history()).writeReadOnlyTable(output);
    CompletableFuture.allOf(served.response(), output.awaitWrites()).join();
    return response;
  }
}
