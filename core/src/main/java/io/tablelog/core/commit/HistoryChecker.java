package io.tablelog.core.commit;

import static io.tablelog.core.commit.Refusals.requireCondition;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileList;
import io.tablelog.core.file.StatisticsSelection;
import io.tablelog.core.format.Baseline;
import io.tablelog.core.format.DataChange;
import io.tablelog.core.format.Entry;
import io.tablelog.core.format.FileSet;
import io.tablelog.core.format.Retention;
import io.tablelog.core.format.TableHeader;
import io.tablelog.core.head.HeadProbe;
import io.tablelog.core.head.LogFollower;
import io.tablelog.core.head.StatisticsResolver;
import io.tablelog.core.head.VersionResolver;
import io.tablelog.core.index.FileSets;
import io.tablelog.core.log.FormatFeature;
import io.tablelog.core.log.LogFile;
import io.tablelog.core.log.LogReader;
import io.tablelog.core.log.LogSearch;
import io.tablelog.core.log.RetentionObjects;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.Refusal;
import io.tablelog.core.part.PartStore;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.service.ServiceException;
import io.tablelog.core.state.TableState;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Runs the checks whose cost grows with a transaction's size or age. They run outside the commit
 * loop, which then checks only the entries that landed since.
 */
public final class HistoryChecker {
  /**
   * The outcome of checking a request against the log up to one object.
   *
   * @param missingFiles for an {@link AttemptChain}, the removed files that {@code version} lacks
   */
  record Result(
      long sequence, long version, @Nullable Refusal refusal, List<DataFile> missingFiles) {
    Result(long sequence, long version, @Nullable Refusal refusal) {
      this(sequence, version, refusal, List.of());
    }
  }

  private final LogFollower follower;
  private final HeadProbe probe;
  private final VersionResolver versions;
  private final LogReader log;
  private final PartStore parts;
  private final RecentAttempts attempts;

  public HistoryChecker(
      LogFollower follower,
      HeadProbe probe,
      VersionResolver versions,
      LogReader log,
      PartStore parts) {
    this.follower = follower;
    this.probe = probe;
    this.versions = versions;
    this.log = log;
    this.parts = parts;
    this.attempts = new RecentAttempts(parts.getScheduler());
  }

  /** Returns the conflict that already dooms a running transaction, if any. */
  public CompletableFuture<Optional<Refusal>> findEarlyConflict(CommitRequest request) {
    RequestValidator.validateFileSets(request.getRecord().getEntry().getData());
    return loadCommit(request)
        .thenCompose(
            commit -> probe.confirmHead().thenCompose(state -> checkEarly(request, commit, state)));
  }

  CompletableFuture<LoadedCommit> loadCommit(CommitRequest request) {
    return LoadedCommit.loadCommit(
        request, parts, attempts.findAttempt(request.getRecord().getEntry().getData()));
  }

  CompletableFuture<Void> matchRemovals(
      LoadedCommit commit, BoundPredicate predicate, long readVersion) {
    return commit
        .removalMatches()
        .resolveMatch(predicate, new StatisticsResolver(follower, versions), readVersion);
  }

  /** Returns whether {@link #checkHistory} has anything to do for {@code commit}. */
  static boolean isNeeded(LoadedCommit commit) {
    return commit.record().hasRetain()
        || commit.record().hasPublishBaseline()
        || commit.record().getEntry().hasRestoredTable()
        || !commit.readSet().isEmpty();
  }

  /** Checks a request against the known state, continuing from {@code previous} if there is one. */
  CompletableFuture<Result> checkHistory(
      CommitRequest request, LoadedCommit commit, @Nullable Result previous) {
    if (commit.record().hasRetain()) {
      return checkRetention(commit.record().getRetain())
          .thenCompose(result -> checkStoredRetention(request, result));
    }
    if (commit.record().hasPublishBaseline()) {
      return checkBaseline(commit.record().getPublishBaseline());
    }
    CompletableFuture<TableState> current =
        follower.getState().getVersion() < request.getReadVersion()
            ? probe.confirmHead()
            : probe.openLog();
    return current.thenCompose(
        unused ->
            follower.runWithRecovery(
                state ->
                    AttemptChain.isChained(request)
                        ? prepareChain(request, commit, state)
                        : findRefusal(request, commit, state, previous)
                            .thenApply(
                                refusal ->
                                    new Result(
                                        state.getSequence(),
                                        state.getVersion(),
                                        refusal.orElse(null)))));
  }

  /** Does the reads for an {@link AttemptChain}, whose round checks all entries. */
  private static CompletableFuture<Result> prepareChain(
      CommitRequest request, LoadedCommit commit, TableState state) {
    checkReadVersion(request, state);
    return state
        .files()
        .findMissing(ImmutableList.copyOf(commit.getFiles().getRemoved()))
        .thenCombine(
            checkAddedStatistics(request, commit, state),
            (missing, unused) ->
                new Result(state.getSequence(), state.getVersion(), null, missing));
  }

  private static void checkReadVersion(CommitRequest request, TableState state) {
    long readVersion = request.getReadVersion();
    long incarnation = CompoundCommits.getReadIncarnation(request);
    requireCondition(
        readVersion >= incarnation && readVersion <= state.getVersion(),
        "readVersion=%d is not a version of incarnation=%d; the head is version %d",
        readVersion,
        incarnation,
        state.getVersion());
  }

  PartStore getParts() {
    return parts;
  }

  private CompletableFuture<Optional<Refusal>> checkEarly(
      CommitRequest request, LoadedCommit commit, TableState state) {
    FormatRules.checkClient(request, state.getHeader().getFormat());
    Refusal refusal = RecordRules.checkRunningTransaction(request, state);
    return refusal != null || !isNeeded(commit)
        ? completedFuture(Optional.ofNullable(refusal))
        : checkHistory(request, commit, null)
            .thenApply(
                result ->
                    Optional.ofNullable(
                        result.refusal() != null
                            ? result.refusal()
                            : commit.readSet().checkStatisticsRetention(state.getHeader())));
  }

  private CompletableFuture<Result> checkRetention(Retention retention) {
    return probe
        .confirmHead()
        .thenCompose(
            state ->
                LogSearch.findVersion(log, state.getSequence(), retention.getVersion())
                    .thenApply(
                        sequence -> {
                          requireCondition(
                              sequence <= state.getSequence()
                                  && sequence == retention.getSequence(),
                              "sequence=%d does not hold version=%d",
                              retention.getSequence(),
                              retention.getVersion());
                          return new Result(state.getSequence(), state.getVersion(), null);
                        }));
  }

  /**
   * Runs after {@code result} has read the head, so it finds each increase with a barrier there.
   */
  private CompletableFuture<Result> checkStoredRetention(CommitRequest request, Result result) {
    if (!request.hasRequiredRetentionObjectCount()) {
      return completedFuture(result);
    }
    return checkRetentionSeries(
            RetentionObjects.KEY_PREFIX, request.getRequiredRetentionObjectCount(), result)
        .thenCompose(
            checked ->
                request.hasRequiredShortRetentionObjectCount()
                    ? checkRetentionSeries(
                        RetentionObjects.SHORT_KEY_PREFIX,
                        request.getRequiredShortRetentionObjectCount(),
                        checked)
                    : completedFuture(checked));
  }

  private CompletableFuture<Result> checkRetentionSeries(
      String keyPrefix, int objectCount, Result result) {
    String key = RetentionObjects.getSuccessorKey(keyPrefix, objectCount);
    return parts
        .getObjectStore()
        .getObject(key)
        .thenApply(
            increase ->
                increase.isEmpty()
                    ? result
                    : new Result(
                        result.sequence(),
                        result.version(),
                        Refusals.createRefusal(
                            Refusal.Reason.SUPERSEDED,
                            "Object %s has raised the stored retention",
                            key)));
  }

  private CompletableFuture<Result> checkBaseline(Baseline baseline) {
    return log.findFile(baseline.getSequence())
        .thenCombine(
            probe.confirmHead(),
            (file, state) -> {
              requireCondition(
                  file.isPresent() && file.get().body().getVersion() == baseline.getVersion(),
                  "sequence=%d does not end with version=%d",
                  baseline.getSequence(),
                  baseline.getVersion());
              return new Result(state.getSequence(), state.getVersion(), null);
            });
  }

  private CompletableFuture<Optional<Refusal>> findRefusal(
      CommitRequest request, LoadedCommit commit, TableState state, @Nullable Result previous) {
    if (commit.record().getEntry().hasUndrop()) {
      return checkUndrop(request, commit, state);
    }
    if (commit.record().getEntry().hasRestoredTable()) {
      return checkReplacingRestore(request, commit, state);
    }
    long readVersion = request.getReadVersion();
    if (commit.record().hasFence()) {
      requireCondition(
          readVersion <= state.getVersion(), "No version has readVersion=%d", readVersion);
      return findConflict(
          commit.readSet(), previous == null ? readVersion : previous.version(), state);
    }
    long incarnation = CompoundCommits.getReadIncarnation(request);
    Entry entry = commit.record().getEntry();
    checkReadVersion(request, state);
    Refusal dropped = RecordRules.checkIncarnation(incarnation, state.getHeader());
    if (dropped != null) {
      return completedFuture(Optional.of(dropped));
    }
    Refusal expired = ErasureRules.checkReadVersion(request, commit, state.getHeader());
    if (expired != null) {
      return completedFuture(Optional.of(expired));
    }
    if (previous != null) {
      return findConflict(commit.readSet(), previous.version(), state);
    }
    // A conflict names the entry that removed a file, so it is the better explanation.
    return findConflict(commit.readSet(), readVersion, state)
        .thenCombine(
            findMissingFile(request, commit, state),
            (conflict, missing) -> conflict.or(() -> missing))
        .thenCompose(
            refusal ->
                refusal.isEmpty() && entry.getData().getKind() == DataChange.Kind.RESTORE
                    ? checkRestore(commit, state)
                    : completedFuture(refusal))
        .thenCompose(
            refusal ->
                refusal.isEmpty()
                    ? checkAddedStatistics(request, commit, state).thenApply(unused -> refusal)
                    : completedFuture(refusal));
  }

  /** Checks that a replacement yields exactly a version of an earlier incarnation. */
  private CompletableFuture<Optional<Refusal>> checkReplacingRestore(
      CommitRequest request, LoadedCommit commit, TableState state) {
    TableHeader head = state.getHeader();
    Refusal dropped =
        RecordRules.checkIncarnation(request.getCreation().getReplacedIncarnation(), head);
    if (dropped != null) {
      return completedFuture(Optional.of(dropped));
    }
    long version = commit.record().getEntry().getData().getRestoredVersion();
    return refuseIfExpired(
        version,
        versions
            .runAt(
                version,
                target -> {
                  RestoredTables.requireSameTable(request, target.header(), head);
                  return CompoundCommits.requireComplete(target.header(), state, log);
                })
            .thenCompose(unused -> checkRestoredFiles(commit, /* baseDigest= */ 0)));
  }

  /** Checks that an undrop yields exactly the last version before the drop. */
  private CompletableFuture<Optional<Refusal>> checkUndrop(
      CommitRequest request, LoadedCommit commit, TableState state) {
    Refusal exists =
        RecordRules.checkCreate(request.getCreation().getDroppedIncarnation(), state.getHeader());
    if (exists != null) {
      return completedFuture(Optional.of(exists));
    }
    long version = commit.record().getEntry().getData().getRestoredVersion();
    requireCondition(
        version == state.getVersion() - 1,
        "restoredVersion=%d does not precede the drop in version %d",
        version,
        state.getVersion());
    return refuseIfExpired(
        version,
        versions
            .runAt(
                version,
                last -> {
                  NamingRules.requireSameTable(request, last.header());
                  return completedFuture(version);
                })
            .thenCompose(unused -> checkRestore(commit, state)));
  }

  /**
   * A restored or replacing file may omit statistics only if the index has lost them too, or if it
   * adds positions in the short form.
   */
  private static CompletableFuture<Void> checkAddedStatistics(
      CommitRequest request, LoadedCommit commit, TableState state) {
    boolean mayInherit =
        commit.record().getEntry().getData().getKind() != DataChange.Kind.RESTORE
            && FormatFeature.listRequired(request).contains(FormatFeature.ADDED_POSITIONS);
    List<DataFile> incompleteFiles =
        ImmutableList.copyOf(
            Iterables.filter(
                commit.getFiles().getAdded(),
                file -> file.omitsStatistics() && !(mayInherit && file.inheritsStatistics())));
    return state
        .files()
        .findAdditions(incompleteFiles, StatisticsSelection.ALL)
        .thenAccept(
            additions ->
                additions.forEach(
                    (file, addition) ->
                        requireCondition(
                            addition.omitsStatistics(),
                            "%s cannot be added, because its description omits statistics that the table has",
                            file)));
  }

  private CompletableFuture<Optional<Refusal>> findConflict(
      ReadSet readSet, long afterVersion, TableState state) {
    if (afterVersion == state.getVersion()) {
      return completedFuture(Optional.empty());
    }
    AtomicReference<Refusal> conflict = new AtomicReference<>();
    return LogSearch.findVersion(log, state.getSequence(), afterVersion + 1)
        .thenComposeAsync(
            firstSequence ->
                log.visitRange(
                    firstSequence,
                    state.getSequence(),
                    file -> checkObject(readSet, afterVersion, file, conflict)),
            parts.getScheduler().getUrgentExecutor())
        .thenApply(unused -> Optional.ofNullable(conflict.get()));
  }

  /** Yields false after storing a conflict. */
  private CompletableFuture<Boolean> checkObject(
      ReadSet readSet, long afterVersion, LogFile file, AtomicReference<Refusal> conflict) {
    Iterator<Entry> entries =
        file.getEntries().stream().filter(entry -> entry.getVersion() > afterVersion).iterator();
    return Futures.repeatStep(
            () -> {
              if (!entries.hasNext()) {
                return completedFuture(false);
              }
              Entry entry = entries.next();
              return loadNeededFiles(readSet, entry.getData())
                  .thenCompose(files -> loadOmittedStatistics(readSet, entry, files))
                  .thenApply(
                      files -> {
                        Optional.ofNullable(readSet.findConflict(entry, files))
                            .ifPresent(conflict::set);
                        return conflict.get() == null;
                      });
            })
        .thenApply(unused -> conflict.get() == null);
  }

  private CompletableFuture<ChangedFiles> loadNeededFiles(ReadSet readSet, DataChange change) {
    return FileSets.loadFiles(
            change.getAdded(), parts, part -> readSet.needsPart(change, part, true))
        .thenCombine(
            FileSets.loadFiles(
                change.getRemoved(), parts, part -> readSet.needsPart(change, part, false)),
            ChangedFiles::new);
  }

  /** Gives the removals of {@code entry} the statistics on which a conflict depends. */
  private CompletableFuture<ChangedFiles> loadOmittedStatistics(
      ReadSet readSet, Entry entry, ChangedFiles files) {
    List<DataFile> decided = new ArrayList<>();
    List<DataFile> undecided = new ArrayList<>();
    for (DataFile file : files.getRemoved()) {
      (readSet.needsStatistics(entry.getData(), file) ? undecided : decided).add(file);
    }
    if (undecided.isEmpty()) {
      return completedFuture(files);
    }
    readSet.recordStatisticsLookup(entry.getVersion());
    return new StatisticsResolver(follower, versions)
        .loadStatistics(undecided, readSet.getStatistics(), entry.getVersion() - 1)
        .thenApply(
            loaded ->
                new ChangedFiles(
                    files.addedLists(), List.of(FileList.of(decided), FileList.of(loaded))));
  }

  private CompletableFuture<Optional<Refusal>> findMissingFile(
      CommitRequest request, LoadedCommit commit, TableState state) {
    return listUncheckedRemovals(commit, state)
        .thenCompose(
            lists -> state.files().findMissing(ImmutableList.copyOf(Iterables.concat(lists))))
        .thenApply(
            missing -> {
              if ((request.getLockLeaseId() != 0 || request.getReadPredicatesCount() > 0)
                  && LoadedCommit.isStaged(request)
                  && commit.damage() == null) {
                attempts.putAttempt(
                    new RecentAttempts.Attempt(
                        request.getRecord().getEntry().getData(),
                        commit.lists(),
                        state.getVersion(),
                        missing));
              }
              return missing.stream()
                  .findFirst()
                  .map(file -> refuseMissingFile(file, state.getVersion()));
            });
  }

  /**
   * Leaves out the files that an earlier attempt found live, and that no entry has removed since.
   */
  private CompletableFuture<List<FileList>> listUncheckedRemovals(
      LoadedCommit commit, TableState state) {
    VerifiedLists lists = commit.lists();
    long liveVersion = lists.liveVersion();
    if (liveVersion < state.getHeader().getIncarnation()
        || liveVersion < state.getHeader().getErasure().getBaseline().getVersion()
        || liveVersion > state.getVersion()) {
      return completedFuture(lists.removed().listFiles());
    } else if (liveVersion == state.getVersion()) {
      return completedFuture(lists.uncheckedRemovals());
    }
    ReadSet removals = commit.readSet().withoutReads();
    List<FileList> unchecked = new ArrayList<>(lists.uncheckedRemovals());
    return LogSearch.findVersion(log, state.getSequence(), liveVersion + 1)
        .thenComposeAsync(
            firstSequence ->
                log.visitRange(
                    firstSequence,
                    state.getSequence(),
                    file ->
                        Futures.mapConcurrently(
                                file.getEntries().stream()
                                    .filter(entry -> entry.getVersion() > liveVersion)
                                    .toList(),
                                1,
                                entry ->
                                    loadNeededFiles(removals, entry.getData())
                                        .thenApply(removals::selectRemovedFiles))
                            .thenApply(
                                removed -> {
                                  unchecked.addAll(removed);
                                  return true;
                                })),
            parts.getScheduler().getUrgentExecutor())
        .thenApply(unused -> unchecked);
  }

  private static Refusal refuseMissingFile(DataFile file, long version) {
    return Refusals.createRefusal(
            Refusal.Reason.FILE_NOT_LIVE,
            "File %s cannot be removed: it is not in version %d",
            file.getPhysicalPath(),
            version)
        .toBuilder()
        .setFiles(FileList.of(List.of(file)).toBytes())
        .build();
  }

  private static long computeContentDigest(TableHeader header) {
    return header.getFileDigest() - header.getLineageDigest();
  }

  private static long computeContentDigest(FileSet files) {
    return files.getDigest() - files.getLineageDigest();
  }

  /**
   * Checks that a restore yields exactly the files of its target version, apart from their lineage.
   */
  private CompletableFuture<Optional<Refusal>> checkRestore(LoadedCommit commit, TableState state) {
    DataChange change = commit.record().getEntry().getData();
    long version = change.getRestoredVersion();
    requireCondition(
        version >= state.getHeader().getIncarnation() && version <= state.getVersion(),
        "restoredVersion=%d is not a version of the current table, which has versions %d to %d",
        version,
        state.getHeader().getIncarnation(),
        state.getVersion());
    return checkRestoredFiles(commit, computeContentDigest(state.getHeader()));
  }

  /** {@code baseDigest} is the content digest of the files to which the change applies. */
  private CompletableFuture<Optional<Refusal>> checkRestoredFiles(
      LoadedCommit commit, long baseDigest) {
    DataChange change = commit.record().getEntry().getData();
    long version = change.getRestoredVersion();
    if (commit.damage() != null) {
      return completedFuture(Optional.empty());
    }
    long digest =
        baseDigest
            + computeContentDigest(change.getAdded())
            - computeContentDigest(change.getRemoved());
    CompletableFuture<Optional<Refusal>> verified =
        versions.runAt(
            version,
            target ->
                target
                    .files()
                    .findMissing(ImmutableList.copyOf(commit.getFiles().getAdded()))
                    // A file may have got its row ids after the target version.
                    .thenCompose(
                        missing ->
                            target
                                .files()
                                .findMissing(
                                    missing.stream().map(DataFile::withoutLineage).toList()))
                    .thenApply(
                        missing -> {
                          requireCondition(
                              missing.isEmpty() && digest == computeContentDigest(target.header()),
                              "The restore does not yield the files of version=%d",
                              version);
                          return Optional.empty();
                        }));
    return refuseIfExpired(version, verified);
  }

  private static CompletableFuture<Optional<Refusal>> refuseIfExpired(
      long version, CompletableFuture<Optional<Refusal>> verified) {
    return Futures.recoverFailure(
        verified,
        ServiceException.class,
        failure ->
            failure.getCode() == ServiceException.Code.VERSION_UNAVAILABLE
                ? completedFuture(Optional.of(RecordRules.refuseExpiredVersion(version)))
                : CompletableFuture.failedFuture(failure));
  }
}
