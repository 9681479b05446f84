package io.tablelog.core.engine;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Comparators;
import io.tablelog.core.checkpoint.CheckpointWriter;
import io.tablelog.core.checkpoint.StateLoader;
import io.tablelog.core.file.Upload;
import io.tablelog.core.format.CloseLease;
import io.tablelog.core.format.Lease;
import io.tablelog.core.format.LeaseHolder;
import io.tablelog.core.format.LeasePurpose;
import io.tablelog.core.format.LogRecord;
import io.tablelog.core.format.OpenLease;
import io.tablelog.core.format.PublishCheckpoint;
import io.tablelog.core.format.RenewLease;
import io.tablelog.core.head.LogFollower;
import io.tablelog.core.log.LogHint;
import io.tablelog.core.log.LogPacks;
import io.tablelog.core.log.LogReader;
import io.tablelog.core.message.CommitResponse;
import io.tablelog.core.part.PartStore;
import io.tablelog.core.part.PartWriter;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.state.LeaseHolders;
import io.tablelog.core.state.LeaseIds;
import io.tablelog.core.state.Purposes;
import io.tablelog.core.state.TableState;
import io.tablelog.storage.ObjectStore;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides when a table needs a checkpoint, and writes it beside the commit loop. Thread-safe. */
final class Checkpointer {
  private static final Logger LOGGER = LoggerFactory.getLogger(Checkpointer.class);

  private static final Duration DELAY_AFTER_FAILURE = Duration.ofSeconds(5);
  private static final Duration REPAIR_RENEWAL_INTERVAL = Duration.ofSeconds(2);

  /** Keeps checkpoint bytes under ten times the log bytes when a large table has small commits. */
  private static final int MAXIMUM_MANIFEST_BYTES_PER_TAIL_BYTE = 6;

  private static final Duration COMPACTING_PRIORITY_PERIOD =
      REPAIR_RENEWAL_INTERVAL.multipliedBy(5);

  private enum Mode {
    /** Written only if it is still due once its lease is open. */
    AUTOMATIC,
    REQUESTED,
    /** Rewrites the file index, so that it keeps nothing of removed files. */
    COMPACTING
  }

  private final LogFollower follower;
  private final LogReader log;
  private final StateLoader loader;
  private final PartStore parts;
  private final EngineSettings settings;
  private final StateMemory memory;
  private final String cacheScope;
  private final Scheduler scheduler;
  private final Function<LogRecord, CompletableFuture<CommitResponse>> committer;

  /** The running or last attempt. It never fails. */
  private CompletableFuture<Void> attempt = completedFuture(null);

  /** Never fails: a stale hint only makes a new process probe more keys. */
  private CompletableFuture<Void> hintUpdate = completedFuture(null);

  private long nextAttemptNanos;

  Checkpointer(
      LogFollower follower,
      LogReader log,
      StateLoader loader,
      PartStore parts,
      EngineResources resources,
      Function<LogRecord, CompletableFuture<CommitResponse>> committer) {
    this.follower = follower;
    this.log = log;
    this.loader = loader;
    this.parts = parts;
    this.settings = resources.settings();
    this.memory = resources.stateMemory();
    this.cacheScope = resources.cacheScope();
    this.scheduler = parts.getScheduler();
    this.committer = committer;
    this.nextAttemptNanos = scheduler.getNanoTime();
  }

  /** Runs after this process has created a log object. */
  synchronized void handleCreation() {
    long sequence = follower.getState().getSequence();
    if (sequence % LogHint.INTERVAL == 0 && hintUpdate.isDone()) {
      hintUpdate =
          completedFuture(parts.getObjectStore())
              .thenComposeAsync(store -> writePackAndHint(store, sequence), scheduler)
              .exceptionally(failure -> null);
    }
    startIfDue();
  }

  /** Starts a checkpoint if the tail is long or the current checkpoint is damaged. */
  synchronized void startIfDue() {
    TableState state = follower.getState();
    if (attempt.isDone()
        && scheduler.getNanoTime() - nextAttemptNanos >= 0
        && isDue(state)
        && findEarliestWriter(state).isEmpty()) {
      var unused = startCheckpoint(Mode.AUTOMATIC);
    }
  }

  /** Writes a checkpoint of the head. Yields false if another writer published one first. */
  synchronized CompletableFuture<Boolean> writeAndPublish() {
    return startCheckpoint(Mode.REQUESTED);
  }

  /** Like {@link #writeAndPublish}, but the checkpoint keeps nothing of removed files. */
  synchronized CompletableFuture<Boolean> compactAndPublish() {
    return startCheckpoint(Mode.COMPACTING);
  }

  /** Returns a future that completes when the running checkpoint and hint update have ended. */
  synchronized CompletableFuture<Void> awaitIdle() {
    return CompletableFuture.allOf(attempt, hintUpdate);
  }

  /** The pack is written first, because a reader of the hint expects it. */
  private CompletableFuture<Void> writePackAndHint(ObjectStore store, long sequence) {
    return LogPacks.writePack(store, log, sequence)
        .exceptionally(failure -> null)
        .thenCompose(unused -> LogHint.writeHint(store, sequence));
  }

  private CompletableFuture<Boolean> startCheckpoint(Mode mode) {
    CompletableFuture<Boolean> published =
        attempt
            .thenComposeAsync(unused -> openLease(mode), scheduler)
            .thenCompose(leaseId -> writeUnderLease(leaseId, mode));
    attempt =
        published.handle(
            (result, failure) -> {
              if (failure != null) {
                recordFailure(Futures.unwrapFailure(failure));
              }
              return null;
            });
    return published;
  }

  private synchronized void recordFailure(Throwable failure) {
    nextAttemptNanos = scheduler.getNanoTime() + DELAY_AFTER_FAILURE.toNanos();
    LOGGER.warn(
        "A checkpoint of {} failed: {}",
        parts.getObjectStore().getLocation(""),
        failure.toString());
  }

  private boolean isDue(TableState state) {
    if (!state.hasCurrentBase()) {
      return loader.isDamaged(state.getHeader().getCheckpoint());
    }
    boolean coversManifest =
        MAXIMUM_MANIFEST_BYTES_PER_TAIL_BYTE * state.tail().getByteCount()
            >= state.base().reference().getManifest().getByteCount();
    return (coversManifest
            && state.getSequence() - state.base().getSequence() >= settings.checkpointObjectCount())
        || state.tail().getByteCount() >= settings.checkpointByteCount();
  }

  /** Returns whether another process seems to be writing a checkpoint under an older lease. */
  private boolean hasEarlierWriter(TableState state, long leaseId) {
    Lease ownLease = state.getLeases().get(leaseId);
    return ownLease == null
        || findEarliestWriter(state)
            .filter(lease -> LeaseIds.OPENING_ORDER.compare(lease, ownLease) < 0)
            .isPresent();
  }

  private Optional<Lease> findEarliestWriter(TableState state) {
    return state.getLeases().values().stream()
        .filter(
            lease ->
                state.getSequence() - lease.getRenewedSequence() < settings.checkpointObjectCount()
                    || isCompacting(lease, state))
        .filter(lease -> LeaseHolders.getHolder(lease).getKind() == LeaseHolder.Kind.CHECKPOINT)
        .min(LeaseIds.OPENING_ORDER);
  }

  /** On a fast log, incremental checkpoints would otherwise always publish first. */
  private static boolean isCompacting(Lease lease, TableState state) {
    return Purposes.getPurpose(lease) == LeasePurpose.COMPACTING_CHECKPOINT
        && Math.abs(state.position().timestampMs() - lease.getRenewedTimestampMs())
            < COMPACTING_PRIORITY_PERIOD.toMillis();
  }

  private CompletableFuture<Long> openLease(Mode mode) {
    OpenLease.Builder lease =
        OpenLease.newBuilder()
            .setOwner(LeaseHolders.CHECKPOINT_OWNER)
            .setTimeoutMs(settings.checkpointLeaseTimeout().toMillis());
    if (mode == Mode.COMPACTING) {
      lease
          .setOwner(Purposes.COMPACTING_CHECKPOINT_OWNER)
          .setPurpose(LeasePurpose.COMPACTING_CHECKPOINT);
    }
    return committer
        .apply(LogRecord.newBuilder().setOpenLease(lease).build())
        .thenApply(response -> response.getAccepted().getLeaseId());
  }

  private CompletableFuture<Boolean> writeUnderLease(long leaseId, Mode mode) {
    AtomicLong uploadNumber = new AtomicLong();
    CompletableFuture<Boolean> published =
        follower
            .rebaseOnCheckpoint()
            .thenCompose(
                unused ->
                    mode == Mode.AUTOMATIC
                            && (!isDue(follower.getState())
                                || hasEarlierWriter(follower.getState(), leaseId))
                        ? completedFuture(false)
                        : follower
                            // A repeated attempt takes a new upload, so that cleanup finds the
                            // first one's parts.
                            .runWithRecovery(
                                state ->
                                    writeParts(
                                        state,
                                        new Upload(leaseId, uploadNumber.incrementAndGet()),
                                        mode))
                            .thenCompose(
                                written ->
                                    written
                                        .map(this::publishCheckpoint)
                                        .orElse(completedFuture(false))));
    renewUntilDone(leaseId, mode, published);
    return published
        .handle((result, failure) -> Boolean.TRUE.equals(result))
        .thenCompose(
            closed -> closed ? published : releaseLease(leaseId).thenCompose(unused -> published));
  }

  /** Yields empty if another writer has published a checkpoint that is not loaded yet. */
  private CompletableFuture<Optional<PublishCheckpoint>> writeParts(
      TableState state, Upload upload, Mode mode) {
    if (!state.hasCurrentBase() && !loader.isDamaged(state.getHeader().getCheckpoint())) {
      return completedFuture(Optional.empty());
    }
    // The new checkpoint would inherit a damaged part without reading it.
    CompletableFuture<Void> verified =
        mode == Mode.REQUESTED && state.hasCurrentBase()
            ? state.base().verifyParts()
            : completedFuture(null);
    return verified
        .thenCompose(
            unused ->
                memory.limitCheckpoint(
                    cacheScope,
                    state.tail().getByteCount(),
                    () ->
                        CheckpointWriter.writeCheckpoint(
                            state, new PartWriter(parts, upload), mode == Mode.COMPACTING)))
        .thenApply(Optional::of);
  }

  private CompletableFuture<Boolean> publishCheckpoint(PublishCheckpoint publication) {
    return committer
        .apply(LogRecord.newBuilder().setPublishCheckpoint(publication).build())
        .thenCompose(
            response ->
                response.hasAccepted()
                    ? LogHint.writeHint(parts.getObjectStore(), follower.getState().getSequence())
                        .thenCombine(follower.rebaseOnCheckpoint(), (written, rebased) -> true)
                    : completedFuture(false));
  }

  private CompletableFuture<CommitResponse> releaseLease(long leaseId) {
    return committer.apply(
        LogRecord.newBuilder().setCloseLease(CloseLease.newBuilder().setLeaseId(leaseId)).build());
  }

  /**
   * A repair rewrites every part. Frequent renewals make other processes wait for it: one whose
   * cache hides the damage would otherwise always publish first.
   */
  private Duration chooseRenewalInterval(Mode mode) {
    Duration interval = settings.checkpointLeaseTimeout().dividedBy(4);
    TableState state = follower.getState();
    boolean isRepair =
        loader.isDamaged(state.getHeader().getCheckpoint())
            && !loader.isDamaged(state.base().reference());
    return isRepair || mode == Mode.COMPACTING
        ? Comparators.min(interval, REPAIR_RENEWAL_INTERVAL)
        : interval;
  }

  private void renewUntilDone(long leaseId, Mode mode, CompletableFuture<Boolean> work) {
    LogRecord renewal =
        LogRecord.newBuilder().setRenewLease(RenewLease.newBuilder().setLeaseId(leaseId)).build();
    Scheduler.Cancellable timer =
        scheduler.scheduleTask(
            chooseRenewalInterval(mode),
            () -> {
              var unused = committer.apply(renewal);
              renewUntilDone(leaseId, mode, work);
            });
    Futures.observeOutcome(work, result -> timer.cancelTask(), failure -> timer.cancelTask());
  }
}
