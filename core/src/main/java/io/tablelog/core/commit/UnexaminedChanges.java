package io.tablelog.core.commit;

import com.google.common.collect.Iterables;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.format.DataChange;
import io.tablelog.core.format.Entry;
import io.tablelog.core.log.LogFile;
import io.tablelog.core.log.LogReader;
import io.tablelog.core.state.TableState;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Decides whether a transaction can examine the entries after its read version within a short hold.
 * Does no I/O.
 */
final class UnexaminedChanges {
  private static final int MAX_FILE_COUNT = 64;
  private static final long MAX_BYTE_COUNT = 256 << 20;
  private static final int MAX_OBJECT_COUNT = 256;

  private final ReadSet readSet;
  private final long readVersion;
  private final List<DataFile> addedFiles = new ArrayList<>();
  private long stagedFileCount;
  private long byteCount;

  UnexaminedChanges(ReadSet readSet, long readVersion) {
    this.readSet = readSet;
    this.readVersion = readVersion;
  }

  /**
   * Judges the log up to {@code state}, and the {@code nextEntries} that are about to follow it.
   */
  boolean fitHold(TableState state, List<Entry> nextEntries, LogReader log) {
    boolean fits = nextEntries.stream().allMatch(this::addEntry);
    long version = state.getVersion();
    for (int age = 0; fits && version > readVersion; age++) {
      LogFile file = log.findCached(state.getSequence() - age);
      if (file == null || age == MAX_OBJECT_COUNT) {
        return false;
      }
      List<Entry> entries = file.getEntries();
      fits = addEntries(entries);
      version -= entries.size();
    }
    return fits;
  }

  /** Returns the files that the transaction must read, once {@link #fitHold} has returned true. */
  List<DataFile> getAddedFiles() {
    return addedFiles;
  }

  /** Returns whether the changes so far still fit. */
  private boolean addEntries(List<Entry> entries) {
    return entries.stream()
        .filter(entry -> entry.getVersion() > readVersion)
        .allMatch(this::addEntry);
  }

  private boolean addEntry(Entry entry) {
    DataChange change = entry.getData();
    boolean isGroup = entry.getMembersCount() > 0;
    if (readSet.needsAnyPart(change)) {
      return isGroup && addStagedGroup(change);
    }
    ChangedFiles files = ChangedFiles.decodeInline(change);
    if (readSet.findConflict(entry, files) == null) {
      return true;
    }
    if (isGroup) {
      return addGroup(files);
    }
    // Another statement's deletions make the transaction read old files again, which may be large.
    if (change.getRemoved().getFileCount() > 0 && change.getKind() != DataChange.Kind.COMPACTION) {
      return false;
    }
    for (DataFile file : Iterables.filter(files.getAdded(), readSet::mayHaveRead)) {
      addedFiles.add(file);
      byteCount += file.getByteCount();
    }
    return isWithinLimits();
  }

  /** Groups never pause, and each deletes few rows, so a changed file costs only its vector. */
  private boolean addGroup(ChangedFiles files) {
    Set<String> removedPaths = new HashSet<>();
    files.getRemoved().forEach(file -> removedPaths.add(file.getPhysicalPath()));
    for (DataFile file : Iterables.filter(files.getAdded(), readSet::mayHaveRead)) {
      if (removedPaths.contains(file.getPhysicalPath())) {
        file.findDeletionVector().ifPresent(vector -> byteCount += vector.byteCount());
      } else {
        addedFiles.add(file);
        byteCount += file.getByteCount();
      }
    }
    return isWithinLimits();
  }

  /** Estimates from the totals, as if the transaction had to read every new file. */
  private boolean addStagedGroup(DataChange change) {
    stagedFileCount += change.getAdded().getFileCount() - change.getReplacedFileCount();
    byteCount += Math.max(0, change.getAdded().getByteCount() - change.getRemoved().getByteCount());
    return isWithinLimits();
  }

  private boolean isWithinLimits() {
    return addedFiles.size() + stagedFileCount <= MAX_FILE_COUNT && byteCount <= MAX_BYTE_COUNT;
  }
}
