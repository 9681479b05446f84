package io.tablelog.iceberg.export;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.service.RequestContext;
import io.tablelog.core.service.ServiceException;
import io.tablelog.core.state.TableState;
import io.tablelog.iceberg.export.ServedExport.LargeCommit;
import io.tablelog.iceberg.metadata.ExportFiles;
import io.tablelog.iceberg.metadata.LoadResponse;
import io.tablelog.iceberg.metadata.MetadataEncoder;
import io.tablelog.iceberg.metadata.SnapshotHistory;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Answers the loads of one table in one Iceberg format. Thread-safe. */
public final class TableExporter {
  /** Loads wait this long for the export of a large commit, and then get the version before it. */
  private static final Duration LARGE_COMMIT_TIMEOUT = Duration.ofSeconds(2);

  /**
   * Loads wait again for a commit of this age, so that a failing export does not stay unnoticed.
   */
  private static final Duration MAX_LAG = Duration.ofMinutes(5);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final int MAX_CACHED_VERSION_COUNT = 64;

  private record LeasedVersion(long leaseId, long generation, long version) {}

  private final ExportedTable table;
  private final Scheduler scheduler;
  private final HeadExporter heads;
  private final ExportPublisher publisher;
  private final AsyncCache<LeasedVersion, LoadResponse> responsesByVersion;

  /** {@code isShared} requires a table of format version 2. */
  public TableExporter(ExportedTable table, boolean isShared) {
    this.table = table;
    this.scheduler = table.resources().scheduler();
    ExportRegistry registry = isShared ? new SharedRegistry(table) : new LocalRegistry(table);
    this.heads = new HeadExporter(table, registry);
    this.publisher = new ExportPublisher(table, registry);
    this.responsesByVersion =
        Caffeine.newBuilder()
            .executor(table.resources().threads().versions())
            .maximumSize(MAX_CACHED_VERSION_COUNT)
            .buildAsync();
  }

  /** Starts to bring the base export to the head, if that is due. */
  public void publishIfDue(TableState head) {
    publisher.publishIfDue(head);
  }

  /** Returns the table as of {@code head} or later, unless a large commit is being exported. */
  public CompletableFuture<LoadResponse> loadHead(TableState head, RequestContext context) {
    // A purge may expire the base export's version while this load builds on it.
    return Futures.recoverFailure(
            awaitExport(head, head.getVersion(), context),
            ServiceException.class,
            failure ->
                failure.getCode() == ServiceException.Code.VERSION_UNAVAILABLE
                    ? retryAtHead(head.getVersion(), context)
                    : CompletableFuture.failedFuture(failure))
        .thenCompose(ServedExport::response);
  }

  /** Returns a table whose only snapshot is {@code version}, of the incarnation in {@code head}. */
  public CompletableFuture<LoadResponse> loadVersion(
      TableState head, long version, RequestContext context) {
    return awaitExport(head, 0, context)
        .thenCompose(
            served ->
                responsesByVersion.get(
                    new LeasedVersion(served.lease().id(), served.generation(), version),
                    key -> exportVersion(served, version)));
  }

  private CompletableFuture<ServedExport> awaitExport(
      TableState head, long minimumVersion, RequestContext context) {
    context.checkCancellation();
    table.checkState(head);
    publisher.publishIfDue(head);
    return heads
        .exportHead(head)
        .thenCompose(
            served ->
                findDelay(served, minimumVersion)
                    .map(delay -> delay.thenCompose(unused -> retryAtHead(minimumVersion, context)))
                    .orElseGet(() -> completedFuture(served.orElseThrow())));
  }

  /**
   * Returns what a load must wait for before it tries again, or empty if it gets {@code served}.
   */
  private Optional<CompletableFuture<Void>> findDelay(
      Optional<ServedExport> served, long minimumVersion) {
    if (served.isPresent() && served.get().export().getVersion() >= minimumVersion) {
      return Optional.empty();
    }
    LargeCommit commit = served.flatMap(ServedExport::largeCommit).orElse(null);
    if (commit == null || commit.commitTime().plus(MAX_LAG).isBefore(scheduler.getWallTime())) {
      return Optional.of(publisher.publishNow());
    }
    return table.hasElapsed(commit.detectedNanos(), LARGE_COMMIT_TIMEOUT)
        ? Optional.empty()
        : Optional.of(scheduler.completeAfter(POLL_INTERVAL));
  }

  private CompletableFuture<ServedExport> retryAtHead(long minimumVersion, RequestContext context) {
    return table
        .getEngine()
        .confirmHead()
        .thenCompose(head -> awaitExport(head, minimumVersion, context));
  }

  private LoadResponse exportVersion(ServedExport served, long version) {
    ExportFiles output = served.lease().createVersionOutput(version);
    Export export =
        new ExportBuilder(table, version, SnapshotHistory.EMPTY, output)
            .mergeChanges(served.export());
    LoadResponse response =
        new MetadataEncoder(export.layout(), table.readHeader(version), export.history())
            .writeReadOnlyTable(output);
    CompletableFuture.allOf(served.response(), output.awaitWrites()).join();
    return response;
  }
}
