package io.tablelog.planner.source;

import static com.google.common.collect.ImmutableListMultimap.toImmutableListMultimap;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Lists;
import com.google.common.primitives.ImmutableLongArray;
import io.tablelog.planner.engine.Execution;
import io.tablelog.planner.engine.SerializableSupplier;
import io.tablelog.storage.ObjectStore;
import java.io.Serializable;
import java.lang.ref.SoftReference;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The rows of the sort keys that each exceed a block. No bucket holds them and no shuffle copies
 * them: a task reads their blocks from the store, one at a time.
 */
record LargeKeys(ImmutableListMultimap<Integer, Block> blocksBySortKey) implements Serializable {
  /** A stored block, which a process keeps in memory until it needs that memory. */
  static final class Block implements Serializable {
    private static final long serialVersionUID = 1;

    private final int sortKey;
    private final SortedRun run;
    private transient @Nullable SoftReference<RowBlock> cachedRows;

    private Block(int sortKey, SortedRun run) {
      this.sortKey = sortKey;
      this.run = run;
    }

    private synchronized RowBlock loadRows(ObjectStore store) {
      RowBlock rows = cachedRows == null ? null : cachedRows.get();
      if (rows == null) {
        rows = run.readRows(store);
        cachedRows = new SoftReference<>(rows);
      }
      return rows;
    }
  }

  static LargeKeys storeLargeKeys(
      List<SortedRun> runs,
      SerializableSupplier<SplitRuns> sharedRuns,
      RunStorage storage,
      Execution execution) {
    List<SerializableSupplier<Block>> tasks = new ArrayList<>();
    for (int sortKey : SortedRun.findLargeKeys(runs, storage.runByteCount())) {
      for (RangePart part :
          RangePart.splitRange(runs, new SortKeyRange(sortKey, sortKey), storage.runByteCount())) {
        tasks.add(
            () -> {
              RowBlock rows = new RowBlock();
              sharedRuns.get().readPart(storage.getStore(), part, rows);
              return new Block(sortKey, storage.writeRun(rows));
            });
      }
    }
    List<Block> blocks =
        tasks.isEmpty() ? List.of() : execution.runTasks("Storing repeated keys", tasks);
    return new LargeKeys(
        blocks.stream().collect(toImmutableListMultimap(block -> block.sortKey, block -> block)));
  }

  List<SortedRun> listRuns() {
    return blocksBySortKey.values().stream().map(block -> block.run).toList();
  }

  /** Returns the parts of {@code range} between the large keys. */
  List<SortKeyRange> subtractFrom(SortKeyRange range) {
    List<SortKeyRange> gaps = new ArrayList<>();
    long firstKey = range.firstKey();
    for (int sortKey :
        blocksBySortKey.keySet().stream().filter(range::containsKey).sorted().toList()) {
      if (firstKey < sortKey) {
        gaps.add(new SortKeyRange((int) firstKey, sortKey - 1));
      }
      firstKey = sortKey + 1L;
    }
    if (firstKey <= range.lastKey()) {
      gaps.add(new SortKeyRange((int) firstKey, range.lastKey()));
    }
    return gaps;
  }

  /** Returns a lookup that finds these rows in {@code store}, and all others in {@code lookup}. */
  SourceLookup extendLookup(SourceLookup lookup, ObjectStore store) {
    if (blocksBySortKey.isEmpty()) {
      return lookup;
    }
    return new SourceLookup() {
      @Override
      public boolean mayContain(long keyHash) {
        return lookup.mayContain(keyHash)
            || blocksBySortKey.containsKey(KeyFilter.computeSortKey(keyHash));
      }

      @Override
      public int countFetchableKeys(ImmutableLongArray keyHashes, boolean isPrefetch) {
        return lookup.countFetchableKeys(keyHashes, isPrefetch);
      }

      @Override
      public SourceIndex fetchRows(ImmutableLongArray keyHashes) {
        return lookup.fetchRows(keyHashes);
      }

      @Override
      public List<Supplier<RowBlock>> findLargeKeyBlocks(long keyHash) {
        return Lists.transform(
            blocksBySortKey.get(KeyFilter.computeSortKey(keyHash)),
            block -> () -> block.loadRows(store));
      }
    };
  }
}
