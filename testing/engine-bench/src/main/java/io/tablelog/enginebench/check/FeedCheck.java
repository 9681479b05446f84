package io.tablelog.enginebench.check;

import io.tablelog.enginebench.worker.Sample;
import io.tablelog.enginebench.worker.Sample.FeedPosition;
import io.tablelog.enginebench.workload.DayTotals;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Compares what the consumers of the change feed have read with a serial execution. */
public final class FeedCheck {
  private FeedCheck() {}

  /** Returns a message for each poll after which the changes do not add up to its version. */
  public static List<String> findViolations(
      List<Sample> samples, List<Commit> history, SerialExecution execution) {
    List<DayTotals> states = execution.getTableStates();
    Map<Long, DayTotals> statesByVersion = new HashMap<>();
    for (int index = 0; index < history.size(); index++) {
      statesByVersion.put(history.get(index).version(), states.get(index + 1));
    }
    List<String> violations = new ArrayList<>();
    for (Sample sample : samples) {
      FeedPosition position = sample.details().feedPosition();
      if (position != null
          && !states
              .get(0)
              .addTotals(position.change())
              .equals(statesByVersion.get(position.version()))) {
        violations.add(
            "The feed of job=%s differs from the history at %s"
                .formatted(sample.jobName(), position));
      }
    }
    return violations;
  }
}
