package io.tablelog.simulator.fault;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.DoubleSummaryStatistics;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FaultInjectorTest {
  private final AtomicLong nanoTime = new AtomicLong();
  private final FaultInjector injector =
      new FaultInjector(LatencyProfile.S3_THROTTLED, nanoTime::get);

  @Test
  void limitsWritesAndReadsOfEachPrefix() {
    assertThat(countAccepted(RequestKind.PUT, "a/table/data")).isEqualTo(3500);
    assertThat(countAccepted(RequestKind.CONDITIONAL_PUT, "a/table/log")).isZero();
    assertThat(countAccepted(RequestKind.GET, "a/table/log")).isEqualTo(5500);
    assertThat(countAccepted(RequestKind.DELETE, "b/key")).isEqualTo(3500);
    nanoTime.set(1_000_000_000);
    assertThat(countAccepted(RequestKind.PUT, "a/key")).isEqualTo(3500);
  }

  @Test
  void appliesWritesThroughoutTheirLatency() {
    DoubleSummaryStatistics fractions =
        planRequests(RequestKind.PUT, "key")
            .mapToDouble(plan -> (double) plan.executionDelayNanos() / plan.latencyNanos())
            .summaryStatistics();
    assertThat(fractions.getMin()).isBetween(0.0, 0.01);
    assertThat(fractions.getAverage()).isBetween(0.45, 0.55);
    assertThat(fractions.getMax()).isBetween(0.99, 1.0);
  }

  private int countAccepted(RequestKind kind, String key) {
    return injector.admitOperations(
        new PrefixLimits.Demand(PrefixLimits.getPrefix(key), kind.isWrite(), 10_000));
  }

  private Stream<RequestPlan> planRequests(RequestKind kind, String key) {
    return Stream.generate(() -> injector.planRequest(kind, key)).limit(10_000);
  }
}
