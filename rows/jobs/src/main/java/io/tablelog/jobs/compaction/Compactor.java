package io.tablelog.jobs.compaction;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import com.google.common.base.Suppliers;
import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.MoreExecutors;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import io.tablelog.client.CommitOutcomeUnknownException;
import io.tablelog.client.LeaseClosedException;
import io.tablelog.client.Snapshot;
import io.tablelog.client.Table;
import io.tablelog.client.TableUnavailableException;
import io.tablelog.client.VersionUnavailableException;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.file.Partition;
import io.tablelog.core.schema.Schema;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.TableProperties;
import io.tablelog.jobs.FileGroups;
import io.tablelog.jobs.ProgressListener;
import io.tablelog.jobs.StorageFailures;
import io.tablelog.jobs.compaction.PartitionPlan.Summary;
import io.tablelog.jobs.markers.MarkerTimes;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.storage.StorageException;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compacts one table. It first examines every partition, and later only those that have changed.
 * Not thread-safe. Any number of compactors may share a table, and each works on other files.
 */
public final class Compactor {
  /** The default of the longest time between the steps of continuous compaction. */
  public static final Duration DEFAULT_INTERVAL = Duration.ofSeconds(10);

  /**
   * How long commands wait for partitions that other jobs are using. A worker's batch is shorter.
   */
  public static final Duration DEFAULT_BUSY_TIMEOUT = Duration.ofSeconds(30);

  private static final Logger LOG = LoggerFactory.getLogger(Compactor.class);

  /** A partition is idle after this many intervals without a write: by default, over an hour. */
  private static final int IDLE_INTERVAL_COUNT = 400;

  private static final Duration UNREADABLE_RETRY_DELAY = Duration.ofMinutes(10);

  /**
   * Keeps the search for dropped columns in a large table from delaying a step by more than
   * seconds.
   */
  private static final int FOOTERS_PER_STEP = 4096;

  /** How often steps look for the end of a batch that runs in the background. */
  private static final Duration PENDING_WORK_INTERVAL = Duration.ofMillis(250);

  /** The shortest time between steps while another compactor takes the new files. */
  private static final Duration STANDBY_INTERVAL = Duration.ofSeconds(1);

  private final Table table;
  private final FileStores fileStores;
  private final GroupCopier copier;
  private final ProgressListener progress;
  private final UnreadableFiles unreadableFiles = new UnreadableFiles();
  private final PartitionTracker tracker;
  private final StepRunner steps;
  private final MarkerTimes markerTimes;
  private CompactionOptions options;
  private Function<Schema, Predicate> filterFactory;
  private Duration interval = DEFAULT_INTERVAL;
  private @Nullable CompactionPass lastPass;
  private @Nullable DroppedColumnTracker droppedColumns;
  private long definitionVersion;
  private boolean hasEarlierCommit;
  private boolean obeysMaintenanceProperty;
  private @Nullable Head lastHead;
  private long nextStepNanos = System.nanoTime();
  private long nextCompleteUpdateNanos = System.nanoTime();

  /** A version of the table, with the planner for its definition and for the current time. */
  private record Head(Snapshot snapshot, CompactionPlanner planner, Supplier<LeaseClaims> claims) {}

  Compactor(
      Table table,
      FileStores fileStores,
      CompactionOptions options,
      GroupCopier copier,
      ProgressListener progress) {
    this.table = table;
    this.fileStores = fileStores;
    this.options = options;
    this.copier = copier;
    this.progress = progress;
    this.tracker = new PartitionTracker(table, unreadableFiles);
    this.steps = new StepRunner(table, tracker, copier);
    this.markerTimes = new MarkerTimes(table.getObjectStore());
    this.filterFactory = schema -> options.filter();
  }

  /**
   * Replaces the filter of the options with one that each pass computes, from the clock for
   * example.
   */
  public void setFilterFactory(Function<Schema, Predicate> filterFactory) {
    this.filterFactory = filterFactory;
  }

  /** Sets the longest time between steps, which determines when a partition counts as idle. */
  public void setInterval(Duration interval) {
    checkArgument(
        !interval.isNegative() && !interval.isZero(), "interval=%s is not positive", interval);
    this.interval = interval;
  }

  /**
   * Limits the scope to {@link CompactionScope#DUE_PURGES} whenever the table has turned
   * maintenance off. Internal to Tablelog's modules.
   */
  public void obeyMaintenanceProperty() {
    obeysMaintenanceProperty = true;
  }

  /** Like {@link #runPass(Duration)}, but tries each partition once. */
  public CompactionResult runPass() {
    return runPass(Duration.ZERO);
  }

  /**
   * Rewrites everything in the scope of the options, as a series of commits of bounded size. After
   * a pass with {@link CompactionScope#ALL}, later ones combine only small files.
   *
   * @param busyTimeout how long to retry, at the end, the partitions that other jobs were using
   * @throws IncompleteCompactionException if some files cannot be read; the others are committed
   */
  public CompactionResult runPass(Duration busyTimeout) {
    return StorageFailures.callTranslated(() -> compactScope(busyTimeout));
  }

  private CompactionResult compactScope(Duration busyTimeout) {
    Head head = readHead(Instant.MAX, Integer.MAX_VALUE);
    CompactionPass pass = beginPass(head);
    Set<Partition> splitPartitions =
        Set.copyOf(
            Maps.filterValues(
                    tracker.getDueSummaries(),
                    summary ->
                        summary.smallFileCount() > CompactionPlanner.MAX_DUE_GROUP_FILE_COUNT)
                .keySet());
    compactPartitions(pass, head, tracker.getDueSummaries());
    if (options.scope() == CompactionScope.DUE && !splitPartitions.isEmpty()) {
      // The outputs of a backlog's groups may be due in turn.
      head = readHead(Instant.MIN, Integer.MAX_VALUE);
      compactPartitions(
          pass, head, Maps.filterKeys(tracker.getDueSummaries(), splitPartitions::contains));
    }
    Stopwatch stopwatch = Stopwatch.createStarted();
    while (pass.getResult().deferredPartitionCount() > 0
        && stopwatch.elapsed().compareTo(busyTimeout) < 0) {
      Delays.sleepAfterContention();
      head = readHead(Instant.MIN, Integer.MAX_VALUE);
      compactPartitions(
          pass,
          head,
          Maps.filterKeys(tracker.getDueSummaries(), pass.takeDeferredPartitions()::contains));
    }
    if (options.scope() == CompactionScope.ALL) {
      options = options.withScope(CompactionScope.SMALL_FILES);
    }
    return pass.finishPass();
  }

  /**
   * Commits at most one batch each of the short, medium and long compactions that save readers
   * most, and one of the purges with the earliest deadlines. Repeated steps therefore starve no
   * kind. A commit that waits for a reservation continues in the background, and a later step's
   * result includes it.
   *
   * @throws IncompleteCompactionException if some files cannot be read; later steps omit them for
   *     ten minutes
   */
  public CompactionResult runStep() {
    return StorageFailures.callTranslated(
        () -> compactDueFiles(MoreExecutors.directExecutor(), /* isComplete= */ true));
  }

  /**
   * Like {@link #runStep}, but waits only for the short compactions. The other batches continue on
   * {@code executor}, and a later step's result includes them. Internal to Tablelog's modules.
   */
  public CompactionResult startStep(Executor executor) {
    return StorageFailures.callTranslated(
        () -> compactDueFiles(executor, System.nanoTime() - nextCompleteUpdateNanos >= 0));
  }

  /**
   * Returns the time until the next step, which follows the rate of the table's commits. Internal
   * to Tablelog's modules.
   */
  public Duration getStepDelay() {
    return Duration.ofNanos(Math.max(0, nextStepNanos - System.nanoTime()));
  }

  /** Returns the version that the last pass or step planned. Internal to Tablelog's modules. */
  public Snapshot getLastSnapshot() {
    return requireNonNull(lastHead, "No pass or step has run").snapshot();
  }

  /**
   * Returns when the next step is needed if no commit is noticed. That is early enough to purge a
   * row that the very next commit deletes. Internal to Tablelog's modules.
   */
  public Instant computeDueTime() {
    if (lastHead == null
        || steps.hasPendingWork()
        || (droppedColumns != null && droppedColumns.hasUnexaminedFiles())) {
      return Instant.MIN;
    }
    CompactionPlanner planner = lastHead.planner();
    return Collections.min(
        List.of(
            tracker.computeDueTime(),
            unreadableFiles
                .findOldestFailureTime()
                .map(time -> time.plus(UNREADABLE_RETRY_DELAY))
                .orElse(Instant.MAX),
            planner.now().plus(planner.purgeSchedule().purgeAge().dividedBy(2))));
  }

  private CompactionResult compactDueFiles(Executor executor, boolean isComplete) {
    long startNanos = System.nanoTime();
    nextStepNanos = startNanos + interval.toNanos();
    if (isComplete) {
      nextCompleteUpdateNanos = nextStepNanos;
    }
    // Batches are collected before the head is read, or their inputs could be planned again.
    CompactionPass pass = lastHead == null ? null : beginPass(lastHead);
    if (pass != null) {
      steps.collectResults(pass);
    }
    Head head =
        readHead(
            table.getClock().instant().minus(UNREADABLE_RETRY_DELAY),
            isComplete ? FOOTERS_PER_STEP : 0,
            isComplete);
    pass = pass == null ? beginPass(head) : pass;
    pass.recordReadVersion(head.snapshot().getVersion());
    Duration stepInterval = tracker.getActivity().updateStepInterval(interval);
    steps.runStep(
        new StepRunner.Step(
            head.snapshot(),
            head.planner(),
            head.claims(),
            () -> createPass(head),
            executor,
            interval),
        pass);
    if (steps.hasMoreWork()) {
      stepInterval = Duration.ZERO;
    } else if (steps.hasPendingWork()) {
      stepInterval = Comparators.min(stepInterval, PENDING_WORK_INTERVAL);
    } else if (steps.isStandby()) {
      stepInterval = Comparators.max(stepInterval, Comparators.min(interval, STANDBY_INTERVAL));
    }
    nextStepNanos = startNanos + stepInterval.toNanos();
    return pass.finishPass();
  }

  /**
   * Runs one pass, and then steps of {@link CompactionScope#DUE} until the thread is interrupted:
   * one every {@code interval}, and more while commits are frequent or there is a backlog. A
   * failure of storage, a server, a lease or a file is logged, and the work is repeated.
   */
  public void runContinuously(Duration interval, Consumer<CompactionResult> listener)
      throws InterruptedException {
    setInterval(interval);
    checkOrderOfWorkers(table.getSnapshot().getDefinition());
    ExecutorService executor =
        Executors.newCachedThreadPool(
            new ThreadFactoryBuilder()
                .setDaemon(true)
                .setNameFormat("tablelog-compaction-%d")
                .build());
    try {
      while (true) {
        Thread.sleep(runContinuousStep(executor, listener).plusNanos(999_999).toMillis());
      }
    } finally {
      executor.shutdownNow();
      Uninterruptibles.awaitTerminationUninterruptibly(executor);
    }
  }

  /** With different orders, this compactor and the workers would sort each other's files. */
  private void checkOrderOfWorkers(TableDefinition definition) {
    List<String> order = options.withDefaultsOf(definition).sortColumns();
    List<String> tableOrder = CompactionOptions.DEFAULT.withDefaultsOf(definition).sortColumns();
    checkArgument(
        tableOrder.isEmpty()
            || order.equals(tableOrder)
            || !TableProperties.allowsMaintenance(definition),
        "Workers sort table %s by %s, and would undo a continuous sort by %s without end; set its property sort-by, or maintenance=false",
        table.getName(),
        tableOrder,
        order);
  }

  /** Returns the delay of the next call. */
  private Duration runContinuousStep(Executor executor, Consumer<CompactionResult> listener) {
    try {
      listener.accept(options.scope() == CompactionScope.DUE ? startStep(executor) : runPass());
      options = options.withScope(CompactionScope.DUE);
      return getStepDelay();
    } catch (IncompleteCompactionException e) {
      options = options.withScope(CompactionScope.DUE);
      logFailure(e);
    } catch (RuntimeException e) {
      if (isTransient(e) || e.getCause() instanceof StorageException) {
        logFailure(e);
      } else if (!Thread.currentThread().isInterrupted()) {
        throw e;
      }
    }
    return interval;
  }

  /** Returns whether the last step left work that another step could take at once. */
  public boolean hasMoreWork() {
    return steps.hasMoreWork();
  }

  /** Returns the work that the table's head has, including any that other compactors are doing. */
  public CompactionBacklog readBacklog() {
    var unused = readHead(Instant.MIN, FOOTERS_PER_STEP);
    return getBacklog();
  }

  /** Like {@link #readBacklog}, but as of the start of the last pass or step, and without I/O. */
  public CompactionBacklog getBacklog() {
    return tracker.computeBacklog();
  }

  /** Returns whether any pass or step, even a failed one, has an acknowledged commit. */
  public boolean hasCommitted() {
    return hasEarlierCommit || (lastPass != null && lastPass.getResult().commitCount() > 0);
  }

  static boolean isTransient(RuntimeException failure) {
    return failure instanceof TableUnavailableException
        || failure instanceof CommitOutcomeUnknownException
        || failure instanceof LeaseClosedException
        || failure instanceof VersionUnavailableException;
  }

  /** Updates the tracker. Files that failed at or before {@code retryTime} are planned again. */
  private Head readHead(Instant retryTime, int maxFooterCount) {
    return readHead(retryTime, maxFooterCount, /* isComplete= */ true);
  }

  /** Unless {@code isComplete}, it reads only what the newest commits can have made due. */
  private Head readHead(Instant retryTime, int maxFooterCount, boolean isComplete) {
    Snapshot snapshot = table.getSnapshot();
    TableDefinition definition = snapshot.getDefinition();
    if (obeysMaintenanceProperty) {
      options =
          options.withScope(
              TableProperties.allowsMaintenance(definition)
                  ? CompactionScope.DUE
                  : CompactionScope.DUE_PURGES);
    }
    DroppedColumnTracker columns = updateDroppedColumns(snapshot, maxFooterCount);
    PurgeSchedule purgeSchedule =
        isComplete
                || lastHead == null
                || lastHead.snapshot().getDefinitionVersion() != snapshot.getDefinitionVersion()
            ? PurgeSchedule.loadSchedule(table.getObjectStore(), definition, columns, markerTimes)
            : lastHead.planner().purgeSchedule();
    Supplier<LeaseClaims> claims = Suppliers.memoize(() -> LeaseClaims.readAll(table));
    CompactionOptions resolved = options.withDefaultsOf(definition);
    CompactionPlanner planner =
        new CompactionPlanner(
            resolved.withFilter(filterFactory.apply(definition.getSchema())),
            purgeSchedule,
            interval.multipliedBy(IDLE_INTERVAL_COUNT),
            table.getClock().instant(),
            file ->
                steps.isRewriting(file)
                    || claims.get().isDeclared(file)
                    || (resolved.scope() == CompactionScope.DUE
                        && claims.get().isLeftToSequencer(file, definition)),
            resolved.sortColumns().stream().map(definition.getSchema()::getField).toList());
    unreadableFiles.expireFailures(retryTime).forEach(tracker::invalidateSummary);
    tracker.updateSummaries(snapshot, planner, isComplete);
    lastHead = new Head(snapshot, planner, claims);
    return lastHead;
  }

  private CompactionPass beginPass(Head head) {
    hasEarlierCommit = hasCommitted();
    lastPass = createPass(head);
    return lastPass;
  }

  private CompactionPass createPass(Head head) {
    return new CompactionPass(
        table,
        fileStores,
        new IsolatingCopier(
            table, fileStores, copier, options, head.planner().purgeSchedule(), unreadableFiles),
        head.snapshot().getVersion(),
        options.scope() == CompactionScope.DELETED_ROWS ? "compact: purge" : "compact");
  }

  /** Returns null for the scopes that are not responsible for erasure. */
  private @Nullable DroppedColumnTracker updateDroppedColumns(Snapshot head, int maxFooterCount) {
    if (options.scope() == CompactionScope.SMALL_FILES || options.scope() == CompactionScope.ALL) {
      return null;
    }
    if (droppedColumns == null || definitionVersion != head.getDefinitionVersion()) {
      DroppedColumnSearch search =
          DroppedColumnSearch.loadDrops(table, head, head.getVersion(), fileStores);
      if (droppedColumns == null || !droppedColumns.hasDropsOf(search)) {
        droppedColumns = new DroppedColumnTracker(search);
      }
      definitionVersion = head.getDefinitionVersion();
    }
    droppedColumns.allowReads(maxFooterCount).forEach(tracker::invalidateSummary);
    return droppedColumns;
  }

  private void compactPartitions(CompactionPass pass, Head head, Map<Partition, Summary> due) {
    List<List<Partition>> batches =
        WorkKind.LONG_COMPACTION.splitPartitions(
            due,
            Summary::sumCosts,
            copier.getBatchByteCount(),
            PartitionTracker.MAX_SCANNED_PARTITION_COUNT);
    int totalCount = due.size();
    int completedCount = 0;
    for (List<Partition> partitions : batches) {
      // A long pass must not depend on the retention of its first version.
      Snapshot snapshot = completedCount == 0 ? head.snapshot() : table.getSnapshot();
      CompactionPlanner planner =
          head.planner().withDeclarations(LeaseClaims.readAll(table)::isDeclared);
      List<FileGroup> groups =
          tracker.planPartitions(snapshot, planner, partitions).stream()
              .flatMap(plan -> plan.listGroups().stream())
              .toList();
      partitions.stream()
          .filter(Maps.filterValues(tracker.getDueSummaries(), Summary::isBlocked)::containsKey)
          .forEach(pass::deferPartition);
      progress.reportProgress("Compacting partitions", completedCount, totalCount);
      FileGroups.splitByWeight(groups, FileGroup::computeCost, copier.getBatchByteCount())
          .forEach(pass::compactBatch);
      completedCount += partitions.size();
    }
  }

  private void logFailure(RuntimeException failure) {
    LOG.warn(
        "Compaction of table {} failed and will be repeated: {}",
        table.getName(),
        failure.getMessage());
  }
}
