package io.tablelog.core.index;

import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileList;
import io.tablelog.core.part.LoadPriority;
import io.tablelog.core.part.PartStore;
import io.tablelog.core.runtime.Futures;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicIntegerArray;

/** Finds which of many files are live, by a merge join with each source that may hold one. */
final class FileLookup {
  private static final int LOAD_CONCURRENCY = 64;

  private final DataFile[] files;
  private final AtomicIntegerArray netCounts;
  private final PartStore store;

  /** Prepares a lookup of {@code files}, which is not empty. */
  FileLookup(List<DataFile> files, PartStore store) {
    this.files = files.stream().sorted().distinct().toArray(DataFile[]::new);
    this.store = store;
    netCounts = new AtomicIntegerArray(this.files.length);
  }

  CompletableFuture<List<DataFile>> findMissing(Sources sources) {
    KeyRange hull =
        KeyRange.coverPrefixes(files[0].getSortKey(), files[files.length - 1].getSortKey());
    List<Source> relevant = new ArrayList<>(sources.tail().getSegments());
    for (StoredPart part : sources.findOverlapping(List.of(hull))) {
      if (findIndex(part.getRange().start()) < findIndex(part.getRange().end())) {
        relevant.add(part);
      }
    }
    return Futures.mapConcurrently(
            relevant,
            LOAD_CONCURRENCY,
            source -> source.loadFiles(store, LoadPriority.INTERACTIVE).thenAccept(this::countPart))
        .thenApply(unused -> listMissing());
  }

  private int findIndex(byte[] key) {
    return Search.findFirst(0, files.length, index -> files[index].compareToKey(key) >= 0);
  }

  private void countPart(FilePart part) {
    part.added().getBlocks().forEach(block -> countBlock(block, 1));
    part.removed().getBlocks().forEach(block -> countBlock(block, -1));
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
        // A removal with other statistics or another hash would corrupt scans or the digest.
        if (sign < 0 || file.isCopyOf(stored)) {
          netCounts.addAndGet(fileIndex, sign);
        }
        blockIndex++;
      } else if (comparison < 0) {
        blockIndex =
            Search.findNext(blockIndex + 1, block.size(), i -> block.get(i).compareTo(file) >= 0);
      } else {
        fileIndex =
            Search.findNext(fileIndex + 1, files.length, i -> files[i].compareTo(stored) >= 0);
      }
    }
  }

  private List<DataFile> listMissing() {
    List<DataFile> missing = new ArrayList<>();
    for (int index = 0; index < files.length; index++) {
      if (netCounts.get(index) <= 0) {
        missing.add(files[index]);
      }
    }
    return missing;
  }
}
