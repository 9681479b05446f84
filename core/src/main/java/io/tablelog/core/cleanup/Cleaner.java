package io.tablelog.core.cleanup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.core.engine.TableEngine;
import io.tablelog.core.format.Lease;
import io.tablelog.core.format.LogRecord;
import io.tablelog.core.format.Retention;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.service.TableService;
import io.tablelog.core.state.TableState;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * One cleanup pass over one table. It commits each decision before it deletes anything, and keeps
 * its progress in the log, so passes may run concurrently, pause or be killed at any point.
 */
public final class Cleaner {
  private final CleanupContext context;
  private final TableEngine engine;

  private Cleaner(CleanupContext context) {
    this.context = context;
    this.engine = context.engine();
  }

  /**
   * Runs a pass. If a lease has timed out, the pass lasts at least for the lease grace. A pass that
   * finds nothing to do writes nothing. The future fails, without further deletions, if storage is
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
    ObjectDeleter deleter = new ObjectDeleter(engine.getStore(), options.dryRun());
    Cleaner cleaner =
        new Cleaner(new CleanupContext(engine, committer, tableName, scheduler, options, deleter));
    return engine
        .confirmHead()
        .thenCompose(
            state ->
                state.getVersion() == 0
                    ? completedFuture(deleter.createResult(0, 0))
                    : cleaner.cleanTable(state));
  }

  private CompletableFuture<CleanupResult> cleanTable(TableState state) {
    // Rejects a retention that is too short before any lease is marked.
    var unused = context.options().resolveRetention(state.getHeader().getDefinition());
    StoreClock clock = new StoreClock(context, state.getSequence());
    CompletableFuture<List<Lease>> expiry =
        new LeaseExpiry(context, clock).expireLeases(state.getLeases().values());
    CompletableFuture<Retention> retention;
    if (context.options().dryRun()) {
      retention = expiry.thenCompose(expired -> collectGarbage(state, clock, expired));
    } else {
      // The garbage that is ready does not wait for the lease grace.
      retention =
          collectGarbage(state, clock, List.of())
              .thenCombine(expiry, (first, expired) -> first)
              .thenCompose(
                  first ->
                      expiry.join().isEmpty() ? completedFuture(first) : collectGarbageAtHead());
    }
    return retention.thenApply(
        retained -> context.deleter().createResult(retained.getVersion(), expiry.join().size()));
  }

  private CompletableFuture<Retention> collectGarbageAtHead() {
    return engine
        .confirmHead()
        .thenCompose(
            state ->
                collectGarbage(state, new StoreClock(context, state.getSequence()), List.of()));
  }

  private CompletableFuture<Retention> collectGarbage(
      TableState state, StoreClock clock, List<Lease> assumedClosedLeases) {
    Duration period = context.options().resolveRetention(state.getHeader().getDefinition());
    List<Lease> openLeases =
        state.getLeases().values().stream()
            .filter(lease -> !assumedClosedLeases.contains(lease))
            .toList();
    Retention current = state.getHeader().getRetention();
    return new RetentionPolicy(engine.getLog(), clock, period)
        .findRetention(state, openLeases)
        .thenCompose(
            decision ->
                decision.isEmpty() || context.options().dryRun()
                    ? completedFuture(
                        new CleanupSnapshot(state, decision.orElse(current), assumedClosedLeases))
                    : commitRetention(decision.get()))
        .thenCompose(
            snapshot ->
                deleteGarbage(snapshot, !snapshot.retention().equals(current))
                    .thenApply(unused -> snapshot.retention()));
  }

  /**
   * Whether or not the decision is accepted, deletions follow the retention of a head that is read
   * afterwards. That head also has every restore that the decision did not exclude.
   */
  private CompletableFuture<CleanupSnapshot> commitRetention(Retention decision) {
    return context
        .commitRecord(LogRecord.newBuilder().setRetain(decision))
        .thenCompose(accepted -> CleanupSnapshot.readHead(engine));
  }

  /** The two sweeps keep separate progress, so slow listings do not delay the deletion of files. */
  private CompletableFuture<Void> deleteGarbage(CleanupSnapshot snapshot, boolean hasAdvanced) {
    FullSweep fullSweep = new FullSweep(context, snapshot);
    return new ClosedLeaseSweep(context, snapshot)
        .sweepLeases()
        .runAfterBoth(
            new ExpiredVersionSweep(context, snapshot, fullSweep).sweepVersions(), () -> {})
        .thenCompose(
            unused -> {
              if (context.options().fullSweep()) {
                return fullSweep.sweepAll();
              }
              return hasAdvanced ? fullSweep.sweepIfDue() : completedFuture(null);
            });
  }
}
