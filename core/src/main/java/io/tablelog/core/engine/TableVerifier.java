package io.tablelog.core.engine;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import io.tablelog.core.checkpoint.Baselines;
import io.tablelog.core.checkpoint.StateLoader;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.DeletionVector;
import io.tablelog.core.file.StatisticsSelection;
import io.tablelog.core.file.Upload;
import io.tablelog.core.format.Baseline;
import io.tablelog.core.format.FileSet;
import io.tablelog.core.format.PartReference;
import io.tablelog.core.head.HeadProbe;
import io.tablelog.core.head.LogFollower;
import io.tablelog.core.index.FileSets;
import io.tablelog.core.log.CorruptLogException;
import io.tablelog.core.log.LogCache;
import io.tablelog.core.log.LogFile;
import io.tablelog.core.log.LogReader;
import io.tablelog.core.log.LogRedaction;
import io.tablelog.core.log.TruncatedLogException;
import io.tablelog.core.part.DamagedPartException;
import io.tablelog.core.part.PartCache;
import io.tablelog.core.part.PartStore;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.Listings;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.state.ControlState;
import io.tablelog.core.state.StateTransition;
import io.tablelog.core.state.TableState;
import io.tablelog.core.verify.Verification;
import io.tablelog.storage.ObjectInfo;
import io.tablelog.storage.ObjectStore;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** One check of a table: the whole log, the current file index, and the retained data files. */
final class TableVerifier {
  private static final int MAXIMUM_PROBLEM_COUNT = 100;
  private static final int PAGE_BYTE_COUNT = 4 << 20;
  private static final int CACHE_BYTE_COUNT = 32 << 20;
  private static final int IMPORTED_FILE_CONCURRENCY = 64;
  private static final int STAGED_PART_CONCURRENCY = 8;

  private final LogFollower follower;
  private final HeadProbe probe;
  private final StateLoader loader;
  private final LogReader log;
  private final PartStore parts;

  private final ImportedFiles importedFiles;
  private final Set<String> problems = new LinkedHashSet<>();
  private ExpectedSizes expectedSizes = new ExpectedSizes();
  private ControlState replayed = ControlState.EMPTY;
  private Baseline baseline = Baseline.getDefaultInstance();
  private long replayedChecksum;

  /** The last object that must be redacted; 0 once an original has been reported. */
  private long redactedSequence;

  private long version;
  private long sequence;

  /** Uses caches of its own, so that it sees what is stored now. */
  private TableVerifier(
      String table, ObjectStore store, Scheduler scheduler, ImportedFiles importedFiles) {
    this.importedFiles = importedFiles;
    log = new LogReader(table, store, new LogCache(CACHE_BYTE_COUNT));
    parts = new PartStore(store, new PartCache(CACHE_BYTE_COUNT), scheduler);
    // Opening the table caches copies from packs, which must not stand in for the checked objects.
    LogReader openingLog = new LogReader(table, store, new LogCache(CACHE_BYTE_COUNT));
    loader = new StateLoader(openingLog, parts);
    follower = new LogFollower(store, openingLog, loader);
    probe = new HeadProbe(follower, scheduler);
  }

  /** Checks the table, and again if a concurrent erasure may explain the problems that it finds. */
  static CompletableFuture<Verification> verifyTable(
      String table, ObjectStore store, Scheduler scheduler, ImportedFiles importedFiles) {
    TableVerifier verifier = new TableVerifier(table, store, scheduler, importedFiles);
    return verifier
        .runChecks()
        .thenCompose(
            result ->
                verifier
                    .hasOutdatedProblems()
                    .thenCompose(
                        isOutdated ->
                            isOutdated
                                ? verifyTable(table, store, scheduler, importedFiles)
                                : completedFuture(result)));
  }

  private CompletableFuture<Boolean> hasOutdatedProblems() {
    return problems.isEmpty() || sequence == 0
        ? completedFuture(false)
        : probe
            .confirmHead()
            .handle(
                (head, failure) ->
                    failure == null
                        && !head.getHeader().getErasure().getBaseline().equals(baseline));
  }

  private CompletableFuture<Verification> runChecks() {
    CompletableFuture<Void> checked =
        LogGaps.findMissingSequences(parts.getObjectStore(), MAXIMUM_PROBLEM_COUNT)
            .thenAccept(
                missing ->
                    missing.stream()
                        .map(CorruptLogException::createForMissingObject)
                        .forEach(failure -> reportProblem(String.valueOf(failure.getMessage()))))
            .thenCompose(
                unused ->
                    Futures.recoverFailure(
                        probe.confirmHead().thenAccept(head -> {}),
                        TruncatedLogException.class,
                        this::reportFailure))
            .thenCompose(unused -> follower.runWithRecovery(this::checkIndex))
            .thenCompose(this::checkLog)
            .thenCompose(unused -> checkDataFiles());
    checked = Futures.recoverFailure(checked, CorruptLogException.class, this::reportFailure);
    checked = Futures.recoverFailure(checked, DamagedPartException.class, this::reportFailure);
    return checked.thenApply(
        unused ->
            new Verification(
                version, sequence, expectedSizes.getObjectCount(), List.copyOf(problems)));
  }

  private CompletableFuture<Void> reportFailure(RuntimeException failure) {
    reportProblem(String.valueOf(failure.getMessage()));
    return completedFuture(null);
  }

  private CompletableFuture<TableState> checkIndex(TableState state) {
    version = state.getVersion();
    sequence = state.getSequence();
    redactedSequence = state.getHeader().getErasure().getProgress().getRedactedSequence();
    baseline = state.getHeader().getErasure().getBaseline();
    expectedSizes = new ExpectedSizes();
    LiveFileChecker liveFiles = new LiveFileChecker(state.getHeader(), this::reportProblem);
    return visitLiveFiles(
            state,
            files -> {
              files.forEach(liveFiles::addFile);
              return expectFiles(files);
            })
        .thenCompose(
            unused ->
                state.hasCurrentBase()
                    ? state.base().batches().verifyRuns()
                    : completedFuture(null))
        .thenApply(
            unused -> {
              liveFiles.checkTotals();
              if (loader.isDamaged(state.getHeader().getCheckpoint())) {
                reportProblem(
                    "The current checkpoint is damaged in %s; `tablelog checkpoint` replaces it"
                        .formatted(
                            Iterables.getFirst(
                                loader.listDamagedParts(),
                                state.getHeader().getCheckpoint().getManifest().getKey())));
              }
              return state;
            });
  }

  private CompletableFuture<Void> checkLog(TableState state) {
    long oldestVersion = getOldestVersion(state);
    return log.visitRange(
        1,
        state.getSequence(),
        file ->
            checkStagedLists(file, state.getHeader().getIncarnation())
                .thenCompose(unused -> checkObject(file, oldestVersion)));
  }

  /** The change feed needs the lists of expired versions too. */
  private CompletableFuture<?> checkStagedLists(LogFile file, long incarnation) {
    List<PartReference> stagedParts =
        file.body().getVersion() < incarnation ? List.of() : LogRedaction.listStagedParts(file);
    return Futures.mapConcurrently(
        stagedParts,
        STAGED_PART_CONCURRENCY,
        part ->
            Futures.recoverFailure(
                parts.readPart(part).thenAccept(bytes -> {}),
                DamagedPartException.class,
                damage -> reportUnlessRedacted(file, damage)));
  }

  /** A concurrent redaction of {@code file} deletes its original lists. */
  private CompletableFuture<Void> reportUnlessRedacted(LogFile file, DamagedPartException damage) {
    return new LogReader("", parts.getObjectStore(), new LogCache(0))
        .readFile(file.getSequence())
        .thenCompose(
            stored ->
                stored.body().equals(file.body()) ? reportFailure(damage) : completedFuture(null));
  }

  private CompletableFuture<Boolean> checkObject(LogFile file, long oldestVersion) {
    if (file.getSequence() <= baseline.getSequence()) {
      return checkRedactableObject(file).thenApply(unused -> true);
    }
    replayed = StateTransition.replayLogFile(replayed, replayedChecksum, file);
    replayedChecksum = file.checksum();
    return visitRemovedFiles(file, oldestVersion, this::expectFiles);
  }

  /** The versions of an earlier incarnation can be neither read nor restored. */
  private static long getOldestVersion(TableState state) {
    return Math.max(
        state.getHeader().getRetention().getVersion(), state.getHeader().getIncarnation());
  }

  private static CompletableFuture<Void> visitLiveFiles(
      TableState state, Function<Iterable<DataFile>, CompletableFuture<?>> visitor) {
    ByteString[] token = {ByteString.EMPTY};
    return Futures.repeatStep(
        () ->
            state
                .files()
                .scanFiles(
                    BoundPredicate.ALWAYS_TRUE, StatisticsSelection.ALL, token[0], PAGE_BYTE_COUNT)
                .thenCompose(
                    page -> {
                      token[0] = page.resumeToken();
                      return visitor.apply(page.files()).thenApply(unused -> !token[0].isEmpty());
                    }));
  }

  /** Visits the files that {@code file} removes from the versions from {@code oldestVersion} on. */
  private CompletableFuture<Boolean> visitRemovedFiles(
      LogFile file,
      long oldestVersion,
      Function<Iterable<DataFile>, CompletableFuture<?>> visitor) {
    List<FileSet> removals =
        file.getEntries().stream()
            .filter(entry -> entry.getVersion() > oldestVersion)
            .map(entry -> entry.getData().getRemoved())
            .filter(removed -> removed.getFileCount() > 0)
            .toList();
    return Futures.mapConcurrently(
            removals,
            1,
            removed ->
                FileSets.loadFiles(removed, parts, part -> true)
                    .thenCompose(lists -> visitor.apply(Iterables.concat(lists)).thenRun(() -> {})))
        .thenApply(unused -> true);
  }

  /** The replay continues from the baseline, whose leases have their predicates. */
  private CompletableFuture<Void> checkRedactableObject(LogFile file) {
    if (file.getSequence() <= redactedSequence && LogRedaction.hasValues(file.body())) {
      reportProblem(
          "Log object %s still has erased values, as after a restore from a backup; `tablelog purge` redacts it and any others"
              .formatted(LogFile.getKey(file.getSequence())));
      redactedSequence = 0;
    }
    replayed = StateTransition.replayWithoutDigests(replayed, replayedChecksum, file);
    replayedChecksum = file.checksum();
    if (file.getSequence() < baseline.getSequence()) {
      return completedFuture(null);
    }
    return Baselines.verifyParts(baseline.getManifest(), parts)
        .thenCompose(unused -> loader.loadWithoutBatches(baseline, baseline.getSequence()))
        .thenAccept(
            stored -> {
              if (!stored.getHeader().equals(replayed.getHeader())) {
                reportProblem(
                    "The log objects up to sequence %d do not yield the baseline's state"
                        .formatted(baseline.getSequence()));
              }
              replayed = stored.control();
            });
  }

  /** Checks imported files at once, because no listing will show them. */
  private CompletableFuture<?> expectFiles(Iterable<DataFile> files) {
    List<String> importedPaths = new ArrayList<>();
    for (DataFile file : files) {
      String path = file.getPhysicalPath();
      if (expectedSizes.addObject(
              path, new ExpectedSizes.Size(file.getByteCount(), /* isExact= */ true))
          && !path.startsWith(Upload.DATA_PREFIX)) {
        importedPaths.add(path);
      }
      for (DeletionVector.Part part : file.listVectorParts()) {
        var unused =
            expectedSizes.addObject(
                part.path(),
                new ExpectedSizes.Size(part.offset() + part.byteCount(), /* isExact= */ false));
      }
    }
    return Futures.mapConcurrently(
        importedPaths,
        IMPORTED_FILE_CONCURRENCY,
        path ->
            importedFiles
                .findFile(path)
                .thenAccept(found -> found.ifPresent(object -> checkSize(path, object))));
  }

  private CompletableFuture<Void> checkDataFiles() {
    return Listings.visitRange(
            parts.getObjectStore(),
            Upload.DATA_PREFIX,
            "",
            null,
            page -> page.forEach(object -> checkSize(object.key(), object)))
        .thenCompose(
            unused ->
                expectedSizes.hasUnseenObjects()
                    ? probe
                        .confirmHead()
                        .thenCompose(head -> follower.runWithRecovery(this::reportMissingFiles))
                    : completedFuture(null));
  }

  private synchronized void checkSize(String path, ObjectInfo object) {
    expectedSizes
        .markSeen(path)
        .filter(expected -> !expected.acceptsSize(object.byteCount()))
        .ifPresent(
            expected ->
                reportProblem(
                    "File %s has %d bytes, expected %s%d"
                        .formatted(
                            path,
                            object.byteCount(),
                            expected.isExact() ? "" : "at least ",
                            expected.byteCount())));
  }

  /**
   * Finds the paths of the unseen objects among those that {@code head} retains. It was confirmed
   * after the listing, so it lacks the files that a concurrent cleanup was entitled to delete.
   */
  private CompletableFuture<Void> reportMissingFiles(TableState head) {
    return visitLiveFiles(head, this::reportUnseenFiles)
        .thenCompose(
            unused ->
                log.visitRange(
                    Math.max(1, head.getHeader().getRetention().getSequence()),
                    head.getSequence(),
                    file ->
                        visitRemovedFiles(file, getOldestVersion(head), this::reportUnseenFiles)));
  }

  private CompletableFuture<?> reportUnseenFiles(Iterable<DataFile> files) {
    Streams.stream(files)
        .flatMap(file -> file.listObjectPaths().stream())
        .filter(path -> expectedSizes.markSeen(path).isPresent())
        .forEach(path -> reportProblem("File " + path + " of a retained version is missing"));
    return completedFuture(null);
  }

  private synchronized void reportProblem(String problem) {
    if (problems.size() < MAXIMUM_PROBLEM_COUNT) {
      problems.add(problem);
    }
  }
}
