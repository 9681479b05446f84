package io.tablelog.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.bench.history.CommitAttempt;
import io.tablelog.bench.load.CallSample;
import io.tablelog.bench.workload.Seconds;
import io.tablelog.bench.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LatencyReportTest {
  @Test
  void countsUnfinishedCallAsInfiniteLatency() {
    LongStream latencies =
        LongStream.concat(
            LongStream.rangeClosed(1, 99).map(ms -> ms * 1_000_000),
            LongStream.of(CommitAttempt.NEVER));

    assertThat(Summary.summarizeLatencies(latencies, 10))
        .isEqualTo(new Summary(100, 1, 9.9, 50.0, 99.0, null));
  }

  @Test
  void excludesWarmUpAndNodeFaultsFromSteadyState() throws IOException {
    // The warm-up ends at 3 s, and the server fault's window lasts from 17 s to 29 s.
    Workload workload =
        Workload.parseJson(Files.readString(Path.of("..", "workloads", "smoke.json")));
    List<CallSample> calls =
        List.of(
            createAppend(1, 2),
            createAppend(7, 7.1),
            createAppend(16.9, 18),
            createAppend(20, 23),
            createAppend(29.5, 29.7));

    Map<String, Object> fields = new LatencyReport(workload, calls).createFields();

    assertThat(fields.get("append")).isEqualTo(new Summary(2, 0, 0.13, 100.0, 200.0, 200.0));
    Map<?, ?> serverFault = (Map<?, ?>) ((List<?>) fields.get("faults")).get(2);
    assertThat(serverFault.get("append"))
        .isEqualTo(new Summary(2, 0, 0.17, 1100.0, 3000.0, 3000.0));
  }

  private static CallSample createAppend(double dueS, double finishedS) {
    CallSample call = new CallSample(0, CallSample.Kind.APPEND, Seconds.toNanos(dueS));
    call.finishedNanos = Seconds.toNanos(finishedS);
    return call;
  }
}
