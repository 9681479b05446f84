package io.tablelog.verification;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.format.DataChange;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Applies each data change to the live files, and checks its vectors and row ids. */
final class FileModel {
  private final EventLoop loop;
  private final StoredTable stored;
  private final ProtectionModel protection;
  private final FormatModel format;
  private final Set<String> committedPaths = new HashSet<>();
  private final Set<List<Object>> assignedLineages = new HashSet<>();
  private final RangeSet<Long> assignedRowIds = TreeRangeSet.create();

  FileModel(EventLoop loop, StoredTable stored, ProtectionModel protection, FormatModel format) {
    this.loop = loop;
    this.stored = stored;
    this.protection = protection;
    this.format = format;
  }

  static List<TrackedRow> listLiveRows(Collection<FileRows> files) {
    return files.stream().flatMap(file -> file.listLiveRows().stream()).toList();
  }

  /** Updates {@code filesByPath} for the entry of {@code version}, and returns the added files. */
  List<FileRows> applyChange(DataChange change, long version, Map<String, FileRows> filesByPath) {
    Map<String, FileRows> removed = new HashMap<>();
    for (DataFile file : stored.readFiles(change.getRemoved())) {
      FileRows live = filesByPath.remove(file.getPhysicalPath());
      loop.checkInvariant(
          live != null && live.file().compareTo(file) == 0, "a removed file is not live", file);
      removed.put(file.getPhysicalPath(), live);
    }
    List<FileRows> added =
        stored.readFiles(change.getAdded()).stream().map(stored::readRows).toList();
    Set<String> newPaths = new HashSet<>();
    for (FileRows content : added) {
      String path = content.file().getPhysicalPath();
      loop.checkInvariant(filesByPath.put(path, content) == null, "a path is live twice", path);
      checkLineage(content.file(), version);
      if (change.getKind() != DataChange.Kind.RESTORE) {
        List<String> paths = new ArrayList<>(content.file().listObjectPaths());
        if (removed.containsKey(path)) {
          paths.remove(path);
          checkReplacement(removed.get(path), content);
          content.file().findDeletionVector().stream()
              .flatMap(vector -> vector.earlierParts().stream())
              .filter(removed.get(path).file().listVectorParts()::contains)
              .forEach(part -> paths.remove(part.path()));
        }
        newPaths.addAll(paths);
      }
    }
    for (String path : newPaths) {
      loop.checkInvariant(committedPaths.add(path), "a path was added twice", path);
      protection.checkAddition(path);
    }
    if (!removed.isEmpty() || change.getKind() == DataChange.Kind.RESTORE) {
      checkDistinctIds(filesByPath.values(), version);
    }
    if (change.getKind() == DataChange.Kind.COMPACTION) {
      Set<TrackedRow> outputRows = new HashSet<>(listLiveRows(added));
      loop.checkInvariant(
          listLiveRows(removed.values()).stream()
              .filter(TrackedRow::hasId)
              .allMatch(outputRows::contains),
          "a compaction changed the lineage of a row",
          version);
    }
    return added;
  }

  /** A file keeps a lineage that it has had, or gets this version and ids that no file has had. */
  private void checkLineage(DataFile file, long version) {
    loop.checkInvariant(
        file.hasLineage() == format.isUpgraded(),
        "exactly the files of an upgraded table get row ids",
        file);
    if (!file.hasLineage()) {
      return;
    }
    long firstRowId = file.getAttributes().firstRowId().orElseThrow();
    long addedVersion = file.getAttributes().addedVersion().orElseThrow();
    if (assignedLineages.add(List.of(file.getPhysicalPath(), firstRowId, addedVersion))) {
      Range<Long> rowIds = Range.closedOpen(firstRowId, firstRowId + file.getPhysicalRowCount());
      loop.checkInvariant(
          addedVersion == version && !assignedRowIds.intersects(rowIds),
          "a row id was reused",
          file,
          rowIds);
      assignedRowIds.add(rowIds);
    }
  }

  private void checkReplacement(FileRows before, FileRows after) {
    loop.checkInvariant(
        before.deletedPositions().stream().allMatch(after.deletedPositions()::get),
        "a deletion vector lost a position",
        after.file());
  }

  private void checkDistinctIds(Collection<FileRows> files, long version) {
    Set<Long> rowIds = new HashSet<>();
    for (TrackedRow row : listLiveRows(files)) {
      loop.checkInvariant(
          !row.hasId() || rowIds.add(row.rowId()), "two live rows have one id", row, version);
    }
  }
}
