package io.tablelog.core.index;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileList;
import io.tablelog.core.format.FileSet;
import io.tablelog.core.format.PartReference;
import io.tablelog.core.part.PartStore;
import io.tablelog.core.part.PartWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.concurrent.CompletableFuture;

/** A file set that its writer can change without writing the staged parts again. Immutable. */
public final class StagedFiles {
  private static final int INLINE_SETS_PER_PART = 16;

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
    PartStore store = writer.getStore();
    return Work.runUrgentTask(
        store,
        files.size() > Work.MAX_INLINE_FILE_COUNT,
        () -> {
          FileMerger.Input sorted = PartBuilder.sortFiles(files, false);
          if (sorted.getEncodedByteCount() <= getMaxInlineByteCount(store)) {
            return completedFuture(
                new StagedFiles(FileSets.createInline(FileList.of(files)), List.of()));
          }
          List<FilePart> parts =
              PartBuilder.mergeInputs(List.of(sorted), store.getCache().getPartByteCount());
          CompletableFuture<List<PartReference>> written =
              PartCodec.writeParts(
                  parts, 0, PartLayout.ROWS, writer, store.getScheduler().getUrgentExecutor());
          FileSet.Builder totals = FileSets.computeTotals(sorted.slices());
          return written.thenApply(
              references -> new StagedFiles(totals.addAllParts(references).build(), parts));
        });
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
    FileSets.addTotals(amended, List.of(FileList.of(withdrawn)), -1);
    FileSets.addTotals(amended, List.of(FileList.of(added)), 1);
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
        Search.findFirst(
                0, parts.size(), index -> parts.get(index).added().getFile(0).compareTo(file) > 0)
            - 1;
    amended
        .getPartsBuilder(partIndex)
        .getEditBuilder()
        .addSkippedIndexes(parts.get(partIndex).added().findIndex(file.getSortKey()));
  }
}
