package io.tablelog.core.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.core.admission.AdmissionControl;
import io.tablelog.core.admission.AdmissionControl.Permit;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileList;
import io.tablelog.core.message.CommitResponse;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.message.ReadResponse;
import io.tablelog.core.runtime.ManualScheduler;
import io.tablelog.core.service.RequestClass;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Plans of a table with hundreds of small parts arrive while the engine's only thread takes no
 * step.
 */
class PlanOverloadTest {
  private static final int DAY_COUNT = 1000;
  private static final int FILES_PER_DAY = 5;
  private static final int PART_BYTE_COUNT = 256;
  private static final Predicate ONE_DAY = Predicates.equal("day", 1L);

  private final TestTable table = new TestTable();
  private final ManualScheduler scheduler = new ManualScheduler();
  private final AdmissionControl admission = new AdmissionControl(scheduler, 100_000, 64 << 20);
  private final TableEngine engine =
      new EnginePool(
              table.store,
              scheduler,
              EngineSettings.createDefault().withCheckpointInterval(1, Long.MAX_VALUE),
              PART_BYTE_COUNT)
          .getEngine(TestTable.NAME);
  private final List<Permit> permits = new ArrayList<>();

  @BeforeEach
  void writeCheckpoint() {
    for (int batchNumber = 0; batchNumber < 4; batchNumber++) {
      List<DataFile> files =
          LongStream.range(batchNumber * DAY_COUNT / 4, (batchNumber + 1) * DAY_COUNT / 4)
              .boxed()
              .flatMap(day -> table.createFiles(day, FILES_PER_DAY).stream())
              .toList();
      var unused = engine.submitCommit(table.createAppend("writer", batchNumber, files).build());
      scheduler.runFor(Duration.ofSeconds(5));
    }
  }

  @Test
  void commitsBeforeTheBacklogOfPlans() {
    List<CompletableFuture<ReadResponse>> backlog = sendPlans("busy", ONE_DAY, 2000);

    CompletableFuture<CommitResponse> commit =
        engine.submitCommit(table.createAppend("writer", 4, table.createFiles(2, 1)).build());

    assertThat(countFinishedBefore(commit, backlog)).isLessThan(backlog.size() / 4);
    assertThat(commit.join().hasAccepted()).isTrue();
    assertThat(backlog).map(PlanOverloadTest::countFiles).containsOnly(FILES_PER_DAY);
  }

  @Test
  void answersAnotherClientBeforeTheBacklogOfPlans() {
    List<CompletableFuture<ReadResponse>> backlog = sendPlans("busy", ONE_DAY, 2000);

    assertThat(countFinishedBefore(sendPlan("other", ONE_DAY), backlog)).isLessThan(100);
  }

  @Test
  void answersANarrowPlanAndAnotherClientsScanBeforeTheBacklogOfScans() {
    List<CompletableFuture<ReadResponse>> backlog = sendPlans("busy", Predicates.alwaysTrue(), 200);

    CompletableFuture<Void> others =
        CompletableFuture.allOf(
            sendPlan("busy", ONE_DAY), sendPlan("other", Predicates.alwaysTrue()));

    assertThat(admission.countRequests(RequestClass.SCAN)).isBetween(1, 8);
    assertThat(countFinishedBefore(others, backlog)).isLessThan(20);
    assertThat(backlog).map(PlanOverloadTest::countFiles).containsOnly(DAY_COUNT * FILES_PER_DAY);
  }

  @Test
  void stopsRunningAndWaitingScansWhoseClientHasGone() {
    Duration stepTime = Duration.ofMillis(1);
    scheduler.setBackgroundDelay(stepTime);
    List<CompletableFuture<ReadResponse>> scans = sendPlans("killed", Predicates.alwaysTrue(), 8);
    scheduler.runFor(stepTime.multipliedBy(scans.size()));
    assertThat(scans).noneMatch(CompletableFuture::isDone);

    permits.forEach(Permit::cancelRequest);
    scheduler.runFor(Duration.ofSeconds(1));

    assertThat(scans)
        .allSatisfy(
            scan -> assertThatThrownBy(() -> scan.getNow(null)).hasMessageContaining("cancelled"));
    assertThat(admission.countBytes()).isZero();
  }

  @Test
  void dropsACommitThatWasCancelledWhileItWaited() {
    Permit permit = admission.createPermit("killed", () -> {});
    long version = table.getVersion();
    CompletableFuture<CommitResponse> commit =
        engine.submitCommit(
            table.createAppend("writer", 4, table.createFiles(2, 1)).build(), permit);

    permit.cancelRequest();
    scheduler.runFor(Duration.ofSeconds(1));

    assertThatThrownBy(() -> commit.getNow(null)).hasMessageContaining("cancelled");
    assertThat(table.getVersion()).isEqualTo(version);
  }

  private long countFinishedBefore(
      CompletableFuture<?> request, List<CompletableFuture<ReadResponse>> backlog) {
    CompletableFuture<Long> finishedCount =
        request.thenApply(response -> backlog.stream().filter(CompletableFuture::isDone).count());
    scheduler.runFor(Duration.ofSeconds(1));
    return finishedCount.getNow(Long.MAX_VALUE);
  }

  private static int countFiles(CompletableFuture<ReadResponse> plan) {
    return FileList.fromBytes(plan.getNow(null).getFiles()).size();
  }

  private List<CompletableFuture<ReadResponse>> sendPlans(
      String client, Predicate predicate, int planCount) {
    return Stream.generate(() -> sendPlan(client, predicate)).limit(planCount).toList();
  }

  private CompletableFuture<ReadResponse> sendPlan(String client, Predicate predicate) {
    Permit permit = admission.createPermit(client, () -> {});
    permits.add(permit);
    assertThat(permit.tryExecute(RequestClass.READ, TestTable.NAME, 0)).isTrue();
    ReadRequest request =
        ReadRequest.newBuilder()
            .setMaxStalenessMs(600_000)
            .setPredicate(TestTable.bindPredicate(predicate))
            .build();
    return engine.readSnapshot(request, permit).whenComplete((response, failure) -> permit.close());
  }
}
