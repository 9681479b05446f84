package io.tablelog.core.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.message.ReadResponse;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.runtime.SystemScheduler;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ReplaySharingTest {
  private static final int OBJECT_COUNT = 100;

  @Test
  void appliesEachLogObjectOnceForAllTimeTravelReadsOfAColdEngine() {
    TestTable table = new TestTable();
    for (int batchNumber = 0; batchNumber < OBJECT_COUNT; batchNumber++) {
      table.commitRequest(table.createAppend("writer", batchNumber, table.createFiles(1, 1)));
    }
    table.engine.awaitCheckpoint().join();
    AtomicLong replayStepCount = new AtomicLong();
    Scheduler system = SystemScheduler.getInstance();
    Executor countingExecutor =
        step -> {
          replayStepCount.incrementAndGet();
          system.execute(step);
        };
    Scheduler scheduler =
        Reflection.newProxy(
            Scheduler.class,
            (proxy, method, arguments) ->
                method.getName().equals("getScanExecutor")
                    ? countingExecutor
                    : method.invoke(system, arguments));
    TableEngine cold =
        new EnginePool(table.store, scheduler, EngineSettings.createDefault())
            .getEngine(TestTable.NAME);

    List<CompletableFuture<ReadResponse>> reads =
        LongStream.rangeClosed(1, OBJECT_COUNT)
            .mapToObj(
                version -> cold.readSnapshot(ReadRequest.newBuilder().setVersion(version).build()))
            .toList();

    assertThat(Futures.collectResults(reads).join())
        .allMatch(read -> read.getFileCount() == read.getVersion() - 1);
    assertThat(replayStepCount.get()).isBetween(OBJECT_COUNT - 1L, 2L * OBJECT_COUNT);
  }
}
