package io.tablelog.core.cleanup;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.core.engine.TableEngine;
import io.tablelog.core.format.Lease;
import io.tablelog.core.format.LogRecord;
import io.tablelog.core.format.Retention;
import io.tablelog.core.part.DamagedPartException;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.service.TableService;
import io.tablelog.core.state.TableState;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;

/**
 * One cleanup pass over one table. It commits each decision before it deletes anything, and keeps
 * its progress in the log, so passes may run concurrently, pause or be killed at any point.
 */
public final class Cleaner {
  private static final Duration VERSION_SWEEP_INTERVAL = Duration.ofSeconds(5);
  private static final int MAX_ATTEMPT_COUNT = 3;

  /** A finished sweep of versions, and the full sweep of the same snapshot. */
  private record VersionSweep(Retention retention, FullSweep fullSweep) {}

  private final CleanupContext context;
  private final TableEngine engine;
  private final Retention initialRetention;
  private boolean hasSweptFully;

  private Cleaner(CleanupContext context, Retention initialRetention) {
    this.initialRetention = initialRetention;
    this.context = context;
    this.engine = context.engine();
  }

  /**
   * Runs a pass. If it expires a lease, the pass lasts at least for the lease grace. A pass that
   * finds nothing to do writes nothing. The future fails, and starts no further step, if storage is
   * unavailable, if required metadata is unreadable, or with {@link ClockSkewException}.
   *
   * @param engine reads the table
   * @param committer commits the decisions; it must not answer with a redirect
   */
  public static CompletableFuture<CleanupResult> runPass(
      TableEngine engine,
      TableService committer,
      String tableName,
      Scheduler scheduler,
      CleanupOptions options) {
    return runPass(engine, committer, tableName, scheduler, options, StepLimits.DEFAULT);
  }

  /** Like the other form, but records its progress after steps of {@code stepLimits}. */
  public static CompletableFuture<CleanupResult> runPass(
      TableEngine engine,
      TableService committer,
      String tableName,
      Scheduler scheduler,
      CleanupOptions options,
      StepLimits stepLimits) {
    return runPass(
        engine, committer, tableName, scheduler, options, stepLimits, AdoptedFiles.INACCESSIBLE);
  }

  /** Like the other forms, for a table that may have adopted files. */
  public static CompletableFuture<CleanupResult> runPass(
      TableEngine engine,
      TableService committer,
      String tableName,
      Scheduler scheduler,
      CleanupOptions options,
      StepLimits stepLimits,
      AdoptedFiles adoptedFiles) {
    ObjectDeleter deleter = new ObjectDeleter(engine.getStore(), adoptedFiles, options.dryRun());
    CleanupContext context =
        new CleanupContext(engine, committer, tableName, scheduler, options, stepLimits, deleter);
    return attemptPass(context, 1);
  }

  /**
   * Reads the baseline, and replaces a damaged one from what {@code engine} can load. It expires no
   * version and no lease. Yields false if the baseline is still damaged.
   */
  public static CompletableFuture<Boolean> repairBaseline(
      TableEngine engine, TableService committer) {
    CleanupContext context =
        new CleanupContext(
            engine,
            committer,
            engine.getName(),
            engine.getParts().getScheduler(),
            CleanupOptions.DEFAULT,
            StepLimits.DEFAULT,
            new ObjectDeleter(engine.getStore(), AdoptedFiles.INACCESSIBLE, false));
    return BacklogReader.openReader(engine, context.options())
        .thenApply(
            reader -> new Eraser(context, reader.schedule(), CleanupSnapshot.of(reader.head())))
        .thenCompose(
            eraser ->
                eraser
                    .repairBaseline(/* readsParts= */ true)
                    .thenApply(unused -> !eraser.hasDamagedBaseline()));
  }

  /** A concurrent pass can redact a staged list after this one has read the entry that names it. */
  private static CompletableFuture<CleanupResult> attemptPass(
      CleanupContext context, int attemptCount) {
    TableEngine engine = context.engine();
    CompletableFuture<CleanupResult> result =
        engine
            .confirmHead()
            .thenCompose(
                state ->
                    state.getSequence() == 0
                        ? completedFuture(context.deleter().createResult(0))
                        : new Cleaner(context, state.getHeader().getRetention()).cleanTable(state));
    return Futures.recoverFailure(
        result,
        DamagedPartException.class,
        damage ->
            engine
                .confirmHead()
                .thenCompose(
                    head ->
                        head.getHeader().getErasure().hasBaseline()
                                && attemptCount < MAX_ATTEMPT_COUNT
                            ? attemptPass(context, attemptCount + 1)
                            : CompletableFuture.failedFuture(damage)));
  }

  /** Rejects a retention that is too short before any lease is marked. */
  private CompletableFuture<CleanupResult> cleanTable(TableState state) {
    return RetentionPolicy.loadPolicy(context, state)
        .thenCompose(
            policy ->
                ExportErasure.revokeExpiredExports(context, state, policy)
                    .thenCompose(head -> cleanTable(head, policy))
                    .exceptionallyCompose(failure -> repairAndFail(failure, policy)));
  }

  /** A sweep can need the baseline before the pass has checked it. The caller then tries again. */
  private CompletableFuture<CleanupResult> repairAndFail(
      Throwable failure, RetentionPolicy policy) {
    Optional<DamagedPartException> damage = BaselineRecovery.findDamage(failure);
    return damage.isEmpty() || context.options().dryRun()
        ? CompletableFuture.failedFuture(failure)
        : createEraser(policy)
            .repairBaseline(/* readsParts= */ true)
            .thenCompose(unused -> CompletableFuture.failedFuture(damage.get()));
  }

  private CompletableFuture<CleanupResult> cleanTable(TableState state, RetentionPolicy policy) {
    CompletableFuture<List<Lease>> expiry =
        new LeaseExpiry(context, policy.clock()).expireLeases(state.getLeases().values());
    CompletableFuture<Retention> retention;
    if (context.options().dryRun()) {
      retention =
          expiry
              .thenCompose(expired -> advanceRetention(state, policy, expired))
              .thenCompose(snapshot -> deleteGarbage(snapshot, expiry, policy));
    } else {
      // The garbage that is ready does not wait for the lease grace.
      retention =
          advanceRetention(state, policy, List.of())
              .thenCompose(snapshot -> deleteGarbage(snapshot, expiry, policy))
              .thenCombine(expiry, (first, expired) -> first)
              .thenCompose(
                  first ->
                      expiry.join().isEmpty()
                          ? completedFuture(first)
                          : advanceRetentionAtHead()
                              .thenCompose(snapshot -> deleteGarbage(snapshot, expiry, policy)));
    }
    return retention.thenCompose(
        retained -> {
          context.deleter().countExpiredLeases(expiry.join().size());
          return sweepLostCommits(policy)
              .thenCompose(
                  unused -> createEraser(policy).eraseValues(hasSweptFully, retained.getVersion()))
              .thenCompose(
                  isDone ->
                      isDone
                          ? completedFuture(context.deleter().createResult(retained.getVersion()))
                          : attemptPass(context, 1));
        });
  }

  private CompletableFuture<Void> sweepLostCommits(RetentionPolicy policy) {
    return hasSweptFully
        ? LostCommitSweep.sweepLostCommits(
            context, CleanupSnapshot.of(engine.findState().orElseThrow()), policy)
        : completedFuture(null);
  }

  private Eraser createEraser(RetentionPolicy policy) {
    CleanupSnapshot snapshot = CleanupSnapshot.of(engine.findState().orElseThrow());
    return new Eraser(context, policy.schedule(), snapshot);
  }

  private CompletableFuture<CleanupSnapshot> advanceRetentionAtHead() {
    return engine
        .confirmHead()
        .thenCompose(
            state ->
                RetentionPolicy.loadPolicy(context, state)
                    .thenCompose(policy -> advanceRetention(state, policy, List.of())));
  }

  private CompletableFuture<CleanupSnapshot> advanceRetention(
      TableState state, RetentionPolicy policy, List<Lease> assumedClosedLeases) {
    List<Lease> openLeases =
        state.getLeases().values().stream()
            .filter(lease -> !assumedClosedLeases.contains(lease))
            .toList();
    Retention current = state.getHeader().getRetention();
    return policy
        .findRetention(state, openLeases)
        .thenCompose(
            decision ->
                decision.isEmpty() || context.options().dryRun()
                    ? completedFuture(
                        new CleanupSnapshot(state, decision.orElse(current), assumedClosedLeases))
                    : commitRetention(decision.get(), policy));
  }

  /**
   * Whether or not the decision is accepted, deletions follow the retention of a head that is read
   * afterwards. That head also has every restore that the decision did not exclude.
   */
  private CompletableFuture<CleanupSnapshot> commitRetention(
      Retention decision, RetentionPolicy policy) {
    return context
        .commitRequest(
            policy.conditions().toBuilder().setRecord(LogRecord.newBuilder().setRetain(decision)))
        .thenCompose(accepted -> CleanupSnapshot.readHead(engine));
  }

  /**
   * Runs the two sweeps, which keep separate progress. While leases are being listed or {@code
   * expiry} waits, later sweeps of versions delete what expires meanwhile.
   */
  private CompletableFuture<Retention> deleteGarbage(
      CleanupSnapshot snapshot, CompletableFuture<?> expiry, RetentionPolicy policy) {
    CompletableFuture<Void> leaseSweep = new ClosedLeaseSweep(context, snapshot).sweepLeases();
    CompletableFuture<Void> leaseWork = CompletableFuture.allOf(leaseSweep, expiry);
    AtomicReference<VersionSweep> last = new AtomicReference<>();
    return sweepVersions(snapshot)
        .thenAccept(last::set)
        .thenCompose(unused -> Futures.repeatStep(() -> repeatVersionSweep(leaseWork, last)))
        .runAfterBoth(leaseSweep, () -> {})
        .thenCompose(unused -> new ExportSweep(context, snapshot).sweepExports())
        .thenCompose(unused -> new StagingSweep(context, snapshot, policy.schedule()).sweepLeases())
        .thenCompose(
            unused ->
                finishSweep(
                    requireNonNull(last.get()),
                    policy
                        .schedule()
                        .getFullSweepInterval(engine.getLog().getBaseline().hasManifest())));
  }

  /** Yields false without a sweep if {@code leaseWork} ends within the interval. */
  private CompletableFuture<Boolean> repeatVersionSweep(
      CompletableFuture<Void> leaseWork, AtomicReference<VersionSweep> last) {
    CompletableFuture<Boolean> isDue = leaseWork.handle((unused, failure) -> false);
    if (isDue.isDone() || context.options().dryRun()) {
      return completedFuture(false);
    }
    Scheduler.Cancellable timer =
        context.scheduler().scheduleTask(VERSION_SWEEP_INTERVAL, () -> isDue.complete(true));
    return isDue.thenCompose(
        due -> {
          timer.cancelTask();
          return due
              ? advanceRetentionAtHead()
                  .thenCompose(this::sweepVersions)
                  .thenAccept(last::set)
                  .thenApply(unused -> true)
              : completedFuture(false);
        });
  }

  private CompletableFuture<VersionSweep> sweepVersions(CleanupSnapshot snapshot) {
    FullSweep fullSweep = new FullSweep(context, snapshot);
    return new ExpiredVersionSweep(context, snapshot, fullSweep)
        .sweepVersions()
        .thenApply(unused -> new VersionSweep(snapshot.retention(), fullSweep));
  }

  private CompletableFuture<Retention> finishSweep(VersionSweep sweep, Duration fullSweepInterval) {
    CompletableFuture<Void> fullSweep = completedFuture(null);
    if (context.options().fullSweep()) {
      fullSweep = sweep.fullSweep().sweepAll();
    } else if (!sweep.retention().equals(initialRetention)) {
      fullSweep =
          sweep
              .fullSweep()
              .sweepIfDue(fullSweepInterval)
              .thenCompose(unused -> context.sweepInbox());
    } else if (engine.getLog().getBaseline().hasManifest()) {
      // A late upload, or an object that a sweep kept by chance, must leave an idle table too.
      fullSweep = sweep.fullSweep().sweepIfDue(fullSweepInterval);
    }
    return fullSweep
        .thenRun(() -> hasSweptFully |= sweep.fullSweep().hasSwept())
        .thenApply(unused -> sweep.retention());
  }
}
