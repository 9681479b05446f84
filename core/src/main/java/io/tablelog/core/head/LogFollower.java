package io.tablelog.core.head;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.core.batch.BatchRuns;
import io.tablelog.core.checkpoint.StateLoader;
import io.tablelog.core.format.CheckpointReference;
import io.tablelog.core.log.LogFile;
import io.tablelog.core.log.LogHint;
import io.tablelog.core.log.LogReader;
import io.tablelog.core.log.LogSearch;
import io.tablelog.core.log.ReplicaGuardException;
import io.tablelog.core.part.DamagedPartException;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.state.Checkpoint;
import io.tablelog.core.state.ControlState;
import io.tablelog.core.state.TableState;
import io.tablelog.storage.ObjectStore;
import java.time.Duration;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Holds the newest known state of one table, whose sequence only grows. Thread-safe. */
public final class LogFollower {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogFollower.class);

  /** One window reaches the head, even if the log grows while the hint is written and read. */
  private static final int INITIAL_WINDOW_SIZE = LogHint.INTERVAL + 8;

  /** From this backlog on, loading a checkpoint is cheaper than replay. */
  private static final int RELOAD_OBJECT_COUNT = 512;

  /** After this many damaged checkpoints, recovery replays the whole log. */
  private static final int MAXIMUM_FALLBACK_COUNT = 2;

  /** A slow listing must not fail the requests that wait for a table to open. */
  private static final Duration OPENING_LISTING_TIMEOUT = Duration.ofSeconds(2);

  private record PreparedState(TableState before, TableState after) {}

  private final ObjectStore store;
  private final LogReader log;
  private final StateLoader loader;
  private final RecentVersions recentVersions = new RecentVersions();

  private final AtomicLong listedSequence = new AtomicLong();
  private volatile @Nullable TableState state;
  private volatile @Nullable PreparedState prepared;
  private volatile long openingSequence;
  private volatile CompletableFuture<Void> listing = completedFuture(null);
  private CompletableFuture<Void> rebase = completedFuture(null);
  private CompletableFuture<Void> recovery = completedFuture(null);

  public LogFollower(ObjectStore store, LogReader log, StateLoader loader) {
    this.store = store;
    this.log = log;
    this.loader = loader;
  }

  /** Returns the state, or null before the table has been loaded. */
  public @Nullable TableState findState() {
    return state;
  }

  /** Returns the state of a table that has been loaded. */
  public TableState getState() {
    TableState current = state;
    if (current == null) {
      throw new IllegalStateException("The table has not been loaded");
    }
    return current;
  }

  /** Returns the head at which this process opened the table. */
  public long getOpeningSequence() {
    return openingSequence;
  }

  public ObjectStore getStore() {
    return store;
  }

  public RecentVersions getRecentVersions() {
    return recentVersions;
  }

  /**
   * Computes the state after {@code file} while that is being created, so that {@link
   * #applyLogFile} takes no time between two creates. Nothing becomes visible.
   */
  public void prepareLogFile(LogFile file, ControlState nextControl) {
    TableState current = getState();
    if (file.getSequence() == current.getSequence() + 1) {
      prepared = new PreparedState(current, current.applyLogFile(file, nextControl));
    }
  }

  /** Applies {@code file} if it is the next object. An object already applied is ignored. */
  public void applyLogFile(LogFile file) {
    synchronized (this) {
      if (file.getSequence() <= getState().getSequence()) {
        return;
      }
      TableState next = computeNextState(file);
      recentVersions.addState(next, file.byteCount());
      state = next;
    }
    log.recordHead(file.getSequence(), loader.getScheduler().getNanoTime());
    var unused = rebaseOnCheckpoint();
  }

  /**
   * Yields {@code file} once {@link #applyLogFile} accepts it, which needs a reload if it is
   * redacted.
   */
  public CompletableFuture<LogFile> skipIfRedacted(LogFile file) {
    return file.body().hasRedaction()
        ? catchUp(INITIAL_WINDOW_SIZE).thenApply(unused -> file)
        : completedFuture(file);
  }

  /**
   * Moves the state on to the newest published checkpoint, which frees the tail. The future never
   * fails; after a storage error, the next call tries again.
   */
  public synchronized CompletableFuture<Void> rebaseOnCheckpoint() {
    CheckpointReference published = getState().getHeader().getCheckpoint();
    if (rebase.isDone() && !getState().hasCurrentBase() && !loader.isDamaged(published)) {
      // The stages below may run at once, and must see a rebase in progress.
      CompletableFuture<Void> finished = new CompletableFuture<>();
      rebase = finished;
      Futures.observeOutcome(
          loader
              .readCheckpoint(published)
              .thenCompose(
                  checkpoint -> checkpoint.map(this::switchBase).orElse(completedFuture(null))),
          finished::complete,
          failure -> {
            if (failure instanceof DamagedPartException damage) {
              loader.markDamaged(published, damage);
            }
            LOGGER.debug(
                "Cannot load the checkpoint at sequence={}", published.getSequence(), failure);
            finished.complete(null);
          });
    }
    return rebase;
  }

  /**
   * Runs {@code operation} on the state. When it meets a damaged checkpoint part, the state is
   * rebuilt without that checkpoint and the operation runs again.
   */
  public <T> CompletableFuture<T> runWithRecovery(
      Function<TableState, CompletableFuture<T>> operation) {
    return runWithRecovery(operation, 0);
  }

  /** Fails if the state is that of a replaced log; see {@link LogReader#checkUnchanged}. */
  public CompletableFuture<Void> checkStoredHead() {
    TableState current = getState();
    return log.checkUnchanged(
        current.getSequence(), current.position().checksum(), loader.getScheduler());
  }

  /** Fails if the log ends at the state, although it has reached {@code hintedSequence}. */
  CompletableFuture<Void> checkTruncation(long hintedSequence) {
    return LogTruncation.checkHead(store, getState(), hintedSequence, loader.getScheduler());
  }

  /** Advances to a state that was the head at some moment during this call. */
  CompletableFuture<Void> catchUp(int windowSize) {
    return LogSearch.findHead(log, getState().getSequence(), windowSize)
        .thenCompose(this::advanceTo);
  }

  /** Like {@link #catchUp}, but reads a long backlog from packs instead of probing each object. */
  CompletableFuture<Void> catchUpFromHint() {
    return LogHint.readHint(store)
        .thenCompose(this::skipToHint)
        .thenCompose(sequence -> LogSearch.findHead(log, sequence, INITIAL_WINDOW_SIZE))
        .thenCompose(this::advanceTo);
  }

  /** Returns the newer of the state's sequence and the hinted one, if that object exists. */
  private CompletableFuture<Long> skipToHint(long hintedSequence) {
    long knownSequence = getState().getSequence();
    if (hintedSequence <= knownSequence) {
      return completedFuture(knownSequence);
    }
    return log.findFile(hintedSequence)
        .thenApply(
            hinted -> {
              if (hinted.isPresent() && hintedSequence - knownSequence < RELOAD_OBJECT_COUNT) {
                log.prefetchPacks(knownSequence + 1, hintedSequence);
              }
              return hinted.isPresent() ? hintedSequence : knownSequence;
            });
  }

  /**
   * Like {@link #catchUp}, but does not take a lost object for the head. Loads the table if
   * necessary.
   */
  CompletableFuture<Void> catchUpBeyondGaps(CompletableFuture<Long> hint) {
    TableState current = state;
    if (current == null) {
      return BaselineRetry.runReplay(
          log, 0, () -> hint.thenCompose(this::openLog), this::reloadState);
    }
    return findHeadAfter(current.getSequence())
        .thenCompose(found -> hint.thenCompose(hinted -> followHint(found, hinted)))
        .thenCompose(this::advanceTo);
  }

  /**
   * Starts to list the keys after {@code foundSequence}, and returns that sequence. A restored hint
   * may be older than a gap of any length. Distant probes replace a slow or failed listing.
   */
  private long startListing(long foundSequence) {
    CompletableFuture<Void> finished = new CompletableFuture<>();
    listing = finished;
    CompletableFuture<Boolean> isListed = new CompletableFuture<>();
    Scheduler.Cancellable timer =
        loader.getScheduler().scheduleTask(OPENING_LISTING_TIMEOUT, () -> isListed.complete(false));
    var unused =
        LogHint.listHighestSequence(store, foundSequence)
            .thenAccept(this::recordListedSequence)
            .whenComplete(
                (listed, failure) -> {
                  if (failure != null) {
                    LOGGER.debug("Cannot list the log of {}", store.getLocation(""), failure);
                  } else {
                    finished.complete(null);
                  }
                  timer.cancelTask();
                  isListed.complete(failure == null);
                });
    var unusedProbes =
        isListed
            .thenCompose(
                isComplete ->
                    isComplete
                        ? completedFuture(null)
                        : LogSearch.findDistantObject(store, foundSequence)
                            .thenAccept(this::recordListedSequence))
            .whenComplete((result, failure) -> finished.complete(null));
    return foundSequence;
  }

  private void recordListedSequence(long sequence) {
    listedSequence.accumulateAndGet(sequence, Math::max);
  }

  /** The future never fails. A listing that outlasts it still affects {@link #isBehindListing}. */
  CompletableFuture<Void> awaitListing() {
    return listing;
  }

  boolean isBehindListing() {
    TableState current = state;
    return current != null && current.getSequence() < listedSequence.get();
  }

  /** Advances to the last listed object, or fails if that needs a lost one. */
  CompletableFuture<Void> catchUpWithListing() {
    if (!isBehindListing()) {
      return completedFuture(null);
    }
    return catchUp(1)
        .thenCompose(
            unused ->
                isBehindListing()
                    ? LogSearch.findHeadBeyondGaps(log, listedSequence.get(), INITIAL_WINDOW_SIZE)
                        .thenCompose(this::reloadState)
                    : completedFuture(null));
  }

  /** Continues the search from the hinted object, if it exists beyond {@code foundSequence}. */
  private CompletableFuture<Long> followHint(long foundSequence, long hintedSequence) {
    if (hintedSequence == 0) {
      return followListing(foundSequence);
    }
    if (hintedSequence <= foundSequence) {
      return completedFuture(foundSequence);
    }
    return LogSearch.findHeadBeyondGaps(log, hintedSequence - 1, INITIAL_WINDOW_SIZE)
        .thenCompose(
            sequence ->
                sequence < hintedSequence
                    ? followListing(foundSequence)
                    : completedFuture(sequence));
  }

  /** Without a usable hint, only a listing shows the objects beyond a long gap. */
  private CompletableFuture<Long> followListing(long foundSequence) {
    return LogHint.listLaterSequence(store, foundSequence, loader.getScheduler())
        .thenCompose(
            listed ->
                listed == 0
                    ? completedFuture(foundSequence)
                    : LogSearch.findHeadBeyondGaps(log, listed, INITIAL_WINDOW_SIZE));
  }

  private CompletableFuture<Void> openLog(long hintedSequence) {
    if (hintedSequence == 0) {
      return findHeadAfter(0)
          .thenCompose(this::followListing)
          .thenApply(this::startListing)
          .thenCompose(this::advanceTo);
    }
    // The hinted object is requested first, because the next round of requests depends on it.
    CompletableFuture<Optional<LogFile>> hinted = log.findFile(hintedSequence);
    CompletableFuture<Optional<TableState>> hintedState =
        hinted.thenCompose(
            file ->
                file.isEmpty() ? completedFuture(Optional.empty()) : loadRecentState(file.get()));
    // The first read looks for the table's create entry, which is usually in the first object.
    CompletableFuture<Optional<LogFile>> first = log.findFile(1);
    // The search for the head overlaps the loading of the hinted state.
    CompletableFuture<Long> head =
        LogSearch.findHeadBeyondGaps(log, hintedSequence, INITIAL_WINDOW_SIZE)
            .thenApply(this::startListing);
    return CompletableFuture.allOf(hintedState, head)
        .handle((unused, failure) -> null)
        .thenCompose(unused -> rejectReplica(first))
        .thenCompose(unused -> hintedState)
        .thenCompose(
            loaded ->
                head.thenCompose(
                    sequence ->
                        hinted.join().isEmpty() && sequence == hintedSequence
                            ? openLog(0)
                            : advanceFrom(loaded, sequence)));
  }

  /**
   * Searches for the head. A promotion overwrites the last objects of a replica before it removes
   * the guard in the first one, so no other object is read before that one.
   */
  private CompletableFuture<Long> findHeadAfter(long knownSequence) {
    if (knownSequence > 0) {
      return LogSearch.findHeadBeyondGaps(log, knownSequence, INITIAL_WINDOW_SIZE);
    }
    return log.findFile(1)
        .thenCompose(
            first -> {
              CompletableFuture<Long> head =
                  LogSearch.findHeadBeyondGaps(log, 0, INITIAL_WINDOW_SIZE);
              return rejectReplica(head).thenCompose(unused -> head);
            });
  }

  /** Fails only if {@code read} meets a replica's guard, and then evicts that replica's objects. */
  private CompletableFuture<Void> rejectReplica(CompletableFuture<?> read) {
    return read.handle(
        (result, failure) -> {
          if (failure != null
              && Futures.unwrapFailure(failure) instanceof ReplicaGuardException guard) {
            log.evictObjects();
            throw guard;
          }
          return null;
        });
  }

  private CompletableFuture<Optional<TableState>> loadRecentState(LogFile file) {
    CheckpointReference checkpoint = file.body().getCheckpoint();
    log.prefetchPacks(checkpoint.getSequence() + 1, file.getSequence());
    return loader.loadFrom(checkpoint, file.getSequence());
  }

  private CompletableFuture<Void> advanceTo(long sequence) {
    return BaselineRetry.runReplay(log, sequence, () -> replayTo(sequence), this::reloadState);
  }

  private CompletableFuture<Void> reloadState(long sequence) {
    return BaselineRetry.runReplay(
        log, sequence, () -> advanceFrom(Optional.empty(), sequence), this::reloadState);
  }

  private CompletableFuture<Void> replayTo(long sequence) {
    TableState current = state;
    if (current == null || sequence - current.getSequence() >= RELOAD_OBJECT_COUNT) {
      return advanceFrom(Optional.ofNullable(current), sequence);
    }
    return log.visitRange(
        current.getSequence() + 1,
        sequence,
        file -> {
          applyLogFile(file);
          return completedFuture(true);
        });
  }

  /** Reaches {@code sequence} from {@code start}, or from a checkpoint if that is much closer. */
  private CompletableFuture<Void> advanceFrom(Optional<TableState> start, long sequence) {
    if (start.isEmpty()) {
      return loader.loadState(sequence).thenAccept(this::replaceIfNewer);
    }
    return log.readFile(sequence)
        .thenCompose(
            file ->
                file.body().getCheckpoint().getSequence() - start.get().getSequence()
                        > INITIAL_WINDOW_SIZE
                    ? loader.loadState(sequence)
                    : loader.replayLog(start.get(), sequence))
        .thenAccept(this::replaceIfNewer);
  }

  @SuppressWarnings("ReferenceEquality") // An equal state is too expensive to detect.
  private TableState computeNextState(LogFile file) {
    PreparedState candidate = prepared;
    prepared = null;
    return candidate != null
            && candidate.before() == getState()
            && candidate.after().position().checksum() == file.checksum()
        ? candidate.after()
        : getState().applyLogFile(file);
  }

  private void replaceIfNewer(TableState loaded) {
    synchronized (this) {
      if (state == null || loaded.getSequence() > state.getSequence()) {
        replaceState(loaded);
      }
    }
    var unused = rebaseOnCheckpoint();
  }

  private synchronized void replaceState(TableState loaded) {
    if (state == null) {
      openingSequence = loaded.getSequence();
    }
    recentVersions.resetToState(loaded);
    state = loaded;
    log.recordHead(loaded.getSequence(), loader.getScheduler().getNanoTime());
  }

  private CompletableFuture<Void> switchBase(Checkpoint checkpoint) {
    return getState()
        .files()
        .prefetchParts(checkpoint.manifest().getFiles())
        .thenRun(
            () -> {
              synchronized (this) {
                if (checkpoint.getSequence() > getState().base().getSequence()
                    && !loader.isDamaged(checkpoint.reference())) {
                  state = getState().rebaseOnCheckpoint(checkpoint);
                  recentVersions.addState(getState(), 0);
                }
              }
              Set<String> referencedKeys = new HashSet<>(getState().files().listReferencedKeys());
              referencedKeys.addAll(
                  BatchRuns.listPartKeys(getState().base().batches().getManifest()));
              checkpoint.parts().evictUnreferenced(referencedKeys);
            });
  }

  private <T> CompletableFuture<T> runWithRecovery(
      Function<TableState, CompletableFuture<T>> operation, int fallbackCount) {
    TableState current = getState();
    return Futures.recoverFailure(
        Futures.callOperation(() -> operation.apply(current)),
        DamagedPartException.class,
        damage -> {
          if (current.base().reference().getSequence() == 0) {
            return passBaseline(current, damage)
                .thenCompose(unused -> runWithRecovery(operation, fallbackCount));
          }
          return recoverState(
                  current.base().reference(), damage, fallbackCount >= MAXIMUM_FALLBACK_COUNT)
              .thenCompose(unused -> runWithRecovery(operation, fallbackCount + 1));
        });
  }

  /**
   * Handles the damage of a staged list or a baseline. Those are part of the log, and only a newer
   * baseline replaces them.
   */
  private CompletableFuture<Void> passBaseline(TableState damaged, DamagedPartException damage) {
    return LogSearch.findHead(log, getState().getSequence(), 1)
        .thenCompose(
            sequence ->
                LogReader.BASELINE_ORDER.compare(log.getBaseline(), damaged.base().baseline()) > 0
                    ? rebuildState(sequence, /* replaysLog= */ false)
                    : CompletableFuture.failedFuture(damage));
  }

  /** Replaces a state that is built on {@code damaged}. Concurrent calls share the work. */
  private synchronized CompletableFuture<Void> recoverState(
      CheckpointReference damaged, DamagedPartException damage, boolean replaysLog) {
    loader.markDamaged(damaged, damage);
    if (!recovery.isDone() || !getState().base().reference().equals(damaged)) {
      return recovery.isDone() ? completedFuture(null) : recovery;
    }
    LOGGER.warn(
        "Reloading {} without a checkpoint: {}", store.getLocation(""), damage.getMessage());
    // A state that is merely old needs the newest checkpoint, because cleanup deleted its own.
    recovery =
        LogSearch.findHead(log, getState().getSequence(), 1)
            .thenCompose(sequence -> rebuildState(sequence, replaysLog));
    return recovery;
  }

  private CompletableFuture<Void> rebuildState(long sequence, boolean replaysLog) {
    return BaselineRetry.runReplay(
        log,
        sequence,
        () ->
            loader
                .loadState(sequence, replaysLog ? 0 : sequence)
                .thenCompose(this::replaceWhenCurrent),
        head -> rebuildState(head, replaysLog));
  }

  private CompletableFuture<Void> replaceWhenCurrent(TableState loaded) {
    long sequence;
    synchronized (this) {
      sequence = getState().getSequence();
      if (loaded.getSequence() >= sequence) {
        replaceState(loaded);
        return completedFuture(null);
      }
    }
    return loader.replayLog(loaded, sequence).thenCompose(this::replaceWhenCurrent);
  }
}
