package io.tablelog.client;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static io.tablelog.client.internal.support.Blocking.awaitResult;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tablelog.client.internal.Internal;
import io.tablelog.client.internal.backup.CopyPass;
import io.tablelog.client.internal.backup.FormerReplicas;
import io.tablelog.client.internal.backup.ObjectCopier;
import io.tablelog.client.internal.catalog.NamedVersions;
import io.tablelog.client.internal.replica.Replica;
import io.tablelog.client.internal.support.Blocking;
import io.tablelog.client.internal.support.Failures;
import io.tablelog.client.internal.support.MissingObjects;
import io.tablelog.core.catalog.DirectoryHead;
import io.tablelog.core.cleanup.ReplicaSweep;
import io.tablelog.core.engine.TableEngine;
import io.tablelog.core.format.Baseline;
import io.tablelog.core.format.ErasureProgress;
import io.tablelog.core.format.ReplicaState;
import io.tablelog.core.format.TableHeader;
import io.tablelog.core.format.TableNaming;
import io.tablelog.core.lease.HeldLease;
import io.tablelog.core.lease.LeaseTarget;
import io.tablelog.core.log.LogReader;
import io.tablelog.core.runtime.SystemScheduler;
import io.tablelog.core.service.TableNames;
import io.tablelog.core.state.TableState;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a replica of one table in another warehouse. Nothing can read or write the replica until a
 * {@link ReplicaPromotion}. A backup may be killed at any time, and several may run at once. An
 * open one pins a recent version of the table. Not thread-safe.
 */
public final class Backup implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Backup.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final Duration PIN_INTERVAL = Duration.ofSeconds(5);
  private static final Duration SWEEP_INTERVAL = Duration.ofHours(12);
  private static final Duration FORMER_REPLICA_INTERVAL = Duration.ofMinutes(1);
  private static final int MIN_ATTEMPT_COUNT = 3;

  private final Catalog source;
  private final Replica replica;

  /** The oldest protects what the next copy needs. A second one replaces it after that copy. */
  private final Deque<HeldLease> pins = new ArrayDeque<>();

  private long pinNanos;

  /** The replica's state and the source's header after the last copy. */
  private ReplicaState state = ReplicaState.getDefaultInstance();

  private TableHeader header = TableHeader.getDefaultInstance();
  private long headSequence;

  /** The oldest baseline of the passes that {@link #checkLateCopies} has not checked yet. */
  private @Nullable Baseline uncheckedBaseline;

  /** The passes that an outage has ended since the last successful one. */
  private int failedPassCount;

  /** The name that this backup follows, or empty if it follows a directory. */
  private String followedName = "";

  private Runnable updateFormerReplicas = () -> {};

  @Internal
  public Backup(Catalog source, Replica replica) {
    this.source = source;
    this.replica = replica;
  }

  /**
   * Opens the replica of {@code tableName} in the warehouse of {@code target}, and creates an empty
   * one if there is none.
   *
   * @throws IllegalArgumentException if the table has imported files, was migrated or has format
   *     version 1, or if its directory in {@code target} holds anything but a replica
   */
  public static Backup openBackup(Catalog source, String tableName, Catalog target) {
    Backup backup = new Backup(source, openReplica(source, tableName, target));
    if (TableNames.isName(tableName)) {
      backup.followedName = TableNames.normalizeName(tableName);
      backup.updateFormerReplicas =
          FormerReplicas.findReplicas(source, backup.followedName, target, backup.replica)
              ::updateReplicas;
    }
    return backup;
  }

  /** Returns the directory of the table that has {@code name}, unless it is the replica's. */
  static Optional<String> findSuccessor(Catalog source, Replica replica, String name) {
    return awaitResult(source.getAsync().createClient().findDirectory(name))
        .filter(table -> table.hasTable(name))
        .map(DirectoryHead::directory)
        .filter(directory -> !directory.equals(replica.directory()));
  }

  private static Replica openReplica(Catalog source, String tableName, Catalog target) {
    Replica replica = new Replica(target.getObjectStore(), source.resolveDirectory(tableName));
    Optional<ReplicaState> existing = replica.findState();
    if (existing.isPresent()) {
      var unused = replica.requireUnpromoted(existing.get());
      replica.createGuardHint();
      return replica;
    }
    String name = source.loadTable(tableName).getName();
    TableEngine engine = source.getEngine(replica.directory());
    CopyPass.requireSupportedTable(
        name, engine, awaitResult(engine.confirmHead()), /* checksFiles= */ true);
    // With the replica, the warehouse no longer looks new.
    boolean hasCatalog =
        awaitResult(target.getAsync().getCatalogLog().createIfWarehouseIsNew()).hasCatalog();
    checkArgument(
        hasCatalog || name.equals(replica.directory()),
        "The name %s needs a catalog, which %s lacks; run `tablelog upgrade-warehouse` there",
        name,
        target.getObjectStore().getLocation(""));
    var unused = replica.createState(source.getObjectStore().getLocation(""), name);
    return replica;
  }

  /**
   * Copies every commit that was complete before this call, and then applies the source's cleanup
   * and erasure to the replica if that is due.
   *
   * @throws IllegalStateException if the replica has been promoted or is another table's, or if
   *     another table has taken the name
   */
  @CanIgnoreReturnValue
  public BackupResult copyChanges() {
    BackupResult result = copyWithPin();
    createSweep().run();
    updateFormerReplicas.run();
    requireSameTable();
    return result;
  }

  /** Like {@link #copyChanges}, but writes nothing to the source. */
  @Internal
  public void copyWithoutPin() {
    var unused = copyToHead();
    createSweep().run();
  }

  /**
   * Copies until the calling thread is interrupted or a failure is permanent, and then throws. It
   * outlasts outages of both stores, and sweeps on another thread.
   *
   * @param listener receives the result of each copy
   */
  public void copyContinuously(Consumer<BackupResult> listener) {
    ScheduledExecutorService executor = Executors.newScheduledThreadPool(2);
    var unused =
        executor.scheduleWithFixedDelay(
            updateFormerReplicas, 0, FORMER_REPLICA_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
    CompletableFuture<Void> sweep = CompletableFuture.completedFuture(null);
    try {
      while (true) {
        CompletableFuture<Void> timer = SystemScheduler.getInstance().completeAfter(POLL_INTERVAL);
        try {
          listener.accept(copyWithPin());
          if (sweep.isDone()) {
            sweep =
                CompletableFuture.runAsync(createSweep(), executor)
                    .exceptionallyCompose(this::reportSweepFailure);
          }
          requireSameTable();
        } catch (TableUnavailableException outage) {
          LOG.warn("The replica {} is behind: {}", replica.getLocation(), outage.getMessage());
        }
        awaitResult(timer);
      }
    } finally {
      executor.shutdownNow();
    }
  }

  /** Releases the pin. */
  @Override
  public void close() {
    releasePins(0);
  }

  /** The replica would otherwise seem current, while the table with that name has no copy. */
  private void requireSameTable() {
    TableNaming naming = TableNames.resolveNaming(replica.directory(), header.getNaming());
    if (!followedName.isEmpty()
        && (naming.getIsReleased() || !naming.getName().equals(followedName))) {
      Optional<String> successor = findSuccessor(source, replica, followedName);
      checkState(
          successor.isEmpty(),
          "The name %s now belongs to the table in %s/, which this backup does not copy. Start the backup again to copy that table, and back up %s/ to continue its replica",
          followedName,
          successor.orElse(""),
          replica.directory());
    }
  }

  /** A failed sweep must not stop the copying, and is repeated after a delay. */
  private CompletableFuture<Void> reportSweepFailure(Throwable failure) {
    LOG.warn(
        "Cleanup and erasure of the replica {} failed: {}",
        replica.getLocation(),
        Failures.translateFailure(failure).getMessage());
    return SystemScheduler.getInstance().completeAfter(Duration.ofMinutes(1));
  }

  private BackupResult copyWithPin() {
    try {
      advancePin();
      BackupResult result = copyToHead();
      releasePins(1);
      return result;
    } catch (TableUnavailableException outage) {
      // The source's cleanup and erasure must not wait for the replica. A pass needs no pin.
      releasePins(0);
      throw outage;
    }
  }

  private void advancePin() {
    if (pins.isEmpty()
        || (pins.size() == 1
            && pins.getLast().getPinnedVersion() < header.getVersion()
            && System.nanoTime() - pinNanos >= PIN_INTERVAL.toNanos())) {
      // A lease would extend a log that has lost objects, or begin one in a lost source.
      ReplicaState copied = replica.requireUnpromoted(replica.readState());
      TableEngine engine = source.getEngine(replica.directory());
      CopyPass.requireSameLog(engine, awaitResult(engine.confirmHead()), replica, copied);
      AsyncCatalog catalog = source.getAsync();
      LeaseTarget table =
          new LeaseTarget(
              SystemScheduler.getInstance(),
              catalog.createClient().service(),
              replica.directory(),
              /* incarnation= */ 0);
      pins.add(awaitResult(catalog.openTransactionLease(table, catalog.getLeaseTimeout())));
      pinNanos = System.nanoTime();
    }
  }

  private void releasePins(int keptCount) {
    while (pins.size() > keptCount) {
      Blocking.awaitRelease(pins.removeFirst().endLease());
    }
  }

  /** Outlasts an outage until no object has been copied for the request timeout. */
  BackupResult copyToHead() {
    AtomicLong objectCount = new AtomicLong();
    AtomicLong byteCount = new AtomicLong();
    long progressNanos = System.nanoTime();
    while (true) {
      long previousObjectCount = objectCount.get();
      try {
        BackupResult result = repeatPasses(objectCount, byteCount);
        failedPassCount = 0;
        return result;
      } catch (TableUnavailableException outage) {
        failedPassCount++;
        if (objectCount.get() > previousObjectCount) {
          progressNanos = System.nanoTime();
        }
        if (Duration.ofNanos(System.nanoTime() - progressNanos)
                .compareTo(source.getAsync().getRequestTimeout())
            >= 0) {
          throw outage;
        }
        awaitResult(SystemScheduler.getInstance().completeAfter(POLL_INTERVAL));
      }
    }
  }

  /** Starts again if the source's cleanup or erasure may have deleted what an attempt needed. */
  private BackupResult repeatPasses(AtomicLong objectCount, AtomicLong byteCount) {
    for (int attemptCount = 1; ; attemptCount++) {
      ReplicaState start = replica.requireUnpromoted(replica.readState());
      TableEngine engine = source.getEngine(replica.directory());
      TableState head = awaitResult(engine.confirmHead());
      try (ObjectCopier copier =
          new ObjectCopier(
              engine.getParts(), replica.getStore(), failedPassCount, objectCount, byteCount)) {
        runPass(engine, head, start, copier);
        header = head.getHeader();
        headSequence = head.getSequence();
        return new BackupResult(
            state.getPublishedVersion(),
            Math.max(state.getOldestCopied().getVersion(), header.getRetention().getVersion()),
            objectCount.get(),
            byteCount.get());
      } catch (RuntimeException failure) {
        if (!MissingObjects.isMissingObject(failure)
            || (attemptCount >= MIN_ATTEMPT_COUNT
                && listDecisions(head).equals(listDecisions(awaitResult(engine.confirmHead()))))) {
          throw Failures.translateFailure(failure);
        }
      }
    }
  }

  private void runPass(
      TableEngine engine, TableState head, ReplicaState start, ObjectCopier copier) {
    if (uncheckedBaseline == null && head.getSequence() > start.getPublishedSequence()) {
      uncheckedBaseline = head.getHeader().getErasure().getBaseline();
    }
    try {
      state =
          new CopyPass(engine, head, replica, start, copier)
              .copyChanges(
                  source.getObjectStore().getLocation(""),
                  name -> NamedVersions.findRecordedBounds(source, name, replica.directory()));
    } catch (RuntimeException failure) {
      try {
        copier.awaitIdle();
        var unused = checkLateCopies(replica.readState());
      } catch (RuntimeException checkFailure) {
        failure.addSuppressed(checkFailure);
      }
      throw failure;
    }
    state = checkLateCopies(state);
  }

  /**
   * Makes a sweep due if another copier has published a newer baseline, because that copier's sweep
   * may have preceded the objects that this one stored. Returns the replica's state.
   *
   * @param current a state that was read after those objects were stored
   */
  private ReplicaState checkLateCopies(ReplicaState current) {
    ReplicaState result = current;
    if (uncheckedBaseline != null
        && current.getPublishedSequence() > 0
        && LogReader.BASELINE_ORDER.compare(
                replica.readPublishedBaseline(current), uncheckedBaseline)
            > 0) {
      // The new timestamp keeps a running sweep from being recorded.
      result =
          replica.updateState(
              stored ->
                  stored.toBuilder()
                      .clearSweptBaselineLeaseId()
                      .clearErasureProgress()
                      .setSweepTimestampMs(stored.getSweepTimestampMs() - 1)
                      .build());
    }
    uncheckedBaseline = null;
    return result;
  }

  private static List<Object> listDecisions(TableState head) {
    return List.of(
        head.getHeader().getErasure().getBaseline(),
        head.getHeader().getErasure().getProgress(),
        head.getHeader().getRetention());
  }

  /** Returns the sweep of the last copy, which does nothing unless it is due. */
  private Runnable createSweep() {
    ReplicaState swept = state;
    // Another copier may have published a later baseline than that of the header.
    long baselineLeaseId =
        swept.getPublishedSequence() == headSequence
            ? header.getErasure().getBaseline().getLeaseId()
            : replica.readPublishedBaseline(swept).getLeaseId();
    long startMs = source.getClock().millis();
    boolean isDue =
        baselineLeaseId != swept.getSweptBaselineLeaseId()
            || (header.getRetention().getVersion() > 0
                && Math.abs(startMs - swept.getSweepTimestampMs()) >= SWEEP_INTERVAL.toMillis());
    if (!isDue) {
      return () -> {};
    }
    return () -> {
      ErasureProgress progress =
          replica.runWithEngine(
              swept,
              (engine, engines) ->
                  ReplicaSweep.sweepReplica(
                      engine,
                      engines,
                      swept.getOldestCopied(),
                      swept.getErasureProgress().getRedactedSequence()));
      var unused =
          replica.updateState(
              current ->
                  current.getSweepTimestampMs() != swept.getSweepTimestampMs()
                      ? current
                      : current.toBuilder()
                          .setErasureProgress(progress)
                          .setSweptBaselineLeaseId(baselineLeaseId)
                          .setSweepTimestampMs(startMs)
                          .build());
    };
  }
}
