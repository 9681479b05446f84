package io.tablelog.core.commit;

import io.tablelog.core.file.DataFile;
import io.tablelog.core.format.Entry;
import io.tablelog.core.lock.LockPredicate;
import io.tablelog.core.log.LogFile;
import io.tablelog.core.log.LogReader;
import io.tablelog.core.state.TableState;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Names the new files that a job's last round will probably read. Does no I/O. */
final class LockPreview {
  private static final int MAX_FILE_COUNT = 64;
  private static final int MAX_OBJECT_COUNT = 64;

  private LockPreview() {}

  /** Searches {@code entriesInFlight}, and then the cached log back to {@code readVersion}. */
  static List<DataFile> listFiles(
      LockPredicate predicate,
      long readVersion,
      List<Entry> entriesInFlight,
      TableState state,
      LogReader log) {
    List<Entry> entries = new ArrayList<>(entriesInFlight);
    for (long age = 0; age < Math.min(MAX_OBJECT_COUNT, state.getSequence()); age++) {
      LogFile file = log.findCached(state.getSequence() - age);
      if (file == null || file.body().getVersion() <= readVersion) {
        break;
      }
      entries.addAll(file.getEntries());
    }
    List<DataFile> files = new ArrayList<>();
    Set<String> skippedPaths = new HashSet<>();
    for (Entry entry : entries) {
      if (entry.getVersion() <= readVersion) {
        continue;
      }
      ChangedFiles changed = ChangedFiles.decodeInline(entry.getData());
      changed.getRemoved().forEach(file -> skippedPaths.add(file.getPhysicalPath()));
      for (DataFile file : changed.getAdded()) {
        if (files.size() == MAX_FILE_COUNT) {
          return files;
        }
        if (predicate.mayMatch(file) && skippedPaths.add(file.getPhysicalPath())) {
          files.add(file);
        }
      }
    }
    return files;
  }
}
