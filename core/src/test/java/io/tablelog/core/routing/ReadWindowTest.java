package io.tablelog.core.routing;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tablelog.core.message.ReadResponse;
import io.tablelog.core.runtime.ManualScheduler;
import io.tablelog.core.service.ServiceException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class ReadWindowTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final int MAX_WAITING_COUNT = 100_000;
  private static final ReadResponse RESPONSE = ReadResponse.getDefaultInstance();

  private record SentRead(
      String name, Duration timeout, CompletableFuture<ReadResponse> response) {}

  private final ManualScheduler scheduler = new ManualScheduler();
  private final ReadWindows windows = new ReadWindows(scheduler, TIMEOUT, MAX_WAITING_COUNT);
  private final FakeServer server = new FakeServer(scheduler, 0);
  private final ReadWindow window = windows.getWindow("events", server);
  private final Deque<SentRead> sentReads = new ArrayDeque<>();
  private int startedPlanCount;
  private int finishedPlanCount;

  @Test
  void sendsABurstInArrivalOrderAsSlotsBecomeFree() {
    submitReads("running", ReadWindow.MAX_SIZE);
    submitReads("first", 1);
    submitReads("second", 1);
    assertThat(sentReads).hasSize(ReadWindow.MAX_SIZE);

    scheduler.runFor(Duration.ofMillis(100));
    answerOldestRead();
    assertThat(sentReads).hasSize(ReadWindow.MAX_SIZE);
    assertThat(sentReads.getLast().name()).isEqualTo("first");
    assertThat(sentReads.getLast().timeout()).isEqualTo(TIMEOUT.minusMillis(100));
  }

  @Test
  void sendsANewReadBeforeAnOldBacklogAndThenDrainsIt() {
    submitReads("running", ReadWindow.MAX_SIZE);
    List<CompletableFuture<ReadResponse>> backlog = submitReads("backlog", 100);
    scheduler.runFor(ReadWindow.MAX_ORDERED_WAIT);
    submitReads("new", 1);
    answerOldestRead();
    assertThat(sentReads.getLast().name()).isEqualTo("new");

    while (!sentReads.isEmpty()) {
      answerOldestRead();
    }
    assertThat(backlog).allSatisfy(read -> assertThat(read).isCompletedWithValue(RESPONSE));
    assertThat(scheduler.countTasks()).isZero();
  }

  @Test
  void failsTheOldestReadWhenTooManyWait() {
    submitReads("running", ReadWindow.MAX_SIZE);
    List<CompletableFuture<ReadResponse>> reads = submitReads("waiting", MAX_WAITING_COUNT + 1);
    assertThatThrownBy(() -> reads.get(0).getNow(RESPONSE))
        .hasMessageContaining("more reads are waiting than");
    assertThat(reads.get(1)).isNotDone();
  }

  @Test
  void failsEachWaitingReadAtItsOwnTimeout() {
    submitReads("running", ReadWindow.MAX_SIZE);
    CompletableFuture<ReadResponse> first = submitReads("first", 1).get(0);
    scheduler.runFor(Duration.ofSeconds(5));
    CompletableFuture<ReadResponse> second = submitReads("second", 1).get(0);
    scheduler.runFor(TIMEOUT.minusSeconds(5));
    assertThatThrownBy(() -> first.getNow(RESPONSE)).hasMessageContaining("timeout of 60000 ms");
    assertThat(second).isNotDone();
    scheduler.runFor(Duration.ofSeconds(5));
    assertThat(second).isCompletedExceptionally();
  }

  @Test
  void shrinksOnOverloadAndGrowsOnSuccess() {
    for (int index = 0; index < 2 * ReadWindow.MAX_SIZE; index++) {
      window.recordAttempt(
          null, new ServiceException(ServiceException.Code.OVERLOADED, "injected"));
    }
    submitReads("read", 2 * ReadWindow.MAX_SIZE);
    assertThat(sentReads).hasSize(1);

    for (int index = 0; index < 25 * ReadWindow.MAX_SIZE; index++) {
      window.recordAttempt(RESPONSE, null);
    }
    answerOldestRead();
    assertThat(sentReads).hasSize(ReadWindow.MAX_SIZE);
  }

  @Test
  void halvesAfterARoundTripOfCongestion() {
    for (int index = 0; index < ReadWindow.MAX_SIZE; index++) {
      window.recordAttempt(ReadResponse.newBuilder().setCongested(true).build(), null);
    }
    submitReads("read", ReadWindow.MAX_SIZE);
    assertThat(sentReads).hasSize(ReadWindow.MAX_SIZE / 2);
  }

  @Test
  void drainsReadsThatCompleteAtOnceWithoutRecursion() {
    submitReads("running", ReadWindow.MAX_SIZE);
    List<CompletableFuture<ReadResponse>> reads = new ArrayList<>();
    for (int index = 0; index < MAX_WAITING_COUNT; index++) {
      reads.add(window.submitRead(timeout -> completedFuture(RESPONSE)));
    }
    answerOldestRead();
    assertThat(reads).allMatch(read -> RESPONSE.equals(read.getNow(null)));
  }

  @Test
  void boundsThePlansThatHoldPagesWhileABacklogDrains() {
    int planCount = 10 * ReadWindow.MAX_SIZE;
    for (int index = 0; index < planCount; index++) {
      var unused = window.submitRead(createSender("first page")).thenRun(() -> startPlan(20));
    }
    scheduler.runFor(Duration.ofMillis(1));
    int maxUnfinishedCount = 0;
    while (!sentReads.isEmpty()) {
      answerOldestRead();
      maxUnfinishedCount = Math.max(maxUnfinishedCount, startedPlanCount - finishedPlanCount);
    }
    assertThat(finishedPlanCount).isEqualTo(planCount);
    assertThat(maxUnfinishedCount)
        .isLessThanOrEqualTo(ReadWindow.MAX_SIZE + ReadWindow.MAX_WAITING_CONTINUATION_COUNT + 1);
  }

  @Test
  void alternatesNewReadsWithAFewContinuations() {
    submitReads("running", ReadWindow.MAX_SIZE);
    submitReads("new", 2);
    for (int index = 0; index < 3; index++) {
      var unused = window.submitContinuation(createSender("continuation"));
    }
    for (int index = 0; index < 5; index++) {
      answerOldestRead();
    }
    assertThat(sentReads.stream().map(SentRead::name).filter(name -> !name.equals("running")))
        .containsExactly("continuation", "new", "continuation", "new", "continuation");
  }

  @Test
  void failsAWaitingContinuationAtItsTimeout() {
    submitReads("running", ReadWindow.MAX_SIZE);
    CompletableFuture<ReadResponse> page = window.submitContinuation(createSender("continuation"));
    scheduler.runFor(TIMEOUT);
    assertThatThrownBy(() -> page.getNow(RESPONSE)).hasMessageContaining("timeout of 60000 ms");
  }

  @Test
  void limitsTheExpectedBytesOfResponsesInFlight() {
    int pageByteCount = 2 << 20;
    ReadResponse page =
        ReadResponse.newBuilder().setFiles(ByteString.copyFrom(new byte[pageByteCount])).build();
    for (int index = 0; index < 1000; index++) {
      window.recordAttempt(page, null);
    }
    submitReads("read", ReadWindow.MAX_SIZE);
    assertThat(sentReads).hasSize(ReadWindow.MAX_RESPONSE_BYTE_COUNT / pageByteCount + 1);
  }

  @Test
  void keepsTheCongestionOfOneServerFromTheOthers() {
    for (int index = 0; index < 2 * ReadWindow.MAX_SIZE; index++) {
      window.recordAttempt(ReadResponse.newBuilder().setCongested(true).build(), null);
    }
    submitReads(windows.getWindow("events", server), "congested", ReadWindow.MAX_SIZE);
    assertThat(sentReads).hasSize(1);
    submitReads(createOtherServerWindow(), "other", ReadWindow.MAX_SIZE);
    assertThat(sentReads).hasSize(1 + ReadWindow.MAX_SIZE);
  }

  @Test
  void sharesTheLimitOfWaitingReadsAmongWindowsUntilTheBacklogEnds() {
    submitReads("backlog", ReadWindow.MAX_SIZE + MAX_WAITING_COUNT);
    ReadWindow other = createOtherServerWindow();
    assertThat(submitReads(other, "other", 2 * ReadWindow.MAX_SIZE + 5))
        .filteredOn(CompletableFuture::isCompletedExceptionally)
        .hasSize(5);

    for (int index = 0; index < MAX_WAITING_COUNT / 2; index++) {
      answerOldestRead();
    }
    scheduler.runFor(TIMEOUT);
    assertThat(submitReads(other, "later", MAX_WAITING_COUNT)).noneMatch(CompletableFuture::isDone);
  }

  private ReadWindow createOtherServerWindow() {
    return windows.getWindow("events", new FakeServer(scheduler, 1));
  }

  private void startPlan(int continuationCount) {
    startedPlanCount++;
    CompletableFuture<ReadResponse> page = completedFuture(RESPONSE);
    for (int index = 0; index < continuationCount; index++) {
      page = page.thenCompose(previous -> window.submitContinuation(createSender("continuation")));
    }
    var unused = page.thenRun(() -> finishedPlanCount++);
  }

  private Function<Duration, CompletableFuture<ReadResponse>> createSender(String name) {
    return timeout -> {
      sentReads.add(new SentRead(name, timeout, new CompletableFuture<>()));
      return sentReads.getLast().response();
    };
  }

  private List<CompletableFuture<ReadResponse>> submitReads(String name, int readCount) {
    return submitReads(window, name, readCount);
  }

  private List<CompletableFuture<ReadResponse>> submitReads(
      ReadWindow target, String name, int readCount) {
    List<CompletableFuture<ReadResponse>> results = new ArrayList<>();
    for (int index = 0; index < readCount; index++) {
      results.add(target.submitRead(createSender(name)));
    }
    return results;
  }

  private void answerOldestRead() {
    sentReads.removeFirst().response().complete(RESPONSE);
    scheduler.runFor(Duration.ZERO);
  }
}
