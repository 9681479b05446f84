package io.tablelog.verification;

import io.tablelog.client.AsyncTable;
import io.tablelog.client.Change;
import io.tablelog.client.VersionPage;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileRedaction;
import io.tablelog.core.runtime.Futures;
import io.tablelog.verification.ReferenceModel.Version;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Checks that each page of a change feed leads from one version's matching files to another's. */
final class ChangeFeedCheck {
  private final Cluster cluster;
  private final AsyncTable table;
  private final RowFilter filter;
  private final Set<DataFile> files;
  private final Set<DataFile> redactedFiles = new TreeSet<>();
  private long afterVersion;

  ChangeFeedCheck(Cluster cluster, AsyncTable table, RowFilter filter, long afterVersion) {
    this.cluster = cluster;
    this.table = table;
    this.filter = filter;
    this.afterVersion = afterVersion;
    files = selectFiles(cluster.model.getVersion(afterVersion));
  }

  CompletableFuture<Void> readThrough(long version) {
    return Futures.repeatStep(
        () ->
            table
                .readChanges(afterVersion, version, filter.predicate())
                .thenAccept(this::checkPage)
                .thenApply(unused -> afterVersion < version));
  }

  private void checkPage(VersionPage<Change> page) {
    for (Change change : page.items()) {
      change.removedFiles().forEach(files::remove);
      if (change.isRedacted()) {
        checkInvariant(
            change.entry().version() <= cluster.model.erasure.getBaselineVersion(),
            "redacts a version after the baseline");
        Set<DataFile> removed = new TreeSet<>(change.removedFiles());
        files.removeIf(file -> removed.contains(FileRedaction.redactFile(file)));
        redactedFiles.addAll(change.addedFiles());
      }
      files.addAll(change.addedFiles());
    }
    Version last = cluster.model.getVersion(page.throughVersion());
    for (DataFile file : files) {
      checkInvariant(
          last.hasFile(file)
              || (redactedFiles.contains(file) && cluster.model.erasure.isErasedFileOf(last, file)),
          "keeps a file that the version lacks");
    }
    Set<String> paths = files.stream().map(DataFile::getPhysicalPath).collect(Collectors.toSet());
    checkInvariant(paths.size() == files.size(), "has a file twice");
    checkInvariant(
        selectFiles(last).stream().map(DataFile::getPhysicalPath).allMatch(paths::contains),
        "omits a file");
    afterVersion = page.throughVersion();
  }

  private Set<DataFile> selectFiles(Version version) {
    return version.files().values().stream()
        .filter(
            live ->
                filter.equals(RowFilter.ALL)
                    || live.rows().stream().map(TrackedRow::row).anyMatch(filter::matchesRow))
        .map(FileRows::file)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private void checkInvariant(boolean holds, String problem) {
    cluster.loop.checkInvariant(holds, "P2: the change feed " + problem, afterVersion);
  }
}
