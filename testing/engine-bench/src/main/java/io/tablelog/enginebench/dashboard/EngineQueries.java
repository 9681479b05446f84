package io.tablelog.enginebench.dashboard;

import io.tablelog.enginebench.worker.Assignment;
import io.tablelog.enginebench.worker.Recorder;
import io.tablelog.enginebench.worker.Sample;
import io.tablelog.enginebench.workload.DayTotals;
import io.tablelog.enginebench.workload.Deployment;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;

/**
 * Whole queries of the hot day in one engine. They run one at a time, so that each storage request
 * belongs to one query.
 *
 * @param restTime if not zero, further queries start this long after the end of the run
 */
public record EngineQueries(
    Deployment deployment,
    QueryEngine engine,
    Duration interval,
    Duration restTime,
    int threadCount)
    implements Assignment {
  private static final int WARM_UP_QUERY_COUNT = 5;
  private static final int REST_QUERY_COUNT = 5;

  @Override
  public List<Consumer<Recorder>> prepareTasks() throws Exception {
    CountingProxy proxy = new CountingProxy(URI.create(deployment.getVariable("AWS_ENDPOINT_URL")));
    Callable<DayTotals> query =
        engine.startEngine(deployment.withStorageEndpoint(proxy.getEndpoint()), threadCount);
    for (int number = 0; number < WARM_UP_QUERY_COUNT; number++) {
      proxy.finishQuery(query.call());
    }
    return List.of(
        recorder -> {
          runQueries(query, proxy, recorder);
          if (!restTime.isZero()) {
            runQueriesAtRest(query, proxy, recorder);
          }
        });
  }

  private void runQueries(Callable<DayTotals> query, CountingProxy proxy, Recorder recorder) {
    String group = Sample.QUERY_GROUP_PREFIX + engine.getLabel();
    long queryCount = Math.max(1, recorder.getDuration().dividedBy(interval));
    for (long number = 0; number < queryCount; number++) {
      recorder.declareCall(group, group, number, interval.multipliedBy(number));
    }
    for (long number = 0; number < queryCount; number++) {
      Duration dueOffset = interval.multipliedBy(number);
      recorder.timeQuery(group, group, number, dueOffset, () -> proxy.finishQuery(query.call()));
    }
  }

  private void runQueriesAtRest(Callable<DayTotals> query, CountingProxy proxy, Recorder recorder) {
    String group = Sample.REST_GROUP_PREFIX + engine.getLabel();
    Duration firstOffset = recorder.getDuration().plus(restTime);
    for (long number = 0; number < REST_QUERY_COUNT; number++) {
      recorder.declareCall(group, group, number, firstOffset);
    }
    recorder.waitUntil(firstOffset);
    for (long number = 0; number < REST_QUERY_COUNT; number++) {
      Duration dueOffset = recorder.getElapsedTime();
      recorder.timeQuery(group, group, number, dueOffset, () -> proxy.finishQuery(query.call()));
    }
  }
}
