package io.tablelog.core.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.core.runtime.ManualScheduler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class RequestWindowTest {
  private static final int MAX_WAITING_COUNT = 5000;

  private final ManualScheduler scheduler = new ManualScheduler();
  private final AtomicInteger waitingCapacity = new AtomicInteger(MAX_WAITING_COUNT);
  private final RequestWindow reads = new RequestWindow(scheduler, waitingCapacity);
  private final Deque<Request> running = new ArrayDeque<>();
  private final List<String> startedNames = new ArrayList<>();
  private final List<String> rejectedNames = new ArrayList<>();
  private boolean completesAtOnce;

  @Test
  void startsABurstInArrivalOrderAsSlotsBecomeFree() {
    reads.setSize(1);
    submitRequests(reads, false, "running", "first", "second");
    assertThat(startedNames).containsExactly("running");

    scheduler.runFor(Duration.ofMillis(100));
    finishAllRequests();

    assertThat(startedNames).containsExactly("running", "first", "second");
  }

  @Test
  void startsANewReadBeforeAnOldBacklogAndThenDrainsIt() {
    drainOldBacklog(reads);

    assertThat(startedNames).containsExactly("running", "new", "backlog");
  }

  @Test
  void keepsCommitsInArrivalOrder() {
    drainOldBacklog(new RequestWindow(scheduler, null));

    assertThat(startedNames).containsExactly("running", "backlog", "new");
  }

  @Test
  void followsTheAdvertisedSizeAsRequestsEnd() {
    submitCopies(reads, "read", 3000);
    assertThat(running).hasSize(RequestWindow.DEFAULT_SIZE);

    reads.setSize(10);
    for (int index = 0; index < RequestWindow.DEFAULT_SIZE; index++) {
      finishOldestRequest();
    }
    assertThat(running).hasSize(10);

    reads.setSize(1500);
    finishOldestRequest();
    assertThat(running).hasSize(1500);
  }

  @Test
  void neverStartsARequestThatExpiredWhileWaiting() {
    reads.setSize(1);
    submitRequests(reads, false, "running");
    Request expired = new Request(reads, "expired");
    reads.submitRequest(expired, false);

    reads.removeRequest(expired);
    finishAllRequests();

    assertThat(startedNames).containsExactly("running");
    assertThat(waitingCapacity).hasValue(MAX_WAITING_COUNT);
  }

  @Test
  void rejectsTheOldestReadWhenTooManyWait() {
    reads.setSize(1);
    submitRequests(reads, false, "running", "oldest");

    submitCopies(reads, "newer", MAX_WAITING_COUNT);

    assertThat(rejectedNames).containsExactly("oldest");
  }

  @Test
  void keepsAShortQueueWhileAnotherWindowHasTheBacklog() {
    submitCopies(reads, "backlog", RequestWindow.DEFAULT_SIZE + MAX_WAITING_COUNT);

    submitCopies(
        new RequestWindow(scheduler, waitingCapacity), "other", 2 * RequestWindow.DEFAULT_SIZE + 5);

    assertThat(rejectedNames).hasSize(5);
    finishAllRequests();
    assertThat(waitingCapacity).hasValue(MAX_WAITING_COUNT);
  }

  @Test
  void alternatesNewReadsWithAFewContinuations() {
    reads.setSize(1);
    submitRequests(reads, false, "running", "new", "new");
    submitRequests(reads, true, "page", "page", "page");

    finishAllRequests();

    assertThat(startedNames).containsExactly("running", "page", "new", "page", "new", "page");
  }

  @Test
  void startsNoNewReadWhileManyPlansHoldPages() {
    reads.setSize(1);
    submitRequests(reads, false, "running", "new");
    for (int index = 0; index < RequestWindow.MAX_WAITING_CONTINUATION_COUNT + 100; index++) {
      submitRequests(reads, true, "page");
    }

    finishAllRequests();

    assertThat(startedNames.indexOf("new")).isEqualTo(101);
  }

  @Test
  void limitsTheExpectedBytesOfResponsesInFlight() {
    int pageByteCount = 2 << 20;
    for (int index = 0; index < 1000; index++) {
      reads.recordResponse(pageByteCount);
    }

    submitCopies(reads, "read", RequestWindow.DEFAULT_SIZE);

    assertThat(running).hasSize(RequestWindow.MAX_RESPONSE_BYTE_COUNT / pageByteCount + 1);
  }

  @Test
  void drainsRequestsThatCompleteAtOnceWithoutRecursion() {
    int requestCount = 100_000;
    RequestWindow window = new RequestWindow(scheduler, new AtomicInteger(requestCount));
    window.setSize(1);
    submitCopies(window, "read", requestCount);
    completesAtOnce = true;

    finishOldestRequest();

    assertThat(startedNames).hasSize(requestCount);
  }

  private void drainOldBacklog(RequestWindow window) {
    window.setSize(1);
    submitRequests(window, false, "running", "backlog");
    scheduler.runFor(RequestWindow.MAX_ORDERED_WAIT);
    submitRequests(window, false, "new");
    finishAllRequests();
  }

  private void submitRequests(RequestWindow window, boolean isContinuation, String... names) {
    for (String name : names) {
      window.submitRequest(new Request(window, name), isContinuation);
    }
  }

  private void submitCopies(RequestWindow window, String name, int requestCount) {
    submitRequests(window, false, Collections.nCopies(requestCount, name).toArray(String[]::new));
  }

  private void finishAllRequests() {
    while (!running.isEmpty()) {
      finishOldestRequest();
    }
  }

  private void finishOldestRequest() {
    Request oldest = running.removeFirst();
    oldest.window.removeRequest(oldest);
    scheduler.runFor(Duration.ZERO);
  }

  private final class Request implements RequestWindow.Waiter {
    private final RequestWindow window;
    private final String name;
    private final long arrivalNanos = scheduler.getNanoTime();

    Request(RequestWindow window, String name) {
      this.window = window;
      this.name = name;
    }

    @Override
    public long getArrivalNanos() {
      return arrivalNanos;
    }

    @Override
    public void startRequest() {
      startedNames.add(name);
      if (completesAtOnce) {
        window.removeRequest(this);
      } else {
        running.add(this);
      }
    }

    @Override
    public void rejectRequest() {
      window.removeRequest(this);
      rejectedNames.add(name);
    }
  }
}
