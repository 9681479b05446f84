package io.tablelog.planner;

import static java.util.Objects.requireNonNull;

import io.tablelog.client.Committed;
import io.tablelog.client.Transaction;
import io.tablelog.core.driver.CommitPolicy;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.RowCounts;
import io.tablelog.jobs.JobResult;
import io.tablelog.planner.task.Removal;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.roaringbitmap.RoaringBitmap;

/** Keeps a transaction's added and removed files equal to a statement's current result. */
final class FileEdits {
  private final Transaction transaction;
  private final Map<String, DataFile> removedFiles = new HashMap<>();

  /** By the path of a removed file or of an output, the files that the commit adds for it. */
  private final Map<String, List<DataFile>> addedFiles = new HashMap<>();

  /** By path, each output as it was written, with the rows that have been retracted since. */
  private final Map<String, Removal> outputs = new HashMap<>();

  /** The outputs with updated rows. The others have inserted rows. */
  private final Set<String> updatePaths = new HashSet<>();

  FileEdits(Transaction transaction) {
    this.transaction = transaction;
  }

  /** Replaces a file of the read version. */
  void replaceFile(DataFile file, List<DataFile> replacements) {
    removedFiles.put(file.getPhysicalPath(), file);
    transaction.removeFiles(List.of(file));
    setAddedFiles(file.getPhysicalPath(), replacements);
  }

  /** Undoes any {@link #replaceFile} for {@code path}. */
  void cancelReplacement(String path) {
    DataFile removed = removedFiles.remove(path);
    if (removed != null) {
      transaction.cancelRemovals(List.of(removed));
      transaction.cancelAdditions(requireNonNull(addedFiles.remove(path)));
    }
  }

  void addOutputs(List<DataFile> files) {
    for (DataFile file : files) {
      outputs.put(file.getPhysicalPath(), new Removal(file, new RoaringBitmap()));
      setAddedFiles(file.getPhysicalPath(), List.of(file));
    }
  }

  void addUpdatedRows(List<DataFile> files) {
    addOutputs(files);
    files.forEach(file -> updatePaths.add(file.getPhysicalPath()));
  }

  boolean isRetracted(String path, int position) {
    return requireNonNull(outputs.get(path)).positions().contains(position);
  }

  /** Retracts rows of an output, and returns all that it must lose in {@link #setAddedFiles}. */
  Removal retractRows(String path, RoaringBitmap positions) {
    Removal removal = requireNonNull(outputs.get(path));
    removal.positions().or(positions);
    return removal;
  }

  void setAddedFiles(String path, List<DataFile> files) {
    List<DataFile> previous = addedFiles.put(path, files);
    if (previous != null) {
      transaction.cancelAdditions(previous);
    }
    transaction.addFiles(files);
  }

  /** Leaves the transaction as it was before the statement. */
  void cancelEdits() {
    transaction.cancelRemovals(removedFiles.values());
    addedFiles.values().forEach(transaction::cancelAdditions);
  }

  boolean isEmpty() {
    return removedFiles.isEmpty() && addedFiles.values().stream().allMatch(List::isEmpty);
  }

  RowCounts countRows() {
    long insertedRowCount = 0;
    long updatedRowCount = 0;
    long lostRowCount = countLiveRows(removedFiles.values());
    for (Map.Entry<String, List<DataFile>> added : addedFiles.entrySet()) {
      long rowCount = countLiveRows(added.getValue());
      if (updatePaths.contains(added.getKey())) {
        updatedRowCount += rowCount;
      } else if (outputs.containsKey(added.getKey())) {
        insertedRowCount += rowCount;
      } else {
        lostRowCount -= rowCount;
      }
    }
    return new RowCounts(insertedRowCount, updatedRowCount, lostRowCount - updatedRowCount, 0);
  }

  private static long countLiveRows(Collection<DataFile> files) {
    return files.stream().mapToLong(DataFile::getLiveRowCount).sum();
  }

  CommitPolicy.Size classifyCommit() {
    return CommitPolicy.Size.classifyCommit(
        /* isCompaction= */ false,
        removedFiles.size(),
        addedFiles.values().stream().flatMap(List::stream).toList());
  }

  JobResult createResult(Committed committed, int roundCount) {
    return JobResult.createResult(
            committed,
            addedFiles.values().stream().flatMap(List::stream).toList(),
            removedFiles.values(),
            roundCount)
        .withRowCounts(countRows());
  }
}
