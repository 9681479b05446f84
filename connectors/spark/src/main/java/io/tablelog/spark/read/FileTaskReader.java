package io.tablelog.spark.read;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.tablelog.client.TablelogException;
import io.tablelog.core.file.DataFile;
import io.tablelog.parquet.deletion.DeletionVectorReader;
import io.tablelog.parquet.store.Transfers;
import io.tablelog.spark.parquet.RangeInputStream;
import io.tablelog.spark.parquet.SelectionRecordReader;
import io.tablelog.spark.parquet.VectorizedFileReader;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.apache.spark.rdd.InputFileBlockHolder;
import org.apache.spark.sql.connector.read.PartitionReader;
import org.apache.spark.sql.vectorized.ColumnarBatch;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Reads the splits of one task. While it decodes one, it fetches the first row group of the next,
 * and the footers and small files after that.
 */
final class FileTaskReader implements PartitionReader<ColumnarBatch> {
  private static final int PREFETCHED_FILE_COUNT = 16;
  private static final ExecutorService PREFETCH_THREADS =
      Executors.newCachedThreadPool(
          new ThreadFactoryBuilder().setDaemon(true).setNameFormat("tablelog-prefetch-%d").build());

  private final FileReaderFactory factory;
  private final List<FileTask.Split> splits;
  private final CompletableFuture<List<RoaringBitmap>> vectors;
  private final Deque<RangeInputStream> streams = new ArrayDeque<>();
  private int splitIndex;
  private @Nullable CompletableFuture<SelectionRecordReader> nextReader;
  private @Nullable SplitBatches batches;

  FileTaskReader(FileReaderFactory factory, FileTask task) {
    this.factory = factory;
    this.splits = task.splits();
    // Without a stored column, the files' counts of live rows suffice.
    this.vectors =
        new DeletionVectorReader(factory.table().getObjectStore())
            .readVectors(
                splits.stream().map(FileTask.Split::file).anyMatch(factory::readsFile)
                    ? Lists.transform(splits, FileTask.Split::file)
                    : List.of());
  }

  @Override
  public boolean next() throws IOException {
    while (batches == null || !batches.advanceBatch()) {
      closeReader();
      if (splitIndex == splits.size()) {
        return false;
      }
      openNextSplit();
    }
    return true;
  }

  private void openNextSplit() {
    FileTask.Split split = splits.get(splitIndex);
    InputFileBlockHolder.set(getLocation(split.file()), split.offset(), split.length());
    if (factory.readsFile(split.file())) {
      SelectionRecordReader reader =
          Transfers.awaitResult(nextReader == null ? startReader(splitIndex) : nextReader);
      nextReader = readsSplit(splitIndex + 1) ? startReader(splitIndex + 1) : null;
      batches =
          new SplitBatches.Decoded(
              factory, split.file(), reader, Transfers.awaitResult(vectors).get(splitIndex));
    } else {
      batches = new SplitBatches.Constant(factory, split.file());
    }
    splitIndex++;
  }

  /** Opens a split and loads its first batch. Calls are in the order of {@code index}. */
  private CompletableFuture<SelectionRecordReader> startReader(int index) {
    while (streams.size() < PREFETCHED_FILE_COUNT && readsSplit(index + streams.size())) {
      DataFile file = splits.get(index + streams.size()).file();
      streams.add(
          new RangeInputStream(
              factory.table().storage().getStores().resolveLocation(getLocation(file)),
              file.getByteCount()));
    }
    FileTask.Split split = splits.get(index);
    RangeInputStream stream = streams.remove();
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            SelectionRecordReader opened =
                VectorizedFileReader.openReader(
                    factory.createRequest(split.file()),
                    split.file(),
                    stream,
                    split.offset(),
                    split.length());
            opened.nextKeyValue();
            return opened;
          } catch (IOException | InterruptedException | RuntimeException e) {
            throw new TablelogException("Cannot read " + getLocation(split.file()), e);
          }
        },
        PREFETCH_THREADS);
  }

  private boolean readsSplit(int index) {
    return index < splits.size() && factory.readsFile(splits.get(index).file());
  }

  private String getLocation(DataFile file) {
    return factory.table().getLocation(file.getPhysicalPath());
  }

  @Override
  public ColumnarBatch get() {
    return requireNonNull(batches).getBatch();
  }

  private void closeReader() throws IOException {
    if (batches != null) {
      batches.close();
      batches = null;
    }
  }

  /** A prefetched reader holds only heap memory, so it needs no closing. */
  @Override
  public void close() throws IOException {
    InputFileBlockHolder.unset();
    closeReader();
  }
}
