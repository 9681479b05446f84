package io.tablelog.core.cleanup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.SetMultimap;
import io.tablelog.core.checkpoint.Baselines;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileRedaction;
import io.tablelog.core.file.StatisticsSelection;
import io.tablelog.core.format.Baseline;
import io.tablelog.core.format.DataChange;
import io.tablelog.core.format.Entry;
import io.tablelog.core.format.FileSet;
import io.tablelog.core.index.FileIndex;
import io.tablelog.core.index.FileSets;
import io.tablelog.core.log.LogFile;
import io.tablelog.core.part.PartStore;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Finds the files that may hold earlier versions of the rows that match a filter. An update can
 * change the filtered columns, so the statistics of those files need not match. The search follows
 * the log backwards, from the files that an entry adds to those that it removes.
 *
 * <p>An added file starts such a path if a matching row of it may have been deleted later, or if
 * its matching rows cannot all be inserts.
 */
final class RowVersionSearch {
  /** A file that log object {@code sequence} removes, or else a file of the head. */
  record FileReference(String path, long sequence) {
    private static final long LIVE_SEQUENCE = Long.MAX_VALUE;

    boolean isLive() {
      return sequence == LIVE_SEQUENCE;
    }
  }

  private final BacklogReader reader;
  private final BoundPredicate filter;
  private final Consumer<FileReference> visitor;
  private final long erasedSequence;

  /** The content hashes of the files from which a later entry may have moved a selected row. */
  private final Set<Long> sourceHashes = new HashSet<>();

  /**
   * By the content hash of a file with a deletion vector, the unerased references to its deleted
   * rows. A key stays until the search reaches the entry that deleted the file's first row.
   */
  private final SetMultimap<Long, FileReference> pendingReferences = HashMultimap.create();

  /** The content hashes of files with a restored vector, which any earlier entry may have set. */
  private final Set<Long> restoredHashes = new HashSet<>();

  /** The content hashes of the files with a matching row that a later entry may have deleted. */
  private final Set<Long> deletedMatchHashes = new HashSet<>();

  /** The content hashes of the baseline's files that have deleted rows and cannot match. */
  private final Set<Long> unmatchedHashes = new HashSet<>();

  /**
   * The content hashes of the baseline's files in which every row matches, and of the compaction
   * inputs from which those derive.
   */
  private final Set<Long> fullyMatchedHashes = new HashSet<>();

  private boolean hasReachedCreation;
  private boolean hasScannedBaseline;

  RowVersionSearch(BacklogReader reader, BoundPredicate filter, Consumer<FileReference> visitor) {
    this.reader = reader;
    this.filter = filter;
    this.visitor = visitor;
    this.erasedSequence = ErasureBacklog.getErasedSequence(reader.head().getHeader().getErasure());
  }

  /** Passes the references to the visitor, except the live files that may match the filter. */
  CompletableFuture<Void> visitReferences() {
    if (filter.equals(BoundPredicate.ALWAYS_TRUE)) {
      return completedFuture(null);
    }
    return reader
        .head()
        .files()
        .visitFiles(StatisticsSelection.of(filter.getFieldIds()), this::visitLiveFile)
        .thenCompose(
            unused ->
                new GarbageChain(reader.engine().getLog())
                    .visitObjectsBackwards(reader.head().getSequence(), this::visitObject));
  }

  private void visitLiveFile(DataFile file) {
    if (file.getDeletedRowCount() > 0 && !filter.mayMatch(file)) {
      pendingReferences.put(
          FileRedaction.getContentHash(file),
          new FileReference(file.getPhysicalPath(), FileReference.LIVE_SEQUENCE));
    }
  }

  private CompletableFuture<Boolean> visitObject(LogFile object) {
    if (object.getSequence() <= erasedSequence && pendingReferences.isEmpty()) {
      return completedFuture(false);
    }
    return (object.body().hasRedaction() ? scanBaselineOnce() : completedFuture(null))
        .thenCompose(
            unused ->
                CleanupContext.runInOrder(
                    Lists.reverse(object.getEntries()), entry -> visitEntry(object, entry)))
        .thenApply(unused -> !hasReachedCreation);
  }

  /** The baseline has the partition values and statistics that redacted log objects lack. */
  private CompletableFuture<Void> scanBaselineOnce() {
    Baseline baseline = reader.head().getHeader().getErasure().getBaseline();
    if (hasScannedBaseline || baseline.getVersion() <= reader.head().getHeader().getIncarnation()) {
      return completedFuture(null);
    }
    hasScannedBaseline = true;
    PartStore parts = reader.engine().getParts();
    return Baselines.readManifest(baseline.getManifest(), parts)
        .thenCompose(
            manifest ->
                FileIndex.openIndex(parts, manifest.getFiles())
                    .visitFiles(
                        StatisticsSelection.of(filter.getFieldIds()), this::visitBaselineFile));
  }

  private void visitBaselineFile(DataFile file) {
    long hash = FileRedaction.getContentHash(file);
    if (filter.mustMatch(file)) {
      fullyMatchedHashes.add(hash);
    } else if (!filter.mayMatch(file)) {
      // A removal may have omitted the statistics that exclude the file.
      deletedMatchHashes.remove(hash);
      if (file.getDeletedRowCount() > 0) {
        unmatchedHashes.add(hash);
      }
    }
  }

  private boolean mayMatch(LogFile object, DataFile file) {
    return object.body().hasRedaction()
        ? !unmatchedHashes.contains(FileRedaction.getContentHash(file))
        : filter.mayMatch(file);
  }

  private boolean isFullyMatched(LogFile object, DataFile file) {
    return object.body().hasRedaction()
        ? fullyMatchedHashes.contains(FileRedaction.getContentHash(file))
        : filter.mustMatch(file);
  }

  private CompletableFuture<Void> visitEntry(LogFile object, Entry entry) {
    DataChange change = entry.getData();
    hasReachedCreation |= entry.getVersion() <= reader.head().getHeader().getIncarnation();
    if (hasReachedCreation || !mayAffectSearch(change)) {
      return completedFuture(null);
    }
    return loadFiles(change.getAdded())
        .thenAcceptBoth(
            loadFiles(change.getRemoved()),
            (added, removed) -> visitChange(object, change.getKind(), added, removed));
  }

  private boolean mayAffectSearch(DataChange change) {
    return switch (change.getKind()) {
      case RESTORE -> true;
      case COMPACTION ->
          change.getRemoved().getDeletedRowCount() > 0
              || !sourceHashes.isEmpty()
              || !deletedMatchHashes.isEmpty()
              || !fullyMatchedHashes.isEmpty();
      default -> change.getRemoved().getFileCount() > 0;
    };
  }

  private void visitChange(
      LogFile object, DataChange.Kind kind, List<DataFile> added, List<DataFile> removed) {
    Set<Long> removedHashes =
        removed.stream().map(FileRedaction::getContentHash).collect(Collectors.toSet());
    boolean addsSource = false;
    boolean addsDeletedMatch = false;
    long matchingRowCount = 0;
    // A rewrite puts the rows that a concurrent statement has deleted in its output's vector.
    Set<FileReference> outputReferences = new HashSet<>();
    for (DataFile file : added) {
      long hash = FileRedaction.getContentHash(file);
      if (kind == DataChange.Kind.RESTORE) {
        if (file.getDeletedRowCount() > 0) {
          restoredHashes.add(hash);
        }
      } else if (removedHashes.contains(hash)) {
        continue;
      } else if (file.getDeletedRowCount() > 0) {
        outputReferences.addAll(pendingReferences.removeAll(hash));
      }
      addsSource |= sourceHashes.contains(hash);
      addsDeletedMatch |=
          (deletedMatchHashes.contains(hash) || file.getDeletedRowCount() > 0)
              && mayMatch(object, file);
      matchingRowCount += isFullyMatched(object, file) ? file.getLiveRowCount() : 0;
    }
    boolean isCompaction = kind == DataChange.Kind.COMPACTION;
    long insertedRowCount = Math.max(0, countLiveRows(added) - countLiveRows(removed));
    boolean movesSelectedRows =
        addsSource || (!isCompaction && (addsDeletedMatch || matchingRowCount > insertedRowCount));
    for (DataFile file : removed) {
      long hash = FileRedaction.getContentHash(file);
      if ((!isCompaction || addsDeletedMatch) && mayMatch(object, file)) {
        deletedMatchHashes.add(hash);
      }
      if (isCompaction && matchingRowCount > 0 && object.body().hasRedaction()) {
        fullyMatchedHashes.add(hash);
      }
      if (object.getSequence() > erasedSequence) {
        pendingReferences.put(
            hash, new FileReference(file.getPhysicalPath(), object.getSequence()));
      }
      if (file.getDeletedRowCount() > 0) {
        pendingReferences.putAll(hash, outputReferences);
      }
      if (movesSelectedRows) {
        sourceHashes.add(hash);
        pendingReferences.removeAll(hash).forEach(visitor);
      } else if (file.getDeletedRowCount() == 0 && !restoredHashes.contains(hash)) {
        pendingReferences.removeAll(hash);
      }
    }
  }

  private static long countLiveRows(List<DataFile> files) {
    return files.stream().mapToLong(DataFile::getLiveRowCount).sum();
  }

  private CompletableFuture<List<DataFile>> loadFiles(FileSet files) {
    return FileSets.loadFiles(files, reader.engine().getParts(), part -> true)
        .thenApply(lists -> lists.stream().flatMap(List::stream).toList());
  }
}
