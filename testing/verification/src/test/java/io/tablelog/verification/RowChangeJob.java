package io.tablelog.verification;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import io.tablelog.client.AsyncTransaction;
import io.tablelog.client.Change;
import io.tablelog.client.HistoryEntry;
import io.tablelog.core.file.DataFile;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Deletes the matching rows with vectors, and writes only their replacements. */
final class RowChangeJob extends RewriteJob {
  private Set<TrackedRow> matchedRows = Set.of();
  private List<FileRows> maskedFiles = List.of();

  RowChangeJob(Cluster cluster, CheckedTable table, Plan plan, AsyncTransaction transaction) {
    super(cluster, table, plan, transaction);
  }

  @Override
  CompletableFuture<Void> computeOutputs() {
    return scanFiles()
        .thenCompose(
            files -> {
              List<TrackedRow> matches =
                  FileModel.listLiveRows(files).stream().filter(plan::matchesRow).toList();
              matchedRows = Set.copyOf(matches);
              return CompletableFuture.allOf(deleteMatches(files), retractOutputs())
                  .thenCompose(
                      unused ->
                          table.writeTrackedRows(
                              transaction.getFileAllocator(), plan.computeRows(matches)));
            })
        .thenAccept(
            written -> {
              outputs = written;
              transaction.addFiles(written);
            });
  }

  /** After compactions, the outputs stay, and the matched rows are found again by their lineage. */
  @Override
  CompletableFuture<Void> applyChanges(List<Change> changes) {
    return matchedRows.stream().allMatch(TrackedRow::hasId)
            && changes.stream()
                .allMatch(change -> change.entry().kind() == HistoryEntry.Kind.COMPACTION)
        ? scanFiles().thenCompose(this::deleteMatches)
        : computeOutputs();
  }

  /** Keeps the vectors that are still right, so that staged lists are amended and not replaced. */
  private CompletableFuture<Void> deleteMatches(List<FileRows> files) {
    List<FileRows> previous = maskedFiles;
    maskedFiles =
        selectFiles(files, matchedRows::contains).stream()
            .map(file -> file.deleteRows(matchedRows))
            .toList();
    List<DataFile> outdated =
        previous.stream().filter(file -> !maskedFiles.contains(file)).map(FileRows::file).toList();
    transaction.cancelAdditions(outdated);
    transaction.cancelRemovals(outdated);
    return replaceVectors(maskedFiles.stream().filter(file -> !previous.contains(file)).toList());
  }

  /** Withdraws the earlier outputs, or commits them with vectors that delete all of their rows. */
  private CompletableFuture<Void> retractOutputs() {
    if (cluster.loop.drawChance(0.5)) {
      transaction.cancelAdditions(outputs);
      return completedFuture(null);
    }
    return table
        .readFiles(outputs)
        .thenCompose(
            files ->
                replaceVectors(
                    Lists.transform(files, file -> file.deleteRows(Set.copyOf(file.rows())))));
  }
}
