package io.tablelog.planner;

import io.tablelog.client.Change;
import io.tablelog.client.HistoryEntry;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.DeletionVector;
import io.tablelog.core.file.MarkerFiles;
import io.tablelog.core.file.Partition;
import io.tablelog.jobs.rewrite.BlockingJob;
import io.tablelog.parquet.deletion.DeletionVectorReader;
import io.tablelog.parquet.store.Transfers;
import io.tablelog.planner.task.FileActions;
import io.tablelog.planner.task.FileChange;
import io.tablelog.planner.task.StatementPlan;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Reduces concurrent commits to the net changes that a statement must examine. It has no state for
 * a file on which the result does not depend, so its size is independent of the table's.
 */
final class Backlog {
  /** Keeps updated rows in the order of their arrival, and so their pages' bounds narrow. */
  static final Comparator<DataFile> OLDEST_FIRST =
      Comparator.<DataFile>comparingLong(file -> file.getAttributes().addedVersion().orElse(0))
          .thenComparing(Comparator.naturalOrder());

  private final StatementPlan plan;
  private final FileEdits edits;
  private final boolean clearsMarkers;

  /** By path, the files with actions as they were examined, and with none those removed unread. */
  private final Map<String, AffectedFile> affectedFiles = new HashMap<>();

  private final Map<String, FileChange> changes = new HashMap<>();

  /** The paths among {@link #changes} whose deleted rows may have become live again. */
  private final Set<String> restoredPaths = new HashSet<>();

  private boolean hasLargeCommit;

  record AffectedFile(DataFile file, FileActions actions) {
    String getPath() {
      return file.getPhysicalPath();
    }
  }

  /** {@code clearsMarkers} is true for a statement that removes every row without a condition. */
  Backlog(StatementPlan plan, FileEdits edits, boolean clearsMarkers) {
    this.clearsMarkers = clearsMarkers;
    this.edits = edits;
    this.plan = plan;
  }

  void addFiles(Collection<DataFile> files) {
    files.forEach(file -> addFile(file, 0));
  }

  void addCommit(Change commit) {
    boolean causesWork = false;
    Set<String> addedPaths = new HashSet<>();
    commit.addedFiles().forEach(file -> addedPaths.add(file.getPhysicalPath()));
    Set<String> unaffectedPaths = new HashSet<>();
    Map<Partition, Long> moveVersions = new HashMap<>();
    for (DataFile file : commit.removedFiles()) {
      FileChange change = removeFile(file.getPhysicalPath(), addedPaths, commit.entry().version());
      if (change == null) {
        unaffectedPaths.add(file.getPhysicalPath());
      } else {
        moveVersions.merge(file.getPartition(), change.moveVersion(), Math::max);
        causesWork = true;
      }
    }
    HistoryEntry.Kind kind = commit.entry().kind();
    if (kind == HistoryEntry.Kind.RESTORE || kind == HistoryEntry.Kind.IMPORT) {
      restoredPaths.addAll(addedPaths);
    }
    // Across partition specifications, a compaction moves rows between partitions.
    boolean keepsPartitionRows =
        kind == HistoryEntry.Kind.COMPACTION
            && (moveVersions.isEmpty() || hasOneSpecification(commit));
    for (DataFile file : commit.addedFiles()) {
      boolean hasOnlyUnaffectedRows =
          (keepsPartitionRows && !moveVersions.containsKey(file.getPartition()))
              || (kind != HistoryEntry.Kind.RESTORE
                  && unaffectedPaths.contains(file.getPhysicalPath()));
      if ((!hasOnlyUnaffectedRows || MarkerFiles.isMarkerFile(file)) && plan.mayDependOn(file)) {
        addFile(file, moveVersions.getOrDefault(file.getPartition(), 0L));
        causesWork = true;
      }
    }
    hasLargeCommit |= causesWork && BlockingJob.isLargeCommit(commit);
  }

  /**
   * Adds the files whose actions depend on source rows with a key of {@code needsEvaluationByHash}.
   */
  void outdateRows(Map<Long, Boolean> needsEvaluationByHash) {
    changes.replaceAll(
        (path, change) ->
            new FileChange(
                change.before(),
                change.after(),
                change.actions().outdateRows(needsEvaluationByHash).orElse(change.actions()),
                change.moveVersion()));
    affectedFiles.forEach(
        (path, affected) ->
            affected
                .actions()
                .outdateRows(needsEvaluationByHash)
                .ifPresent(
                    actions ->
                        changes.put(
                            path, new FileChange(affected.file(), affected.file(), actions, 0))));
    affectedFiles.keySet().removeAll(changes.keySet());
  }

  /**
   * Reads the parts that other commits have added to the vectors of examined files, up to {@code
   * maxByteCount}. A round then reads no vector of these files, and opens only those that have lost
   * a row with an action.
   */
  void readAddedPositions(DeletionVectorReader reader, long maxByteCount) {
    Map<String, List<DeletionVector.Part>> partsByPath = new HashMap<>();
    Set<DeletionVector.Part> allParts = new HashSet<>();
    long byteCount = 0;
    for (Map.Entry<String, FileChange> change : changes.entrySet()) {
      List<DeletionVector.Part> parts = change.getValue().listUnreadParts();
      byteCount += parts.stream().mapToLong(DeletionVector.Part::byteCount).sum();
      if (byteCount > maxByteCount) {
        break;
      }
      if (!parts.isEmpty() && !restoredPaths.contains(change.getKey())) {
        partsByPath.put(change.getKey(), parts);
        allParts.addAll(parts);
      }
    }
    Map<DeletionVector.Part, RoaringBitmap> bitmaps =
        Transfers.awaitResult(reader.readParts(allParts));
    partsByPath.forEach(
        (path, parts) ->
            changes.computeIfPresent(
                path,
                (unused, change) ->
                    change.withAddedPositions(parts.stream().map(bitmaps::get).toList())));
  }

  boolean isEmpty() {
    return changes.isEmpty();
  }

  /** Returns whether some of the work comes from a large commit. */
  boolean hasLargeCommit() {
    return hasLargeCommit;
  }

  /** Returns the estimated cost of the work, in bytes. */
  long getWeight() {
    return sumChanges(FileChange::getWeight);
  }

  /** Returns the share of the driver's limit that the work takes, in bytes. */
  long getDriverWeight() {
    return sumChanges(FileChange::getDriverWeight);
  }

  private long sumChanges(ToLongFunction<FileChange> weigher) {
    return changes.values().stream()
        .flatMap(FileChange::splitIfRenumbered)
        .mapToLong(weigher)
        .sum();
  }

  /** Removes all changes. The caller examines them, and then calls {@link #setActions}. */
  List<FileChange> takeChanges() {
    List<FileChange> taken =
        changes.values().stream()
            .flatMap(FileChange::splitIfRenumbered)
            .sorted(Comparator.comparing(FileChange::getFile, OLDEST_FIRST))
            .toList();
    changes.clear();
    restoredPaths.clear();
    hasLargeCommit = false;
    return taken;
  }

  /** Returns a view, by path. A value is replaced whenever its file is examined again. */
  Map<String, AffectedFile> getAffectedFiles() {
    return affectedFiles;
  }

  void setActions(DataFile file, FileActions actions) {
    affectedFiles.put(file.getPhysicalPath(), new AffectedFile(file, actions));
  }

  /**
   * A file whose statistics show that all of its rows are deleted is removed at once, and needs no
   * task.
   */
  private void addFile(DataFile file, long moveVersion) {
    if (MarkerFiles.isMarkerFile(file) && !clearsMarkers) {
      return;
    }
    if (plan.deletesAllRows(file) && !changes.containsKey(file.getPhysicalPath())) {
      edits.replaceFile(file, List.of());
      setActions(file, FileActions.NONE);
      return;
    }
    changes.merge(
        file.getPhysicalPath(),
        new FileChange(null, file, FileActions.NONE, moveVersion),
        (earlier, unused) ->
            new FileChange(earlier.before(), file, earlier.actions(), moveVersion));
  }

  /** Returns the removal, or null if the file's rows are known not to affect the result. */
  private @Nullable FileChange removeFile(String path, Set<String> addedPaths, long version) {
    AffectedFile affected = affectedFiles.remove(path);
    if (affected != null && affected.actions().isEmpty()) {
      edits.cancelReplacement(path);
      return new FileChange(null, affected.file(), FileActions.NONE, 0);
    }
    FileChange earlier =
        affected == null
            ? changes.remove(path)
            : new FileChange(affected.file(), null, affected.actions(), 0);
    if (earlier == null || earlier.before() == null) {
      return earlier;
    }
    boolean mayMoveRows = plan.hasLineage() && !addedPaths.isEmpty() && !addedPaths.contains(path);
    FileChange removal =
        new FileChange(earlier.before(), null, earlier.actions(), mayMoveRows ? version : 0);
    changes.put(path, removal);
    return removal;
  }

  private static boolean hasOneSpecification(Change commit) {
    return Stream.concat(commit.addedFiles().stream(), commit.removedFiles().stream())
            .map(file -> file.getPartition().getSpec())
            .distinct()
            .count()
        == 1;
  }
}
