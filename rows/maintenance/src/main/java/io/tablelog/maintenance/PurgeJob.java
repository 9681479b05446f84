package io.tablelog.maintenance;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Streams;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tablelog.client.Catalog;
import io.tablelog.client.CommitOutcomeUnknownException;
import io.tablelog.client.LeaseClosedException;
import io.tablelog.client.Table;
import io.tablelog.client.TableDroppedException;
import io.tablelog.client.TableNotFoundException;
import io.tablelog.client.TableUnavailableException;
import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.core.cleanup.DeletedValues;
import io.tablelog.core.cleanup.ErasureBacklog;
import io.tablelog.core.cleanup.ErasureDelay;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.service.TableNames;
import io.tablelog.jobs.ProgressListener;
import io.tablelog.jobs.compaction.CompactionOptions;
import io.tablelog.jobs.compaction.CompactionResult;
import io.tablelog.jobs.compaction.CompactionScope;
import io.tablelog.jobs.compaction.Compactor;
import io.tablelog.jobs.compaction.Compactors;
import io.tablelog.jobs.compaction.DroppedColumnSearch;
import io.tablelog.jobs.compaction.GroupCopier;
import io.tablelog.jobs.compaction.IncompleteCompactionException;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.sequencer.MarkerEraser;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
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

  /** A round is repeated if a restore or a late commit has added deleted values again. */
  private static final int MAX_ROUND_COUNT = 5;

  private static final int MAX_REWRITE_ATTEMPT_COUNT = 4;

  private final Catalog catalog;
  private final String directory;
  private final String reference;
  private final CleanupOptions options;
  private final FileStores fileStores;
  private final GroupCopier copier;
  private final Instant startTime;
  private final Duration retention;
  private final long version;
  private @Nullable DeletedValues lastValues;
  private @Nullable IncompleteCompactionException rewriteFailure;
  private long rewrittenFileCount;
  private long deletedObjectCount;
  private long busyPartitionCount;

  /**
   * @param requestedVersion the last version whose deletions are erased; by default the head's
   */
  PurgeJob(
      Catalog catalog,
      String name,
      OptionalLong requestedVersion,
      CleanupOptions options,
      FileStores fileStores,
      GroupCopier copier) {
    checkArgument(!options.dryRun(), "A purge cannot be a dry run");
    this.catalog = catalog;
    this.directory = catalog.resolveDirectory(name);
    this.reference = TableNames.referToDirectory(directory);
    this.options = options.withFullSweep(true).withErasesNow(true);
    this.fileStores = fileStores;
    this.copier = copier;
    this.startTime = catalog.getClock().instant();
    // This also rejects a retention below the table's, before any file is rewritten.
    ErasureBacklog backlog = readBacklog();
    this.retention = backlog.retention();
    this.version = requestedVersion.orElse(backlog.version());
    checkArgument(
        requestedVersion.isEmpty() || (version >= 1 && version <= backlog.version()),
        "version=%s is not between 1 and the head version %s of table %s",
        version,
        backlog.version(),
        name);
  }

  /** Runs the purge, and rewrites the files that may match {@code priorityFilter} first. */
  PurgeResult runPurge(Predicate priorityFilter) throws InterruptedException {
    var unused =
        applyToTable(
            table -> priorityFilter.bindToSchema(table.getSnapshot().getDefinition().getSchema()));
    eraseMarkerKeys();
    rewriteLiveFiles(findDeletedValues(), priorityFilter);
    PurgeResult result =
        retention.compareTo(MAX_AWAITED_RETENTION) > 0
            ? eraseExpiredValues()
            : eraseAfterRetention();
    if (rewriteFailure != null && !result.complete()) {
      throw rewriteFailure;
    }
    return result;
  }

  private PurgeResult eraseExpiredValues() {
    runCleanup();
    // A restore can add the inputs of the rewrite again until erasure has passed them.
    DeletedValues values = findDeletedValues();
    if (!isRewriteBlocked()) {
      values = rewriteLiveFiles(values, Predicates.alwaysTrue());
    }
    boolean isErased = values.isErased();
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

  private PurgeResult eraseAfterRetention() throws InterruptedException {
    for (int round = 1; ; round++) {
      long sequence = readBacklog().erasableSequence();
      Thread.sleep(retention.toMillis());
      boolean hasAdvanced = awaitErasure(sequence);
      DeletedValues values = findDeletedValues();
      boolean isComplete = hasAdvanced && round >= MIN_ROUND_COUNT && values.isErased();
      if (isComplete
          || !hasAdvanced
          || round == MAX_ROUND_COUNT
          || (round >= MIN_ROUND_COUNT && values.hasLiveFiles() && isRewriteBlocked())) {
        return createResult(values, isComplete, /* retainedUntil= */ null);
      }
      rewriteLiveFiles(values, Predicates.alwaysTrue());
    }
  }

  private boolean isRewriteBlocked() {
    return busyPartitionCount > 0 || rewriteFailure != null;
  }

  private DeletedValues findDeletedValues() {
    DroppedColumnSearch search =
        applyToTable(
                table ->
                    DroppedColumnSearch.loadDrops(table, table.getSnapshot(), version, fileStores))
            .filter(found -> !found.drops().isEmpty())
            .orElse(null);
    DeletedValues.Query query =
        new DeletedValues.Query(
            version,
            search == null
                ? null
                : file ->
                    search
                        .findOldestDrop(file)
                        .handle((drop, failure) -> failure != null || drop.isPresent()),
            lastValues);
    lastValues = catalog.findDeletedValues(reference, options, query);
    return lastValues;
  }

  /** Rewrites files if any may hold {@code values}, and returns where those are afterwards. */
  @CanIgnoreReturnValue
  private DeletedValues rewriteLiveFiles(DeletedValues values, Predicate priorityFilter) {
    if (!values.hasLiveFiles()) {
      return values;
    }
    if (!priorityFilter.equals(Predicates.alwaysTrue())) {
      try {
        rewriteFiles(priorityFilter);
      } catch (IllegalArgumentException ignored) {
        // A column of the filter has been altered. The next rewrite includes these files.
      }
    }
    rewriteFiles(Predicates.alwaysTrue());
    DeletedValues remaining = findDeletedValues();
    // A restore or a late commit may have added markers.
    return remaining.hasLiveFiles() && eraseMarkerKeys() ? findDeletedValues() : remaining;
  }

  /** Returns whether it has replaced a file. */
  @CanIgnoreReturnValue
  private boolean eraseMarkerKeys() {
    int fileCount =
        rewriteWithRetries(table -> new MarkerEraser(table, fileStores).eraseKeys()).orElse(0);
    rewrittenFileCount += fileCount;
    return fileCount > 0;
  }

  private void rewriteFiles(Predicate filter) {
    rewriteWithRetries(table -> runCompactor(table, filter))
        .ifPresent(
            result -> {
              rewrittenFileCount += result.removed().fileCount();
              busyPartitionCount = result.deferredPartitionCount();
            });
  }

  private <T> Optional<T> rewriteWithRetries(Function<Table, T> rewrite) {
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        return applyToTable(rewrite);
      } catch (TableUnavailableException
          | CommitOutcomeUnknownException
          | LeaseClosedException failure) {
        if (attemptCount == MAX_REWRITE_ATTEMPT_COUNT) {
          throw failure;
        }
        // This waits for the end of an outage, up to the request timeout.
        var unused = readBacklog();
      }
    }
  }

  private CompactionResult runCompactor(Table table, Predicate filter) {
    CompactionOptions rewrite =
        CompactionOptions.DEFAULT.withScope(CompactionScope.DELETED_ROWS).withFilter(filter);
    rewriteFailure = null;
    try {
      return Compactors.createCompactor(table, fileStores, rewrite, copier, ProgressListener.NONE)
          .runPass(Compactor.DEFAULT_BUSY_TIMEOUT);
    } catch (IncompleteCompactionException failure) {
      // An unreadable file must not keep the values of the others from being erased.
      rewriteFailure = failure;
      return failure.getResult();
    }
  }

  /**
   * Returns empty without a table. Cleanup erases a dropped one, and rejects a name that never was
   * one.
   */
  private <T> Optional<T> applyToTable(Function<Table, T> function) {
    try {
      return Optional.of(function.apply(catalog.loadTable(reference)));
    } catch (TableNotFoundException | TableDroppedException dropped) {
      return Optional.empty();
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
    runCleanup();
    return readBacklog().erasedSequence() >= sequence;
  }

  private void runCleanup() {
    deletedObjectCount += catalog.cleanupTable(reference, options).countDeletedObjects();
  }

  private boolean hasDelay(ErasureDelay.Cause cause) {
    return readBacklog().delays().stream().anyMatch(delay -> delay.cause() == cause);
  }

  private ErasureBacklog readBacklog() {
    return catalog.getErasureBacklog(reference, options, startTime);
  }

  private PurgeResult createResult(
      DeletedValues values, boolean isErased, @Nullable Instant retainedUntil) {
    Optional<ErasureDelay> standaloneExport =
        new StandaloneExports(catalog.getObjectStore()).findDelay(directory);
    Optional<ErasureDelay> sourceFiles = SourceFileSearch.findDelay(catalog, reference);
    return new PurgeResult(
        isErased && standaloneExport.isEmpty() && sourceFiles.isEmpty(),
        version,
        rewrittenFileCount,
        deletedObjectCount,
        values.hasLiveFiles() ? busyPartitionCount : 0,
        retainedUntil,
        Streams.concat(
                readBacklog().delays().stream(),
                catalog.describeImportedFiles(reference, values).stream(),
                standaloneExport.stream(),
                sourceFiles.stream())
            .toList());
  }
}
