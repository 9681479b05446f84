package io.tablelog.core.commit;

import io.tablelog.core.log.InboxSlots;
import io.tablelog.core.message.InboxSlot;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.storage.ObjectStore;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Reads the slots of the inbox, one poll at a time. A throttled read may take many seconds, so a
 * poll leaves its slowest reads to a later one.
 */
final class InboxPoller {
  /** How long a poll goes on after its first new result. */
  static final Duration POLL_TIMEOUT = Duration.ofMillis(500);

  private final ObjectStore store;
  private final Scheduler scheduler;

  /** The reads whose results no poll has returned yet, by slot index. */
  private final Map<Integer, CompletableFuture<Optional<InboxSlot>>> reads =
      new ConcurrentHashMap<>();

  InboxPoller(ObjectStore store, Scheduler scheduler) {
    this.store = store;
    this.scheduler = scheduler;
  }

  /** Yields the first {@code slotCount} slots. One whose read failed or is unfinished is empty. */
  CompletableFuture<List<Optional<InboxSlot>>> readSlots(int slotCount) {
    CompletableFuture<?>[] started =
        IntStream.range(0, slotCount)
            .mapToObj(index -> reads.computeIfAbsent(index, this::startRead))
            .toArray(CompletableFuture<?>[]::new);
    CompletableFuture<Void> ended = CompletableFuture.allOf(started);
    return CompletableFuture.anyOf(
            Stream.concat(Stream.of(ended), Stream.of(started).filter(read -> !read.isDone()))
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(first -> scheduler.scheduleTask(POLL_TIMEOUT, () -> ended.complete(null)))
        .thenCombine(
            ended,
            (timer, unused) -> {
              timer.cancelTask();
              return IntStream.range(0, slotCount).mapToObj(this::takeResult).toList();
            });
  }

  private CompletableFuture<Optional<InboxSlot>> startRead(int index) {
    return InboxSlots.readSlot(store, index).exceptionally(failure -> Optional.empty());
  }

  private Optional<InboxSlot> takeResult(int index) {
    CompletableFuture<Optional<InboxSlot>> read = reads.get(index);
    return read != null && read.isDone() && reads.remove(index, read)
        ? read.join()
        : Optional.empty();
  }
}
