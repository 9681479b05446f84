package io.tablelog.sequencer;

import io.tablelog.client.BatchId;
import io.tablelog.client.GroupedBatch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The batches that wait for a sequencer, in the order of their submission. Not thread-safe. */
final class BatchQueue {
  private static final int MAX_GROUP_CHANGE_COUNT = 1_000_000;
  private static final long MAX_GROUP_BYTE_COUNT = 128 << 20;

  private final Deque<WaitingBatch> batches = new ArrayDeque<>();

  void addBatch(WaitingBatch batch) {
    batches.add(batch);
  }

  boolean isEmpty() {
    return batches.isEmpty();
  }

  /** Removes the first batch, and those after it that fit one group and repeat no batch id. */
  List<WaitingBatch> takeGroup() {
    List<WaitingBatch> group = new ArrayList<>();
    Set<BatchId> ids = new HashSet<>();
    long changeCount = 0;
    long byteCount = 0;
    long memberByteCount = 0;
    while (!batches.isEmpty()) {
      WaitingBatch next = batches.element();
      changeCount += next.changes().getChangeCount();
      byteCount += next.changes().getByteCount();
      memberByteCount += next.member().getByteCount();
      boolean fits =
          ids.add(next.member().getBatch().withSourceId(""))
              && changeCount <= MAX_GROUP_CHANGE_COUNT
              && byteCount <= MAX_GROUP_BYTE_COUNT
              && memberByteCount < GroupedBatch.MAX_GROUP_BYTE_COUNT;
      if (!fits && !group.isEmpty()) {
        break;
      }
      group.add(batches.remove());
    }
    return group;
  }
}
