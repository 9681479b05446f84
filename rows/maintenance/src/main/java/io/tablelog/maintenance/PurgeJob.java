package io.tablelog.maintenance;

import static com.google.common.base.Preconditions.checkArgument;
import static io.tablelog.maintenance.UnpinnedSteps.runStep;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import com.google.common.collect.Streams;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tablelog.client.Catalog;
import io.tablelog.client.CommitOutcomeUnknownException;
import io.tablelog.client.LeaseClosedException;
import io.tablelog.client.PermissionDeniedException;
import io.tablelog.client.Table;
import io.tablelog.client.TableDroppedException;
import io.tablelog.client.TableNotFoundException;
import io.tablelog.client.TableUnavailableException;
import io.tablelog.client.TablelogException;
import io.tablelog.client.internal.catalog.FormerDrops;
import io.tablelog.client.internal.catalog.NamedVersions;
import io.tablelog.core.catalog.CatalogLog;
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
import io.tablelog.storage.StorageException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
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

  /** The names whose dropped tables the purge covers too. */
  private final Set<String> coveredNames = new LinkedHashSet<>();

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
  private boolean isFenced;

  /**
   * @param requestedVersion the last version whose deletions are erased; by default the head's
   * @param coversOnlyDirectory whether to omit the tables that were dropped in other directories
   */
  PurgeJob(
      Catalog catalog,
      String name,
      OptionalLong requestedVersion,
      CleanupOptions options,
      FileStores fileStores,
      GroupCopier copier,
      boolean coversOnlyDirectory) {
    checkArgument(!options.dryRun(), "A purge cannot be a dry run");
    this.catalog = catalog;
    this.directory = catalog.resolveDirectory(name);
    this.reference = TableNames.referToDirectory(directory);
    if (requestedVersion.isPresent()) {
      Optional<String> refusal =
          NamedVersions.findRefusal(catalog, name, directory, requestedVersion.getAsLong());
      checkArgument(
          refusal.isEmpty(),
          "%s. Purge that table under its current name. If the version belongs to this one, pass %s instead of the name",
          refusal.orElse(""),
          reference);
    }
    this.options = options.withFullSweep(true).withErasesNow(true);
    this.fileStores = fileStores;
    this.copier = copier;
    this.startTime = catalog.getClock().instant();
    // This also rejects a retention below the table's, before any file is rewritten.
    ErasureBacklog backlog = readBacklog();
    this.retention = backlog.retention();
    this.isFenced = hasDelay(backlog, ErasureDelay.Cause.FENCED_TABLE);
    this.version = requestedVersion.orElse(backlog.version());
    checkArgument(
        requestedVersion.isEmpty() || (version >= 1 && version <= backlog.version()),
        "version=%s is not between 1 and the head version %s of table %s",
        version,
        backlog.version(),
        name);
    if (!coversOnlyDirectory && TableNames.isName(name)) {
      coveredNames.add(TableNames.normalizeName(name));
    }
    // A run with a version may confirm a purge under the name that the table had then.
    if (!coversOnlyDirectory && requestedVersion.isPresent()) {
      coveredNames.add(runStep(() -> NamedVersions.findNameAtVersion(catalog, directory, version)));
    }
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

  private PurgeResult eraseExpiredValues() throws InterruptedException {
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
        isErased || hasDelay(ErasureDelay.Cause.DROPPED_TABLE)
            ? null
            : Comparators.max(expiryTime, values.digestExpiryTime().orElse(expiryTime)));
  }

  private PurgeResult eraseAfterRetention() throws InterruptedException {
    for (int round = 1; ; round++) {
      long sequence = readBacklog().erasableSequence();
      Thread.sleep(retention.toMillis());
      boolean hasAdvanced = awaitErasure(sequence);
      DeletedValues values = findDeletedValues();
      if (hasAdvanced && round >= MIN_ROUND_COUNT && values.isErasedExceptForDigests()) {
        return createResult(values, values.isErased(), values.digestExpiryTime().orElse(null));
      }
      if (!hasAdvanced
          || round == MAX_ROUND_COUNT
          || (round >= MIN_ROUND_COUNT && values.hasLiveFiles() && isRewriteBlocked())) {
        return createResult(values, /* isErased= */ false, /* retainedUntil= */ null);
      }
      rewriteLiveFiles(values, Predicates.alwaysTrue());
    }
  }

  private boolean isRewriteBlocked() {
    return busyPartitionCount > 0 || rewriteFailure != null || isFenced;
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
    lastValues = runStep(() -> catalog.findDeletedValues(reference, options, query));
    return lastValues;
  }

  /** Rewrites files if any may hold {@code values}, and returns where those are afterwards. */
  @CanIgnoreReturnValue
  private DeletedValues rewriteLiveFiles(DeletedValues values, Predicate priorityFilter) {
    if (!values.hasLiveFiles()) {
      if (values.digestExpiryTime().isEmpty()) {
        return values;
      }
      // This removes the markers that have expired.
      rewriteFiles(CompactionScope.DUE_PURGES, Predicates.alwaysTrue());
      return findDeletedValues();
    }
    if (!priorityFilter.equals(Predicates.alwaysTrue())) {
      try {
        rewriteFiles(CompactionScope.DELETED_ROWS, priorityFilter);
      } catch (IllegalArgumentException ignored) {
        // A column of the filter has been altered. The next rewrite includes these files.
      }
    }
    rewriteFiles(CompactionScope.DELETED_ROWS, Predicates.alwaysTrue());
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

  private void rewriteFiles(CompactionScope scope, Predicate filter) {
    CompactionOptions rewrite = CompactionOptions.DEFAULT.withScope(scope).withFilter(filter);
    rewriteWithRetries(table -> runCompactor(table, rewrite))
        .ifPresent(
            result -> {
              rewrittenFileCount += result.removed().fileCount();
              busyPartitionCount = result.deferredPartitionCount();
            });
  }

  private <T> Optional<T> rewriteWithRetries(Function<Table, T> rewrite) {
    if (isFenced) {
      return Optional.empty();
    }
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

  private CompactionResult runCompactor(Table table, CompactionOptions rewrite) {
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
      return Optional.of(runStep(() -> function.apply(catalog.loadTable(reference))));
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
    deletedObjectCount +=
        runStep(() -> catalog.cleanupTable(reference, options)).countDeletedObjects();
  }

  private boolean hasDelay(ErasureDelay.Cause cause) {
    return hasDelay(readBacklog(), cause);
  }

  private static boolean hasDelay(ErasureBacklog backlog, ErasureDelay.Cause cause) {
    return backlog.delays().stream().anyMatch(delay -> delay.cause() == cause);
  }

  /** Omits the uncommitted files, which only the result needs. */
  private ErasureBacklog readBacklog() {
    return runStep(() -> catalog.getErasureBacklog(reference, options, Instant.EPOCH));
  }

  private PurgeResult createResult(
      DeletedValues values, boolean isErased, @Nullable Instant retainedUntil)
      throws InterruptedException {
    List<ErasureDelay> predecessors = new ArrayList<>();
    boolean arePredecessorsErased = true;
    for (String coveredName : coveredNames) {
      arePredecessorsErased &= purgePredecessors(coveredName, predecessors);
    }
    ErasureBacklog backlog =
        runStep(() -> catalog.getErasureBacklog(reference, options, startTime));
    boolean needsRewrite = values.hasLiveFiles() || values.digestExpiryTime().isPresent();
    boolean isBlockedByFence = needsRewrite && hasDelay(backlog, ErasureDelay.Cause.FENCED_TABLE);
    Optional<ErasureDelay> standaloneExport =
        new StandaloneExports(catalog.getObjectStore()).findDelay(directory);
    Optional<ErasureDelay> sourceFiles = SourceFileSearch.findDelay(catalog, reference);
    return new PurgeResult(
        isErased && arePredecessorsErased && standaloneExport.isEmpty() && sourceFiles.isEmpty(),
        version,
        rewrittenFileCount,
        deletedObjectCount,
        values.hasLiveFiles() ? busyPartitionCount : 0,
        isBlockedByFence ? null : retainedUntil,
        Streams.concat(
                backlog.delays().stream()
                    .filter(
                        delay -> needsRewrite || delay.cause() != ErasureDelay.Cause.FENCED_TABLE),
                values
                    .digestExpiryTime()
                    .filter(time -> !isBlockedByFence)
                    .map(PurgeJob::describeMarkerDelay)
                    .stream(),
                predecessors.stream(),
                catalog.describeImportedFiles(reference, values).stream(),
                standaloneExport.stream(),
                sourceFiles.stream())
            .toList());
  }

  /**
   * Purges the tables in other directories that were dropped as {@code coveredName}, each under its
   * own retention. Adds their delays to {@code delays}, and returns whether all are complete.
   */
  private boolean purgePredecessors(String coveredName, List<ErasureDelay> delays)
      throws InterruptedException {
    Optional<Map<String, OptionalLong>> directories =
        runStep(
            () ->
                FormerDrops.findDirectories(
                    catalog,
                    coveredName,
                    directory,
                    new HashSet<>(),
                    /* searchesReusedDirectories= */ true));
    if (directories.isEmpty()) {
      delays.add(
          new ErasureDelay(
              ErasureDelay.Cause.DROPPED_TABLE,
              0,
              NamedDirectories.describeDenial(coveredName) + ". " + describeDenialRemedy()));
      return false;
    }
    boolean isComplete = true;
    for (Map.Entry<String, OptionalLong> other : directories.get().entrySet()) {
      String otherReference = TableNames.referToDirectory(other.getKey());
      PurgeResult result;
      try {
        result =
            new PurgeJob(
                    catalog,
                    otherReference,
                    other.getValue(),
                    CleanupOptions.DEFAULT,
                    fileStores,
                    copier,
                    /* coversOnlyDirectory= */ true)
                .runPurge(Predicates.alwaysTrue());
      } catch (TablelogException | StorageException failure) {
        if (!(failure instanceof PermissionDeniedException) && !CatalogLog.isDenial(failure)) {
          throw failure;
        }
        // The directory may have another name now, and with it other rights.
        isComplete = false;
        delays.add(
            describePredecessor(
                coveredName,
                otherReference,
                "may not be erased: %s. %s"
                    .formatted(failure.getMessage(), describeDenialRemedy())));
        continue;
      }
      deletedObjectCount += result.deletedObjectCount();
      if (!result.complete()) {
        isComplete = false;
        Instant time = result.retainedUntil();
        delays.add(
            describePredecessor(
                coveredName,
                otherReference,
                time == null
                    ? "is not erased; run `tablelog purge %s`".formatted(otherReference)
                    : "is retained until " + time.truncatedTo(ChronoUnit.SECONDS)));
      }
      delays.addAll(result.delays());
    }
    runStep(
            () ->
                new FormerDrops(catalog, coveredName, directory, directories.get().keySet())
                    .describeImportedFiles())
        .ifPresent(delays::add);
    return isComplete;
  }

  private String describeDenialRemedy() {
    return "Use a role with that access, or run `tablelog purge %s --version %d --only-directory` to cover only that directory"
        .formatted(reference, version);
  }

  private static ErasureDelay describePredecessor(
      String coveredName, String otherReference, String status) {
    return new ErasureDelay(
        ErasureDelay.Cause.DROPPED_TABLE,
        0,
        "The table that was dropped as %s in the directory %s %s"
            .formatted(coveredName, otherReference, status));
  }

  private static ErasureDelay describeMarkerDelay(Instant expiryTime) {
    return new ErasureDelay(
        ErasureDelay.Cause.DELETE_MARKERS,
        0,
        "Delete markers keep digests of deleted keys until %s, so that late changes are ignored"
            .formatted(expiryTime.truncatedTo(ChronoUnit.SECONDS)));
  }
}
