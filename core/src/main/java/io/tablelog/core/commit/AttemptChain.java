package io.tablelog.core.commit;

import static io.tablelog.core.commit.Refusals.requireCondition;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileList;
import io.tablelog.core.format.DataChange;
import io.tablelog.core.format.Entry;
import io.tablelog.core.index.FileSets;
import io.tablelog.core.log.LogFile;
import io.tablelog.core.log.LogReader;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.Refusal;
import io.tablelog.core.part.PartStore;
import io.tablelog.core.state.TableState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Checks, in one round, a request that was computed from the effects of <em>preceding attempts</em>
 * before those had committed. It lands only after all of them, and only their entries are exempt
 * from its conflict check. Does no I/O: a request that would need any is refused, and its writer
 * sends it again with a later read version.
 */
final class AttemptChain {
  private static final int MAX_ATTEMPT_COUNT = 1024;
  private static final int MAX_OBJECT_COUNT = 256;

  private final CommitRequest request;
  private final List<Entry> precedingEntries = new ArrayList<>();
  private final List<Entry> otherEntries = new ArrayList<>();
  private final Set<Long> missingAttempts;

  /** By path, the description that the preceding attempts leave, or null if they remove it. */
  private final Map<String, @Nullable DataFile> changedFiles = new HashMap<>();

  private boolean needsStorage;

  /** {@code roundEntries} follow {@code state}. */
  AttemptChain(CommitRequest request, TableState state, List<Entry> roundEntries, LogReader log) {
    this.request = request;
    missingAttempts = new LinkedHashSet<>(request.getSequencing().getPrecedingAttemptsList());
    for (Entry entry : Iterables.concat(listLoggedEntries(state, log), roundEntries)) {
      if (entry.getVersion() > request.getReadVersion()) {
        boolean isNamed = isOrderable(entry) && missingAttempts.remove(entry.getRequestId());
        (isNamed ? precedingEntries : otherEntries).add(entry);
        needsStorage |= isNamed && isStaged(entry.getData());
      }
    }
  }

  static boolean isChained(CommitRequest request) {
    return request.getSequencing().getPrecedingAttemptsCount() > 0;
  }

  static void validateRequest(CommitRequest request) {
    if (!request.hasSequencing()) {
      return;
    }
    requireCondition(
        isOrderable(request.getRecord().getEntry())
            && !request.hasCreation()
            && !request.hasAlteration(),
        "Only a write or a compaction with a request id, which keeps the definition, can name other attempts");
    int attemptCount =
        request.getSequencing().getPrecedingAttemptsCount()
            + request.getSequencing().getAdmittedAttemptsCount();
    requireCondition(
        attemptCount <= MAX_ATTEMPT_COUNT,
        "The request names %d attempts, but the limit is %d",
        attemptCount,
        MAX_ATTEMPT_COUNT);
  }

  /** The refusal holds only for this copy of the request. */
  static Decision.Response refuseChain(String reason) {
    return Decision.refuseCommit(
        Refusals.createRefusal(
            Refusal.Reason.ATTEMPT_MISSING,
            "The commit cannot follow its preceding attempts: %s",
            reason));
  }

  /**
   * Gives {@code pending} the files that it has after its preceding attempts, and returns null if
   * those have all been accepted.
   */
  @Nullable Decision resolveRequest(PendingCommit pending, PartStore parts) {
    if (needsStorage || LoadedCommit.isStaged(request)) {
      return refuseChain("a file list or a log object is not in memory");
    }
    if (!missingAttempts.isEmpty()) {
      return new Decision.AwaitsAttempts(List.copyOf(missingAttempts));
    }
    for (Entry entry : precedingEntries) {
      ChangedFiles files = ChangedFiles.decodeInline(entry.getData());
      files.getRemoved().forEach(file -> changedFiles.put(file.getPhysicalPath(), null));
      files.getAdded().forEach(file -> changedFiles.put(file.getPhysicalPath(), file));
    }
    pending.precedingVersions = Set.copyOf(Lists.transform(precedingEntries, Entry::getVersion));
    ChangedFiles files = ChangedFiles.decodeInline(request.getRecord().getEntry().getData());
    if (Iterables.all(files.getRemoved(), DataFile::hasLineage)) {
      return null;
    }
    CommitRequest.Builder resolved = request.toBuilder();
    resolved
        .getRecordBuilder()
        .getEntryBuilder()
        .getDataBuilder()
        .setAdded(FileSets.createInline(copyLineage(files.getAdded())))
        .setRemoved(FileSets.createInline(copyLineage(files.getRemoved())));
    CompletableFuture<LoadedCommit> loaded = LoadedCommit.loadCommit(resolved.build(), parts, null);
    if (!loaded.isDone() || loaded.isCompletedExceptionally()) {
      return refuseChain("its files cannot be verified within a round");
    }
    pending.loaded = loaded.join();
    return null;
  }

  /** Returns the entries after the read version that the request does not name. */
  List<Entry> listOtherEntries() {
    return otherEntries;
  }

  /**
   * Refuses the removal of a file that is not live after the preceding attempts, provided that no
   * other entry conflicts.
   *
   * @param missingFiles the removed files that the read version, or a later one, lacks
   */
  @Nullable Decision checkRemovals(LoadedCommit commit, List<DataFile> missingFiles) {
    Set<String> missingPaths =
        new HashSet<>(Lists.transform(missingFiles, DataFile::getPhysicalPath));
    for (DataFile file : commit.getFiles().getRemoved()) {
      String path = file.getPhysicalPath();
      DataFile changed = changedFiles.get(path);
      boolean isLive =
          changedFiles.containsKey(path)
              ? changed != null && isDescriptionOf(file, changed)
              : !missingPaths.contains(path);
      if (!isLive) {
        return refuseChain("file %s is not live after them".formatted(path));
      }
    }
    return null;
  }

  private FileList copyLineage(Iterable<DataFile> files) {
    FileList.Builder resolved = new FileList.Builder(0);
    for (DataFile file : files) {
      DataFile changed = file.hasLineage() ? null : changedFiles.get(file.getPhysicalPath());
      resolved.addFile(
          changed == null
              ? file
              : file.withAttributes(file.getAttributes().withLineageOf(changed.getAttributes())));
    }
    return resolved.build();
  }

  private List<Entry> listLoggedEntries(TableState state, LogReader log) {
    List<List<Entry>> objects = new ArrayList<>();
    long uncoveredVersion = state.getVersion();
    for (long sequence = state.getSequence();
        uncoveredVersion > request.getReadVersion();
        sequence--) {
      LogFile file = objects.size() < MAX_OBJECT_COUNT ? log.findCached(sequence) : null;
      if (file == null || file.body().hasRedaction()) {
        needsStorage = true;
        break;
      }
      objects.add(file.getEntries());
      uncoveredVersion -= file.getEntries().size();
    }
    return Lists.reverse(objects).stream().flatMap(List::stream).toList();
  }

  /** An addition that only extends a vector has no statistics to compare. */
  private static boolean isDescriptionOf(DataFile removed, DataFile added) {
    return added.omitsStatistics()
        ? removed.compareTo(added) == 0 && removed.hasContentOf(added)
        : removed.isCopyOf(added);
  }

  private static boolean isOrderable(Entry entry) {
    DataChange.Kind kind = entry.getData().getKind();
    return entry.hasData()
        && entry.getRequestId() != 0
        && (kind == DataChange.Kind.WRITE || kind == DataChange.Kind.COMPACTION);
  }

  private static boolean isStaged(DataChange change) {
    return change.getAdded().getPartsCount() + change.getRemoved().getPartsCount() > 0;
  }
}
