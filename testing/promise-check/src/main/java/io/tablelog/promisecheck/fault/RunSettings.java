package io.tablelog.promisecheck.fault;

import com.google.common.base.Preconditions;
import io.tablelog.promisecheck.workload.Scenario;
import java.time.Duration;

/**
 * The size of a run.
 *
 * @param seed fixes the order of the faults and the clients' random choices, but not the timing
 * @param duration how long faults are injected, unless the first of each kind takes longer
 * @param thinkMillis the mean time between two appends of a client thread
 * @param profile the simulator's latency profile
 * @param erasure whether maintenance workers and purges run, so that the log is redacted
 */
public record RunSettings(
    long seed,
    Duration duration,
    int clientCount,
    long thinkMillis,
    String profile,
    boolean erasure,
    Scenario scenario) {
  public RunSettings {
    Preconditions.checkArgument(
        !erasure || scenario != Scenario.SEQUENCED_UPSERTS,
        "--erasure cannot be used with scenario=%s, whose model does not expire delete markers",
        scenario);
  }
}
