package io.tablelog.jobs.compaction;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Maps;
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
import io.tablelog.jobs.FileGroups;
import io.tablelog.jobs.ProgressListener;
import io.tablelog.jobs.StorageFailures;
import io.tablelog.jobs.compaction.PartitionPlan.Summary;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.storage.StorageException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compacts one table. It first examines every partition, and later only those that have changed.
 * Not thread-safe. Any number of compactors may share a table, and each works on other partitions.
 */
public final class Compactor {
  /** The default time between the steps of continuous compaction. */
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

  private final Table table;
  private final FileStores fileStores;
  private final GroupCopier copier;
  private final ProgressListener progress;
  private final UnreadableFiles unreadableFiles = new UnreadableFiles();
  private final PartitionTracker tracker;
  private final StepRunner steps;
  private CompactionOptions options;
  private Function<Schema, Predicate> filterFactory;
  private Duration interval = DEFAULT_INTERVAL;
  private @Nullable CompactionPass lastPass;
  private @Nullable DroppedColumnTracker droppedColumns;
  private long definitionVersion;
  private boolean hasEarlierCommit;

  /** A version of the table, with the planner for its definition and for the current time. */
  private record Head(Snapshot snapshot, CompactionPlanner planner) {}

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
    this.filterFactory = schema -> options.filter();
  }

  /**
   * Replaces the filter of the options with one that each pass computes, from the clock for
   * example.
   */
  public void setFilterFactory(Function<Schema, Predicate> filterFactory) {
    this.filterFactory = filterFactory;
  }

  /** Sets the time between steps, which determines when a partition counts as idle. */
  public void setInterval(Duration interval) {
    checkArgument(
        !interval.isNegative() && !interval.isZero(), "interval=%s is not positive", interval);
    this.interval = interval;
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
    compactPartitions(pass, head, tracker.getDueSummaries());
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
   * Commits at most one batch of the compactions that save readers most, and one of the purges with
   * the earliest deadlines. Repeated steps therefore starve neither kind, and reach a stream's new
   * files within seconds whatever the backlog. A commit that waits for a reservation continues in
   * the background, and a later step's result includes it.
   *
   * @throws IncompleteCompactionException if some files cannot be read; later steps omit them for
   *     ten minutes
   */
  public CompactionResult runStep() {
    return StorageFailures.callTranslated(this::compactDueFiles);
  }

  private CompactionResult compactDueFiles() {
    Head head =
        readHead(table.getClock().instant().minus(UNREADABLE_RETRY_DELAY), FOOTERS_PER_STEP);
    CompactionPass pass = beginPass(head);
    steps.runStep(pass, head.snapshot(), head.planner());
    return pass.finishPass();
  }

  /**
   * Runs one pass, and then steps of {@link CompactionScope#DUE} until the thread is interrupted:
   * one every {@code interval}, and more while there is a backlog. A failure of storage, a server,
   * a lease or a file is logged, and the work is repeated.
   */
  public void runContinuously(Duration interval, Consumer<CompactionResult> listener)
      throws InterruptedException {
    setInterval(interval);
    while (true) {
      Stopwatch stopwatch = Stopwatch.createStarted();
      try {
        listener.accept(options.scope() == CompactionScope.DUE ? runStep() : runPass());
        options = options.withScope(CompactionScope.DUE);
        while (hasMoreWork()) {
          listener.accept(runStep());
        }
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
      Thread.sleep(Math.max(0, interval.minus(stopwatch.elapsed()).toMillis()));
    }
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
    Snapshot snapshot = table.getSnapshot();
    TableDefinition definition = snapshot.getDefinition();
    CompactionPlanner planner =
        new CompactionPlanner(
            options
                .withDefaultsOf(definition)
                .withFilter(filterFactory.apply(definition.getSchema())),
            PurgeSchedule.loadSchedule(
                table.getObjectStore(), definition, updateDroppedColumns(snapshot, maxFooterCount)),
            interval.multipliedBy(IDLE_INTERVAL_COUNT),
            table.getClock().instant());
    unreadableFiles.expireFailures(retryTime).forEach(tracker::invalidateSummary);
    tracker.updateSummaries(snapshot, planner);
    return new Head(snapshot, planner);
  }

  private CompactionPass beginPass(Head head) {
    hasEarlierCommit = hasCommitted();
    lastPass =
        new CompactionPass(
            table,
            fileStores,
            new IsolatingCopier(table, copier, options, unreadableFiles),
            head.snapshot().getVersion(),
            options.scope() == CompactionScope.DELETED_ROWS ? "compact: purge" : "compact");
    return lastPass;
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
        WorkKind.COMPACTION.splitPartitions(
            due,
            Summary::sumCosts,
            copier.getBatchByteCount(),
            PartitionTracker.MAX_SCANNED_PARTITION_COUNT);
    int totalCount = due.size();
    int completedCount = 0;
    for (List<Partition> partitions : batches) {
      // A long pass must not depend on the retention of its first version.
      Snapshot snapshot = completedCount == 0 ? head.snapshot() : table.getSnapshot();
      Map<Boolean, List<Partition>> byDeclaration =
          partitions.stream()
              .collect(Collectors.partitioningBy(LeaseClaims.readAll(table)::isDeclared));
      requireNonNull(byDeclaration.get(true)).forEach(pass::deferPartition);
      List<FileGroup> groups =
          tracker
              .planPartitions(snapshot, head.planner(), requireNonNull(byDeclaration.get(false)))
              .stream()
              .flatMap(plan -> plan.listGroups().stream())
              .toList();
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
