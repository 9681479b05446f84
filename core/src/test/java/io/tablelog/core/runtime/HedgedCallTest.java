package io.tablelog.core.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.storage.StorageException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HedgedCallTest {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);

  private final ManualScheduler scheduler = new ManualScheduler();
  private final AtomicBoolean isEndpointPaused = new AtomicBoolean(true);

  private CompletableFuture<Void> sendRequest() {
    return isEndpointPaused.get()
        ? scheduler
            .completeAfter(REQUEST_TIMEOUT)
            .thenCompose(
                unused -> CompletableFuture.failedFuture(new StorageException("timeout", true)))
        : CompletableFuture.completedFuture(null);
  }

  /** The budget pays for one copy of a request of this size. */
  private List<CompletableFuture<Void>> startLargeCalls() {
    ThrottlingState throttling = new ThrottlingState(scheduler);
    HedgeDelay delay = new HedgeDelay(0.9, Duration.ofMillis(100));
    Duration transferTime = HedgingObjectStore.estimateTransferTime(4 << 20);
    return Stream.generate(
            () -> new HedgedCall<>(scheduler, throttling, delay, transferTime, this::sendRequest))
        .limit(10)
        .map(
            call -> {
              call.allowPeriodRestart();
              return call.startCall(1);
            })
        .toList();
  }

  @Test
  void retriesARequestThatTimesOutAfterItWasDeniedACopy() {
    var calls = startLargeCalls();
    scheduler.runFor(REQUEST_TIMEOUT.minusSeconds(1));

    isEndpointPaused.set(false);
    scheduler.runFor(Duration.ofSeconds(5));

    assertThat(calls).allSatisfy(call -> assertThat(call).isCompleted());
  }

  @Test
  void failsInAnOutageAfterTwoRetryPeriods() {
    var calls = startLargeCalls();

    scheduler.runFor(Duration.ofSeconds(30));

    assertThat(calls).allMatch(CompletableFuture::isCompletedExceptionally);
  }
}
