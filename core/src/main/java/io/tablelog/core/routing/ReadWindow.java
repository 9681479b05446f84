package io.tablelog.core.routing;

import com.google.common.collect.Comparators;
import io.tablelog.core.message.ReadResponse;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.service.ServiceException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Limits the reads of one table that a catalog has in progress on one server, retries included.
 * Further reads wait here, where they cost the servers nothing and hold no response. The limit
 * shrinks while servers report congestion or overload, and while responses are large. Thread-safe.
 */
public final class ReadWindow {
  /** Enough for 20,000 linearizable plans a second. */
  static final int MAX_SIZE = 1024;

  /**
   * Once the oldest read has waited this long, the newest goes first. In arrival order, every read
   * would wait for the whole backlog, even after the overload has ended.
   */
  static final Duration MAX_ORDERED_WAIT = Duration.ofMillis(250);

  /** Limits the expected size of the responses in flight, which a slow client holds in memory. */
  static final int MAX_RESPONSE_BYTE_COUNT = 64 << 20;

  /**
   * Each waiting continuation belongs to a plan whose earlier pages are in memory, so no new read
   * starts while more are waiting. Up to this count the two kinds alternate, and a few long scans
   * cannot starve the other reads.
   */
  static final int MAX_WAITING_CONTINUATION_COUNT = 16;

  private static final double RESPONSE_SIZE_WEIGHT = 1.0 / 64;

  private record WaitingRead(
      Function<Duration, CompletableFuture<ReadResponse>> send,
      long arrivalNanos,
      CompletableFuture<ReadResponse> result) {}

  private final String table;
  private final Scheduler scheduler;
  private final Duration timeout;

  /** How many more reads may wait in all windows of the catalog. */
  private final AtomicInteger waitingCapacity;

  private final Deque<WaitingRead> waiting = new ArrayDeque<>();
  private final Deque<WaitingRead> continuations = new ArrayDeque<>();
  private double size = MAX_SIZE;
  private double averageResponseByteCount;
  private boolean startedContinuationLast;
  private int runningCount;
  private Scheduler.@Nullable Cancellable expiryTimer;

  ReadWindow(String table, Scheduler scheduler, Duration timeout, AtomicInteger waitingCapacity) {
    this.table = table;
    this.scheduler = scheduler;
    this.timeout = timeout;
    this.waitingCapacity = waitingCapacity;
  }

  /**
   * Calls {@code send} with the rest of the timeout, when the window has capacity. Fails with
   * OVERLOADED if the timeout ends first, or if this is the oldest of too many waiting reads.
   */
  public CompletableFuture<ReadResponse> submitRead(
      Function<Duration, CompletableFuture<ReadResponse>> send) {
    return submitTo(waiting, send);
  }

  /**
   * Like {@link #submitRead}, for a later request of a started plan. It passes the waiting new
   * reads.
   */
  public CompletableFuture<ReadResponse> submitContinuation(
      Function<Duration, CompletableFuture<ReadResponse>> send) {
    return submitTo(continuations, send);
  }

  private CompletableFuture<ReadResponse> submitTo(
      Deque<WaitingRead> queue, Function<Duration, CompletableFuture<ReadResponse>> send) {
    WaitingRead read = new WaitingRead(send, scheduler.getNanoTime(), new CompletableFuture<>());
    WaitingRead evicted = null;
    boolean startsNow;
    synchronized (this) {
      startsNow = !hasWaitingReads() && hasCapacity();
      if (startsNow) {
        runningCount++;
      } else {
        queue.addLast(read);
        // A short queue is kept, so that the backlog of another window fails no ordinary burst.
        if (waitingCapacity.decrementAndGet() < 0 && queue.size() > MAX_SIZE) {
          evicted = queue.removeFirst();
          waitingCapacity.incrementAndGet();
        }
        scheduleExpiry();
      }
    }
    if (startsNow) {
      startRead(read, timeout);
    } else if (evicted != null) {
      failRead(evicted, "more reads are waiting than this client's heap allows");
    }
    return read.result();
  }

  /**
   * Adapts the size to the outcome of one attempt. A larger window grows less with each success, so
   * clients converge to equal shares. A round trip in which every response reports congestion
   * halves the size.
   */
  public synchronized void recordAttempt(
      @Nullable ReadResponse response, @Nullable Throwable failure) {
    if (response != null) {
      averageResponseByteCount +=
          RESPONSE_SIZE_WEIGHT * (response.getFiles().size() - averageResponseByteCount);
      size =
          response.getCongested()
              ? Math.max(1, size - 0.5)
              : Math.min(MAX_SIZE, size + 1 / Math.sqrt(size));
    } else if (failure != null
        && Futures.unwrapFailure(failure) instanceof ServiceException refusal
        && refusal.getCode() == ServiceException.Code.OVERLOADED) {
      size = Math.max(1, size - 1);
    }
  }

  private boolean hasWaitingReads() {
    return !waiting.isEmpty() || !continuations.isEmpty();
  }

  private boolean hasCapacity() {
    return runningCount < size && runningCount * averageResponseByteCount < MAX_RESPONSE_BYTE_COUNT;
  }

  private void startRead(WaitingRead read, Duration remainingTimeout) {
    var unused =
        Futures.callOperation(() -> read.send().apply(remainingTimeout))
            .whenComplete(
                (response, failure) -> {
                  releaseSlot();
                  if (failure == null) {
                    read.result().complete(response);
                  } else {
                    read.result().completeExceptionally(failure);
                  }
                });
  }

  private synchronized void releaseSlot() {
    runningCount--;
    while (hasWaitingReads() && hasCapacity()) {
      runningCount++;
      waitingCapacity.incrementAndGet();
      WaitingRead next = removeNextRead();
      // Reads that complete at once would otherwise recurse through the whole backlog.
      scheduler.execute(() -> startRead(next, timeout.minus(measureWait(next))));
    }
    if (!hasWaitingReads() && expiryTimer != null) {
      expiryTimer.cancelTask();
      expiryTimer = null;
    }
  }

  private WaitingRead removeNextRead() {
    startedContinuationLast =
        waiting.isEmpty()
            || continuations.size()
                > (startedContinuationLast ? MAX_WAITING_CONTINUATION_COUNT : 0);
    if (startedContinuationLast) {
      return continuations.removeFirst();
    }
    boolean isOrdered = measureOldestWait(waiting).compareTo(MAX_ORDERED_WAIT) < 0;
    return isOrdered ? waiting.removeFirst() : waiting.removeLast();
  }

  private synchronized void scheduleExpiry() {
    if (expiryTimer == null && hasWaitingReads()) {
      Duration oldestWait =
          Comparators.max(measureOldestWait(waiting), measureOldestWait(continuations));
      expiryTimer = scheduler.scheduleTask(timeout.minus(oldestWait), this::expireReads);
    }
  }

  private void expireReads() {
    List<WaitingRead> expired = new ArrayList<>();
    synchronized (this) {
      for (Deque<WaitingRead> queue : List.of(waiting, continuations)) {
        while (!queue.isEmpty() && measureOldestWait(queue).compareTo(timeout) >= 0) {
          expired.add(queue.removeFirst());
        }
      }
      waitingCapacity.addAndGet(expired.size());
      expiryTimer = null;
      scheduleExpiry();
    }
    for (WaitingRead read : expired) {
      failRead(
          read,
          "the read was not sent within the request timeout of " + timeout.toMillis() + " ms");
    }
  }

  private Duration measureOldestWait(Deque<WaitingRead> queue) {
    return queue.isEmpty() ? Duration.ZERO : measureWait(queue.getFirst());
  }

  private Duration measureWait(WaitingRead read) {
    return Duration.ofNanos(scheduler.getNanoTime() - read.arrivalNanos());
  }

  private void failRead(WaitingRead read, String reason) {
    read.result()
        .completeExceptionally(
            new ServiceException(
                ServiceException.Code.OVERLOADED, "Table " + table + " is overloaded: " + reason));
  }
}
