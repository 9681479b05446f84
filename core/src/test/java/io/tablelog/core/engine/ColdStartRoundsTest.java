package io.tablelog.core.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.FileList;
import io.tablelog.core.format.LogRecord;
import io.tablelog.core.format.OpenLease;
import io.tablelog.core.log.LogHint;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.message.ReadResponse;
import io.tablelog.core.runtime.ManualScheduler;
import io.tablelog.core.runtime.SystemScheduler;
import io.tablelog.storage.ObjectStore;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Counts a new process's sequential storage requests, in virtual time where each takes a round. */
class ColdStartRoundsTest {
  private static final Duration ROUND = Duration.ofMillis(1);
  private static final int CHECKPOINTED_BATCH_COUNT = 40;
  private static final EngineSettings SETTINGS =
      EngineSettings.createDefault().withCheckpointInterval(Long.MAX_VALUE, Long.MAX_VALUE);

  private final TestTable table = new TestTable();
  private final TableEngine writer =
      new EnginePool(table.store, SystemScheduler.getInstance(), SETTINGS)
          .getEngine(TestTable.NAME);
  private final ManualScheduler scheduler = new ManualScheduler();
  private final TableEngine coldEngine =
      new EnginePool(delayRequests(table.store), scheduler, SETTINGS).getEngine(TestTable.NAME);
  private long batchCount;
  private int roundCount;

  @ParameterizedTest
  @ValueSource(ints = {0, 20, 200})
  void opensAndPlansInFourRounds(int tailLength) {
    writeHistory(tailLength);

    openTable();
    ReadResponse plan = planPartition();

    assertThat(FileList.fromBytes(plan.getFiles())).hasSize((int) batchCount);
    assertThat(roundCount).isLessThanOrEqualTo(4);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20, 200})
  void opensAndAppendsInSixRounds(int tailLength) {
    writeHistory(tailLength);
    LogRecord.Builder lease =
        LogRecord.newBuilder().setOpenLease(OpenLease.newBuilder().setTimeoutMs(60_000));

    openTable();
    runRounds(coldEngine.submitCommit(TestTable.createRequest(lease).build()));
    long version =
        runRounds(coldEngine.submitCommit(createNextAppend())).getAccepted().getVersion();

    assertThat(version).isEqualTo(batchCount + 1);
    assertThat(roundCount).isLessThanOrEqualTo(6);
  }

  @Test
  void includesCommitBetweenOpenAndFirstPlan() {
    writeHistory(5);
    openTable();
    appendBatches(1);

    assertThat(FileList.fromBytes(planPartition().getFiles())).hasSize((int) batchCount);
  }

  private void writeHistory(int tailLength) {
    appendBatches(CHECKPOINTED_BATCH_COUNT);
    assertThat(writer.writeCheckpoint().join()).isTrue();
    appendBatches(tailLength);
    // The stalest hint that a writer normally leaves, but not one from before the checkpoint.
    long hintedSequence =
        writer.confirmHead().join().getSequence() - Math.min(tailLength, LogHint.INTERVAL);
    writer.awaitCheckpoint().join();
    LogHint.writeHint(writer.getStore(), hintedSequence).join();
  }

  private void appendBatches(int count) {
    for (int index = 0; index < count; index++) {
      assertThat(writer.submitCommit(createNextAppend()).join().hasAccepted()).isTrue();
    }
  }

  private CommitRequest createNextAppend() {
    return table.createAppend("writer", batchCount++, table.createFiles(7, 1)).build();
  }

  private void openTable() {
    runRounds(coldEngine.readSnapshot(ReadRequest.getDefaultInstance()));
  }

  private ReadResponse planPartition() {
    ReadRequest.Builder request =
        ReadRequest.newBuilder().setPredicate(TestTable.bindPredicate(Predicates.equal("day", 7)));
    return runRounds(coldEngine.readSnapshot(request.build()));
  }

  private <T> T runRounds(CompletableFuture<T> operation) {
    scheduler.runFor(Duration.ZERO);
    while (!operation.isDone()) {
      assertThat(++roundCount).isLessThan(100);
      scheduler.runFor(ROUND);
    }
    return operation.join();
  }

  private ObjectStore delayRequests(ObjectStore store) {
    return Reflection.newProxy(
        ObjectStore.class,
        (proxy, method, arguments) -> {
          Object result = method.invoke(store, arguments);
          return result instanceof CompletableFuture<?> response
              ? scheduler.completeAfter(ROUND).thenCompose(unused -> response)
              : result;
        });
  }
}
