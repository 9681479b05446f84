package io.tablelog.core.index;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.primitives.Longs;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileList;
import io.tablelog.core.format.FileSet;
import io.tablelog.core.part.PartStore;
import io.tablelog.core.part.PartWriter;
import io.tablelog.core.runtime.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.concurrent.CompletableFuture;

/** A file set that its writer can change without writing the staged parts again. Immutable. */
public final class StagedFiles {
  private static final int INLINE_SETS_PER_PART = 16;
  private static final int MIN_PART_COUNT = 4;

  private final FileSet set;

  /** The files of each staged part, or nothing if the set is inline. */
  private final List<FilePart> parts;

  private StagedFiles(FileSet set, List<FilePart> parts) {
    this.set = set;
    this.parts = parts;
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
        .thenApply(reference -> new StagedFiles(totals.addParts(reference).build(), List.of(part)));
  }

  private static StagedFiles concatParts(List<StagedFiles> staged) {
    return new StagedFiles(
        FileSets.concatSets(staged.stream().map(StagedFiles::getSet).toList()),
        staged.stream().flatMap(part -> part.parts.stream()).toList());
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

  /** Returns the set without the {@code withdrawn} files, and with {@code added} inline. */
  public FileSet amendSet(NavigableSet<DataFile> withdrawn, List<DataFile> added) {
    if (withdrawn.isEmpty() && added.isEmpty()) {
      return set;
    }
    FileSet.Builder amended = set.toBuilder();
    FileSetTotals.addFiles(amended, List.of(FileList.of(withdrawn)), -1);
    FileSetTotals.addFiles(amended, List.of(FileList.of(added)), 1);
    if (!parts.isEmpty()) {
      withdrawn.forEach(file -> skipFile(amended, file));
    }
    List<DataFile> inline =
        new ArrayList<>(FileList.wrapTrusted(set.getInlineFiles().toByteArray()));
    inline.removeIf(withdrawn::contains);
    inline.addAll(added);
    return amended.setInlineFiles(FileList.of(inline).toBytes()).build();
  }

  private void skipFile(FileSet.Builder amended, DataFile file) {
    int partIndex =
        IndexSearch.findFirst(
                0, parts.size(), index -> parts.get(index).added().getFile(0).compareTo(file) > 0)
            - 1;
    amended
        .getPartsBuilder(partIndex)
        .getEditBuilder()
        .addSkippedIndexes(parts.get(partIndex).added().findIndex(file.getSortKey()));
  }
}
