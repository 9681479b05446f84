package io.tablelog.core.commit;

import io.tablelog.core.commit.BatchTracker.BatchName;
import io.tablelog.core.commit.BatchTracker.Writer;
import io.tablelog.core.format.BatchKey;
import io.tablelog.core.format.BatchRecord;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The batches that a round or a group has accepted, which the log does not hold yet. */
final class AcceptedBatches {
  private final Map<BatchName, BatchRecord> batches = new HashMap<>();
  private final Map<Writer, BatchRecord> highestBatches = new HashMap<>();

  void addBatch(BatchRecord batch) {
    batches.put(new BatchName(batch.getKey()), batch);
    highestBatches.merge(new Writer(batch.getKey()), batch, BatchTracker::selectHigher);
  }

  @Nullable BatchRecord findBatch(BatchKey key) {
    return batches.get(new BatchName(key));
  }

  @Nullable BatchRecord findHighestBatch(BatchKey key) {
    return highestBatches.get(new Writer(key));
  }
}
