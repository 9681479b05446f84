package io.tablelog.core.index;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileList;
import io.tablelog.core.file.Partition;
import io.tablelog.core.format.FileSet;
import io.tablelog.core.format.PartEdit;
import io.tablelog.core.format.PartReference;
import io.tablelog.core.part.LoadPriority;
import io.tablelog.core.part.PartStore;
import io.tablelog.core.part.PartWriter;
import io.tablelog.core.runtime.Futures;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Writes and reads the files that one entry adds or removes. A small set is inline. A large one is
 * staged in sorted parts whose references let a reader skip them, and may have its last changes
 * inline.
 */
public final class FileSets {

  /** The number of a set's parts that are written, or read, at a time. */
  static final int CONCURRENCY = 32;

  private record VerifiedPart(FilePart files, FileSet totals) {}

  private FileSets() {}

  /** Returns an inline set of any size. */
  public static FileSet createInline(FileList files) {
    return FileSetTotals.sumFiles(List.of(files)).toBuilder()
        .setInlineFiles(files.toBytes())
        .build();
  }

  /** Returns an inline set if {@code files} take at most 128 KiB, and otherwise stages them. */
  public static CompletableFuture<FileSet> stageFiles(List<DataFile> files, PartWriter writer) {
    return StagedFiles.stageFiles(files, writer).thenApply(StagedFiles::getSet);
  }

  /** Joins {@code sets}, whose files ascend. Only the last may have inline files. */
  public static FileSet concatSets(List<FileSet> sets) {
    FileSet.Builder joined = FileSet.newBuilder();
    for (FileSet set : sets) {
      checkArgument(joined.getInlineFiles().isEmpty(), "A set before the last has inline files");
      FileSetTotals.addTotals(joined, set, 1);
      joined.addAllParts(set.getPartsList()).setInlineFiles(set.getInlineFiles());
    }
    return joined.build();
  }

  /**
   * Returns the files of a verified set: all inline files, and those of the parts that {@code
   * partFilter} accepts.
   */
  public static CompletableFuture<List<FileList>> loadFiles(
      FileSet set, PartStore store, Predicate<PartReference> partFilter) {
    FileList inlineFiles = FileList.wrapTrusted(set.getInlineFiles().toByteArray());
    return Futures.mapConcurrently(
            set.getPartsList().stream().filter(partFilter).toList(),
            CONCURRENCY,
            part ->
                PartCodec.loadPart(part, store, LoadPriority.INTERACTIVE)
                    .thenApply(files -> files.added().getBlocks()))
        .thenApply(parts -> new LoadedSet(inlineFiles, parts, List.of()).listFiles());
  }

  /**
   * Returns all files of an untrusted set. Fails with {@link IllegalArgumentException} unless the
   * encodings, totals and summaries are true, each part is sorted, and the paths are distinct.
   */
  public static CompletableFuture<LoadedSet> loadVerified(FileSet set, PartStore store) {
    if (set.getPartsCount() == 0) {
      return TaskDispatcher.computeUrgently(
          store, set.getInlineFiles().size() > 256 << 10, () -> checkSet(set, List.of()));
    }
    return Futures.mapConcurrently(
            set.getPartsList(), CONCURRENCY, part -> loadVerifiedPart(part, store))
        .thenCompose(
            parts -> TaskDispatcher.computeUrgently(store, true, () -> checkSet(set, parts)));
  }

  /**
   * Like {@link #loadVerified}, for a set that {@link #extendsParts} of the verified {@code base}.
   * The caller must still call {@link #checkDifference}.
   */
  public static CompletableFuture<LoadedSet> loadAmended(
      FileSet base, FileSet set, PartStore store) {
    return Futures.mapConcurrently(
            IntStream.range(0, set.getPartsCount()).boxed().toList(),
            CONCURRENCY,
            index ->
                index < base.getPartsCount()
                    ? loadStoredPart(set.getParts(index), store)
                    : loadVerifiedPart(set.getParts(index), store).thenApply(VerifiedPart::files))
        .thenCompose(
            parts ->
                TaskDispatcher.computeUrgently(
                    store, true, () -> applyEdits(set, parts, base.getPartsList())));
  }

  /** Returns whether {@code set} starts with the parts of {@code base}, whatever their edits. */
  public static boolean extendsParts(FileSet set, FileSet base) {
    return set.getPartsCount() >= base.getPartsCount()
        && Lists.transform(base.getPartsList(), PartEdits::clearEdit)
            .equals(
                Lists.transform(
                    set.getPartsList().subList(0, base.getPartsCount()), PartEdits::clearEdit));
  }

  /** Returns whether the files of a verified {@code set} ascend across its parts. */
  public static boolean hasOneRun(FileSet set) {
    for (int index = 1; index < set.getPartsCount(); index++) {
      if (ByteString.unsignedLexicographicalComparator()
              .compare(
                  set.getParts(index - 1).getFiles().getLastKey(),
                  set.getParts(index).getFiles().getFirstKey())
          >= 0) {
        return false;
      }
    }
    return true;
  }

  /**
   * Checks the totals and paths of {@code set}, which has the files of the verified {@code base}
   * except at some paths.
   *
   * @param before all files of {@code base} at those paths
   * @param after all files of {@code set} at those paths
   */
  public static void checkDifference(
      FileSet base, FileSet set, List<FileList> before, List<FileList> after) {
    FileSet.Builder totals = base.toBuilder();
    FileSetTotals.addFiles(totals, before, -1);
    FileSetTotals.addFiles(totals, after, 1);
    FileSetTotals.checkTotals(set, totals);
    checkDistinctPaths(after);
  }

  /** Returns whether {@code set} was changed after staging, which needs format version 2. */
  public static boolean isAmended(FileSet set) {
    return set.getPartsCount() > 0
        && (!set.getInlineFiles().isEmpty()
            || set.getPartsList().stream().anyMatch(PartReference::hasEdit));
  }

  /** Returns false only if {@code predicate} may match none of the files in {@code part}. */
  public static boolean mayMatch(PartReference part, BoundPredicate predicate) {
    return new StoredPart(part, false).mayMatch(predicate);
  }

  /** Returns false only if {@code part} has no file in the partitions {@code [first, last]}. */
  public static boolean mayContainPartitions(PartReference part, Partition first, Partition last) {
    return new StoredPart(part, false)
        .getRange()
        .overlapsRange(PartitionRanges.coverPartitions(first, last));
  }

  private static CompletableFuture<VerifiedPart> loadVerifiedPart(
      PartReference reference, PartStore store) {
    return Futures.callOperation(() -> loadStoredPart(reference, store))
        .thenCompose(
            part -> TaskDispatcher.computeUrgently(store, true, () -> checkPart(reference, part)));
  }

  private static CompletableFuture<FilePart> loadStoredPart(
      PartReference reference, PartStore store) {
    checkArgument(
        reference.getByteCount() > 0 && reference.getByteCount() <= PartCodec.MAX_BYTE_COUNT,
        "Part %s has byteCount=%s, expected 1 to %s",
        reference.getKey(),
        reference.getByteCount(),
        PartCodec.MAX_BYTE_COUNT);
    checkArgument(
        !reference.getEdit().hasLineage(),
        "Part %s has a lineage, which only a committer assigns",
        reference.getKey());
    return PartCodec.loadPart(PartEdits.clearEdit(reference), store, LoadPriority.INTERACTIVE);
  }

  private static VerifiedPart checkPart(PartReference reference, FilePart part) {
    checkArgument(
        part.removed().getFileCount() == 0, "Staged part %s has removals", reference.getKey());
    part.added().getBlocks().forEach(FileList::checkEncoding);
    checkOrder(Iterables.concat(part.added().getBlocks()));
    FileSet totals = FileSetTotals.sumFiles(part.added().getBlocks());
    checkArgument(
        PartCodec.summarizePart(part, totals.getDigest(), 0).equals(reference.getFiles()),
        "The summary of staged part %s differs from its files",
        reference.getKey());
    return new VerifiedPart(part, totals);
  }

  private static void checkOrder(Iterable<DataFile> files) {
    DataFile previous = null;
    for (DataFile file : files) {
      checkArgument(
          previous == null || previous.compareTo(file) < 0,
          "Staged file is repeated or out of order: %s",
          file);
      previous = file;
    }
  }

  /** Checks only what depends on several parts, because this step has one thread. */
  private static LoadedSet checkSet(FileSet set, List<VerifiedPart> parts) {
    LoadedSet loaded =
        applyEdits(
            set,
            Lists.transform(parts, VerifiedPart::files),
            Lists.transform(set.getPartsList(), PartEdits::clearEdit));
    FileSet.Builder totals = FileSetTotals.sumFiles(List.of(loaded.inlineFiles())).toBuilder();
    parts.forEach(part -> FileSetTotals.addTotals(totals, part.totals(), 1));
    if (!loaded.changedFiles().isEmpty()) {
      FileSetTotals.addFiles(totals, List.of(FileList.of(loaded.changedFiles())), -1);
    }
    FileSetTotals.checkTotals(set, totals);
    checkDistinctPaths(loaded.listFiles());
    return loaded;
  }

  /** The result's changed files are those in which {@code set} differs from {@code baseParts}. */
  private static LoadedSet applyEdits(
      FileSet set, List<FilePart> parts, List<PartReference> baseParts) {
    List<List<FileList>> editedParts = new ArrayList<>();
    List<DataFile> changedFiles = new ArrayList<>();
    for (int index = 0; index < parts.size(); index++) {
      SortedFiles stored = parts.get(index).added();
      PartEdit edit = set.getParts(index).getEdit();
      editedParts.add(PartEdits.applyEdit(parts.get(index), edit).added().getBlocks());
      BitSet changedIndexes = new BitSet();
      if (index < baseParts.size()) {
        baseParts.get(index).getEdit().getSkippedIndexesList().forEach(changedIndexes::set);
      } else {
        changedIndexes.set(0, stored.getFileCount());
      }
      edit.getSkippedIndexesList().forEach(changedIndexes::flip);
      changedIndexes.stream().forEach(fileIndex -> changedFiles.add(stored.getFile(fileIndex)));
    }
    return new LoadedSet(FileList.fromBytes(set.getInlineFiles()), editedParts, changedFiles);
  }

  private static void checkDistinctPaths(List<FileList> lists) {
    long[] hashes = FileList.sortPathHashes(lists);
    for (int index = 1; index < hashes.length; index++) {
      if (hashes[index] == hashes[index - 1]) {
        // Paths are decoded only when two hashes are equal.
        Set<String> paths = new HashSet<>();
        lists.stream()
            .flatMap(List::stream)
            .map(DataFile::getPhysicalPath)
            .forEach(path -> checkArgument(paths.add(path), "path=%s is listed twice", path));
        return;
      }
    }
  }
}
