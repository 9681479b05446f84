package io.tablelog.client.internal.commit;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileList;
import io.tablelog.core.format.FileSet;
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
 * attempt sends only the difference, inline. Not thread-safe.
 */
final class PendingFiles {
  private final FilesByPath files = new FilesByPath();
  private final Supplier<PartWriter> createWriter;

  private @Nullable CompletableFuture<StagedFiles> staged;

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
    }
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
    if (staged == null
        || staged.isCompletedExceptionally()
        || estimateAmendedByteCount() > maxAmendedByteCount
        || exceedsInlineLimit(staged, maxInlineByteCount, maxAmendedByteCount)) {
      withdrawn.clear();
      unstaged.clear();
      descriptions.clear();
      staged =
          Futures.callOperation(() -> describeFiles.apply(listFiles()))
              .thenCompose(
                  described ->
                      StagedFiles.stageFiles(described, maxInlineByteCount, createWriter.get()));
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

  /** An inline set and its amendments are in the same record. */
  private boolean exceedsInlineLimit(
      CompletableFuture<StagedFiles> base, long maxInlineByteCount, long maxAmendedByteCount) {
    long baseByteCount =
        base.isDone() ? base.join().getSet().getInlineFiles().size() : maxInlineByteCount;
    long amendedByteCount = estimateAmendedByteCount();
    return amendedByteCount > 0
        && baseByteCount + amendedByteCount > Math.max(maxInlineByteCount, maxAmendedByteCount);
  }

  private long estimateAmendedByteCount() {
    return FileList.of(unstaged).getEncodedByteCount() + (long) Integer.BYTES * withdrawn.size();
  }
}
