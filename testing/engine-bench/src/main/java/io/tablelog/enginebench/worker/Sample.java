package io.tablelog.enginebench.worker;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.io.Serializable;
import org.jspecify.annotations.Nullable;

/**
 * One call that was due.
 *
 * @param group the figure that it counts toward
 * @param dueOffsetMs when the call was due, from the start of the run
 * @param latencyMs infinite for a call that failed, did not finish or never started
 * @param error the message of a failure
 */
public record Sample(
    String group,
    String jobName,
    long batchNumber,
    long dueOffsetMs,
    double latencyMs,
    @Nullable String error)
    implements Serializable {
  @JsonIgnore
  public boolean isSuccessful() {
    return Double.isFinite(latencyMs);
  }
}
