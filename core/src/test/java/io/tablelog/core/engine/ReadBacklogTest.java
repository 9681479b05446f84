package io.tablelog.core.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.tablelog.core.log.CorruptLogException;
import io.tablelog.core.log.LogFile;
import io.tablelog.core.message.CommitResponse;
import io.tablelog.core.part.PartCache;
import io.tablelog.core.runtime.HedgingObjectStore;
import io.tablelog.core.runtime.ManualScheduler;
import io.tablelog.core.state.TableState;
import io.tablelog.storage.ObjectStore;
import io.tablelog.testing.KnownBugs;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A server of many tables, whose storage reads wait in one queue, in virtual time. */
class ReadBacklogTest {
  private static final int OTHER_TABLE_COUNT = 100;
  private static final Duration IDLE_TIME = Duration.ofSeconds(70);

  private final TestTable table = new TestTable();
  private final ManualScheduler scheduler = new ManualScheduler();
  private final EnginePool server =
      new EnginePool(
          createQueuedStore(),
          scheduler,
          EngineSettings.createDefault().withServerAddress("server:1"));
  private final TableEngine engine = server.getEngine(TestTable.NAME);
  private Duration readTime = Duration.ofNanos(1);
  private long busyUntilNanos;
  private boolean answersListings = true;

  @BeforeEach
  void loadTables() {
    var unused = confirmAllHeads();
    scheduler.runFor(Duration.ofSeconds(5));
    readTime = Duration.ofMillis(50);
  }

  @Test
  void commitsAheadOfTheQueuedProbesOfPlans() {
    CompletableFuture<TableState> head = confirmAllHeads();

    CompletableFuture<CommitResponse> response =
        engine.submitCommit(table.createAppend("writer", 1, table.createFiles(1, 1)).build());
    scheduler.runFor(Duration.ofSeconds(1));

    assertThat(response).isCompletedWithValueMatching(CommitResponse::hasAccepted);
    assertThat(head).isCompleted();
    assertThat(busyUntilNanos).isGreaterThan(scheduler.getNanoTime());
  }

  @Test
  void keepsThePriorityQueueShortForATableWithManyCommits() {
    PriorityReads reads = new PriorityReads(new HedgingObjectStore(table.store, scheduler));
    for (int index = 0; index < 1000 && reads.admitsRead(2); index++) {
      var unused = reads.sendRead("other" + index, store -> new CompletableFuture<>());
    }

    assertThat(reads.admitsRead(2)).isFalse();
    assertThat(reads.admitsRead(100)).isTrue();
  }

  @Test
  void commitsWhilePlansLoadManyOtherTables() throws Exception {
    EnginePool coldServer =
        new EnginePool(
            createQueuedStore(),
            scheduler,
            EngineSettings.createDefault(),
            PartCache.DEFAULT_PART_BYTE_COUNT,
            /* maxStateByteCount= */ 200 << 20);
    for (int index = 0; index < OTHER_TABLE_COUNT; index++) {
      var unused = coldServer.getEngine("other" + index).confirmHead();
    }
    scheduler.runFor(Duration.ofSeconds(10));

    CompletableFuture<CommitResponse> response =
        coldServer
            .getEngine(TestTable.NAME)
            .submitCommit(table.createAppend("writer", 1, table.createFiles(1, 1)).build());
    scheduler.runFor(Duration.ofMinutes(2));

    KnownBugs.expectFailure("log-burst-beside-many-tables", () -> assertThat(response).isDone());
  }

  @Test
  void confirmsTheHeadsOfIdleTablesBeforeTheConfirmationsExpire() {
    appendBatches(3);
    scheduler.runFor(IDLE_TIME);

    CompletableFuture<TableState> head = confirmAllHeads();
    scheduler.runFor(Duration.ofSeconds(30));

    assertThat(head)
        .isCompletedWithValueMatching(state -> state.getVersion() == table.getVersion());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void findsAGapWhileOtherTablesSearchForOne(boolean answersListings) {
    this.answersListings = answersListings;
    long lostSequence = engine.findState().orElseThrow().getSequence() + 1;
    appendBatches(3);
    engine.getStore().deleteObjects(List.of(LogFile.getKey(lostSequence))).join();
    scheduler.runFor(IDLE_TIME);

    CompletableFuture<TableState> head = confirmAllHeads();
    scheduler.runFor(Duration.ofMinutes(4));

    assertThat(head).isDone();
    assertThatThrownBy(head::join).hasRootCauseInstanceOf(CorruptLogException.class);
  }

  private void appendBatches(int batchCount) {
    for (int batchNumber = 1; batchNumber <= batchCount; batchNumber++) {
      CommitResponse response =
          table.commitRequest(table.createAppend("writer", batchNumber, table.createFiles(1, 1)));
      assertThat(response.hasAccepted()).isTrue();
    }
  }

  /** Probes the other tables first, and returns the head of {@link #engine}. */
  private CompletableFuture<TableState> confirmAllHeads() {
    IntStream.range(0, OTHER_TABLE_COUNT)
        .forEach(
            index -> {
              var unused = server.getEngine("other" + index).confirmHead();
            });
    return engine.confirmHead();
  }

  private ObjectStore createQueuedStore() {
    return Reflection.newProxy(
        ObjectStore.class,
        (proxy, method, arguments) ->
            switch (method.getName()) {
              case "findPriorityView" -> Optional.of(table.store);
              case "getObject" ->
                  awaitQueue().thenCompose(unused -> table.store.getObject((String) arguments[0]));
              case "listObjects" ->
                  answersListings
                      ? method.invoke(table.store, arguments)
                      : new CompletableFuture<>();
              default -> method.invoke(table.store, arguments);
            });
  }

  private CompletableFuture<Void> awaitQueue() {
    busyUntilNanos = Math.max(busyUntilNanos, scheduler.getNanoTime()) + readTime.toNanos();
    return scheduler.completeAfter(Duration.ofNanos(busyUntilNanos - scheduler.getNanoTime()));
  }
}
