package io.tablelog.jobs.feed;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.tablelog.core.schema.Field;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.parquet.read.TableReader;
import io.tablelog.parquet.store.Transfers;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/**
 * Reads the rows of many splits in order. It opens later splits concurrently, because a small
 * commit otherwise costs two to four sequential requests. Not thread-safe. It holds nothing that
 * must be closed.
 */
public final class ChangeCursor {
  private static final int MAX_PREFETCHED_SPLIT_COUNT = 32;
  private static final Executor EXECUTOR =
      Executors.newCachedThreadPool(
          new ThreadFactoryBuilder().setDaemon(true).setNameFormat("tablelog-feed-%d").build());

  private final TableReader tableReader;
  private final List<Field> columns;
  private final PeekingIterator<ChangeSplit> splits;
  private final Deque<PendingSplit> pendingSplits = new ArrayDeque<>();
  private long pendingCost;
  private @Nullable ChangeSplit split;
  private @Nullable ChangeSplitReader reader;
  private @Nullable RowBatch batch;
  private int rowIndex;

  private record OpenedSplit(ChangeSplitReader reader, @Nullable RowBatch firstBatch) {}

  private record PendingSplit(
      ChangeSplit split, long cost, CompletableFuture<OpenedSplit> result) {}

  public ChangeCursor(TableReader tableReader, List<Field> columns, Iterator<ChangeSplit> splits) {
    this.tableReader = tableReader;
    this.columns = columns;
    this.splits = Iterators.peekingIterator(splits);
  }

  /** Moves to the next row, or returns false after the last. It blocks. */
  public boolean advanceRow() {
    if (batch != null && ++rowIndex == batch.getRowCount()) {
      batch = requireNonNull(reader).readBatch();
      rowIndex = 0;
    }
    while (batch == null) {
      reader = null;
      prefetchSplits();
      PendingSplit next = pendingSplits.poll();
      if (next == null) {
        return false;
      }
      pendingCost -= next.cost();
      split = next.split();
      OpenedSplit opened = Transfers.awaitResult(next.result());
      reader = opened.reader();
      batch = opened.firstBatch();
    }
    return true;
  }

  /** Returns the split of the current row, or the one whose read has failed. */
  public ChangeSplit getSplit() {
    return requireNonNull(split);
  }

  /** Returns the batch that has the current row. The next advance may overwrite it. */
  public RowBatch getBatch() {
    return requireNonNull(batch);
  }

  public int getRowIndex() {
    return rowIndex;
  }

  public ChangeType getChangeType() {
    return requireNonNull(reader).getChangeType(rowIndex);
  }

  /** The open splits together need no more memory than one of the target cost. */
  private void prefetchSplits() {
    while (pendingSplits.size() < MAX_PREFETCHED_SPLIT_COUNT && splits.hasNext()) {
      ChangeSplit next = requireNonNull(splits.peek());
      long cost = ChangeFeed.estimateCost(next);
      if (!pendingSplits.isEmpty() && pendingCost + cost > ChangeFeed.TARGET_SPLIT_COST) {
        return;
      }
      splits.next();
      pendingCost += cost;
      pendingSplits.add(
          new PendingSplit(
              next, cost, CompletableFuture.supplyAsync(() -> openSplit(next), EXECUTOR)));
    }
  }

  private OpenedSplit openSplit(ChangeSplit next) {
    ChangeSplitReader opened = new ChangeSplitReader(tableReader, columns, next);
    return new OpenedSplit(opened, opened.readBatch());
  }
}
