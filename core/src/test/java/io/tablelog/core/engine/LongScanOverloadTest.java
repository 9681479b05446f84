package io.tablelog.core.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.core.expression.Predicate;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.FileList;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.message.ReadResponse;
import io.tablelog.core.runtime.ManualScheduler;
import io.tablelog.core.service.ServiceException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Full scans of a table with hundreds of small parts arrive faster than they finish. */
class LongScanOverloadTest {
  private static final int DAY_COUNT = 1000;
  private static final int FILES_PER_DAY = 5;
  private static final int PART_BYTE_COUNT = 256;

  private final TestTable table = new TestTable();
  private final ManualScheduler scheduler = new ManualScheduler();
  private final TableEngine engine =
      new EnginePool(
              table.store,
              scheduler,
              EngineSettings.createDefault().withCheckpointInterval(1, Long.MAX_VALUE),
              PART_BYTE_COUNT)
          .getEngine(TestTable.NAME);

  @BeforeEach
  void writeCheckpoint() {
    for (int batchNumber = 0; batchNumber < 4; batchNumber++) {
      var unused =
          engine.submitCommit(
              table
                  .createAppend(
                      "writer",
                      batchNumber,
                      LongStream.range(
                              batchNumber * DAY_COUNT / 4, (batchNumber + 1) * DAY_COUNT / 4)
                          .boxed()
                          .flatMap(day -> table.createFiles(day, FILES_PER_DAY).stream())
                          .toList())
                  .build());
      scheduler.runFor(Duration.ofSeconds(5));
    }
  }

  @Test
  void reportsCongestionToLongScansThatWaitedAndNotToNarrowPlans() {
    List<CompletableFuture<ReadResponse>> scans = sendFullScans(10);
    scheduler.pauseFor(PlanQueue.MAX_UNCONGESTED_WAIT.plusMillis(1));
    CompletableFuture<ReadResponse> narrowPlan =
        scans.get(0).thenCompose(unused -> sendPlan(Predicates.equal("day", 1L)));
    scheduler.runFor(Duration.ZERO);
    assertThat(scans).map(scan -> scan.getNow(null).getCongested()).containsOnly(true);
    assertThat(narrowPlan.getNow(null).getCongested()).isFalse();

    CompletableFuture<ReadResponse> laterScan = sendFullScans(1).get(0);
    scheduler.runFor(Duration.ZERO);
    assertThat(laterScan.getNow(null).getCongested()).isFalse();
  }

  @Test
  void refusesLongScansBeyondTheQueueAndAnswersTheOthers() {
    List<CompletableFuture<ReadResponse>> scans =
        sendFullScans(2 * PlanQueue.LONG_SCAN_CAPACITY_PER_THREAD);
    scheduler.runFor(Duration.ZERO);
    assertThat(scans.subList(0, PlanQueue.LONG_SCAN_CAPACITY_PER_THREAD))
        .allSatisfy(
            scan ->
                assertThat(FileList.fromBytes(scan.getNow(null).getFiles()).size())
                    .isEqualTo(DAY_COUNT * FILES_PER_DAY));
    assertThatThrownBy(
            () -> CompletableFuture.allOf(scans.toArray(CompletableFuture<?>[]::new)).getNow(null))
        .cause()
        .isInstanceOfSatisfying(
            ServiceException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(ServiceException.Code.OVERLOADED));
  }

  private List<CompletableFuture<ReadResponse>> sendFullScans(int scanCount) {
    return Stream.generate(() -> sendPlan(Predicates.alwaysTrue())).limit(scanCount).toList();
  }

  private CompletableFuture<ReadResponse> sendPlan(Predicate predicate) {
    return engine.readSnapshot(
        ReadRequest.newBuilder()
            .setMaxStalenessMs(600_000)
            .setPredicate(TestTable.bindPredicate(predicate))
            .build());
  }
}
