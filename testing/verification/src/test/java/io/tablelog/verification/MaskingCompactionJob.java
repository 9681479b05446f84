package io.tablelog.verification;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import io.tablelog.client.AsyncTransaction;
import io.tablelog.client.Change;
import io.tablelog.client.HistoryEntry;
import io.tablelog.core.file.DataFile;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** A compaction that keeps its outputs after a conflict, and masks the rows that have changed. */
final class MaskingCompactionJob extends RewriteJob {
  MaskingCompactionJob(
      Cluster cluster, CheckedTable table, Plan plan, AsyncTransaction transaction) {
    super(cluster, table, plan, transaction);
  }

  /** A restore can bring back rows that the outputs lack. */
  @Override
  CompletableFuture<Void> applyChanges(List<Change> changes) {
    if (!inputs.stream().allMatch(DataFile::hasLineage)
        || changes.stream()
            .anyMatch(change -> change.entry().kind() == HistoryEntry.Kind.RESTORE)) {
      return computeOutputs();
    }
    Set<String> inputPaths = Set.copyOf(Lists.transform(inputs, DataFile::getPhysicalPath));
    return scanFiles()
        .thenCompose(
            files ->
                maskOutputs(
                    files.stream()
                        .filter(live -> inputPaths.contains(live.file().getPhysicalPath()))
                        .toList()));
  }

  /** The changes omit a restore that adds a removed input again with another vector. */
  private CompletableFuture<Void> maskOutputs(List<FileRows> liveInputs) {
    transaction.cancelRemovals(inputs);
    inputs = Lists.transform(liveInputs, FileRows::file);
    transaction.removeFiles(inputs);
    Set<TrackedRow> liveRows = Set.copyOf(FileModel.listLiveRows(liveInputs));
    return table
        .readFiles(outputs)
        .thenCompose(
            files ->
                !FileModel.listLiveRows(files).containsAll(liveRows)
                    ? computeOutputs()
                    : replaceVectors(
                        files.stream()
                            .map(
                                file ->
                                    file.deleteRows(
                                        Sets.difference(Set.copyOf(file.rows()), liveRows)))
                            .filter(file -> !file.deletedPositions().isEmpty())
                            .toList()));
  }
}
