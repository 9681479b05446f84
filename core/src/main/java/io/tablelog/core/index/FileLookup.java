package io.tablelog.core.index;

import com.google.common.collect.ImmutableSortedSet;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileList;
import io.tablelog.core.file.StatisticsSelection;
import io.tablelog.core.part.LoadPriority;
import io.tablelog.core.part.PartStore;
import io.tablelog.core.runtime.Futures;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.Collectors;

/** Searches for many files, in each source that may hold one. */
final class FileLookup {
  private static final int LOAD_CONCURRENCY = 64;
  private static final int SLICE_FILE_COUNT = 128;

  private record Match(DataFile file, int storedIndex) {}

  private final DataFile[] files;
  private final AtomicIntegerArray netCounts;
  private final PartStore store;

  /** Prepares a lookup of {@code files}, which is not empty. */
  FileLookup(List<DataFile> files, PartStore store) {
    this.files = ImmutableSortedSet.copyOf(files).toArray(DataFile[]::new);
    this.store = store;
    netCounts = new AtomicIntegerArray(this.files.length);
  }

  /** Returns the files that are no copy of a live file. */
  CompletableFuture<List<DataFile>> findMissing(IndexSegments sources) {
    return Futures.mapConcurrently(
            listRelevantSources(sources),
            LOAD_CONCURRENCY,
            source ->
                source
                    .loadFiles(StatisticsSelection.NONE, store, LoadPriority.INTERACTIVE)
                    .thenAccept(this::countPart))
        .thenCombine(findMismatchedFiles(sources), (unused, mismatched) -> listMissing(mismatched));
  }

  /**
   * Maps each file to an addition with its content and with {@code statistics}, if {@code sources}
   * have one. That addition may have other attributes, and may have been removed.
   */
  CompletableFuture<Map<DataFile, DataFile>> findAdditions(
      IndexSegments sources, StatisticsSelection statistics) {
    Map<DataFile, DataFile> additions = new ConcurrentHashMap<>();
    return Futures.mapConcurrently(
            listRelevantSources(sources),
            LOAD_CONCURRENCY,
            source -> collectAdditions(source, statistics, additions))
        .thenApply(unused -> additions);
  }

  /** Loads statistics only from a source whose body has one of the files. */
  private CompletableFuture<Void> collectAdditions(
      Source source, StatisticsSelection statistics, Map<DataFile, DataFile> additions) {
    if (source instanceof StoredPart part && part.isNegated()) {
      return CompletableFuture.completedFuture(null);
    }
    return loadAdditions(source, StatisticsSelection.NONE)
        .thenApply(body -> locateFiles(body.added()))
        .thenCompose(
            matches ->
                matches.isEmpty()
                    ? CompletableFuture.completedFuture(null)
                    : loadAdditions(source, statistics)
                        .thenAccept(
                            part -> describeMatches(source, part, matches, statistics, additions)));
  }

  private CompletableFuture<FilePart> loadAdditions(Source source, StatisticsSelection statistics) {
    return source instanceof TailSegment segment
        ? segment.loadAdditions(store)
        : source.loadFiles(statistics, store, LoadPriority.INTERACTIVE);
  }

  /** A description that omits statistics in its source yields to one that has them. */
  private static void describeMatches(
      Source source,
      FilePart part,
      List<Match> matches,
      StatisticsSelection statistics,
      Map<DataFile, DataFile> additions) {
    for (Match match : matches) {
      DataFile addition = part.added().describeFile(match.storedIndex());
      if (source.getLayout() == PartLayout.ROWS && addition.omitsStatistics()) {
        additions.putIfAbsent(match.file(), statistics.projectFile(addition));
      } else {
        additions.put(match.file(), statistics.projectFile(addition));
      }
    }
  }

  /** Finds a description with each file's content in {@code stored}, and skips the gaps of both. */
  private List<Match> locateFiles(SortedFiles stored) {
    List<Match> matches = new ArrayList<>();
    for (int fileIndex = 0; fileIndex < files.length; ) {
      int storedIndex = stored.findIndex(files[fileIndex].getSortKey());
      if (storedIndex == stored.getFileCount()) {
        break;
      }
      DataFile next = stored.getFile(storedIndex);
      fileIndex =
          IndexSearch.findNext(
              fileIndex, files.length, index -> files[index].compareSortKeys(next) >= 0);
      for (; fileIndex < files.length && files[fileIndex].compareSortKeys(next) == 0; fileIndex++) {
        if (files[fileIndex].hasContentOf(next)) {
          matches.add(new Match(files[fileIndex], storedIndex));
        }
      }
    }
    return matches;
  }

  /**
   * Returns the files with statistics that their additions lack. The content hash proves only the
   * statistics of a description that omits none.
   */
  private CompletableFuture<Set<DataFile>> findMismatchedFiles(IndexSegments sources) {
    Set<Integer> fieldIds = new HashSet<>();
    List<DataFile> unproven = new ArrayList<>();
    for (DataFile file : files) {
      if (file.omitsStatistics()) {
        int[] columnCount = {0};
        file.visitStatisticsFields(
            fieldId -> {
              fieldIds.add(fieldId);
              columnCount[0]++;
            });
        if (columnCount[0] > 0) {
          unproven.add(file);
        }
      }
    }
    if (unproven.isEmpty()) {
      return CompletableFuture.completedFuture(Set.of());
    }
    return new FileLookup(unproven, store)
        .findAdditions(sources, StatisticsSelection.of(fieldIds))
        .thenApply(
            additions ->
                unproven.stream()
                    .filter(
                        file ->
                            !file.isCopyOf(
                                file.withStatisticsOf(additions.getOrDefault(file, file))))
                    .collect(Collectors.toSet()));
  }

  private List<Source> listRelevantSources(IndexSegments sources) {
    KeyRange hull =
        KeyRange.coverPrefixes(files[0].getSortKey(), files[files.length - 1].getSortKey());
    List<Source> relevant = new ArrayList<>(sources.tail().getSegments());
    for (StoredPart part : sources.findOverlapping(List.of(hull))) {
      if (findIndex(part.getRange().start()) < findIndex(part.getRange().end())) {
        relevant.add(part);
      }
    }
    return relevant;
  }

  private int findIndex(byte[] key) {
    return IndexSearch.findFirst(0, files.length, index -> files[index].compareToKey(key) >= 0);
  }

  private void countPart(FilePart part) {
    countSide(part.added(), 1);
    countSide(part.removed(), -1);
  }

  /** Reads {@code stored} in short slices, each of which starts where one of the files would be. */
  private void countSide(SortedFiles stored, int sign) {
    int fileCount = stored.getFileCount();
    for (int from = 0; from < fileCount; from += SLICE_FILE_COUNT) {
      int fileIndex = findIndex(stored.getFile(from).getSortKey());
      if (fileIndex == files.length) {
        return;
      }
      from = Math.max(from, stored.findIndex(files[fileIndex].getSortKey()));
      Span span = new Span(from, Math.min(from + SLICE_FILE_COUNT, fileCount));
      stored.createInput(List.of(span), false).slices().forEach(slice -> countBlock(slice, sign));
    }
  }

  private void countBlock(FileList block, int sign) {
    int found = Arrays.binarySearch(files, block.get(0));
    int fileIndex = found >= 0 ? found : -found - 1;
    int blockIndex = 0;
    while (fileIndex < files.length && blockIndex < block.size()) {
      DataFile file = files[fileIndex];
      DataFile stored = block.get(blockIndex);
      int comparison = stored.compareTo(file);
      if (comparison == 0) {
        // A removal with another hash would corrupt the digest.
        if (sign < 0 || file.hasContentOf(stored)) {
          netCounts.addAndGet(fileIndex, sign);
        }
        blockIndex++;
      } else if (comparison < 0) {
        blockIndex =
            IndexSearch.findNext(
                blockIndex + 1, block.size(), i -> block.get(i).compareTo(file) >= 0);
      } else {
        fileIndex =
            IndexSearch.findNext(fileIndex + 1, files.length, i -> files[i].compareTo(stored) >= 0);
      }
    }
  }

  private List<DataFile> listMissing(Set<DataFile> mismatched) {
    List<DataFile> missing = new ArrayList<>();
    for (int index = 0; index < files.length; index++) {
      if (netCounts.get(index) <= 0
          || (!mismatched.isEmpty() && mismatched.contains(files[index]))) {
        missing.add(files[index]);
      }
    }
    return missing;
  }
}
