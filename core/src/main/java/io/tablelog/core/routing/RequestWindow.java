package io.tablelog.core.routing;

import io.tablelog.core.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Limits the requests of one class and table that a client has in progress on one server, to the
 * number that the server advertises. The others wait here, where they cost the server nothing. A
 * request keeps its slot during a backoff, which bounds the rate of retries. Thread-safe.
 */
final class RequestWindow {
  /** A request that needs a slot. */
  interface Waiter {
    long getArrivalNanos();

    /** Reports that the request has a slot, until {@link RequestWindow#removeRequest}. */
    void startRequest();

    /** Asks the oldest of too many waiting requests to fail, and to remove itself. */
    void rejectRequest();
  }

  /** The size while no server has advertised one. */
  static final int DEFAULT_SIZE = 1024;

  /**
   * Once the oldest read has waited this long, the newest goes first. In arrival order, every read
   * would wait for the whole backlog, even after the overload has ended.
   */
  static final Duration MAX_ORDERED_WAIT = Duration.ofMillis(250);

  /** Limits the expected size of the responses in flight, which a slow client holds in memory. */
  static final int MAX_RESPONSE_BYTE_COUNT = 64 << 20;

  /**
   * A waiting continuation may belong to a plan whose earlier pages are in memory, so no new
   * request starts while more are waiting. Up to this count the two kinds alternate, and a few long
   * scans cannot starve the other reads.
   */
  static final int MAX_WAITING_CONTINUATION_COUNT = 16;

  private static final double RESPONSE_SIZE_WEIGHT = 1.0 / 64;

  private final Scheduler scheduler;
  private final @Nullable AtomicInteger waitingCapacity;
  private final Deque<Waiter> waiting = new ArrayDeque<>();
  private final Deque<Waiter> continuations = new ArrayDeque<>();
  private final Set<Waiter> queued = new HashSet<>();
  private final Set<Waiter> running = new HashSet<>();
  private volatile int size = DEFAULT_SIZE;
  private double averageResponseByteCount;
  private boolean startedContinuationLast;

  /**
   * Creates an empty window.
   *
   * @param waitingCapacity how many more reads may wait in all windows of the client; null for
   *     commits, which keep their order and are never rejected
   */
  RequestWindow(Scheduler scheduler, @Nullable AtomicInteger waitingCapacity) {
    this.scheduler = scheduler;
    this.waitingCapacity = waitingCapacity;
  }

  /** Starts {@code request} when a slot is free. A continuation passes the new requests. */
  void submitRequest(Waiter request, boolean isContinuation) {
    boolean startsNow;
    Waiter rejected = null;
    synchronized (this) {
      startsNow = !hasWaitingRequests() && hasCapacity();
      if (startsNow) {
        running.add(request);
      } else {
        Deque<Waiter> queue = isContinuation ? continuations : waiting;
        queue.addLast(request);
        queued.add(request);
        // A short queue is kept, so that the backlog of another window fails no ordinary burst.
        if (waitingCapacity != null
            && waitingCapacity.decrementAndGet() < 0
            && queue.size() > DEFAULT_SIZE) {
          rejected = queue.getFirst();
        }
      }
    }
    if (startsNow) {
      request.startRequest();
    } else if (rejected != null) {
      rejected.rejectRequest();
    }
  }

  /** Frees the slot of {@code request}, or its position in the queue. Idempotent. */
  synchronized void removeRequest(Waiter request) {
    running.remove(request);
    // The search is short, because requests expire in arrival order.
    if (queued.remove(request) && (continuations.remove(request) || waiting.remove(request))) {
      releaseWaitingCapacity();
    }
    while (hasWaitingRequests() && hasCapacity()) {
      Waiter next = removeNextRequest();
      releaseWaitingCapacity();
      queued.remove(next);
      running.add(next);
      // Requests that complete at once would otherwise recurse through the whole backlog.
      scheduler.execute(next::startRequest);
    }
  }

  /** Sets the number of slots, which takes effect as requests end. */
  void setSize(int requestCount) {
    size = Math.max(1, requestCount);
  }

  synchronized void recordResponse(int byteCount) {
    averageResponseByteCount += RESPONSE_SIZE_WEIGHT * (byteCount - averageResponseByteCount);
  }

  synchronized boolean hasWaitingRequests() {
    return !queued.isEmpty();
  }

  private void releaseWaitingCapacity() {
    if (waitingCapacity != null) {
      waitingCapacity.incrementAndGet();
    }
  }

  private boolean hasCapacity() {
    return running.size() < size
        && running.size() * averageResponseByteCount < MAX_RESPONSE_BYTE_COUNT;
  }

  private Waiter removeNextRequest() {
    startedContinuationLast =
        waiting.isEmpty()
            || continuations.size()
                > (startedContinuationLast ? MAX_WAITING_CONTINUATION_COUNT : 0);
    if (startedContinuationLast) {
      return continuations.removeFirst();
    }
    long oldestWaitNanos = scheduler.getNanoTime() - waiting.getFirst().getArrivalNanos();
    return waitingCapacity == null || oldestWaitNanos < MAX_ORDERED_WAIT.toNanos()
        ? waiting.removeFirst()
        : waiting.removeLast();
  }
}
