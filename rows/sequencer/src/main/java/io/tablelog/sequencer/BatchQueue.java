package io.tablelog.sequencer;

import com.google.common.base.Throwables;
import com.google.common.collect.Sets;
import io.tablelog.client.BatchId;
import io.tablelog.client.GroupedBatch;
import io.tablelog.client.TableUnavailableException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.LongPredicate;

/** The batches that wait for a sequencer, in the order of their submission. Not thread-safe. */
final class BatchQueue {
  private static final int MAX_GROUP_CHANGE_COUNT = 1_000_000;
  private static final long MAX_GROUP_BYTE_COUNT = 128 << 20;

  private final Deque<WaitingBatch> batches = new ArrayDeque<>();

  /** The members of earlier groups, of which some are undecided. */
  private final List<WaitingBatch> taken = new ArrayList<>();

  /** For each batch that no group has had yet, the value of {@link #groupCount} at its arrival. */
  private final IdentityHashMap<WaitingBatch, Long> arrivalCounts = new IdentityHashMap<>();

  /** The only field that other threads change. */
  private final Queue<Timeout> timeouts = new ConcurrentLinkedQueue<>();

  private long groupCount;

  /** The table has not answered the requests of the group with that number. */
  private record Timeout(long groupNumber, Throwable failure) {}

  void addBatch(WaitingBatch batch) {
    arrivalCounts.put(batch, groupCount);
    batches.add(batch);
  }

  /** Returns the batches that no group has taken. */
  List<WaitingBatch> listBatches() {
    return List.copyOf(batches);
  }

  boolean isEmpty() {
    return batches.isEmpty();
  }

  /**
   * Removes the first batch, and those after it that fit one group. A copy of an undecided batch,
   * or a lower batch of its writer, stays for a later group, with that writer's later batches. So
   * the result may be empty.
   *
   * @param fitsMemory tests the sum of the members' {@link WaitingBatch#estimateWorkingByteCount}
   */
  List<WaitingBatch> takeGroup(LongPredicate fitsMemory) {
    failTimedOutBatches();
    batches.removeIf(batch -> batch.outcome().isDone() && arrivalCounts.remove(batch) != null);
    taken.removeIf(batch -> batch.outcome().isDone());
    List<WaitingBatch> group = new ArrayList<>();
    Set<BatchId> ids = new HashSet<>();
    Map<String, Long> highestNumbers = new HashMap<>();
    for (WaitingBatch batch : taken) {
      BatchId id = batch.member().getBatch();
      ids.add(id.withSourceId(""));
      highestNumbers.merge(id.writerId(), id.batchNumber(), Math::max);
    }
    Set<String> deferredWriters = new HashSet<>();
    Deque<WaitingBatch> deferred = new ArrayDeque<>();
    long changeCount = 0;
    long byteCount = 0;
    long memberByteCount = 0;
    long workingByteCount = 0;
    while (!batches.isEmpty()) {
      WaitingBatch next = batches.element();
      BatchId id = next.member().getBatch();
      boolean isLate =
          !id.isGenerated()
              && highestNumbers.merge(id.writerId(), id.batchNumber(), Math::max)
                  > id.batchNumber();
      if (isLate || !ids.add(id.withSourceId("")) || deferredWriters.contains(id.writerId())) {
        deferredWriters.add(id.writerId());
        deferred.push(batches.remove());
        continue;
      }
      changeCount += next.changes().getChangeCount();
      byteCount += next.changes().getByteCount();
      memberByteCount += next.member().getByteCount();
      workingByteCount += next.estimateWorkingByteCount();
      boolean fits =
          changeCount <= MAX_GROUP_CHANGE_COUNT
              && byteCount <= MAX_GROUP_BYTE_COUNT
              && memberByteCount < GroupedBatch.MAX_GROUP_BYTE_COUNT
              && fitsMemory.test(workingByteCount);
      if (!fits && !group.isEmpty()) {
        break;
      }
      group.add(batches.remove());
    }
    deferred.forEach(batches::push);
    if (!group.isEmpty()) {
      watchGroup(++groupCount, group.get(0));
    }
    group.forEach(arrivalCounts::remove);
    taken.addAll(group);
    return group;
  }

  private void watchGroup(long groupNumber, WaitingBatch member) {
    var unused =
        member
            .outcome()
            .whenComplete(
                (result, failure) -> {
                  if (failure != null
                      && Throwables.getCausalChain(failure).stream()
                          .anyMatch(TableUnavailableException.class::isInstance)) {
                    timeouts.add(new Timeout(groupNumber, failure));
                  }
                });
  }

  /**
   * Fails the batches that have waited through a group's whole request timeout. Otherwise a backlog
   * would take one timeout for each of its groups.
   */
  private void failTimedOutBatches() {
    while (!timeouts.isEmpty()) {
      Timeout timeout = timeouts.remove();
      List<WaitingBatch> expired =
          batches.stream()
              .filter(
                  batch ->
                      arrivalCounts.getOrDefault(batch, Long.MAX_VALUE) < timeout.groupNumber())
              .toList();
      Set<WaitingBatch> members = Sets.newIdentityHashSet();
      members.addAll(expired);
      batches.removeIf(members::contains);
      expired.forEach(arrivalCounts::remove);
      expired.forEach(batch -> batch.outcome().completeExceptionally(timeout.failure()));
    }
  }
}
