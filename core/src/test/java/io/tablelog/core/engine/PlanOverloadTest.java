package io.tablelog.core.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.core.expression.Predicates;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.message.ReadResponse;
import io.tablelog.core.runtime.ManualScheduler;
import io.tablelog.core.service.ServiceException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Plans arrive while the engine's only thread takes no step. */
class PlanOverloadTest {
  private static final ReadRequest PLAN =
      ReadRequest.newBuilder()
          .setMaxStalenessMs(60_000)
          .setPredicate(TestTable.bindPredicate(Predicates.equal("day", 1L)))
          .build();

  private final TestTable table = new TestTable();
  private final ManualScheduler scheduler = new ManualScheduler();
  private final TableEngine engine =
      new EnginePool(table.store, scheduler, EngineSettings.createDefault())
          .getEngine(TestTable.NAME);

  @BeforeEach
  void loadTable() {
    var unused =
        engine.submitCommit(table.createAppend("writer", 1, table.createFiles(1, 3)).build());
    scheduler.runFor(Duration.ofSeconds(1));
  }

  @Test
  void refusesPlansBeyondTheQueueAtOnceAndRecovers() {
    List<CompletableFuture<ReadResponse>> queued = fillQueue();
    assertThatThrownBy(() -> engine.readSnapshot(PLAN).getNow(null))
        .cause()
        .isInstanceOfSatisfying(
            ServiceException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(ServiceException.Code.OVERLOADED));

    scheduler.runFor(Duration.ZERO);
    List<CompletableFuture<ReadResponse>> later = sendPlans(1);
    scheduler.runFor(Duration.ZERO);
    assertThat(Stream.concat(queued.stream(), later.stream()))
        .allSatisfy(plan -> assertThat(plan.getNow(null).getFileCount()).isEqualTo(3));
  }

  @Test
  void reportsCongestionOnlyWhilePlansWait() {
    List<CompletableFuture<ReadResponse>> plans = fillQueue();
    scheduler.pauseFor(PlanQueue.MAX_UNCONGESTED_WAIT.plusMillis(1));
    scheduler.runFor(Duration.ZERO);
    assertThat(plans).allMatch(plan -> plan.getNow(null).getCongested());
    assertThat(engine.readSnapshot(PLAN).getNow(null).getCongested()).isFalse();
  }

  @Test
  void commitsBeforeTheBacklogOfPlans() {
    List<CompletableFuture<ReadResponse>> plans = fillQueue();
    CompletableFuture<Long> earlierPlanCount =
        engine
            .submitCommit(table.createAppend("writer", 2, table.createFiles(1, 1)).build())
            .thenApply(
                response -> {
                  assertThat(response.hasAccepted()).isTrue();
                  return plans.stream().filter(CompletableFuture::isDone).count();
                });
    scheduler.runFor(Duration.ofSeconds(1));
    assertThat(earlierPlanCount.getNow(Long.MAX_VALUE)).isLessThan(plans.size() / 4);
    assertThat(plans).allSatisfy(plan -> assertThat(plan).isCompleted());
  }

  /** Returns the queued plans. The first few run on the calling thread instead. */
  private List<CompletableFuture<ReadResponse>> fillQueue() {
    CompletableFuture<ReadResponse> firstQueued =
        Stream.generate(() -> engine.readSnapshot(PLAN))
            .limit(100)
            .filter(plan -> !plan.isDone())
            .findFirst()
            .orElseThrow();
    return Stream.concat(
            Stream.of(firstQueued), sendPlans(PlanQueue.CAPACITY_PER_THREAD - 1).stream())
        .toList();
  }

  private List<CompletableFuture<ReadResponse>> sendPlans(int planCount) {
    return Stream.generate(() -> engine.readSnapshot(PLAN)).limit(planCount).toList();
  }
}
