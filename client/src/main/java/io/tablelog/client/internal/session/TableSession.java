package io.tablelog.client.internal.session;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import io.tablelog.client.BatchId;
import io.tablelog.client.Committed;
import io.tablelog.client.DefinitionCheck;
import io.tablelog.client.ScanPlan;
import io.tablelog.client.Snapshot;
import io.tablelog.client.TableNotFoundException;
import io.tablelog.client.VersionUnavailableException;
import io.tablelog.client.internal.support.Failures;
import io.tablelog.client.internal.support.StorageCalls;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.expression.PredicateCodec;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.StatisticsSelection;
import io.tablelog.core.format.Entry;
import io.tablelog.core.index.ScanResult;
import io.tablelog.core.lease.LeaseTarget;
import io.tablelog.core.lease.RefusalException;
import io.tablelog.core.message.Accepted;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.CommitResponse;
import io.tablelog.core.message.FieldList;
import io.tablelog.core.message.FileAnnouncement;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.message.ReadResponse;
import io.tablelog.core.part.PartStore;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.TableDefinitionCodec;
import io.tablelog.core.service.RequestContext;
import io.tablelog.core.service.TableRequest;
import io.tablelog.core.service.TableService;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * What one table handle has seen: its incarnation, highest version and newest definition. All of
 * the handle's reads and entries pass through it. Thread-safe.
 */
public final class TableSession {
  /** The incarnation of a session that creates a table. Its batches outlive every incarnation. */
  public static final long NO_INCARNATION = 0;

  /** As a staleness bound, accepts any version from the request's minimum on. */
  private static final long UNBOUNDED_STALENESS_MS = Duration.ofDays(365).toMillis();

  record KnownDefinition(long version, TableDefinition definition) {}

  private record DescribedPage(PlanPage page, TableDefinition definition) {}

  private final String name;
  private final LeaseTarget target;
  private final TableService service;
  private final HeadReadGate headReads;
  private final StorageCalls storageCalls;
  private final PartStore parts;
  private final PlanCache plans;
  private final AtomicLong highestVersion;

  /** The highest version that any of the catalog's handles of this table has seen. */
  private final AtomicLong catalogVersion;

  private final AtomicReference<KnownDefinition> known;

  public TableSession(
      String name,
      LeaseTarget target,
      PartStore parts,
      PlanCache plans,
      AtomicLong catalogVersion,
      Duration requestTimeout,
      long version,
      long definitionVersion,
      TableDefinition definition) {
    this.target = target;
    this.name = name;
    this.service = target.service();
    this.headReads = new HeadReadGate(target.scheduler(), requestTimeout);
    this.storageCalls = new StorageCalls(target.scheduler(), requestTimeout);
    this.parts = parts;
    this.plans = plans;
    this.highestVersion = new AtomicLong(version);
    this.known = new AtomicReference<>(new KnownDefinition(definitionVersion, definition));
    this.catalogVersion = catalogVersion;
    catalogVersion.accumulateAndGet(version, Math::max);
  }

  /** Returns the name with which the handle was loaded. */
  public String getName() {
    return name;
  }

  /** Returns the {@code table} of the handle's requests. */
  public String getDirectory() {
    return target.table();
  }

  public String getLocation() {
    return CharMatcher.is('/').trimTrailingFrom(parts.getObjectStore().getLocation(""));
  }

  public long getIncarnation() {
    return target.incarnation();
  }

  public Scheduler getScheduler() {
    return target.scheduler();
  }

  public TableService getService() {
    return service;
  }

  public LeaseTarget getLeaseTarget() {
    return target;
  }

  public StorageCalls getStorageCalls() {
    return storageCalls;
  }

  public long getHighestVersion() {
    return highestVersion.get();
  }

  public PartStore getParts() {
    return parts;
  }

  public TableDefinition getDefinition() {
    return getKnownDefinition().definition();
  }

  public ReadRequest.Builder selectHead(Duration maxStaleness) {
    checkArgument(!maxStaleness.isNegative(), "maxStaleness=%s must not be negative", maxStaleness);
    long maxStalenessMs =
        Comparators.min(maxStaleness, Duration.ofMillis(UNBOUNDED_STALENESS_MS)).toMillis();
    return maxStalenessMs == 0
        ? ReadRequest.newBuilder()
        : ReadRequest.newBuilder()
            .setMaxStalenessMs(maxStalenessMs)
            .setMinimumVersion(catalogVersion.get());
  }

  /** Selects {@code version} or any later one, which a responder can usually give from memory. */
  public static ReadRequest.Builder selectAtLeast(long version) {
    return ReadRequest.newBuilder()
        .setMaxStalenessMs(UNBOUNDED_STALENESS_MS)
        .setMinimumVersion(version);
  }

  /** Limits the statistics of the files that {@code request} reads. */
  public static ReadRequest.Builder selectStatistics(
      ReadRequest.Builder request, StatisticsSelection statistics) {
    return statistics.includesAll()
        ? request
        : request.setStatistics(FieldList.newBuilder().addAllFieldIds(statistics.fieldIds()));
  }

  /** Selects the first page of a scan of {@code version}. */
  public static ReadRequest.Builder selectFiles(
      long version, BoundPredicate predicate, StatisticsSelection statistics) {
    return selectStatistics(ReadRequest.newBuilder(), statistics)
        .setVersion(version)
        .setPredicate(PredicateCodec.encodePredicate(predicate));
  }

  public CompletableFuture<ReadResponse> sendRead(ReadRequest.Builder request) {
    return readPage(request, RequestContext.NONE).thenApply(PlanPage::response);
  }

  public CompletableFuture<Snapshot> readSnapshot(ReadRequest.Builder request) {
    return readWithDefinition(request, RequestContext.NONE).thenApply(this::createSnapshot);
  }

  /** Returns the snapshot for a head that came with another response, and has its definition. */
  public Snapshot acceptHead(ReadResponse head) {
    checkIncarnation(head);
    TableDefinition definition = TableDefinitionCodec.decodeDefinition(head.getDefinition());
    recordVersion(head.getVersion());
    recordDefinition(head.getDefinitionVersion(), definition);
    return createSnapshot(head, definition);
  }

  /** Binds to the known definition, and again if the version that is read has another. */
  public CompletableFuture<ScanPlan> planScan(
      ReadRequest.Builder selection,
      Predicate predicate,
      StatisticsSelection statistics,
      RequestContext context) {
    ReadRequest.Builder request = selectStatistics(selection, statistics);
    BoundPredicate bound;
    try {
      bound = predicate.bindToSchema(getDefinition().getSchema());
    } catch (IllegalArgumentException possiblyOutdated) {
      return readSnapshot(request)
          .thenCompose(
              snapshot ->
                  planBound(request, predicate, snapshot.bindPredicate(predicate), context));
    }
    return planBound(request, predicate, bound, context);
  }

  public CompletableFuture<List<DataFile>> scanFiles(
      long version,
      BoundPredicate predicate,
      StatisticsSelection statistics,
      RequestContext context) {
    return readPage(selectFiles(version, predicate, statistics), context)
        .thenCompose(page -> collectPages(page, context));
  }

  public CompletableFuture<PlanPage> readPage(ReadRequest.Builder request, RequestContext context) {
    return readWithDefinition(request, context).thenApply(DescribedPage::page);
  }

  /** Fills in the table and the identity of the entry in {@code request}. */
  public CommitRequest labelRequest(
      CommitRequest.Builder request, BatchId batch, String operation) {
    request
        .getRecordBuilder()
        .getEntryBuilder()
        .setBatch(batch.toKey(getIncarnation()))
        .setSourceId(batch.sourceId())
        .setOperation(operation);
    return request.setTable(getDirectory()).build();
  }

  /**
   * Commits a request with a newly generated batch id. Fails with the public exceptions of a
   * commit.
   */
  public CompletableFuture<Committed> sendCommit(CommitRequest request) {
    return sendCommit(request, DefinitionCheck.NONE, announcement -> {}, entry -> true);
  }

  /** Like the other form, for a request that depends on the definition. */
  public CompletableFuture<Committed> sendCommit(CommitRequest request, DefinitionCheck check) {
    return sendCommit(request, check, announcement -> {}, entry -> false);
  }

  /**
   * Like the other form. The entry of a generated batch id is not read, so {@code isOwnEntry} tells
   * from its batch key whether a copy of this request logged it.
   */
  public CompletableFuture<Committed> sendCommit(
      CommitRequest request,
      DefinitionCheck check,
      Consumer<FileAnnouncement> announcementListener,
      java.util.function.Predicate<Entry> isOwnEntry) {
    DefinitionCondition condition =
        new DefinitionCondition(this, check, sent -> submitCommit(sent, announcementListener));
    long namedId = request.getRecord().getEntry().getRequestId();
    long requestId = namedId != 0 ? namedId : getScheduler().nextRandomLong();
    CommitRequest.Builder identified = request.toBuilder();
    identified.getRecordBuilder().getEntryBuilder().setRequestId(requestId);
    return Futures.callOperation(() -> condition.sendRequest(identified.build()))
        .thenApply(RefusalException::requireAccepted)
        .thenCompose(
            accepted ->
                headReads.acknowledgeCommit(
                    () ->
                        recordCommit(
                            request,
                            accepted,
                            isOwnEntry.or(entry -> entry.getRequestId() == requestId))))
        .exceptionally(
            failure -> {
              throw Failures.translateCommitFailure(failure);
            });
  }

  private CompletableFuture<CommitResponse> submitCommit(
      CommitRequest request, Consumer<FileAnnouncement> announcementListener) {
    return service
        .submitCommit(request)
        .thenApply(
            response -> {
              response.getAnnouncementsList().forEach(announcementListener);
              return response;
            });
  }

  private CompletableFuture<Committed> recordCommit(
      CommitRequest request, Accepted accepted, java.util.function.Predicate<Entry> isOwnEntry) {
    long version = accepted.getVersion();
    recordVersion(version);
    if (!accepted.getDuplicate()) {
      if (request.hasAlteration()) {
        // The alter entry directly precedes the data entry.
        recordDefinition(
            version - 1,
            TableDefinitionCodec.decodeDefinition(request.getAlteration().getDefinition()));
      }
      return completedFuture(new Committed(version, false));
    }
    Entry entry = request.getRecord().getEntry();
    CompletableFuture<Committed> duplicate =
        BatchHistory.confirmDuplicate(
                service,
                getDirectory(),
                BatchId.fromEntry(entry),
                entry.getOperation(),
                version,
                isOwnEntry)
            .exceptionally(
                failure -> {
                  throw Failures.translateConfirmationFailure(failure);
                });
    // The original may have set another definition. If the read fails, the next commit gets it.
    return request.hasAlteration()
        ? readSnapshot(selectAtLeast(version))
            .handle((head, failure) -> version)
            .thenCompose(unused -> duplicate)
        : duplicate;
  }

  /** Makes later head reads return at least the committed {@code version}. */
  public void recordVersion(long version) {
    highestVersion.accumulateAndGet(version, Math::max);
    catalogVersion.accumulateAndGet(version, Math::max);
  }

  public void recordDefinition(long version, TableDefinition definition) {
    known.updateAndGet(
        current ->
            current.version() < version ? new KnownDefinition(version, definition) : current);
  }

  KnownDefinition getKnownDefinition() {
    return requireNonNull(known.get());
  }

  private CompletableFuture<ScanPlan> planBound(
      ReadRequest.Builder request,
      Predicate predicate,
      BoundPredicate bound,
      RequestContext context) {
    return readWithDefinition(request.setPredicate(PredicateCodec.encodePredicate(bound)), context)
        .thenCompose(first -> completePlan(first, predicate, bound, 0, context));
  }

  /**
   * Reads the rest of the plan that starts with {@code first}. A plan of the head is repeated if
   * the handle has delivered a newer version by then.
   */
  private CompletableFuture<ScanPlan> completePlan(
      DescribedPage first,
      Predicate predicate,
      BoundPredicate sent,
      int repetitionNumber,
      RequestContext context) {
    Snapshot snapshot = createSnapshot(first);
    BoundPredicate bound = snapshot.bindPredicate(predicate);
    if (bound.equals(sent) && first.page().isLast()) {
      return completedFuture(new ScanPlan(snapshot, first.page().getFiles()));
    }
    ReadRequest.Builder request =
        first.page().request().toBuilder().setPredicate(PredicateCodec.encodePredicate(bound));
    CompletableFuture<PlanPage> page =
        bound.equals(sent)
            ? completedFuture(first.page())
            : readPage(request.clone().setVersion(snapshot.getVersion()), context);
    Supplier<CompletableFuture<ScanPlan>> repetition =
        () ->
            sendAttempt(
                    request.setMaxStalenessMs(UNBOUNDED_STALENESS_MS),
                    repetitionNumber + 1,
                    context)
                .thenCompose(
                    next -> completePlan(next, predicate, bound, repetitionNumber + 1, context));
    return page.thenCompose(start -> collectPages(start, context))
        .thenCompose(
            files ->
                isHeadRead(request) && highestVersion.get() > snapshot.getVersion()
                    ? headReads.repeatRead(repetitionNumber + 1, repetition)
                    : completedFuture(new ScanPlan(snapshot, files)));
  }

  private CompletableFuture<DescribedPage> readWithDefinition(
      ReadRequest.Builder builder, RequestContext context) {
    return isHeadRead(builder)
        ? headReads.startRead(() -> sendAttempt(builder, 0, context))
        : sendAttempt(builder, 0, context);
  }

  private static boolean isHeadRead(ReadRequest.Builder request) {
    return !request.hasVersion() && !request.hasTimestampMs();
  }

  /**
   * Repeats a head read after a concurrent call has delivered a newer version. Any later version is
   * fresher than the discarded answer, so the head need not be confirmed again. That answer is
   * cached, so the repetition of a plan receives only the difference.
   */
  private CompletableFuture<DescribedPage> repeatRead(
      ReadRequest request, int repetitionNumber, RequestContext context) {
    return headReads.repeatRead(
        repetitionNumber,
        () ->
            sendAttempt(
                request.toBuilder().setMaxStalenessMs(UNBOUNDED_STALENESS_MS),
                repetitionNumber,
                context));
  }

  private CompletableFuture<DescribedPage> sendAttempt(
      ReadRequest.Builder builder, int repetitionNumber, RequestContext context) {
    boolean selectsHead = isHeadRead(builder);
    KnownDefinition sent = getKnownDefinition();
    ReadRequest request =
        builder
            .setTable(getDirectory())
            .setKnownDefinitionVersion(sent.version())
            .setMinimumVersion(Math.max(builder.getMinimumVersion(), highestVersion.get()))
            .build();
    boolean isStarted = repetitionNumber > 0 || !request.getResumeToken().isEmpty();
    return Failures.callTranslated(
            () ->
                plans.readPage(
                    request,
                    read ->
                        service.sendRequest(
                            new TableRequest.SnapshotRead(read, isStarted), context)))
        .thenCompose(
            page -> {
              ReadResponse response = page.response();
              long version = response.getVersion();
              if (selectsHead) {
                checkState(
                    version >= request.getMinimumVersion(),
                    "Table %s answered with version=%s, below minimumVersion=%s",
                    getName(),
                    version,
                    request.getMinimumVersion());
              }
              catalogVersion.accumulateAndGet(version, Math::max);
              // Concurrent plans would invalidate each other forever if every page counted.
              boolean isDelivered =
                  page.isLast() || response.getDefinitionVersion() != sent.version();
              long deliveredVersion =
                  isDelivered
                      ? highestVersion.getAndAccumulate(version, Math::max)
                      : highestVersion.get();
              if (deliveredVersion > version && selectsHead) {
                return repeatRead(request, repetitionNumber + 1, context);
              }
              checkIncarnation(response);
              if (response.getDefinitionVersion() == sent.version()) {
                return completedFuture(new DescribedPage(page, sent.definition()));
              }
              TableDefinition definition =
                  TableDefinitionCodec.decodeDefinition(response.getDefinition());
              recordDefinition(response.getDefinitionVersion(), definition);
              return completedFuture(new DescribedPage(page, definition));
            });
  }

  private void checkIncarnation(ReadResponse response) {
    if (response.getVersion() < getIncarnation()) {
      throw new VersionUnavailableException(
          "Table %s was created in version %d, after version %d"
              .formatted(getName(), getIncarnation(), response.getVersion()));
    }
    if (!response.getExists() || response.getIncarnation() != getIncarnation()) {
      throw createDroppedException();
    }
  }

  public TableNotFoundException createDroppedException() {
    return new TableNotFoundException(
        "Table %s was dropped after this handle was loaded".formatted(getName()));
  }

  private Snapshot createSnapshot(DescribedPage described) {
    return createSnapshot(described.page().response(), described.definition());
  }

  private Snapshot createSnapshot(ReadResponse description, TableDefinition definition) {
    return new Snapshot(this, description, definition, StatisticsSelection.NONE, predicate -> {});
  }

  private CompletableFuture<List<DataFile>> collectPages(PlanPage first, RequestContext context) {
    if (first.isLast()) {
      return completedFuture(first.getFiles());
    }
    List<PlanPage> pages = new ArrayList<>(List.of(first));
    return Futures.repeatStep(
            () -> {
              PlanPage previous = pages.get(pages.size() - 1);
              CompletableFuture<PlanPage> next = readPage(previous.selectNextPage(), context);
              var unused = previous.getFiles();
              return next.thenApply(
                  page -> {
                    pages.add(page);
                    return !page.isLast();
                  });
            })
        .thenApply(
            unused -> {
              ScanResult files = ScanResult.concatPages(Lists.transform(pages, PlanPage::getFiles));
              plans.putPlan(first, files);
              return files;
            });
  }
}
