package io.tablelog.enginebench.worker;

import static java.util.Objects.requireNonNullElse;

import io.tablelog.client.Table;
import io.tablelog.data.DataEngine;
import io.tablelog.enginebench.worker.Sample.FeedPosition;
import io.tablelog.enginebench.workload.DayTotals;
import io.tablelog.enginebench.workload.Deployment;
import io.tablelog.jobs.feed.ChangedRow;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/**
 * Reads every changed row of the table, with preimages. A poll is due each second, and ends when
 * the consumer has read all that was committed by then. Its latency is therefore the feed's lag.
 */
final class FeedConsumer {
  private static final String GROUP = "feed";
  private static final Duration INTERVAL = Duration.ofSeconds(1);

  private final DataEngine engine = DataEngine.openEngine();
  private final Table table;
  private final String name;
  private FeedPosition position;

  /** When the consumer asked for the version of {@link #position}, from the start of the run. */
  private Duration positionOffset = INTERVAL.negated();

  FeedConsumer(Deployment deployment, int index) {
    table = JavaWriters.openCatalog(deployment).loadTable(Deployment.TABLE);
    name = GROUP + "_" + index;
    position = new FeedPosition(table.getSnapshot().getVersion(), DayTotals.EMPTY);
  }

  List<Consumer<Recorder>> prepareTasks() {
    return List.of(this::runPolls);
  }

  private void runPolls(Recorder recorder) {
    long pollCount = recorder.getDuration().dividedBy(INTERVAL);
    for (long number = 0; number < pollCount; number++) {
      recorder.declareCall(GROUP, name, number, INTERVAL.multipliedBy(number));
    }
    Recorder.Call poll =
        new Recorder.Call() {
          @Override
          public void runCall(long number) {
            if (positionOffset.compareTo(INTERVAL.multipliedBy(number)) < 0) {
              readChanges(recorder.getElapsedTime());
            }
          }

          @Override
          public Sample.Details getDetails() {
            return Sample.Details.ofFeedPosition(position);
          }
        };
    for (long number = 0; number < pollCount; number++) {
      recorder.timeCall(GROUP, name, number, INTERVAL.multipliedBy(number), poll);
    }
  }

  private void readChanges(Duration offset) {
    long version = table.getSnapshot().getVersion();
    DayTotals change = position.change();
    for (ChangedRow row : engine.readChangedRows(table, position.version(), version)) {
      int sign =
          switch (row.type()) {
            case INSERT, UPDATE_POSTIMAGE -> 1;
            case DELETE, UPDATE_PREIMAGE -> -1;
          };
      change =
          change.addTotals(
              new DayTotals(sign, sign * getLong(row, "revision"), sign * getLong(row, "seed")));
    }
    position = new FeedPosition(version, change);
    positionOffset = offset;
  }

  private static long getLong(ChangedRow row, String column) {
    return (Long) requireNonNullElse(row.values().get(column), 0L);
  }
}
