package io.tablelog.core.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.FileList;
import io.tablelog.core.format.LogRecord;
import io.tablelog.core.format.OpenLease;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.message.ReadResponse;
import io.tablelog.core.runtime.ManualScheduler;
import io.tablelog.core.runtime.SystemScheduler;
import io.tablelog.storage.ObjectStore;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Counts a new process's sequential storage requests, in virtual time where each takes a round. */
class ColdStartRoundsTest {
  private static final Duration ROUND = Duration.ofMillis(1);
  private static final int CHECKPOINTED_BATCH_COUNT = 40;
  private static final EngineSettings SETTINGS =
      EngineSettings.createDefault().withCheckpointInterval(Long.MAX_VALUE, Long.MAX_VALUE);

  enum PackFault {
    MISSING,
    TRUNCATED,
    CORRUPT,
    STALE,
    OTHER_HISTORY
  }

  private final TestTable table = new TestTable();
  private final TableEngine writer =
      new EnginePool(table.store, SystemScheduler.getInstance(), SETTINGS)
          .getEngine(TestTable.NAME);
  private final ManualScheduler scheduler = new ManualScheduler();
  private final TableEngine coldEngine =
      new EnginePool(delayRequests(table.store), scheduler, SETTINGS).getEngine(TestTable.NAME);
  private long batchCount;
  private int roundCount;
  private int requestCount;

  @ParameterizedTest
  @ValueSource(ints = {0, 20, 200})
  void opensAndPlansInFourRounds(int tailLength) {
    writeHistory(tailLength);

    openTable();
    ReadResponse plan = planPartition();

    assertThat(FileList.fromBytes(plan.getFiles())).hasSize((int) batchCount);
    assertThat(roundCount).isLessThanOrEqualTo(4);
    assertThat(requestCount).isLessThan(50);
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

  @ParameterizedTest
  @EnumSource(PackFault.class)
  void readsRealObjectsInsteadOfInvalidCopies(PackFault fault) {
    writeHistory(100);
    String key = "log_pack_6";
    ObjectStore store = writer.getStore();
    byte[] pack = readObject(store, key);
    switch (fault) {
      case MISSING -> store.deleteObjects(List.of(key)).join();
      case TRUNCATED -> store.putObject(key, Arrays.copyOf(pack, pack.length / 2)).join();
      case CORRUPT -> {
        pack[pack.length / 2] ^= 1;
        store.putObject(key, pack).join();
      }
      case STALE -> store.putObject(key, readObject(store, "log_pack_5")).join();
      case OTHER_HISTORY -> {
        ColdStartRoundsTest other = new ColdStartRoundsTest();
        other.writeHistory(100);
        store.putObject(key, readObject(other.writer.getStore(), key)).join();
      }
    }

    openTable();

    assertThat(FileList.fromBytes(planPartition().getFiles()))
        .containsExactlyElementsOf(TestTable.scanFiles(writer, batchCount + 1));
    assertThat(roundCount).isEqualTo(5);
  }

  private static byte[] readObject(ObjectStore store, String key) {
    return store.getObject(key).join().orElseThrow().bytes().clone();
  }

  private void writeHistory(int tailLength) {
    appendBatches(CHECKPOINTED_BATCH_COUNT);
    assertThat(writer.writeCheckpoint().join()).isTrue();
    appendBatches(tailLength);
  }

  private void appendBatches(int count) {
    for (int index = 0; index < count; index++) {
      assertThat(writer.submitCommit(createNextAppend()).join().hasAccepted()).isTrue();
      // A writer skips a pack while it is still writing the previous one.
      writer.awaitCheckpoint().join();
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
          requestCount += result instanceof CompletableFuture ? 1 : 0;
          return result instanceof CompletableFuture<?> response
              ? scheduler.completeAfter(ROUND).thenCompose(unused -> response)
              : result;
        });
  }
}
