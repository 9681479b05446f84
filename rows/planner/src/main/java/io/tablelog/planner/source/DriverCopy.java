package io.tablelog.planner.source;

import com.google.common.collect.Lists;
import com.google.common.primitives.ImmutableLongArray;
import io.tablelog.client.internal.support.ScratchDirectory;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.parquet.store.Transfers;
import io.tablelog.parquet.write.WriterOptions;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.s3.ObjectStores;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Looks up rows of a stored source in the driver. Streams can append more matching keys in a second
 * than a store serves requests, so the runs are copied to the local disk if it has room.
 */
final class DriverCopy implements SourceLookup, AutoCloseable {
  private static final int CONCURRENT_DOWNLOAD_COUNT = 16;

  private final Buckets buckets;
  private final ObjectStore tableStore;
  private final long blockByteCount;

  /** The latest fetches, up to two blocks. Guarded by this object. */
  private final Queue<RowBlock> fetchedBlocks = new ArrayDeque<>();

  private long fetchedByteCount;
  private final ScratchDirectory scratch =
      new ScratchDirectory(WriterOptions.DEFAULT.temporaryDirectory());
  private @Nullable ObjectStore localStore;

  DriverCopy(Buckets buckets, ObjectStore tableStore, long blockByteCount) {
    this.blockByteCount = blockByteCount;
    this.buckets = buckets;
    this.tableStore = tableStore;
  }

  void downloadRuns() {
    List<SortedRun> runs = buckets.buckets().stream().map(Buckets.Bucket::run).toList();
    if (new FileStores.StoredFile(tableStore, runs.get(0).getPath()).findLocalPath().isPresent()) {
      return;
    }
    Path directory = scratch.getPath();
    try {
      long byteCount = runs.stream().mapToLong(SortedRun::getByteCount).sum();
      if (Files.getFileStore(directory).getUsableSpace() < 2 * byteCount) {
        return;
      }
      for (List<SortedRun> batch : Lists.partition(runs, CONCURRENT_DOWNLOAD_COUNT)) {
        List<CompletableFuture<Void>> downloads = new ArrayList<>();
        for (SortedRun run : batch) {
          Path target = directory.resolve(run.getPath());
          Files.createDirectories(target.getParent());
          downloads.add(tableStore.downloadFile(run.getPath(), target));
        }
        Transfers.awaitResult(
            CompletableFuture.allOf(downloads.toArray(CompletableFuture<?>[]::new)));
      }
      localStore = ObjectStores.openStore(directory.toString(), Map.of());
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot copy the source to directory=" + directory, e);
    }
  }

  @Override
  public boolean mayContain(long keyHash) {
    return buckets.mayContain(keyHash);
  }

  @Override
  public int countFetchableKeys(ImmutableLongArray keyHashes, boolean isPrefetch) {
    return createLookup().countFetchableKeys(keyHashes, isPrefetch);
  }

  @Override
  public SourceIndex fetchRows(ImmutableLongArray keyHashes) {
    SourceIndex index = createLookup().fetchRows(keyHashes);
    retainRows(index.getRows());
    return index;
  }

  private BucketLookup createLookup() {
    return new BucketLookup(buckets, localStore == null ? tableStore : localStore, blockByteCount);
  }

  private synchronized void retainRows(RowBlock rows) {
    fetchedBlocks.add(rows);
    fetchedByteCount += rows.getByteCount();
    while (fetchedByteCount > 2 * blockByteCount) {
      fetchedByteCount -= fetchedBlocks.remove().getByteCount();
    }
  }

  /** Returns those rows with {@code sourceIndexes} that have been fetched, by source index. */
  synchronized RowBlock selectFetchedRows(RoaringBitmap sourceIndexes) {
    RoaringBitmap missing = sourceIndexes.clone();
    RowBlock selected = new RowBlock();
    for (RowBlock rows : fetchedBlocks) {
      for (int ordinal = 0; ordinal < rows.getRowCount(); ordinal++) {
        if (missing.checkedRemove(rows.getSourceIndex(ordinal))) {
          selected.copyRow(rows, ordinal, 0, rows.getSourceIndex(ordinal));
        }
      }
    }
    return selected.sortRows(selected::getSourceIndex);
  }

  synchronized void discardFetchedRows() {
    fetchedByteCount = 0;
    fetchedBlocks.clear();
  }

  @Override
  public void close() {
    if (localStore != null) {
      localStore.close();
    }
    scratch.close();
  }
}
