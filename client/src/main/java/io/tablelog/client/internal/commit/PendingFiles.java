package io.tablelog.client.internal.commit;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileList;
import io.tablelog.core.format.FileSet;
import io.tablelog.core.format.PartReference;
import io.tablelog.core.index.StagedFiles;
import io.tablelog.core.part.PartWriter;
import io.tablelog.core.runtime.Futures;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The files that one commit adds, or removes. It remembers what it has staged, so that a later
 * attempt sends only the difference: inline, or as a further run of staged parts. Not thread-safe.
 */
final class PendingFiles {
  /** Each run costs every reader of the entry a request. */
  private static final int MAX_RUN_COUNT = 8;

  /** From this many withdrawals, a list that has lost most of its files is staged again. */
  private static final int MAX_TRACKED_WITHDRAWAL_COUNT = 1 << 14;

  private final FilesByPath files = new FilesByPath();
  private final Supplier<PartWriter> createWriter;

  private @Nullable CompletableFuture<StagedFiles> staged;
  private int stagedFileCount;
  private boolean allowsRuns;

  // The difference between the staged and the current files.
  private final NavigableSet<DataFile> withdrawn = new TreeSet<>();
  private final NavigableSet<DataFile> unstaged = new TreeSet<>();

  /** The logged forms of unstaged files, so that an attempt in a hold does not fetch them again. */
  private final Map<DataFile, DataFile> descriptions = new ConcurrentSkipListMap<>();

  PendingFiles(Supplier<PartWriter> createWriter) {
    this.createWriter = createWriter;
  }

  /** Adds those of {@code additions} that are absent, as {@link FilesByPath#addFiles} does. */
  void addFiles(Collection<DataFile> additions) {
    if (staged == null) {
      files.addFiles(additions);
      return;
    }
    for (DataFile file : additions) {
      boolean isNew = !containsPath(file);
      files.addFiles(List.of(file));
      if (isNew && !tryReinstateFile(file)) {
        unstaged.add(file);
      }
    }
  }

  /** Removes the files that have the paths of {@code removals}. */
  void removeFiles(Collection<DataFile> removals) {
    for (DataFile removal : removals) {
      DataFile file = files.findFile(removal);
      if (file != null && staged != null && !unstaged.remove(file)) {
        withdrawn.add(file);
      }
      files.removeFiles(List.of(removal));
      if (withdrawn.size() > Math.max(MAX_TRACKED_WITHDRAWAL_COUNT, stagedFileCount / 2)) {
        staged = null;
        clearDifference();
      }
    }
  }

  void allowRuns() {
    allowsRuns = true;
  }

  boolean containsPath(DataFile file) {
    return files.findFile(file) != null;
  }

  /** Returns the file that has the path of {@code file}, or null. */
  @Nullable DataFile findFile(DataFile file) {
    return files.findFile(file);
  }

  List<DataFile> listFiles() {
    return files.listFiles();
  }

  /**
   * Returns the set of the current files.
   *
   * @param maxInlineByteCount the size above which files are staged
   * @param maxAmendedByteCount all files are staged again if the difference is larger than this
   * @param describeFiles gives files the form in which they are logged
   */
  CompletableFuture<FileSet> createSet(
      long maxInlineByteCount,
      long maxAmendedByteCount,
      Function<List<DataFile>, CompletableFuture<List<DataFile>>> describeFiles) {
    if (staged == null || staged.isCompletedExceptionally()) {
      staged = stageAll(maxInlineByteCount, describeFiles);
    } else if (!fitsInline(staged, maxInlineByteCount, maxAmendedByteCount)) {
      staged =
          canAppendRun(staged, maxAmendedByteCount)
              ? stageDifference(staged.join(), describeFiles)
              : stageAll(maxInlineByteCount, describeFiles);
    }
    NavigableSet<DataFile> withdrawnNow = new TreeSet<>(withdrawn);
    List<DataFile> unstagedNow = List.copyOf(unstaged);
    return staged.thenCombine(
        describeFiles.apply(unstagedNow.stream().map(this::findDescription).toList()),
        (base, added) -> {
          Streams.forEachPair(unstagedNow.stream(), added.stream(), descriptions::put);
          return base.amendSet(withdrawnNow, added);
        });
  }

  /** Undoes the withdrawal of a staged file, unless {@code file} has other statistics. */
  private boolean tryReinstateFile(DataFile file) {
    return withdrawn.contains(file)
        && requireNonNull(withdrawn.floor(file)).hasContentOf(file)
        && withdrawn.remove(file);
  }

  private DataFile findDescription(DataFile file) {
    DataFile described = descriptions.getOrDefault(file, file);
    return described.hasContentOf(file) ? described : file;
  }

  private CompletableFuture<StagedFiles> stageAll(
      long maxInlineByteCount,
      Function<List<DataFile>, CompletableFuture<List<DataFile>>> describeFiles) {
    List<DataFile> all = listFiles();
    stagedFileCount = all.size();
    clearDifference();
    return Futures.callOperation(() -> describeFiles.apply(all))
        .thenCompose(
            described -> StagedFiles.stageFiles(described, maxInlineByteCount, createWriter.get()));
  }

  private CompletableFuture<StagedFiles> stageDifference(
      StagedFiles base, Function<List<DataFile>, CompletableFuture<List<DataFile>>> describeFiles) {
    NavigableSet<DataFile> withdrawnNow = new TreeSet<>(withdrawn);
    List<DataFile> unstagedNow = List.copyOf(unstaged);
    clearDifference();
    return Futures.callOperation(() -> describeFiles.apply(unstagedNow))
        .thenCompose(described -> base.appendRun(withdrawnNow, described, createWriter.get()));
  }

  private void clearDifference() {
    withdrawn.clear();
    unstaged.clear();
    descriptions.clear();
  }

  /** An inline set and its amendments are in the same record. */
  private boolean fitsInline(
      CompletableFuture<StagedFiles> base, long maxInlineByteCount, long maxAmendedByteCount) {
    long baseByteCount =
        base.isDone() ? base.join().getSet().getInlineFiles().size() : maxInlineByteCount;
    long amendedByteCount = estimateAmendedByteCount();
    return amendedByteCount == 0
        || (amendedByteCount <= maxAmendedByteCount
            && baseByteCount + amendedByteCount
                <= Math.max(maxInlineByteCount, maxAmendedByteCount));
  }

  /** The indexes of all skipped files stay in the record. */
  private boolean canAppendRun(CompletableFuture<StagedFiles> base, long maxAmendedByteCount) {
    if (!allowsRuns || !base.isDone() || unstaged.isEmpty()) {
      return false;
    }
    long skippedCount = withdrawn.size();
    for (PartReference part : base.join().getSet().getPartsList()) {
      skippedCount += part.getEdit().getSkippedIndexesCount();
    }
    int runCount = base.join().getRunCount();
    return runCount > 0
        && runCount < MAX_RUN_COUNT
        && skippedCount < stagedFileCount
        && Integer.BYTES * skippedCount <= maxAmendedByteCount;
  }

  private long estimateAmendedByteCount() {
    return FileList.of(unstaged).getEncodedByteCount() + (long) Integer.BYTES * withdrawn.size();
  }
}
