package io.tablelog.cli.rows;

import io.tablelog.jobs.rewrite.RedoPolicy;
import java.time.Duration;
import picocli.CommandLine.Option;

/** The options of a job that may have to redo work after concurrent commits. */
final class RedoOptions {
  @Option(
      names = "--reserve",
      order = 70,
      paramLabel = "DURATION",
      description =
          "The longest delay that the job's last round may impose on conflicting writers (default: 10s). With 0s it never delays them.")
  private Duration reservation = RedoPolicy.DEFAULT.reservation();

  @Option(
      names = "--max-rounds",
      order = 71,
      paramLabel = "N",
      description = "Fail after this many conflicts (default: ${DEFAULT-VALUE}).")
  private int maxRoundCount = RedoPolicy.DEFAULT.maxRoundCount();

  RedoPolicy getPolicy() {
    return new RedoPolicy(reservation, maxRoundCount);
  }
}
