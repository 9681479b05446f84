package io.tablelog.core.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.core.format.LeaseHolder;
import io.tablelog.core.format.LogRecord;
import io.tablelog.core.format.OpenLease;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.CommitResponse;
import io.tablelog.core.runtime.ManualScheduler;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Many new writers open their leases at once. The engine runs on the test's thread. */
class LeaseBurstTest {
  private static final int BURST_SIZE = 20_000;

  private final TestTable table = new TestTable();
  private final ManualScheduler scheduler = new ManualScheduler();
  private final TableEngine engine =
      new EnginePool(table.store, scheduler, EngineSettings.createDefault())
          .getEngine(TestTable.NAME);

  /** Compares processor times, which the machine's load does not change. */
  @Test
  void doesNotScanTheOpenLeasesForEachOpening() {
    long firstBurstNanos = measureBurst(1);
    long secondBurstNanos = measureBurst(1 + BURST_SIZE);

    assertThat(secondBurstNanos).isLessThan(4 * firstBurstNanos);
    assertThat(engine.findState().orElseThrow().getLeases()).hasSize(1 + 2 * BURST_SIZE);
  }

  private long measureBurst(long firstRequestId) {
    long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    List<CompletableFuture<CommitResponse>> responses =
        LongStream.range(firstRequestId, firstRequestId + BURST_SIZE)
            .mapToObj(requestId -> engine.submitCommit(createOpening(requestId)))
            .toList();
    scheduler.runFor(Duration.ofSeconds(5));
    long cpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;

    assertThat(responses).allMatch(response -> response.isDone() && response.join().hasAccepted());
    return cpuNanos;
  }

  private static CommitRequest createOpening(long requestId) {
    return TestTable.createRequest(
            LogRecord.newBuilder().setOpenLease(OpenLease.newBuilder().setTimeoutMs(60_000)))
        .setLeaseHolder(LeaseHolder.newBuilder().setRequestId(requestId))
        .build();
  }
}
