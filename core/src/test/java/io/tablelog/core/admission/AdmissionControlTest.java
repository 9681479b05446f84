package io.tablelog.core.admission;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tablelog.core.admission.AdmissionControl.Permit;
import io.tablelog.core.runtime.ManualScheduler;
import io.tablelog.core.service.RequestClass;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class AdmissionControlTest {
  private static final int MAX_COMMIT_COUNT = 4096;
  private static final long POOL_BYTE_COUNT = 64 << 20;
  private static final int PAGE_BYTE_COUNT = 2 << 20;

  private final ManualScheduler scheduler = new ManualScheduler();
  private final AdmissionControl admission =
      new AdmissionControl(scheduler, MAX_COMMIT_COUNT, POOL_BYTE_COUNT);
  private final Set<String> abortedClients = new HashSet<>();

  @Test
  void admitsAnotherTableWhileManyClientsFillOne() {
    for (int index = 0; index < 100; index++) {
      fillPool(RequestClass.COMMIT, "hot", "client-" + index);
    }

    assertThat(admission.countRequests(RequestClass.COMMIT)).isBetween(2000, MAX_COMMIT_COUNT / 2);
    assertThat(fillPool(RequestClass.COMMIT, "quiet", "writer"))
        .isGreaterThan(MAX_COMMIT_COUNT / 8);
  }

  @Test
  void admitsAnotherClientWhileOneFillsManyTables() {
    for (int index = 0; index < 100; index++) {
      fillPool(RequestClass.COMMIT, "table-" + index, "greedy");
    }

    assertThat(fillPool(RequestClass.COMMIT, "table-0", "writer")).isGreaterThan(100);
  }

  @ParameterizedTest
  @EnumSource(names = {"RENEWAL", "COMMIT", "READ"})
  void admitsEachClassWhileTheOthersAreFull(RequestClass admitted) {
    for (RequestClass other : EnumSet.complementOf(EnumSet.of(admitted))) {
      fillPool(other, "hot", "client");
    }

    assertThat(fillPool(admitted, "hot", "client")).isGreaterThan(300);
  }

  @Test
  void admitsSmallRequestsBesideOneThatExceedsThePool() {
    assertThat(createPermit("first").tryExecute(RequestClass.COMMIT, "hot", 10 * POOL_BYTE_COUNT))
        .isTrue();

    assertThat(createPermit("second").tryExecute(RequestClass.COMMIT, "hot", 10 * POOL_BYTE_COUNT))
        .isFalse();
    assertThat(fillPool(RequestClass.COMMIT, "hot", "first")).isGreaterThan(100);
  }

  /** Each client has an endless backlog, and joins when the earlier ones use the whole server. */
  @ParameterizedTest
  @ValueSource(ints = {1, 4, 300})
  void advertisesWindowsThatKeepTheServerBusyAndCauseNoRefusal(int clientCount) {
    Deque<Permit> running = new ArrayDeque<>();
    Multiset<String> runningCounts = HashMultiset.create();
    Consumer<String> sendCommit =
        client -> {
          running.add(createPermit(client));
          runningCounts.add(client);
          assertThat(running.getLast().tryExecute(RequestClass.COMMIT, "hot", 0)).isTrue();
        };

    for (int step = 0; step < 100 * clientCount + 20_000; step++) {
      if (step % 100 == 0 && step / 100 < clientCount) {
        sendCommit.accept("client-" + step);
      }
      Permit answered = running.removeFirst();
      assertThat(answered.tryRespond(0)).isTrue();
      answered.close();
      runningCounts.remove(answered.getClient());
      while (runningCounts.count(answered.getClient()) < answered.getWindow()) {
        sendCommit.accept(answered.getClient());
      }
    }

    int targetCount = MAX_COMMIT_COUNT / 4;
    assertThat(running.size()).isBetween(targetCount * 8 / 10, targetCount);
    assertThat(runningCounts.entrySet())
        .allMatch(client -> client.getCount() >= targetCount * 8 / 10 / clientCount);
  }

  @Test
  void boundsTheMemoryOfThousandsOfScansAndStartsThemAll() {
    AdmissionControl large = new AdmissionControl(scheduler, 65_536, 4 * POOL_BYTE_COUNT);
    Deque<Permit> started = new ArrayDeque<>();
    for (int index = 0; index < 2000; index++) {
      Permit permit = large.createPermit("client-" + index, () -> {});
      assertThat(permit.tryExecute(RequestClass.READ, "hot", 0)).isTrue();
      var unused = permit.admitScan().thenRun(() -> started.add(permit));
    }

    for (int index = 0; index < 2000; index++) {
      scheduler.runFor(Duration.ZERO);
      assertThat(started).hasSizeBetween(1, 32);
      started.removeFirst().close();
    }
    assertThat(large.countBytes()).isZero();
  }

  @Test
  void abortsStoppedReadersOnlyWhenAnotherClientNeedsTheirMemory() {
    Permit slow = holdPage("slow").orElseThrow();
    for (int index = 0; index < 20; index++) {
      var unused = holdPage("stopped-" + index);
    }
    scheduler.runFor(Duration.ofMinutes(1));
    assertThat(abortedClients).isEmpty();

    slow.recordProgress();
    Permit waiting = createPermit("reader");
    assertThat(waiting.tryExecute(RequestClass.READ, "hot", 0)).isTrue();
    assertThat(waiting.admitScan()).isNotDone();
    scheduler.runFor(Duration.ofMillis(100));

    assertThat(waiting.admitScan()).isDone();
    assertThat(abortedClients).contains("stopped-0").doesNotContain("slow");
  }

  private Optional<Permit> holdPage(String client) {
    Permit permit = createPermit(client);
    return Optional.of(permit)
        .filter(
            unused ->
                permit.tryExecute(RequestClass.SCAN, "hot", PAGE_BYTE_COUNT)
                    && permit.tryRespond(PAGE_BYTE_COUNT));
  }

  /** Returns how many small requests were admitted before the first refusal. */
  @CanIgnoreReturnValue
  private int fillPool(RequestClass requestClass, String table, String client) {
    int admittedCount = 0;
    while (createPermit(client).tryExecute(requestClass, table, 0)) {
      admittedCount++;
    }
    return admittedCount;
  }

  private Permit createPermit(String client) {
    AtomicReference<Permit> permit = new AtomicReference<>();
    permit.set(
        admission.createPermit(
            client,
            () -> {
              abortedClients.add(client);
              permit.get().close();
            }));
    return permit.get();
  }
}
