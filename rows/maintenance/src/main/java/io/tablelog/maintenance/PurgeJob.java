package io.tablelog.maintenance;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Streams;
import io.tablelog.client.Catalog;
import io.tablelog.client.CommitOutcomeUnknownException;
import io.tablelog.client.HistoryEntry;
import io.tablelog.client.LeaseClosedException;
import io.tablelog.client.Snapshot;
import io.tablelog.client.Table;
import io.tablelog.client.TableDroppedException;
import io.tablelog.client.TableNotFoundException;
import io.tablelog.client.TableUnavailableException;
import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.core.cleanup.DeletedValues;
import io.tablelog.core.cleanup.DroppedColumns;
import io.tablelog.core.cleanup.ErasureBacklog;
import io.tablelog.core.cleanup.ErasureDelay;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.state.ExportKeys;
import io.tablelog.jobs.compaction.CompactionResult;
import io.tablelog.jobs.compaction.Compactor;
import io.tablelog.parquet.store.Transfers;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.StorageException;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * One purge of a table: it rewrites files, waits for a short retention, and erases the metadata.
 */
final class PurgeJob {
  private static final Duration MAX_AWAITED_RETENTION = Duration.ofMinutes(1);

  /** How long to wait for the transactions that pin an expired version. */
  private static final Duration PIN_TIMEOUT = Duration.ofSeconds(30);

  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  /**
   * A compaction or an export that began before the delete can still commit a copy of the row. A
   * second round erases what was committed while the first waited for their pins.
   */
  private static final int MIN_ROUND_COUNT = 2;

  /** A round is repeated if a restore has undone its rewrite. */
  private static final int MAX_ROUND_COUNT = 5;

  private static final int MAX_REWRITE_ATTEMPT_COUNT = 4;

  /** The head before a rewrite. */
  private record RewriteStart(Table table, long version) {}

  private final Catalog catalog;
  private final String name;
  private final CleanupOptions options;
  private final Predicate filter;
  private final BiFunction<Table, Predicate, Compactor> createCompactor;
  private final Instant startTime;
  private final FilteredSteps steps;
  private long rewrittenFileCount;
  private long deletedObjectCount;
  private long busyPartitionCount;

  /** Null if the last rewrite found no table. */
  private @Nullable RewriteStart rewriteStart;

  PurgeJob(
      Catalog catalog,
      String name,
      CleanupOptions options,
      Predicate filter,
      BiFunction<Table, Predicate, Compactor> createCompactor) {
    checkArgument(!options.dryRun(), "A purge cannot be a dry run");
    this.catalog = catalog;
    this.name = name;
    this.filter = filter;
    this.options = options.withFullSweep(true).withErasesNow(true);
    this.createCompactor = createCompactor;
    this.startTime = catalog.getClock().instant();
    this.steps = new FilteredSteps(catalog, name, filter);
  }

  PurgeResult runPurge() throws InterruptedException {
    // This also rejects a retention below the table's, before any file is rewritten.
    Duration retention = readBacklog().retention();
    rewriteFiles(filter);
    DeletedValues values = findDeletedValues();
    Predicate selection = filter;
    if (values.hasUnmatchedLiveFiles()) {
      selection = Predicates.alwaysTrue();
      rewriteFiles(selection);
      values = findDeletedValues();
    } else if (!values.imports().locations().isEmpty() && !filter.equals(Predicates.alwaysTrue())) {
      Predicate affected = matchAffectedPartitions();
      if (!affected.equals(Predicates.alwaysFalse())) {
        selection = Predicates.or(filter, affected);
        rewriteFiles(selection);
        values = findDeletedValues();
      }
    }
    return retention.compareTo(MAX_AWAITED_RETENTION) > 0
        ? eraseExpiredValues(values, retention)
        : eraseAfterRetention(values, selection, retention);
  }

  private PurgeResult eraseExpiredValues(DeletedValues initialValues, Duration retention) {
    DeletedValues values = initialValues;
    boolean isErased = eraseThrough(values.sequence());
    if (hasRestoredValues()) {
      // The inputs of this rewrite are retained from now on.
      rewriteRestoredFiles();
      values = findDeletedValues();
      isErased = false;
    }
    // A checkpoint or a pin can keep values beyond the expiry of their versions.
    Instant expiryTime =
        values.expiryTime().isAfter(startTime)
            ? values.expiryTime()
            : catalog.getClock().instant().plus(retention);
    return createResult(
        values,
        isErased,
        isErased || hasDelay(ErasureDelay.Cause.DROPPED_TABLE) ? null : expiryTime);
  }

  private PurgeResult eraseAfterRetention(
      DeletedValues values, Predicate selection, Duration retention) throws InterruptedException {
    for (int round = 1; ; round++) {
      long sequence = readBacklog().erasableSequence();
      Thread.sleep(retention.toMillis());
      boolean isErased = awaitErasure(sequence);
      boolean isRestored = isErased && hasRestoredValues();
      boolean isComplete = isErased && round >= MIN_ROUND_COUNT && !isRestored;
      if (isComplete || !isErased || round == MAX_ROUND_COUNT) {
        return createResult(values, isComplete, /* retainedUntil= */ null);
      }
      if (isRestored) {
        rewriteRestoredFiles();
      } else {
        rewriteFiles(selection);
      }
    }
  }

  /** A restored file may hold an earlier version of a selected row without matching the filter. */
  private void rewriteRestoredFiles() {
    rewriteFiles(Predicates.alwaysTrue());
  }

  /**
   * Returns whether a restore since the start of the last rewrite may have added a file with
   * deleted rows or a dropped column. No restore can add one of that rewrite's inputs once erasure
   * has passed it.
   */
  private boolean hasRestoredValues() {
    RewriteStart start = rewriteStart;
    if (start == null) {
      return false;
    }
    try {
      Snapshot head = start.table().getSnapshot();
      return Streams.stream(start.table().readHistory(start.version(), head.getVersion()))
          .filter(entry -> entry.kind() == HistoryEntry.Kind.RESTORE)
          .anyMatch(
              restore ->
                  DroppedColumns.mayExistIn(head.getDefinition())
                      || addsDeletedRows(start.table(), restore.version()));
    } catch (TableNotFoundException | TableDroppedException dropped) {
      // The drop hides the history, and the dropped files are retained.
      return true;
    }
  }

  private static boolean addsDeletedRows(Table table, long version) {
    return Streams.stream(table.readChanges(version - 1, version, Predicates.alwaysTrue()))
        .flatMap(change -> change.addedFiles().stream())
        .anyMatch(file -> file.getDeletedRowCount() > 0);
  }

  private Predicate matchAffectedPartitions() {
    try {
      return SharedVectors.matchAffectedPartitions(catalog.loadTable(name));
    } catch (TableNotFoundException | TableDroppedException dropped) {
      return Predicates.alwaysFalse();
    }
  }

  private DeletedValues findDeletedValues() {
    return steps.runStep(filter, selection -> catalog.findDeletedValues(name, options, selection));
  }

  private void rewriteFiles(Predicate selection) {
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        busyPartitionCount = steps.runStep(selection, this::runCompactor);
        return;
      } catch (TableUnavailableException
          | CommitOutcomeUnknownException
          | LeaseClosedException
          | StorageException failure) {
        if (attemptCount == MAX_REWRITE_ATTEMPT_COUNT) {
          throw failure;
        }
        // This waits for the end of an outage, up to the request timeout.
        var unused = readBacklog();
      }
    }
  }

  /** Returns the number of partitions that other jobs kept from being rewritten. */
  private long runCompactor(Predicate selection) {
    try {
      Table table = catalog.loadTable(name);
      rewriteStart = new RewriteStart(table, table.getSnapshot().getVersion());
      CompactionResult result =
          createCompactor.apply(table, selection).runPass(Compactor.DEFAULT_BUSY_TIMEOUT);
      rewrittenFileCount += result.removed().fileCount();
      return result.deferredPartitionCount();
    } catch (TableNotFoundException | TableDroppedException dropped) {
      // Cleanup erases a dropped table, and rejects a name that never was one.
      rewriteStart = null;
      return 0;
    }
  }

  private boolean awaitErasure(long sequence) throws InterruptedException {
    boolean isErased = eraseThrough(sequence);
    Stopwatch stopwatch = Stopwatch.createStarted();
    while (!isErased
        && stopwatch.elapsed().compareTo(PIN_TIMEOUT) < 0
        && !hasDelay(ErasureDelay.Cause.FORMAT_VERSION_1)) {
      Thread.sleep(RETRY_DELAY.toMillis());
      isErased = eraseThrough(sequence);
    }
    return isErased;
  }

  /** Runs one cleanup pass, and returns whether erasure has passed log object {@code sequence}. */
  private boolean eraseThrough(long sequence) {
    deletedObjectCount += catalog.cleanupTable(name, options).countDeletedObjects();
    return readBacklog().erasedSequence() >= sequence;
  }

  private boolean hasDelay(ErasureDelay.Cause cause) {
    return readBacklog().delays().stream().anyMatch(delay -> delay.cause() == cause);
  }

  private ErasureBacklog readBacklog() {
    return catalog.getErasureBacklog(name, options, startTime);
  }

  private PurgeResult createResult(
      DeletedValues values, boolean isErased, @Nullable Instant retainedUntil) {
    Optional<ErasureDelay> standaloneExport = findStandaloneExport();
    return new PurgeResult(
        isErased && busyPartitionCount == 0 && standaloneExport.isEmpty(),
        rewrittenFileCount,
        deletedObjectCount,
        busyPartitionCount,
        retainedUntil,
        Streams.concat(
                readBacklog().delays().stream(),
                catalog.describeImportedFiles(name, values).stream(),
                standaloneExport.stream())
            .toList());
  }

  private Optional<ErasureDelay> findStandaloneExport() {
    ObjectStore store = catalog.getObjectStore();
    String prefix = name + "/" + ExportKeys.STANDALONE_PREFIX;
    if (Transfers.awaitResult(store.listObjects(prefix, "")).objects().isEmpty()) {
      return Optional.empty();
    }
    return Optional.of(
        new ErasureDelay(
            ErasureDelay.Cause.STANDALONE_EXPORT,
            0,
            "The standalone Iceberg export in %s may hold values of the deleted rows; delete that directory, unless another catalog uses it"
                .formatted(store.getLocation(prefix))));
  }
}
