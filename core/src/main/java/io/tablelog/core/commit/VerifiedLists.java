package io.tablelog.core.commit;

import com.google.common.collect.Iterables;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileList;
import io.tablelog.core.format.DataChange;
import io.tablelog.core.index.FileSets;
import io.tablelog.core.index.LoadedSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * The file lists of a data change, after all checks that need no table state.
 *
 * @param liveVersion a version that has all removed files but {@code uncheckedRemovals}, or 0
 */
record VerifiedLists(
    LoadedSet added,
    LoadedSet removed,
    Additions additions,
    long liveVersion,
    List<FileList> uncheckedRemovals) {
  static VerifiedLists createEmpty(DataChange change) {
    return new VerifiedLists(
        LoadedSet.EMPTY, LoadedSet.EMPTY, new Additions(change, ChangedFiles.NONE), 0, List.of());
  }

  static CompletableFuture<VerifiedLists> verifyAll(
      DataChange change, LoadedSet added, LoadedSet removed, Executor executor) {
    return Additions.checkSets(change, added, removed, executor)
        .thenApply(
            additions -> new VerifiedLists(added, removed, additions, 0, removed.listFiles()));
  }

  /** Checks only the paths at which {@code change} may differ from that of {@code previous}. */
  static VerifiedLists verifyDifference(
      RecentAttempts.Attempt previous, DataChange change, LoadedSet added, LoadedSet removed) {
    VerifiedLists base = previous.lists();
    List<DataFile> amendedFiles = new ArrayList<>(previous.missingFiles());
    for (LoadedSet set : List.of(base.added, base.removed, added, removed)) {
      amendedFiles.addAll(set.inlineFiles());
    }
    amendedFiles.addAll(added.changedFiles());
    amendedFiles.addAll(removed.changedFiles());
    long[] pathHashes =
        amendedFiles.stream().mapToLong(DataFile::computePathHash).sorted().toArray();
    ChangedFiles before =
        new ChangedFiles(
            selectFiles(base.added, pathHashes), selectFiles(base.removed, pathHashes));
    ChangedFiles after =
        new ChangedFiles(selectFiles(added, pathHashes), selectFiles(removed, pathHashes));
    FileSets.checkDifference(
        previous.change().getAdded(), change.getAdded(), before.addedLists(), after.addedLists());
    FileSets.checkDifference(
        previous.change().getRemoved(),
        change.getRemoved(),
        before.removedLists(),
        after.removedLists());
    Additions additions = new Additions(change, after);
    additions.addUnchangedFiles(base.additions, new Additions(change, before));
    return new VerifiedLists(added, removed, additions, previous.version(), after.removedLists());
  }

  ChangedFiles getFiles() {
    return new ChangedFiles(added.listFiles(), removed.listFiles());
  }

  private static List<FileList> selectFiles(LoadedSet set, long[] pathHashes) {
    FileList.Builder selected = new FileList.Builder(0);
    for (DataFile file : Iterables.concat(set.listFiles())) {
      if (Arrays.binarySearch(pathHashes, file.computePathHash()) >= 0) {
        selected.addFile(file);
      }
    }
    return List.of(selected.build());
  }
}
