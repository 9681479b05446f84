package io.tablelog.data.input;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tablelog.client.TablelogException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Reads the records of a text on one thread and converts them on others, while the calling thread
 * consumes the rows in order. At most {@link #BATCH_COUNT} batches are in memory.
 */
final class RecordPipeline<R extends RecordPipeline.TextRecord, T> {
  private static final int BATCH_COUNT = 16;

  /** The characters of a batch's records plus the values of its rows. */
  private static final int BATCH_WEIGHT = 1 << 17;

  /** Batches of long records exceed their weight, and reading ahead then stops at this total. */
  private static final long MAX_PENDING_WEIGHT = Math.min(4 << 20, ValueBudget.MAX_VALUE_COUNT);

  /** One reader and one consumer cannot keep more converters busy. */
  private static final int MAX_CONVERTER_COUNT = 6;

  private static final ThreadFactory THREADS =
      new ThreadFactoryBuilder().setDaemon(true).setNameFormat("tablelog-input-%d").build();

  private final Iterator<R> records;
  private final int columnCount;
  private final Function<R, T> converter;
  private final AtomicLong pendingWeight = new AtomicLong();
  private long rowCount;

  /** The text of one row. */
  interface TextRecord {
    long lineNumber();

    int length();
  }

  private record Batch<E>(List<E> items, long firstRowNumber, long weight, boolean last) {}

  /** {@code converter} must be thread-safe, and returns rows of {@code columnCount} values. */
  RecordPipeline(Iterator<R> records, int columnCount, Function<R, T> converter) {
    this.records = records;
    this.columnCount = columnCount;
    this.converter = converter;
  }

  /** Passes all rows to {@code sink}, and returns their number. */
  @CanIgnoreReturnValue
  long transferRows(int threadCount, Consumer<T> sink) {
    ExecutorService reader = Executors.newSingleThreadExecutor(THREADS);
    ExecutorService converters =
        Executors.newFixedThreadPool(Math.min(threadCount, MAX_CONVERTER_COUNT), THREADS);
    try {
      Deque<CompletableFuture<Batch<T>>> pending = new ArrayDeque<>();
      Batch<T> batch;
      do {
        while (pending.size() < BATCH_COUNT) {
          pending.add(
              CompletableFuture.supplyAsync(this::readBatch, reader)
                  .thenApplyAsync(this::convertBatch, converters));
        }
        batch = pending.remove().get();
        batch.items().forEach(sink);
        pendingWeight.addAndGet(-batch.weight());
      } while (!batch.last());
      return rowCount;
    } catch (ExecutionException e) {
      Throwables.throwIfUnchecked(requireNonNull(e.getCause()));
      throw new IllegalStateException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new TablelogException("Interrupted while reading input rows", e);
    } finally {
      reader.shutdownNow();
      converters.shutdownNow();
    }
  }

  private Batch<R> readBatch() {
    List<R> items = new ArrayList<>();
    long weight = 0;
    long maxWeight = pendingWeight.get() < MAX_PENDING_WEIGHT ? BATCH_WEIGHT : 0;
    while (weight < maxWeight && records.hasNext()) {
      R record = records.next();
      items.add(record);
      weight += record.length() + columnCount;
    }
    pendingWeight.addAndGet(weight);
    long firstRowNumber = rowCount + 1;
    rowCount += items.size();
    return new Batch<>(items, firstRowNumber, weight, weight < maxWeight);
  }

  private Batch<T> convertBatch(Batch<R> batch) {
    List<T> rows = new ArrayList<>(batch.items().size());
    for (R record : batch.items()) {
      try {
        rows.add(converter.apply(record));
      } catch (IllegalArgumentException e) {
        String location =
            "line %s, row %s".formatted(record.lineNumber(), batch.firstRowNumber() + rows.size());
        throw e instanceof InvalidValueException invalid
            ? invalid.addLocation(location)
            : new IllegalArgumentException(location + ": " + e.getMessage(), e);
      }
    }
    return new Batch<>(rows, batch.firstRowNumber(), batch.weight(), batch.last());
  }
}
