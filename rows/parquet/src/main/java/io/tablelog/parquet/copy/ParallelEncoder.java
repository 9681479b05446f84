package io.tablelog.parquet.copy;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import io.tablelog.parquet.batch.ColumnLoop;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.parquet.store.Transfers;
import io.tablelog.parquet.write.TableWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;

/**
 * Feeds a {@link TableWriter} in the background, with its columns spread over several threads,
 * while the caller decodes or sorts the next rows. Not thread-safe.
 */
final class ParallelEncoder implements ColumnLoop, AutoCloseable {
  /** About a page of each column, so that every thread has a page to compress in each round. */
  private static final int ROUND_ROW_COUNT = 20_000;

  /** A file can end only between rounds. */
  static final long ROUND_BYTE_COUNT = 8 << 20;

  private final TableWriter writer;

  /** One of its threads runs the writer, and mostly waits for the others. */
  private final ExecutorService executor;

  private RowBatch filling;
  private RowBatch encoding;
  private CompletableFuture<Void> round = CompletableFuture.completedFuture(null);

  ParallelEncoder(TableWriter writer, int threadCount) {
    this.writer = writer;
    this.executor =
        Executors.newFixedThreadPool(
            threadCount + 1,
            new ThreadFactoryBuilder()
                .setDaemon(true)
                .setNameFormat("tablelog-encoder-%d")
                .build());
    this.filling = new RowBatch(writer.getColumns());
    this.encoding = new RowBatch(writer.getColumns());
    writer.setColumnLoop(this);
  }

  /** Copies {@code batch}, so the caller may reuse it. */
  void writeBatch(RowBatch batch) {
    filling.appendRange(batch, 0, batch.getRowCount());
    if (filling.getRowCount() >= ROUND_ROW_COUNT || filling.getByteCount() >= ROUND_BYTE_COUNT) {
      startRound();
    }
  }

  /** Returns once the writer has all rows. */
  void flushRows() {
    startRound();
    Transfers.awaitResult(round);
  }

  /** Returns once no thread uses the writer. */
  @Override
  public void close() {
    executor.shutdownNow();
    Uninterruptibles.awaitTerminationUninterruptibly(executor);
  }

  private void startRound() {
    Transfers.awaitResult(round);
    RowBatch full = filling;
    filling = encoding;
    encoding = full;
    filling.clearRows();
    round = CompletableFuture.runAsync(() -> writer.writeBatch(full), executor);
  }

  @Override
  public void forEachColumn(int columnCount, ColumnTask task) {
    Transfers.awaitResult(
        CompletableFuture.allOf(
            IntStream.range(0, columnCount)
                .mapToObj(
                    index -> CompletableFuture.runAsync(() -> runColumnTask(task, index), executor))
                .toArray(CompletableFuture<?>[]::new)));
  }

  private static void runColumnTask(ColumnTask task, int columnIndex) {
    try {
      task.processColumn(columnIndex);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
