package io.tablelog.core.engine;

import io.tablelog.core.checkpoint.StateLoader;
import io.tablelog.core.commit.CommitLoop;
import io.tablelog.core.commit.HistoryChecker;
import io.tablelog.core.format.Baseline;
import io.tablelog.core.format.BatchRecord;
import io.tablelog.core.format.CheckpointReference;
import io.tablelog.core.format.LeaseHolder;
import io.tablelog.core.format.LogRecord;
import io.tablelog.core.head.HeadProbe;
import io.tablelog.core.head.LogFollower;
import io.tablelog.core.head.VersionResolver;
import io.tablelog.core.lock.LockDescription;
import io.tablelog.core.lock.LockQueue;
import io.tablelog.core.log.LogReader;
import io.tablelog.core.log.LogWriter;
import io.tablelog.core.message.ChangesRequest;
import io.tablelog.core.message.ChangesResponse;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.CommitResponse;
import io.tablelog.core.message.ConflictResponse;
import io.tablelog.core.message.LockRequest;
import io.tablelog.core.message.LockResponse;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.message.ReadResponse;
import io.tablelog.core.message.Refusal;
import io.tablelog.core.part.DamagedPartException;
import io.tablelog.core.part.PartStore;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.service.RequestContext;
import io.tablelog.core.service.ServiceException;
import io.tablelog.core.service.ServiceException.Code;
import io.tablelog.core.service.TableBackend;
import io.tablelog.core.service.TableService;
import io.tablelog.core.state.TableState;
import io.tablelog.core.state.TableVersion;
import io.tablelog.core.verify.Verification;
import io.tablelog.storage.ObjectStore;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Serves one table. It holds nothing that the store lacks, so any number of engines may serve the
 * same table, and one may be discarded at any time. Thread-safe. Futures fail with {@link
 * ServiceException}.
 */
public final class TableEngine implements TableBackend {
  private static final long MIN_IDLE_CHECKPOINT_BYTE_COUNT = 1 << 20;

  /** After this time without a log object, a checkpoint competes with no committer. */
  private static final Duration MIN_IDLE_CHECKPOINT_AGE = Duration.ofMinutes(1);

  private record Operation(CompletableFuture<Void> ended, long startNanos, boolean isRead) {}

  private final String name;
  private final EngineResources resources;
  private final ObjectStore store;
  private final Scheduler scheduler;
  private final PartStore parts;
  private final LogReader log;
  private final LogWriter writer;
  private final StateLoader loader;
  private final LogFollower follower;
  private final HeadProbe probe;
  private final VersionResolver versions;
  private final HistoryChecker history;

  private final StoreCheckQueue storeChecks;
  private final CommitLoop commitLoop;
  private final Checkpointer checkpointer;
  private final SnapshotReader reader;
  private final String serverAddress;
  private final boolean server;
  private final Set<Operation> pendingOperations = ConcurrentHashMap.newKeySet();
  private final AtomicLong reportedByteCount = new AtomicLong();
  private final AtomicBoolean hasStartedIdleCheckpoint = new AtomicBoolean();
  private final CompletableFuture<Void> shutdownFailure = new CompletableFuture<>();
  private volatile long lastUseNanos;
  private volatile boolean hasOpenedLease;

  TableEngine(
      String name, ObjectStore store, BooleanSupplier isStoreThrottled, EngineResources resources) {
    this.name = name;
    this.store = store;
    this.resources = resources;
    EngineSettings settings = resources.settings();
    scheduler = resources.scheduler();
    parts = new PartStore(store, resources.partCache(), resources.cacheScope(), scheduler);
    log = new LogReader(resources.cacheScope() + name, store, resources.logCache());
    writer = new LogWriter(store, log, resources.storeProbe(), scheduler);
    loader = new StateLoader(log, parts);
    follower = new LogFollower(store, log, loader);
    probe =
        new HeadProbe(
            follower,
            scheduler,
            (isRetry, load) ->
                resources
                    .stateMemory()
                    .limitLoad(
                        resources.cacheScope(),
                        isRetry,
                        () -> loadUntilShutdown(load).thenRun(this::reportGrowth)));
    versions =
        new VersionResolver(
            follower,
            probe,
            log,
            loader,
            resources.stateMemory().getOldStates(),
            scheduler.getScanExecutor());
    history = new HistoryChecker(follower, probe, versions, log, parts);
    reader = new SnapshotReader(follower, probe, versions, log, parts);
    checkpointer =
        new Checkpointer(follower, log, loader, parts, resources, this::commitCheckpointRecord);
    storeChecks = new StoreCheckQueue(store, scheduler);
    commitLoop =
        new CommitLoop(
            store,
            follower,
            probe,
            log,
            writer,
            history,
            scheduler,
            settings.serverAddress(),
            new LockQueue(
                name,
                scheduler,
                /* logsAllLocks= */ settings.serverAddress().isEmpty(),
                settings.lockListener()),
            isStoreThrottled,
            this::handleCreation);
    serverAddress = settings.serverAddress();
    server = !serverAddress.isEmpty();

    lastUseNanos = scheduler.getNanoTime();
  }

  @Override
  public CompletableFuture<CommitResponse> submitCommit(
      CommitRequest request, RequestContext context) {
    if (!request.hasStoreCheck()) {
      return decideCommit(request, context);
    }
    long instanceId = resources.instanceId().get();
    return storeChecks
        .checkCommit(request, context, instanceId)
        .thenCompose(
            undecided ->
                undecided
                    .map(CompletableFuture::completedFuture)
                    .orElseGet(
                        () -> decideCommit(request.toBuilder().clearStoreCheck().build(), context)))
        .thenApply(
            response -> {
              if (response.hasRedirectAddress()) {
                storeChecks.recordRedirect(response.getRedirectAddress());
              }
              return response.toBuilder().setServerInstanceId(instanceId).build();
            });
  }

  private void handleCreation() {
    storeChecks.recordCreation(follower.getState().position());
    checkpointer.handleCreation();
  }

  private CompletableFuture<CommitResponse> decideCommit(
      CommitRequest request, RequestContext context) {
    return serveRequest(() -> enqueueCommit(request, context).thenCompose(this::confirmDuplicate))
        .thenApply(
            response ->
                response.toBuilder()
                    .setEnforcesDefinitionVersion(request.hasRequiredDefinitionVersion())
                    .build())
        .thenCompose(
            response ->
                response.hasRefusal()
                    ? serveHold(request, describeRefusal(response.getRefusal()), context)
                        .thenApply(refusal -> response.toBuilder().setRefusal(refusal).build())
                    : addHeadToGrant(request, response));
  }

  /** Describes the locks that this engine has in memory. */
  public CompletableFuture<List<LockDescription>> describeLocks() {
    return commitLoop.describeLocks();
  }

  @Override
  public CompletableFuture<ConflictResponse> checkConflicts(
      CommitRequest request, RequestContext context) {
    return serveRequest(() -> history.findEarlyConflict(request))
        .thenApply(
            refusal ->
                refusal
                    .map(
                        found ->
                            ConflictResponse.newBuilder()
                                .setRefusal(describeRefusal(found))
                                .build())
                    .orElse(ConflictResponse.getDefaultInstance()));
  }

  @Override
  public CompletableFuture<ReadResponse> readSnapshot(ReadRequest request, RequestContext context) {
    return serveRead(
        context,
        execution ->
            reader
                .readSnapshot(request, execution)
                .whenComplete((response, failure) -> repairCheckpoint()));
  }

  @Override
  public CompletableFuture<ChangesResponse> readChanges(
      ChangesRequest request, RequestContext context) {
    return serveRead(
        context,
        execution ->
            reader
                .reachVersion(
                    request.getThroughVersion(),
                    request.getConfirmsHead() ? Duration.ZERO : ChronoUnit.FOREVER.getDuration())
                .thenComposeAsync(state -> ChangePage.readPage(request, state, log), execution));
  }

  /** Returns a state that includes every log object created before this call. */
  public CompletableFuture<TableState> confirmHead() {
    return serveRequest(probe::confirmHead);
  }

  /** Like {@link #confirmHead}, but does not keep an idle table in memory. */
  public CompletableFuture<TableState> refreshHead() {
    return trackOperation(/* isRead= */ false, probe::confirmHead);
  }

  /**
   * Runs {@code operation} on the confirmed head, which counts as memory in use until it ends. The
   * failures of {@code operation} are not translated.
   */
  public <T> CompletableFuture<T> runAtHead(Function<TableState, CompletableFuture<T>> operation) {
    return retainState(/* isRead= */ false, () -> confirmHead().thenCompose(operation));
  }

  /**
   * Catches up with the log, and does ahead of time what would delay this engine's first commit:
   * the check of the store, and a search of the batch runs, which caches their indexes.
   */
  public CompletableFuture<Void> prepareTakeover() {
    return confirmHead()
        .thenCompose(
            state -> {
              List<BatchRecord> newest = state.tail().listBatchesAfter(state.getSequence() - 1);
              return newest.isEmpty()
                  ? CompletableFuture.completedFuture(null)
                  : CompletableFuture.allOf(
                      writer.verifyStore(),
                      state.base().batches().lookUpBatch(newest.get(0).getKey()));
            });
  }

  /** Returns the newest state in memory, without I/O, or empty if the table is not loaded. */
  public Optional<TableState> findState() {
    return Optional.ofNullable(follower.findState());
  }

  /** Runs {@code operation} on a retained version, and again if it meets a damaged checkpoint. */
  public <T> CompletableFuture<T> runAtVersion(
      long version, Function<TableVersion, CompletableFuture<T>> operation) {
    return serveRequest(
        () ->
            reader
                .reachVersion(version, ChronoUnit.FOREVER.getDuration())
                .thenCompose(state -> versions.runAt(version, operation)));
  }

  /** Runs {@code operation} as {@link VersionResolver#runAtSequence} does, with its failures. */
  public <T> CompletableFuture<T> runAtSequence(
      long sequence, Function<TableState, CompletableFuture<T>> operation) {
    return versions.runAtSequence(sequence, operation);
  }

  /**
   * Makes an engine that has not loaded its table start from {@code rebuilt}, which no log object
   * names, instead of {@code checkpoint}. Loading checks it against the log's digests.
   */
  public void useRebuiltBaseline(Baseline rebuilt, CheckpointReference checkpoint) {
    log.recordBaseline(rebuilt);
    loader.markDamaged(
        checkpoint,
        new DamagedPartException(checkpoint.getManifest().getKey(), "a repair replaces it"));
  }

  /** Loads the whole file index into the cache. */
  public CompletableFuture<Void> loadIndex() {
    return serveRequest(
        () ->
            probe
                .openLog()
                .thenCompose(unused -> follower.runWithRecovery(state -> state.files().loadAll())));
  }

  /** Writes a checkpoint of the head. Yields false if another writer published one first. */
  public CompletableFuture<Boolean> writeCheckpoint() {
    return serveRequest(checkpointer::writeAndPublish);
  }

  /**
   * Like {@link #writeCheckpoint}, but the checkpoint keeps nothing of removed files, and its
   * records are sent to {@code committer}.
   */
  public CompletableFuture<Boolean> compactCheckpoint(TableService committer) {
    Function<LogRecord, CompletableFuture<CommitResponse>> commitAndFollow =
        record ->
            committer
                .submitCommit(createCheckpointRequest(record))
                .thenCompose(response -> probe.confirmHead().thenApply(head -> response));
    return serveRequest(
        new Checkpointer(follower, log, loader, parts, resources, commitAndFollow)
            ::compactAndPublish);
  }

  /** Returns a future that completes when the running checkpoint, if any, has ended. */
  public CompletableFuture<Void> awaitCheckpoint() {
    return checkpointer.awaitIdle();
  }

  /**
   * Reads the whole log and file index from the store, bypassing the caches, and lists all data
   * files.
   */
  public CompletableFuture<Verification> verifyTable(ImportedFiles importedFiles) {
    return serveRequest(() -> TableVerifier.verifyTable(name, store, scheduler, importedFiles));
  }

  public String getName() {
    return name;
  }

  /** Returns the store at the table's root, which retries and hedges. */
  public ObjectStore getStore() {
    return store;
  }

  public PartStore getParts() {
    return parts;
  }

  public LogReader getLog() {
    return log;
  }

  /** Fails the first load, stops committing for other processes, and waits for the checkpoint. */
  CompletableFuture<Void> shutDown() {
    commitLoop.closeInbox();
    // The caller holds the pool's lock, under which the callbacks of requests must not run.
    scheduler.execute(
        () ->
            shutdownFailure.completeExceptionally(
                new ServiceException(
                    Code.SERVER_UNAVAILABLE,
                    "The catalog or server was closed before it loaded table " + name)));
    return awaitCheckpoint();
  }

  /**
   * The store may outlive this engine and never respond, and other pools need the load's permit.
   */
  private CompletableFuture<Void> loadUntilShutdown(Supplier<CompletableFuture<Void>> load) {
    return shutdownFailure.isDone()
        ? shutdownFailure
        : load.get().runAfterEither(shutdownFailure, () -> {});
  }

  List<CompletableFuture<?>> listPendingOperations() {
    return pendingOperations.stream().<CompletableFuture<?>>map(Operation::ended).toList();
  }

  /** Returns whether a checkpoint runs, or an operation other than a read is {@code minAge} old. */
  boolean hasBacklog(Duration minAge) {
    long cutoffNanos = scheduler.getNanoTime() - minAge.toNanos();
    return !awaitCheckpoint().isDone()
        || pendingOperations.stream()
            .anyMatch(
                operation -> !operation.isRead() && operation.startNanos() - cutoffNanos <= 0);
  }

  long getLastUseNanos() {
    return lastUseNanos;
  }

  /** Returns the approximate heap that the log tails of the head and of recent versions take. */
  long estimateStateBytes() {
    return follower.getRecentVersions().estimateHeapBytes();
  }

  /** Forgets the versions before the head, and returns the approximate bytes that this frees. */
  long releaseRecentVersions() {
    long byteCount = estimateStateBytes();
    findState()
        .ifPresent(head -> follower.getRecentVersions().removeThrough(head.getVersion() - 1));
    return byteCount - estimateStateBytes();
  }

  /**
   * Tries once to write a checkpoint, if this is a server and the table has a long tail but no
   * recent commit. The future never fails.
   */
  CompletableFuture<Void> checkpointIdleTail() {
    long cutoffMs = scheduler.getWallTime().minus(MIN_IDLE_CHECKPOINT_AGE).toEpochMilli();
    TableState head = follower.getState();
    if (server
        && head.tail().getByteCount() >= MIN_IDLE_CHECKPOINT_BYTE_COUNT
        && head.position().timestampMs() <= cutoffMs
        && !hasStartedIdleCheckpoint.getAndSet(true)) {
      var unused = checkpointer.writeAndPublish();
    }
    return awaitCheckpoint();
  }

  boolean isIdleFor(Duration timeout) {
    return pendingOperations.isEmpty()
        && !commitLoop.isPollingInbox()
        && awaitCheckpoint().isDone()
        && scheduler.getNanoTime() - lastUseNanos >= timeout.toNanos();
  }

  /** A batch usually follows the first lease, so its lookup starts while the lease is written. */
  private CompletableFuture<CommitResponse> enqueueCommit(
      CommitRequest request, RequestContext context) {
    CompletableFuture<CommitResponse> response = commitLoop.submitCommit(request, context);
    TableState state = follower.findState();
    if (!hasOpenedLease && !server && state != null && request.getRecord().hasOpenLease()) {
      hasOpenedLease = true;
      scheduler.getBackgroundExecutor().execute(state.base().batches()::prefetchIndexes);
    }
    return response;
  }

  /** A duplicate needs neither a probe nor a write, either of which would check the stored head. */
  private CompletableFuture<CommitResponse> confirmDuplicate(CommitResponse response) {
    return response.getAccepted().getDuplicate()
        ? follower.checkStoredHead().thenApply(unused -> response)
        : CompletableFuture.completedFuture(response);
  }

  /** Saves a holder the round trips that would advance its read version. */
  private CompletableFuture<CommitResponse> addHeadToGrant(
      CommitRequest request, CommitResponse response) {
    if (request.getLock().getAction() != LockRequest.Action.EXCLUDE
        || request.getLock().getReadVersion() == 0
        || response.getLock().getState() != LockResponse.State.EXCLUSIVE) {
      return CompletableFuture.completedFuture(response);
    }
    return reader
        .describeKnownHead()
        .thenCompose(
            head -> {
              ChangesRequest range =
                  ChangesRequest.newBuilder()
                      .setAfterVersion(request.getLock().getReadVersion())
                      .setThroughVersion(head.getVersion())
                      .build();
              LockResponse.Builder lock = response.getLock().toBuilder().setHead(head);
              return ChangePage.readPage(range, follower.getState(), log)
                  .thenApply(
                      changes -> response.toBuilder().setLock(lock.setChanges(changes)).build());
            })
        // The grant stands, and the holder can still ask for the changes.
        .exceptionally(failure -> response);
  }

  private CompletableFuture<Refusal> serveHold(
      CommitRequest request, Refusal refusal, RequestContext context) {
    return HoldRequests.needsLock(request, refusal)
        ? serveRequest(
                () -> commitLoop.submitCommit(HoldRequests.createLockRequest(request), context))
            .thenApply(response -> HoldRequests.addGrant(refusal, response))
            .exceptionally(failure -> refusal)
        : CompletableFuture.completedFuture(refusal);
  }

  private Refusal describeRefusal(Refusal refusal) {
    return RefusalText.appendPartitions(refusal, follower.getState().getHeader());
  }

  private CompletableFuture<CommitResponse> commitCheckpointRecord(LogRecord record) {
    return commitLoop.submitCommit(createCheckpointRequest(record), RequestContext.NONE);
  }

  private CommitRequest createCheckpointRequest(LogRecord record) {
    return CommitRequest.newBuilder()
        .setTable(name)
        .setRecord(record)
        .setLeaseHolder(
            LeaseHolder.newBuilder().setKind(LeaseHolder.Kind.CHECKPOINT).setHost(serverAddress))
        .build();
  }

  /**
   * A server that only reads may be the one that finds damage, while the committer's cache hides
   * it.
   */
  private void repairCheckpoint() {
    TableState state = follower.findState();
    if (server && state != null && loader.isDamaged(state.getHeader().getCheckpoint())) {
      checkpointer.startIfDue();
    }
  }

  private <T> CompletableFuture<T> serveRead(
      RequestContext context, Function<ReadExecution<T>, CompletableFuture<T>> read) {
    lastUseNanos = scheduler.getNanoTime();
    return trackOperation(
        /* isRead= */ true, () -> ReadExecution.runRead(name, context, resources, read));
  }

  private <T> CompletableFuture<T> serveRequest(Supplier<CompletableFuture<T>> operation) {
    lastUseNanos = scheduler.getNanoTime();
    return trackOperation(/* isRead= */ false, operation);
  }

  private <T> CompletableFuture<T> trackOperation(
      boolean isRead, Supplier<CompletableFuture<T>> operation) {
    return retainState(isRead, operation)
        .exceptionally(
            failure -> {
              throw ServiceException.translateFailure(Futures.unwrapFailure(failure));
            });
  }

  private <T> CompletableFuture<T> retainState(
      boolean isRead, Supplier<CompletableFuture<T>> operation) {
    Operation pending = new Operation(new CompletableFuture<>(), scheduler.getNanoTime(), isRead);
    pendingOperations.add(pending);
    return Futures.callOperation(operation)
        .whenComplete(
            (result, failure) -> {
              pendingOperations.remove(pending);
              reportGrowth();
              pending.ended().complete(null);
            });
  }

  private void reportGrowth() {
    long byteCount = estimateStateBytes();
    resources.stateMemory().recordGrowth(byteCount - reportedByteCount.getAndSet(byteCount));
  }
}
