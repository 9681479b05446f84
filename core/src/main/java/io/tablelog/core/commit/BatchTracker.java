package io.tablelog.core.commit;

import static com.google.common.base.Preconditions.checkState;

import io.tablelog.core.batch.BatchLookup;
import io.tablelog.core.format.BatchKey;
import io.tablelog.core.format.BatchRecord;
import io.tablelog.core.state.TableState;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The in-memory part of the batch map: every batch after the state's base checkpoint, and for
 * active writers the highest batch number within that checkpoint. Not thread-safe.
 */
final class BatchTracker {
  private static final int MAX_WRITER_COUNT = 100_000;

  /** No batch number exceeds it, so no batch of such a writer is known to be new. */
  private static final long UNKNOWN_MAXIMUM = Long.MAX_VALUE;

  /** A search of the runs of the checkpoint at {@code sequence}. */
  record StoredLookup(BatchKey key, long sequence, BatchLookup result) {}

  /**
   * What is known about the batches of a request.
   *
   * @param needsLookup whether the checkpoint must be searched before {@code original} is valid
   * @param original the commit that already has one of the batches, or null
   */
  record Status(boolean needsLookup, @Nullable BatchRecord original) {}

  /** A BatchKey's first {@code hashCode} would slow a new process, by building descriptors. */
  record BatchName(long incarnation, String writerId, long batchNumber) {
    BatchName(BatchKey key) {
      this(key.getIncarnation(), key.getWriterId(), key.getBatchNumber());
    }
  }

  record Writer(long incarnation, String id) {
    Writer(BatchKey key) {
      this(key.getIncarnation(), key.getWriterId());
    }
  }

  private static final class WriterBatches {
    /** By batch number, in the order of their versions. */
    private final Map<Long, BatchRecord> tail = new LinkedHashMap<>(2);

    private long storedMaximum = UNKNOWN_MAXIMUM;

    /** Whether {@link #highest} is maintained. Only writers that name predecessors need it. */
    private boolean tracksHighest;

    private @Nullable BatchRecord highest;

    void addBatch(BatchRecord batch) {
      tail.put(batch.getKey().getBatchNumber(), batch);
      if (tracksHighest) {
        highest = selectHigher(highest, batch);
      }
    }

    void moveToCheckpoint(long version) {
      for (Iterator<BatchRecord> batches = tail.values().iterator(); batches.hasNext(); ) {
        BatchRecord batch = batches.next();
        if (batch.getVersion() > version) {
          return;
        }
        batches.remove();
        // An unknown maximum stays unknown: the runs may hold a higher batch than this one.
        storedMaximum = Math.max(storedMaximum, batch.getKey().getBatchNumber());
      }
    }
  }

  private final Map<Writer, WriterBatches> writers = new HashMap<>();
  private long baseSequence;
  private long coveredSequence;

  /** Makes the answers exact for {@code state}. */
  void advanceTo(TableState state) {
    long nextBaseSequence = state.base().getSequence();
    if (nextBaseSequence < baseSequence || nextBaseSequence > coveredSequence) {
      // Batches that this tracker never saw may have raised any maximum.
      writers.clear();
      coveredSequence = nextBaseSequence;
    } else if (nextBaseSequence > baseSequence) {
      if (writers.size() > MAX_WRITER_COUNT) {
        writers.values().removeIf(writer -> writer.tail.isEmpty());
      }
      long version = state.base().manifest().getHeader().getVersion();
      writers.values().forEach(writer -> writer.moveToCheckpoint(version));
    }
    baseSequence = nextBaseSequence;
    if (coveredSequence < state.getSequence()) {
      for (BatchRecord batch : state.tail().listBatchesAfter(coveredSequence)) {
        getWriter(batch.getKey()).addBatch(batch);
      }
      coveredSequence = state.getSequence();
    }
  }

  /** Returns what memory and {@code lookups} say about {@code keys}. */
  Status findStatus(List<BatchKey> keys, Map<BatchName, StoredLookup> lookups) {
    BatchRecord original = null;
    for (BatchKey key : keys) {
      Status status = findStatus(key, lookups);
      if (status.needsLookup()) {
        return status;
      }
      original = original != null ? original : status.original();
    }
    return new Status(/* needsLookup= */ false, original);
  }

  Status findStatus(BatchKey key, Map<BatchName, StoredLookup> lookups) {
    WriterBatches writer = writers.get(new Writer(key));
    BatchRecord recent = writer == null ? null : writer.tail.get(key.getBatchNumber());
    if (recent != null
        || baseSequence == 0
        || (writer != null && key.getBatchNumber() > writer.storedMaximum)) {
      return new Status(/* needsLookup= */ false, recent);
    }
    BatchLookup stored = findCurrentLookup(key, lookups);
    if (stored == null) {
      return new Status(/* needsLookup= */ true, null);
    }
    getWriter(key).storedMaximum = stored.getMaximumBatchNumber();
    return new Status(/* needsLookup= */ false, stored.record());
  }

  /** Enables {@link #findHighestBatch} for {@code key}, or returns false if that needs a lookup. */
  boolean tryTrackHighest(BatchKey key, Map<BatchName, StoredLookup> lookups) {
    WriterBatches writer = getWriter(key);
    if (writer.tracksHighest) {
      return true;
    }
    BatchLookup stored = findCurrentLookup(key, lookups);
    if (stored != null || baseSequence == 0) {
      writer.tracksHighest = true;
      writer.highest = stored == null ? null : stored.highest();
      writer.tail.values().forEach(batch -> writer.highest = selectHigher(writer.highest, batch));
    }
    return writer.tracksHighest;
  }

  /** Returns the highest batch of the writer of {@code key}, or null if it has none. */
  @Nullable BatchRecord findHighestBatch(BatchKey key) {
    WriterBatches writer = getWriter(key);
    checkState(writer.tracksHighest, "writerId=%s has not been looked up", key.getWriterId());
    return writer.highest;
  }

  static @Nullable BatchRecord selectHigher(
      @Nullable BatchRecord left, @Nullable BatchRecord right) {
    return left == null
            || (right != null && right.getKey().getBatchNumber() > left.getKey().getBatchNumber())
        ? right
        : left;
  }

  private @Nullable BatchLookup findCurrentLookup(
      BatchKey key, Map<BatchName, StoredLookup> lookups) {
    StoredLookup lookup = lookups.get(new BatchName(key));
    return lookup != null && lookup.sequence() >= baseSequence ? lookup.result() : null;
  }

  private WriterBatches getWriter(BatchKey key) {
    return writers.computeIfAbsent(new Writer(key), unused -> new WriterBatches());
  }
}
