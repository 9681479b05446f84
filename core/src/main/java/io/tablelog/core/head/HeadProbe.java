package io.tablelog.core.head;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.primitives.Longs;
import io.tablelog.core.log.LogHint;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.state.TableState;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Confirms the head with storage probes that concurrent callers share. A probe serves the callers
 * that arrived before it was sent. Probes overlap, so a caller does not wait for an earlier one to
 * end, and a later one hedges a slow one. Thread-safe.
 */
public final class HeadProbe {
  /** Decides when a table that is not in memory may load. */
  public interface FirstLoadLimiter {
    /** Runs {@code load}. {@code isRetry} is true if an earlier load of the table has failed. */
    CompletableFuture<Void> limitLoad(boolean isRetry, Supplier<CompletableFuture<Void>> load);
  }

  private static final Duration MINIMUM_PROBE_SPACING = Duration.ofMillis(10);

  /** On a saturated server, more frequent probes would only slow each other down. */
  private static final int PROBES_PER_ROUND_TRIP = 4;

  private static final int MAXIMUM_IN_FLIGHT_COUNT = 12;

  /** A state unconfirmed for longer may be far behind, and one probe at a time catches up. */
  private static final Duration FOLLOWING_PERIOD = Duration.ofSeconds(2);

  /** The store is trusted to keep a new object this long. A lifecycle rule takes a day or more. */
  private static final Duration MINIMUM_OBJECT_LIFETIME = Duration.ofMinutes(1);

  /** A busy log grows so far in this time that the hint and packs are worth their round trips. */
  private static final Duration LONG_BACKLOG_PERIOD = Duration.ofSeconds(4);

  private static final Duration CHANGING_PERIOD = Duration.ofMillis(500);
  private static final Duration TYPICAL_OBJECT_INTERVAL = Duration.ofMillis(60);
  private static final int MAXIMUM_WINDOW_SIZE = 32;

  private final LogFollower follower;
  private final Scheduler scheduler;
  private final FirstLoadLimiter loadLimiter;
  private final AtomicBoolean hasStartedLoad = new AtomicBoolean();

  /** The futures of the callers that each probe in flight serves, by the probe's number. */
  private final TreeMap<Long, CompletableFuture<Void>> served = new TreeMap<>();

  private @Nullable CompletableFuture<Void> waiting;
  private long probeCount;
  private int inFlightCount;
  private boolean timerRunning;
  private long lastProbeNanos;
  private long spacingNanos = MINIMUM_PROBE_SPACING.toNanos();
  private boolean everConfirmed;
  private long confirmedNanos;
  private long lastFoundSequence;
  private long lastFoundNanos;
  private long lastChangeNanos;

  /** The objects that have followed each other closely, up to {@link #lastChangeNanos}. */
  private long recentObjectCount;

  /** A low estimate of the time between those objects, which is longer on an overloaded store. */
  private long objectIntervalNanos = TYPICAL_OBJECT_INTERVAL.toNanos();

  public HeadProbe(LogFollower follower, Scheduler scheduler) {
    this(follower, scheduler, (isRetry, load) -> load.get());
  }

  /** Creates a probe that runs the first load of the table through {@code loadLimiter}. */
  public HeadProbe(LogFollower follower, Scheduler scheduler, FirstLoadLimiter loadLimiter) {
    this.loadLimiter = loadLimiter;
    this.follower = follower;
    this.scheduler = scheduler;
  }

  /** Returns the known state, loading the table if necessary. */
  public CompletableFuture<TableState> openLog() {
    TableState state = follower.findState();
    if (state != null) {
      return completedFuture(state);
    }
    CompletableFuture<Void> loading;
    synchronized (this) {
      loading = served.isEmpty() ? null : served.firstEntry().getValue();
    }
    return loading == null ? confirmHead() : loading.thenApply(unused -> follower.getState());
  }

  /** Returns a state that includes every object created before this call. */
  public CompletableFuture<TableState> confirmHead() {
    return confirmHead(scheduler);
  }

  /** Like {@link #confirmHead()}, but the future completes on {@code executor}. */
  public CompletableFuture<TableState> confirmHead(Executor executor) {
    CompletableFuture<Void> confirmed;
    synchronized (this) {
      if (waiting == null) {
        waiting = new CompletableFuture<>();
      }
      confirmed = waiting;
    }
    startProbeIfDue();
    return confirmed.thenApplyAsync(unused -> follower.getState(), executor);
  }

  /** Returns a state that includes every object created over {@code maxStaleness} ago. */
  public CompletableFuture<TableState> confirmWithin(Duration maxStaleness) {
    boolean refreshes;
    boolean fresh;
    synchronized (this) {
      fresh = isConfirmedWithin(maxStaleness);
      refreshes = inFlightCount == 0 && !isConfirmedWithin(maxStaleness.dividedBy(3));
    }
    if (!fresh) {
      return confirmHead();
    }
    if (refreshes) {
      // Refreshing early keeps steady readers from ever waiting.
      var unused = confirmHead();
    }
    return completedFuture(follower.getState());
  }

  /** Returns whether the state was the head less than {@code period} ago. */
  public synchronized boolean isConfirmedWithin(Duration period) {
    return everConfirmed
        && Duration.ofNanos(scheduler.getNanoTime() - confirmedNanos).compareTo(period) < 0;
  }

  /** Returns whether the state's successor may have been written and then lost. */
  public boolean mayMissGap() {
    return !isConfirmedWithin(MINIMUM_OBJECT_LIFETIME) || follower.isBehindListing();
  }

  /** Records that the state includes every object created before {@code startNanos}. */
  public synchronized void recordConfirmation(long startNanos) {
    if (!everConfirmed || startNanos - confirmedNanos > 0) {
      everConfirmed = true;
      confirmedNanos = startNanos;
    }
  }

  private void startProbeIfDue() {
    long probeNumber;
    long startNanos;
    int windowSize;
    synchronized (this) {
      boolean following = isConfirmedWithin(FOLLOWING_PERIOD);
      if (waiting == null || inFlightCount >= (following ? MAXIMUM_IN_FLIGHT_COUNT : 1)) {
        return;
      }
      startNanos = scheduler.getNanoTime();
      long delayNanos = lastProbeNanos + spacingNanos - startNanos;
      if (inFlightCount > 0 && delayNanos > 0) {
        startTimer(Duration.ofNanos(delayNanos));
        return;
      }
      probeNumber = ++probeCount;
      served.put(probeNumber, waiting);
      waiting = null;
      inFlightCount++;
      lastProbeNanos = startNanos;
      windowSize = chooseWindowSize(startNanos);
    }
    Futures.observeOutcome(
        Futures.callOperation(() -> sendCheckedProbe(windowSize)),
        unused -> finishProbe(probeNumber, startNanos, null),
        failure -> finishProbe(probeNumber, startNanos, failure));
  }

  /**
   * The check of the known head overlaps the probe, and is repeated on the new head if it fails.
   */
  private CompletableFuture<Void> sendCheckedProbe(int windowSize) {
    if (follower.findState() == null) {
      return sendProbe(windowSize).thenCompose(unused -> follower.checkStoredHead());
    }
    CompletableFuture<Void> check = follower.checkStoredHead();
    return sendProbe(windowSize)
        .thenCompose(unused -> check.exceptionallyCompose(failure -> follower.checkStoredHead()));
  }

  private CompletableFuture<Void> sendProbe(int windowSize) {
    if (follower.findState() == null) {
      // An unavailable prefix or a slow listing must not delay the loads of other tables, so the
      // hint is read before the limiter, and the listing ends after it.
      CompletableFuture<Long> hint = LogHint.readHint(follower.getStore());
      return hint.thenCompose(
              unused ->
                  loadLimiter.limitLoad(
                      hasStartedLoad.getAndSet(true), () -> follower.catchUpBeyondGaps(hint)))
          .thenCompose(unused -> follower.awaitListing())
          .thenCompose(unused -> follower.catchUpWithListing())
          .thenCompose(unused -> hint.thenCompose(follower::checkTruncation));
    }
    if (mayMissGap()) {
      return follower
          .catchUpWithListing()
          .thenCompose(
              unused -> {
                CompletableFuture<Long> hint = LogHint.readHint(follower.getStore());
                return follower
                    .catchUpBeyondGaps(hint)
                    .thenCompose(caughtUp -> hint.thenCompose(follower::checkTruncation));
              });
    }
    return windowSize < MAXIMUM_WINDOW_SIZE || isConfirmedWithin(LONG_BACKLOG_PERIOD)
        ? follower.catchUp(windowSize)
        : follower.catchUpFromHint();
  }

  /**
   * On a table that is being written, the next object often exists, so probe past it at once. A
   * short series of objects predicts no long one, or every quiet table would get wide probes.
   */
  private int chooseWindowSize(long nowNanos) {
    if (!isChanging()) {
      return 1;
    }
    long expectedObjectCount =
        Math.min(recentObjectCount, (nowNanos - confirmedNanos) / objectIntervalNanos);
    return (int) Longs.constrainToRange(expectedObjectCount + 1, 2, MAXIMUM_WINDOW_SIZE);
  }

  private boolean isChanging() {
    return recentObjectCount > 0 && confirmedNanos - lastChangeNanos <= CHANGING_PERIOD.toNanos();
  }

  private void startTimer(Duration delay) {
    if (!timerRunning) {
      timerRunning = true;
      scheduler.scheduleTask(
          delay,
          () -> {
            synchronized (this) {
              timerRunning = false;
            }
            startProbeIfDue();
          });
    }
  }

  private void finishProbe(long probeNumber, long startNanos, @Nullable Throwable failure) {
    List<CompletableFuture<Void>> answered;
    synchronized (this) {
      inFlightCount--;
      if (failure == null) {
        recordHead(startNanos);
      }
      // A success also serves the callers of earlier probes.
      Map<Long, CompletableFuture<Void>> callers =
          served.subMap(failure == null ? 0 : probeNumber, probeNumber + 1);
      answered = List.copyOf(callers.values());
      callers.clear();
      if (failure == null && !answered.isEmpty()) {
        recordRoundTrip(scheduler.getNanoTime() - startNanos);
      }
    }
    for (CompletableFuture<Void> future : answered) {
      if (failure == null) {
        future.complete(null);
      } else {
        future.completeExceptionally(failure);
      }
    }
    startProbeIfDue();
  }

  /** The cap keeps one slow probe from delaying the next callers. */
  private void recordRoundTrip(long nanos) {
    spacingNanos =
        Longs.constrainToRange(
            nanos / PROBES_PER_ROUND_TRIP, MINIMUM_PROBE_SPACING.toNanos(), 2 * spacingNanos);
  }

  private void recordHead(long startNanos) {
    long sequence = follower.getState().getSequence();
    // A few objects after a long pause indicate a slow table, which a wide window would only cost.
    long objectCount = sequence - lastFoundSequence;
    if (everConfirmed
        && objectCount > 0
        && (startNanos - lastFoundNanos) / objectCount <= CHANGING_PERIOD.toNanos()) {
      recentObjectCount = objectCount + (isChanging() ? recentObjectCount : 0);
      lastChangeNanos = startNanos;
      objectIntervalNanos =
          Math.max(
              TYPICAL_OBJECT_INTERVAL.toNanos(), (startNanos - lastFoundNanos) / (objectCount + 1));
    }
    lastFoundSequence = sequence;
    lastFoundNanos = startNanos;
    recordConfirmation(startNanos);
  }
}
