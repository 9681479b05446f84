package io.tablelog.core.engine;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.tablelog.core.format.LogRecord;
import io.tablelog.core.format.RenewLease;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.CommitResponse;
import io.tablelog.core.runtime.ManualScheduler;
import io.tablelog.storage.ObjectStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A busy server beside a direct writer of the first release, in virtual time. */
class YieldRequestTest {
  private static final Duration CREATE_TIME = Duration.ofMillis(60);
  private static final Duration REQUEST_INTERVAL = Duration.ofMillis(20);

  private final ManualScheduler scheduler = new ManualScheduler();
  private final List<Long> createTimesMs = new ArrayList<>();

  @Test
  void pausesOnceForARequest() {
    assertThat(measurePausesMs(1, "5 400")).containsExactly(400L);
  }

  @Test
  void pausesForAtMostTwoSeconds() {
    assertThat(measurePausesMs(1, "5 999999999")).containsExactly(2000L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "5", "5 -400", "5 0", "999999 400", "99999999999999999999 400"})
  void ignoresAWrongRequest(String content) {
    assertThat(measurePausesMs(1, content)).isEmpty();
  }

  @Test
  void neverPausesOnAnUpgradedTable() {
    assertThat(measurePausesMs(2, "5 400")).isEmpty();
  }

  /** Keeps a server busy for 5 s, and returns the times in which it created no log object. */
  private List<Long> measurePausesMs(int formatVersion, String content) {
    TestTable table = new TestTable(formatVersion);
    table.engine.getStore().putObject("log_yield", content.getBytes(US_ASCII)).join();
    TableEngine server =
        new EnginePool(
                delayCreates(table.store),
                scheduler,
                EngineSettings.createDefault().withServerAddress("server:1"))
            .getEngine(TestTable.NAME);
    CommitRequest renewal =
        TestTable.createRequest(
                LogRecord.newBuilder()
                    .setRenewLease(RenewLease.newBuilder().setLeaseId(table.leaseId)))
            .build();
    List<CompletableFuture<CommitResponse>> responses = new ArrayList<>();
    for (int index = 0; index < 250; index++) {
      responses.add(server.submitCommit(renewal));
      scheduler.runFor(REQUEST_INTERVAL);
    }
    scheduler.runFor(Duration.ofSeconds(1));

    assertThat(responses).allMatch(response -> response.isDone() && response.join().hasAccepted());
    return IntStream.range(1, createTimesMs.size())
        .mapToObj(
            index ->
                createTimesMs.get(index) - createTimesMs.get(index - 1) - CREATE_TIME.toMillis())
        .filter(pauseMs -> pauseMs > 0)
        .toList();
  }

  private ObjectStore delayCreates(ObjectStore store) {
    return Reflection.newProxy(
        ObjectStore.class,
        (proxy, method, arguments) -> {
          if (!method.getName().equals("createIfAbsent")
              || !arguments[0].toString().contains("/log/")) {
            return method.invoke(store, arguments);
          }
          createTimesMs.add(Duration.ofNanos(scheduler.getNanoTime()).toMillis());
          return scheduler
              .completeAfter(CREATE_TIME)
              .thenCompose(
                  unused -> store.createIfAbsent((String) arguments[0], (byte[]) arguments[1]));
        });
  }
}
