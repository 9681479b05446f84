package io.tablelog.core.commit;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import io.tablelog.core.batch.BatchLookup;
import io.tablelog.core.format.BatchKey;
import io.tablelog.core.format.BatchRecord;
import io.tablelog.core.state.TableState;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The in-memory part of the batch map: every batch after the state's base checkpoint, and for
 * active writers the highest batch number within that checkpoint. Not thread-safe.
 */
final class BatchTracker {
  private static final int MAXIMUM_WRITER_COUNT = 100_000;

  /** A search of the runs of the checkpoint at {@code sequence}. */
  record StoredLookup(BatchKey key, long sequence, BatchLookup result) {}

  private record Writer(long incarnation, String id) {
    static Writer of(BatchKey key) {
      return new Writer(key.getIncarnation(), key.getWriterId());
    }
  }

  /**
   * By ascending version. The keys are encoded, because the first {@code hashCode} of a message
   * builds the Protobuf descriptors, which would slow a new process's first commit.
   */
  private final Map<ByteString, BatchRecord> tailBatches = new LinkedHashMap<>();

  private final Cache<Writer, Long> storedMaxima =
      CacheBuilder.newBuilder().concurrencyLevel(1).maximumSize(MAXIMUM_WRITER_COUNT).build();
  private long baseSequence;
  private long coveredSequence;

  /** Makes the answers exact for {@code state}. */
  void advanceTo(TableState state) {
    long nextBaseSequence = state.base().getSequence();
    if (nextBaseSequence < baseSequence || nextBaseSequence > coveredSequence) {
      // Batches that this tracker never saw may have raised any maximum.
      tailBatches.clear();
      storedMaxima.invalidateAll();
      coveredSequence = nextBaseSequence;
    } else if (nextBaseSequence > baseSequence) {
      moveToCheckpoint(state.base().manifest().getHeader().getVersion());
    }
    baseSequence = nextBaseSequence;
    if (coveredSequence < state.getSequence()) {
      state
          .tail()
          .listBatchesAfter(coveredSequence)
          .forEach(batch -> tailBatches.put(batch.getKey().toByteString(), batch));
      coveredSequence = state.getSequence();
    }
  }

  /** Returns the record of one of {@code keys}, if memory or {@code lookups} has one. */
  Optional<BatchRecord> findCommitted(List<BatchKey> keys, List<StoredLookup> lookups) {
    return keys.stream()
        .map(key -> findCommitted(key, findLookup(key, lookups)))
        .filter(Objects::nonNull)
        .findFirst();
  }

  private @Nullable BatchRecord findCommitted(BatchKey key, @Nullable StoredLookup lookup) {
    BatchRecord recent = tailBatches.get(key.toByteString());
    return recent != null || lookup == null ? recent : lookup.result().record();
  }

  /** Returns whether {@link #findCommitted} knows of each of {@code keys} that is committed. */
  boolean isExact(List<BatchKey> keys, List<StoredLookup> lookups) {
    return keys.stream()
        .allMatch(
            key ->
                isExact(key, findLookup(key, lookups))
                    || tailBatches.containsKey(key.toByteString()));
  }

  private boolean isExact(BatchKey key, @Nullable StoredLookup lookup) {
    if (lookup != null && lookup.sequence() >= baseSequence) {
      storedMaxima.asMap().merge(Writer.of(key), lookup.result().maximumBatchNumber(), Math::max);
      return true;
    }
    Long maximum = storedMaxima.getIfPresent(Writer.of(key));
    return baseSequence == 0 || (maximum != null && key.getBatchNumber() > maximum);
  }

  private static @Nullable StoredLookup findLookup(BatchKey key, List<StoredLookup> lookups) {
    return lookups.stream().filter(lookup -> lookup.key().equals(key)).findAny().orElse(null);
  }

  private void moveToCheckpoint(long version) {
    for (Iterator<BatchRecord> batches = tailBatches.values().iterator(); batches.hasNext(); ) {
      BatchRecord batch = batches.next();
      if (batch.getVersion() > version) {
        return;
      }
      batches.remove();
      // An unknown maximum stays unknown: the runs may hold a higher batch than this one.
      long number = batch.getKey().getBatchNumber();
      storedMaxima
          .asMap()
          .computeIfPresent(
              Writer.of(batch.getKey()), (writer, maximum) -> Math.max(maximum, number));
    }
  }
}
