package io.tablelog.core.index;

import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileList;
import io.tablelog.core.format.FileSet;
import io.tablelog.core.format.PartEdit;
import io.tablelog.core.part.PartStore;
import io.tablelog.core.part.PartWriter;
import io.tablelog.core.runtime.Futures;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** A file set that its writer can change without writing the staged parts again. Immutable. */
public final class StagedFiles {
  private static final int INLINE_SETS_PER_PART = 16;
  private static final int MIN_PART_COUNT = 4;

  private final FileSet set;

  /**
   * The files of each staged part, in runs that ascend by themselves. The set refers to the parts
   * in this order.
   */
  private final List<List<FilePart>> runs;

  private StagedFiles(FileSet set, List<List<FilePart>> runs) {
    this.set = set;
    this.runs = runs;
  }

  /** Returns the encoded size above which files are staged. */
  public static int getMaxInlineByteCount(PartStore store) {
    return store.getCache().getPartByteCount() / INLINE_SETS_PER_PART;
  }

  /** Stages {@code files}, unless they fit inline. */
  public static CompletableFuture<StagedFiles> stageFiles(List<DataFile> files, PartWriter writer) {
    return stageFiles(files, getMaxInlineByteCount(writer.getStore()), writer);
  }

  /** Stages {@code files}, unless they take at most {@code maxInlineByteCount}. */
  public static CompletableFuture<StagedFiles> stageFiles(
      List<DataFile> files, long maxInlineByteCount, PartWriter writer) {
    PartStore store = writer.getStore();
    return TaskDispatcher.runUrgentTask(
        store,
        files.size() > TaskDispatcher.MAX_INLINE_FILE_COUNT,
        () -> {
          long byteCount = files.stream().mapToLong(DataFile::getListedByteCount).sum();
          if (byteCount <= maxInlineByteCount) {
            return completedFuture(
                new StagedFiles(FileSets.createInline(FileList.of(files)), List.of()));
          }
          List<DataFile> sorted = new ArrayList<>(files);
          sorted.sort(DataFile::compareEncodings);
          return Futures.mapConcurrently(
                  splitBySize(sorted, choosePartByteCount(byteCount, store)),
                  FileSets.CONCURRENCY,
                  partFiles ->
                      TaskDispatcher.runUrgentTask(store, true, () -> stagePart(partFiles, writer)))
              .thenApply(StagedFiles::concatParts);
        });
  }

  /** A part is encoded, sent and checked by one thread, so a short list gets smaller parts. */
  private static long choosePartByteCount(long byteCount, PartStore store) {
    int maxByteCount = store.getCache().getPartByteCount();
    return Longs.constrainToRange(byteCount / MIN_PART_COUNT, maxByteCount / 2, maxByteCount);
  }

  private static CompletableFuture<StagedFiles> stagePart(List<DataFile> files, PartWriter writer) {
    List<FileList> blocks =
        splitBySize(files, getMaxInlineByteCount(writer.getStore())).stream()
            .map(FileList::of)
            .toList();
    FilePart part = new FilePart(new SortedFiles(blocks), SortedFiles.EMPTY);
    FileSet.Builder totals = FileSetTotals.sumFiles(blocks).toBuilder();
    return PartCodec.writePart(part, totals.getDigest(), 0, writer)
        .thenApply(
            reference ->
                new StagedFiles(totals.addParts(reference).build(), List.of(List.of(part))));
  }

  private static StagedFiles concatParts(List<StagedFiles> staged) {
    return new StagedFiles(
        FileSets.concatSets(staged.stream().map(StagedFiles::getSet).toList()),
        List.of(staged.stream().map(part -> part.runs.get(0).get(0)).toList()));
  }

  /** Ends each group with the file that takes it to {@code groupByteCount}. */
  private static List<List<DataFile>> splitBySize(List<DataFile> files, long groupByteCount) {
    List<List<DataFile>> groups = new ArrayList<>();
    for (int start = 0, end = 0; start < files.size(); start = end) {
      for (long byteCount = 0; byteCount < groupByteCount && end < files.size(); end++) {
        byteCount += files.get(end).getListedByteCount();
      }
      groups.add(files.subList(start, end));
    }
    return groups;
  }

  public FileSet getSet() {
    return set;
  }

  public int getRunCount() {
    return runs.size();
  }

  /** Returns the set without the {@code withdrawn} files, and with {@code added} inline. */
  public FileSet amendSet(NavigableSet<DataFile> withdrawn, List<DataFile> added) {
    if (withdrawn.isEmpty() && added.isEmpty()) {
      return set;
    }
    FileSet.Builder amended = set.toBuilder();
    FileSetTotals.addFiles(amended, List.of(FileList.of(withdrawn)), -1);
    FileSetTotals.addFiles(amended, List.of(FileList.of(added)), 1);
    if (!runs.isEmpty()) {
      skipFiles(amended, withdrawn);
    }
    List<DataFile> inline =
        new ArrayList<>(FileList.wrapTrusted(set.getInlineFiles().toByteArray()));
    inline.removeIf(withdrawn::contains);
    inline.addAll(added);
    return amended.setInlineFiles(FileList.of(inline).toBytes()).build();
  }

  /**
   * Like {@link #amendSet}, but stages {@code added} as a further run, which needs the feature
   * {@code added-positions}. This set must have a run.
   */
  public CompletableFuture<StagedFiles> appendRun(
      NavigableSet<DataFile> withdrawn, List<DataFile> added, PartWriter writer) {
    checkState(!runs.isEmpty(), "An inline set cannot get a run");
    CompletableFuture<StagedFiles> run = stageFiles(added, /* maxInlineByteCount= */ 0, writer);
    FileSet remainder = amendSet(withdrawn, List.of());
    return run.thenApply(
        staged ->
            new StagedFiles(
                FileSets.concatSets(List.of(remainder, staged.set)),
                ImmutableList.copyOf(Iterables.concat(runs, staged.runs))));
  }

  private void skipFiles(FileSet.Builder amended, NavigableSet<DataFile> withdrawn) {
    Map<Integer, BitSet> skippedByPart = new TreeMap<>();
    withdrawn.forEach(file -> skipFile(file, skippedByPart));
    skippedByPart.forEach(
        (partIndex, skipped) -> {
          PartEdit.Builder edit = amended.getPartsBuilder(partIndex).getEditBuilder();
          edit.getSkippedIndexesList().forEach(skipped::set);
          edit.clearSkippedIndexes();
          skipped.stream().forEach(edit::addSkippedIndexes);
        });
  }

  /** Searches the newest run first, because older ones have the file only as a skipped one. */
  private void skipFile(DataFile file, Map<Integer, BitSet> skippedByPart) {
    int firstPartIndex = set.getPartsCount();
    for (List<FilePart> run : Lists.reverse(runs)) {
      firstPartIndex -= run.size();
      int partIndex =
          IndexSearch.findFirst(
                  1, run.size(), index -> run.get(index).added().getFile(0).compareTo(file) > 0)
              - 1;
      SortedFiles files = run.get(partIndex).added();
      int fileIndex = files.findIndex(file.getSortKey());
      if (fileIndex < files.getFileCount() && files.getFile(fileIndex).compareTo(file) == 0) {
        skippedByPart
            .computeIfAbsent(firstPartIndex + partIndex, unused -> new BitSet())
            .set(fileIndex);
        return;
      }
    }
    throw new IllegalArgumentException("The withdrawn file %s is not staged".formatted(file));
  }
}
