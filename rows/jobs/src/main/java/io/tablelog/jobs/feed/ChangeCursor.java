package io.tablelog.jobs.feed;

import static java.util.Objects.requireNonNull;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.collect.PeekingIterator;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.parquet.read.TableReader;
import io.tablelog.parquet.store.Transfers;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/**
 * Reads the rows of many splits in order, one of the {@link SplitGroups} at a time. It opens later
 * groups concurrently, because a small commit otherwise costs two to four sequential requests. Not
 * thread-safe. It holds nothing that must be closed.
 */
public final class ChangeCursor {
  private static final int MAX_PREFETCHED_GROUP_COUNT = 32;
  private static final Executor EXECUTOR =
      Executors.newCachedThreadPool(
          new ThreadFactoryBuilder().setDaemon(true).setNameFormat("tablelog-feed-%d").build());

  private final TableReader tableReader;
  private final FeedColumns columns;
  private final long maxSharedByteCount;
  private final PeekingIterator<List<ChangeSplit>> groups;
  private final Deque<PendingGroup> pendingGroups = new ArrayDeque<>();
  private long pendingCost;
  private Iterator<OpenedSplit> openedSplits = Collections.emptyIterator();
  private @Nullable ChangeSplit split;
  private @Nullable ChangeSplitReader reader;
  private @Nullable RowBatch batch;
  private int rowIndex;

  private record OpenedSplit(
      ChangeSplit split, ChangeSplitReader reader, @Nullable RowBatch firstBatch) {
    OpenedSplit(ChangeSplit split, ChangeSplitReader reader) {
      this(split, reader, reader.readBatch());
    }
  }

  private record PendingGroup(
      ChangeSplit firstSplit, long cost, CompletableFuture<Iterator<OpenedSplit>> result) {}

  public ChangeCursor(TableReader tableReader, FeedColumns columns, Iterator<ChangeSplit> splits) {
    this(tableReader, columns, splits, SharedRows.MAX_BYTE_COUNT);
  }

  @VisibleForTesting
  public ChangeCursor(
      TableReader tableReader,
      FeedColumns columns,
      Iterator<ChangeSplit> splits,
      long maxSharedByteCount) {
    this.tableReader = tableReader;
    this.columns = columns;
    this.maxSharedByteCount = maxSharedByteCount;
    this.groups = Iterators.peekingIterator(new SplitGroups(splits));
  }

  /** Moves to the next row, or returns false after the last. It blocks. */
  public boolean advanceRow() {
    if (batch != null && ++rowIndex == batch.getRowCount()) {
      batch = requireNonNull(reader).readBatch();
      rowIndex = 0;
    }
    while (batch == null) {
      reader = null;
      if (!openedSplits.hasNext() && !advanceGroup()) {
        return false;
      }
      OpenedSplit opened = openedSplits.next();
      split = opened.split();
      reader = opened.reader();
      batch = opened.firstBatch();
    }
    return true;
  }

  /** Returns the split of the current row. After a failed read, no earlier split has failed. */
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

  private boolean advanceGroup() {
    openedSplits = Collections.emptyIterator();
    prefetchGroups();
    PendingGroup next = pendingGroups.poll();
    if (next == null) {
      return false;
    }
    pendingCost -= next.cost();
    split = next.firstSplit();
    openedSplits = Transfers.awaitResult(next.result());
    return true;
  }

  /** The open groups together need no more memory than one of the target cost. */
  private void prefetchGroups() {
    while (pendingGroups.size() < MAX_PREFETCHED_GROUP_COUNT && groups.hasNext()) {
      List<ChangeSplit> next = requireNonNull(groups.peek());
      // Only the decoding of a shared group shows its size.
      long cost =
          SplitGroups.isShared(next)
              ? ChangeFeed.TARGET_SPLIT_COST
              : ChangeFeed.estimateCost(next.get(0));
      if (!pendingGroups.isEmpty() && pendingCost + cost > ChangeFeed.TARGET_SPLIT_COST) {
        return;
      }
      groups.next();
      pendingCost += cost;
      pendingGroups.add(
          new PendingGroup(
              next.get(0),
              cost,
              CompletableFuture.supplyAsync(
                  () -> SplitGroups.isShared(next) ? openShared(next) : openAlone(next.get(0)),
                  EXECUTOR)));
    }
  }

  private Iterator<OpenedSplit> openAlone(ChangeSplit next) {
    return Iterators.singletonIterator(
        new OpenedSplit(next, new ChangeSplitReader(tableReader, columns, next)));
  }

  /** Reads the halves of a group one after another if its decoded rows are too large. */
  private Iterator<OpenedSplit> openShared(List<ChangeSplit> group) {
    SharedRows rows = SharedRows.loadRows(tableReader, columns, group, maxSharedByteCount);
    if (rows != null) {
      return Iterators.transform(
          group.iterator(),
          next -> new OpenedSplit(next, new ChangeSplitReader(rows, columns, next)));
    } else if (group.size() == 1) {
      return openAlone(group.get(0));
    }
    return Iterators.concat(
        Iterators.transform(
            Lists.partition(group, (group.size() + 1) / 2).iterator(), this::openShared));
  }
}
