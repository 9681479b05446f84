package io.tablelog.storage.s3;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.s3.MockService.Response;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class S3DeletionTest {
  private static final long SECOND = 1_000_000_000;
  private static final int WRITE_LIMIT = 3_500;

  @AutoClose private final MockService service;

  S3DeletionTest() throws IOException {
    service = new MockService();
  }

  @Test
  void resendsOnlyThrottledKeys() {
    service.setScript(
        request ->
            Response.createSuccess(
                service.getRequests().size() == 1
                    ? "<DeleteResult><Deleted><Key>first</Key></Deleted><Deleted><Key>third</Key></Deleted><Error><Key>second</Key><Code>SlowDown</Code></Error></DeleteResult>"
                    : "<DeleteResult><Deleted><Key>second</Key></Deleted></DeleteResult>"));
    try (ObjectStore store = service.openStore(Map.of())) {
      store.deleteObjects(List.of("first", "second", "third")).join();
    }
    assertThat(service.getRequests())
        .hasSize(2)
        .allMatch(request -> !request.getHeader("Content-MD5").isEmpty());
    assertThat(service.getRequests().get(1).body())
        .contains("second")
        .doesNotContain("first", "third");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "<DeleteResult/>",
        "<DeleteResult><Deleted><Key>other</Key></Deleted></DeleteResult>"
      })
  void resendsAKeyWhoseDeletionIsNotConfirmed(String firstBody) {
    service.setScript(
        request ->
            Response.createSuccess(
                service.getRequests().size() == 1
                    ? firstBody
                    : "<DeleteResult><Error><Key>key</Key><Code>NoSuchKey</Code></Error></DeleteResult>"));
    try (ObjectStore store = service.openStore(Map.of())) {
      store.deleteObjects(List.of("key")).join();
    }
    assertThat(service.getRequests())
        .hasSize(2)
        .noneMatch(request -> request.body().contains("Quiet"));
  }

  /** In virtual time, against a limit that other writers use in part. */
  @ParameterizedTest
  @ValueSource(ints = {0, 100, 2_000})
  void usesMostOfTheFreeRateAndRarelyExceedsIt(int otherWritesPerSecond) {
    int freeRate = WRITE_LIMIT - otherWritesPerSecond;
    DeletionRate rate = new DeletionRate(0);
    Map<Long, Integer> keyCountsBySecond = new HashMap<>();
    long nowNanos = 0;
    int throttledKeyCount = 0;
    for (int deletedKeyCount = 0; deletedKeyCount < 1_000_000; ) {
      nowNanos += rate.reserveKeys(100, nowNanos);
      if (keyCountsBySecond.merge(nowNanos / SECOND, 100, Integer::sum) > freeRate) {
        rate.recordThrottling(nowNanos);
        throttledKeyCount += 100;
      } else {
        deletedKeyCount += 100;
      }
    }
    assertThat(1e6 * SECOND / (double) nowNanos).isGreaterThan(0.75 * freeRate);
    assertThat(throttledKeyCount).isLessThan(10_000);
  }

  @Test
  void acceleratesWithoutThrottlingAndAfterAnIdlePeriod() {
    DeletionRate rate = new DeletionRate(0);
    for (int second = 0; second < 20; second++) {
      rate.recordThrottling(second * SECOND);
    }
    long nowNanos = 100 * SECOND;
    for (int batch = 0; batch < 10_000; batch++) {
      nowNanos += rate.reserveKeys(100, nowNanos);
    }
    assertThat(nowNanos).isLessThan(120 * SECOND);
  }
}
