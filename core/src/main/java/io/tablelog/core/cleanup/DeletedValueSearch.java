package io.tablelog.core.cleanup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Comparators;
import com.google.protobuf.ByteString;
import io.tablelog.core.engine.TableEngine;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileRedaction;
import io.tablelog.core.file.MarkerFiles;
import io.tablelog.core.file.StatisticsSelection;
import io.tablelog.core.format.DataChange;
import io.tablelog.core.format.Entry;
import io.tablelog.core.format.FileSet;
import io.tablelog.core.format.Lease;
import io.tablelog.core.format.LogRecord;
import io.tablelog.core.format.TableHeader;
import io.tablelog.core.index.FileIndex;
import io.tablelog.core.index.FileSets;
import io.tablelog.core.log.LogFile;
import io.tablelog.core.log.LogRedaction;
import io.tablelog.core.log.LogSearch;
import io.tablelog.core.part.DamagedPartException;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.state.MigrationSources;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds the last log object that takes a value out of the table's state which was deleted up to the
 * query's version. Such a value leaves with a file that a row change up to that version removes,
 * with a file that has a deletion vector from that time or a dropped column, or with the predicate
 * of a transaction that had begun by then.
 */
final class DeletedValueSearch {
  /** S3 truncates modification times to seconds, so cleanup rounds them up. */
  private static final Duration EXPIRY_MARGIN = Duration.ofSeconds(1);

  private static final int PAGE_BYTE_COUNT = 256 << 10;

  /** A log object that takes a deleted value out of the state if {@code check} yields true. */
  private record Candidate(long sequence, Supplier<CompletableFuture<Boolean>> check) {}

  private final BacklogReader reader;
  private final TableEngine engine;
  private final TableHeader header;
  private final DeletedValues.Query query;
  private final long erasedSequence;

  /** The content hashes of the files whose deleted rows were all deleted after the version. */
  private final Set<Long> laterVectorHashes = new HashSet<>();

  /** In ascending order. Their checks need I/O, so they run from the last to the first match. */
  private final Deque<Candidate> candidates = new ArrayDeque<>();

  private final Set<String> removedImportPaths = new TreeSet<>();
  private final Set<String> importLocations = new TreeSet<>();

  /** The later entries that the search has seen to change vectors. Null if it has missed some. */
  private @Nullable Set<Long> trackedVersions = new HashSet<>();

  private long checkedSequence;
  private long lastDeletionSequence;
  private long sequence;
  private boolean hasLiveFiles;
  private Optional<Instant> lastDigestTime = Optional.empty();

  DeletedValueSearch(BacklogReader reader, DeletedValues.Query query) {
    this.reader = reader;
    this.engine = reader.engine();
    this.header = reader.head().getHeader();
    this.query = query;
    this.erasedSequence = ErasureQueries.getErasedSequence(header.getErasure());
    // Other tables may share these directories, so a purge can only name them.
    header.getSourcesList().stream()
        .map(MigrationSources::listOutsideDirectories)
        .forEach(importLocations::addAll);
    DeletedValues previous = query.previous();
    if (previous != null) {
      checkedSequence = previous.headSequence();
      sequence = previous.sequence();
      removedImportPaths.addAll(previous.imports().paths());
      importLocations.addAll(previous.imports().locations());
    }
  }

  CompletableFuture<DeletedValues> findValues() {
    return Futures.recoverFailure(
            searchLog(),
            DamagedPartException.class,
            damage -> {
              // A concurrent redaction deletes staged lists, and a lost one may have named any
              // file.
              laterVectorHashes.clear();
              trackedVersions = null;
              includeSequence(reader.getErasableSequence());
              return completedFuture(null);
            })
        .thenCompose(
            unused ->
                engine.runAtVersion(header.getVersion(), head -> searchLiveFiles(head.files())))
        .thenCompose(unused -> addImportLocations(header))
        .thenCompose(
            unused ->
                sequence == 0 ? completedFuture(Instant.EPOCH) : reader.readTimestamp(sequence))
        .thenApply(
            time ->
                new DeletedValues(
                    reader.head().getSequence(),
                    erasedSequence,
                    sequence,
                    time.plus(reader.schedule().retention()).plus(EXPIRY_MARGIN),
                    new RemovedImports(
                        List.copyOf(importLocations), List.copyOf(removedImportPaths)),
                    hasLiveFiles,
                    findDigestExpiryTime()));
  }

  private Optional<Instant> findDigestExpiryTime() {
    ErasureSchedule schedule = reader.schedule();
    return lastDigestTime.map(
        time -> time.plus(schedule.markerAge()).plus(schedule.retention()).plus(EXPIRY_MARGIN));
  }

  private CompletableFuture<Void> searchLog() {
    long headSequence = reader.head().getSequence();
    return findLastUntrackedObject()
        .thenAccept(this::includeSequence)
        .thenCompose(
            unused -> LogSearch.findVersion(engine.getLog(), headSequence, query.version() + 1))
        .thenCompose(
            nextSequence ->
                new GarbageChain(engine.getLog())
                    .visitObjects(
                        Math.min(nextSequence, erasedSequence + 1),
                        headSequence,
                        this::visitObject))
        .thenRun(
            () ->
                reader
                    .head()
                    .getLeases()
                    .values()
                    .forEach(lease -> addLease(reader.getErasableSequence(), lease)))
        .thenCompose(unused -> Futures.repeatStep(this::checkLastCandidate));
  }

  private void includeSequence(long objectSequence) {
    sequence = Math.max(sequence, objectSequence);
  }

  /** Any object up to the upgrade from format version 1 may hold values. */
  private CompletableFuture<Long> findLastUntrackedObject() {
    long headSequence = reader.head().getSequence();
    return header.hasErasure()
        ? LogSearch.findFirst(
                engine.getLog(),
                headSequence,
                object ->
                    object.getFormatVersion() > 0
                        && object.getSequence() > header.getErasure().getBaseline().getSequence())
            .thenApply(
                first -> first - 1 > header.getErasure().getBaseline().getSequence() ? first : 0)
        : completedFuture(headSequence);
  }

  private CompletableFuture<Void> visitObject(LogFile file) {
    return CleanupContext.runInOrder(file.getEntries(), entry -> visitEntry(file, entry))
        .thenRun(
            () ->
                file.body().getClosedLeasesList().stream()
                    .filter(lease -> !isLaterCompaction(lease, file))
                    .forEach(
                        lease -> addLease(LogRedaction.getErasableSequence(file.body()), lease)));
  }

  /** A compaction that began after the last deletion has declared only live partition values. */
  private boolean isLaterCompaction(Lease lease, LogFile file) {
    return lease.getOpenedSequence() > lastDeletionSequence
        && file.getEntries().stream()
            .map(Entry::getData)
            .anyMatch(
                change -> isCompaction(change) && change.getTransactionLeaseId() == lease.getId());
  }

  private CompletableFuture<Void> visitEntry(LogFile file, Entry entry) {
    DataChange change = entry.getData();
    FileSet removed = change.getRemoved();
    boolean isLater = entry.getVersion() > query.version();
    boolean dropsRows =
        isCompaction(change) ? removed.getDeletedRowCount() > 0 : removed.getFileCount() > 0;
    if (entry.hasDrop() || (!isLater && dropsRows)) {
      lastDeletionSequence = file.getSequence();
      includeSequence(file.getSequence());
    }
    if (query.droppedColumnCheck() != null
        && removed.getFileCount() > 0
        && file.getSequence() > checkedSequence) {
      long objectSequence = file.getSequence();
      int entryIndex = file.getEntries().indexOf(entry);
      candidates.add(
          new Candidate(objectSequence, () -> removesDroppedColumn(objectSequence, entryIndex)));
    }
    boolean changesVectors =
        removed.getDeletedRowCount() + change.getAdded().getDeletedRowCount() > 0;
    if (isLater && changesVectors && trackedVersions != null) {
      trackedVersions.add(entry.getVersion());
    }
    return trackImportedFiles(removed)
        .thenCompose(
            unused ->
                isLater && changesVectors
                    ? loadFiles(change.getAdded())
                        .thenAcceptBoth(
                            loadFiles(removed),
                            (addedFiles, removedFiles) ->
                                trackVectors(file, change, addedFiles, removedFiles))
                    : completedFuture(null));
  }

  /**
   * Applies a change after the version. A restore, or a transaction that began before the version,
   * can add a vector that hides rows which were deleted earlier.
   */
  private void trackVectors(
      LogFile object, DataChange change, List<DataFile> added, List<DataFile> removed) {
    Map<Long, Boolean> isLaterByHash = new HashMap<>();
    for (DataFile file : removed) {
      long hash = FileRedaction.getContentHash(file);
      isLaterByHash.put(
          hash,
          laterVectorHashes.remove(hash)
              || file.getDeletedRowCount() == 0
              || hasLaterMarkers(file));
    }
    boolean removesEarlierVector = isLaterByHash.containsValue(false);
    if (removesEarlierVector) {
      includeSequence(object.getSequence());
    }
    Optional<Boolean> beganLater =
        object.body().getClosedLeasesList().stream()
            .filter(lease -> lease.getId() == change.getTransactionLeaseId())
            .map(lease -> lease.getPinnedVersion() >= query.version())
            .findFirst()
            .or(
                () ->
                    Optional.of(change.getFirstReadVersion())
                        .filter(version -> version != 0)
                        .map(version -> version >= query.version()));
    if (change.getKind() != DataChange.Kind.RESTORE && beganLater.orElse(true)) {
      added.stream()
          .filter(file -> file.getDeletedRowCount() > 0)
          .filter(file -> !(removesEarlierVector && mayCopyMarkers(change, file)))
          .map(FileRedaction::getContentHash)
          .filter(hash -> isLaterByHash.getOrDefault(hash, beganLater.isPresent()))
          .forEach(laterVectorHashes::add);
    }
  }

  /** A merge copies markers, and a delete that replaces a marker copies its file as digests. */
  private static boolean mayCopyMarkers(DataChange change, DataFile added) {
    return isCompaction(change) ? MarkerFiles.isMarkerFile(added) : MarkerFiles.holdsDigests(added);
  }

  private void addLease(long endSequence, Lease lease) {
    if (lease.hasPinnedVersion()
        && lease.getPinnedVersion() <= query.version()
        && lease.getRenewalCount() > 0
        && !ExportErasure.protectsExports(lease)) {
      candidates.add(new Candidate(endSequence, () -> hasRecordedPredicate(lease)));
    }
  }

  private CompletableFuture<Boolean> checkLastCandidate() {
    Candidate last = candidates.pollLast();
    return last == null || last.sequence() <= Math.max(sequence, erasedSequence)
        ? completedFuture(false)
        : last.check()
            .get()
            .thenApply(
                isMatch -> {
                  sequence = isMatch ? last.sequence() : sequence;
                  return !isMatch;
                });
  }

  private CompletableFuture<Boolean> hasRecordedPredicate(Lease lease) {
    AtomicBoolean isMatch = new AtomicBoolean();
    return engine
        .getLog()
        .visitRange(
            lease.getOpenedSequence(),
            lease.getRenewedSequence(),
            file -> {
              isMatch.set(
                  file.body().getRecordsList().stream()
                      .map(LogRecord::getRenewLease)
                      .anyMatch(
                          renewal ->
                              renewal.getLeaseId() == lease.getId()
                                  && LogRedaction.setsPredicate(renewal)));
              return completedFuture(!isMatch.get());
            })
        .thenApply(unused -> isMatch.get());
  }

  private CompletableFuture<Boolean> removesDroppedColumn(long objectSequence, int entryIndex) {
    return engine
        .getLog()
        .readFile(objectSequence)
        .thenApply(file -> file.getEntries().get(entryIndex))
        .thenCompose(entry -> loadFiles(entry.getData().getRemoved()))
        .thenCompose(this::storesDroppedColumn);
  }

  private CompletableFuture<Void> searchLiveFiles(FileIndex files) {
    ByteString[] token = {ByteString.EMPTY};
    return Futures.repeatStep(
        () ->
            files
                .scanFiles(
                    BoundPredicate.ALWAYS_TRUE,
                    StatisticsSelection.of(Set.of()),
                    token[0],
                    PAGE_BYTE_COUNT)
                .thenCompose(
                    page -> {
                      token[0] = page.resumeToken();
                      List<DataFile> earlier =
                          page.files().stream().filter(this::hasEarlierVector).toList();
                      earlier.stream().filter(MarkerFiles::holdsDigests).forEach(this::addDigests);
                      return !earlier.stream().allMatch(MarkerFiles::holdsDigests)
                          ? completedFuture(true)
                          : storesDroppedColumn(page.files());
                    })
                .thenApply(
                    isMatch -> {
                      hasLiveFiles = isMatch;
                      return !isMatch && !token[0].isEmpty();
                    }));
  }

  private boolean hasEarlierVector(DataFile file) {
    return file.getDeletedRowCount() > 0
        && !MarkerFiles.holdsBound(file)
        && !laterVectorHashes.contains(FileRedaction.getContentHash(file))
        && !hasLaterMarkers(file);
  }

  /**
   * A group that only adds markers removes no file and closes no lease, so no chain leads to it.
   */
  private boolean hasLaterMarkers(DataFile file) {
    long addedVersion = file.getAttributes().addedVersion().orElse(0);
    return addedVersion > query.version()
        && trackedVersions != null
        && !trackedVersions.contains(addedVersion)
        && MarkerFiles.isMarkerFile(file);
  }

  private void addDigests(DataFile file) {
    Instant time =
        Instant.ofEpochMilli(file.findDeletionVector().orElseThrow().oldestDeletionTimeMs());
    lastDigestTime = Optional.of(Comparators.max(time, lastDigestTime.orElse(time)));
  }

  private CompletableFuture<Boolean> storesDroppedColumn(List<DataFile> files) {
    var check = query.droppedColumnCheck();
    return check == null
        ? completedFuture(false)
        : Futures.mapConcurrently(files, CleanupContext.CONCURRENCY, check)
            .thenApply(results -> results.contains(true));
  }

  private static boolean isCompaction(DataChange change) {
    return change.getKind() == DataChange.Kind.COMPACTION;
  }

  private CompletableFuture<List<DataFile>> loadFiles(FileSet files) {
    return FileSets.loadFiles(files, engine.getParts(), part -> true)
        .thenApply(lists -> lists.stream().flatMap(List::stream).toList());
  }

  private CompletableFuture<Void> trackImportedFiles(FileSet removed) {
    return header.getImportLocationsCount() == 0
        ? completedFuture(null)
        : loadFiles(removed)
            .thenAccept(
                files ->
                    files.stream()
                        .map(DataFile::getPhysicalPath)
                        // A migrated file need not be under an import location.
                        .filter(path -> path.startsWith("/") || path.contains("://"))
                        .forEach(removedImportPaths::add));
  }

  /** Adds those of {@code last}, and of the incarnations before it. */
  private CompletableFuture<Void> addImportLocations(TableHeader last) {
    importLocations.addAll(last.getImportLocationsList());
    return new DroppedIncarnations(engine)
        .findLastHeader(last)
        .thenComposeAsync(
            dropped ->
                dropped
                    .map(this::addImportLocations)
                    .orElseGet(() -> addExpiredImportLocations(last)),
            engine.getParts().getScheduler());
  }

  private CompletableFuture<Void> addExpiredImportLocations(TableHeader last) {
    long dropVersion = DroppedIncarnations.getDropVersion(last);
    return dropVersion <= 0 || query.previous() != null
        ? completedFuture(null)
        : DroppedImports.findLocations(
                engine, reader.head().getSequence(), dropVersion, name -> true)
            .thenAccept(importLocations::addAll);
  }
}
