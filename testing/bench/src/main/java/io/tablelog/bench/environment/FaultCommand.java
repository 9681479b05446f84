package io.tablelog.bench.environment;

import io.tablelog.bench.workload.Fault;
import io.tablelog.bench.workload.Seconds;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The user's program that applies faults to nodes which the benchmark did not start. */
record FaultCommand(String program) {
  private static final Logger LOGGER = LoggerFactory.getLogger(FaultCommand.class);

  /** Returns when the fault has ended. An interruption ends it early. */
  void applyFault(Fault fault) throws IOException, InterruptedException {
    long endNanos = System.nanoTime() + Seconds.toNanos(fault.durationS());
    runProgram("begin", fault);
    if (fault.action() != Fault.Action.KILL) {
      try {
        TimeUnit.NANOSECONDS.sleep(endNanos - System.nanoTime());
      } finally {
        runProgram("end", fault);
      }
    }
  }

  private void runProgram(String phase, Fault fault) throws IOException, InterruptedException {
    List<String> command =
        List.of(
            program,
            phase,
            fault.target().name().toLowerCase(Locale.ROOT),
            fault.action().name().toLowerCase(Locale.ROOT),
            fault.count().toString());
    LOGGER.info("Fault at {} s: {}", fault.startS(), command);
    // Standard output carries the report.
    int exitCode =
        new ProcessBuilder(command)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start()
            .waitFor();
    if (exitCode != 0) {
      throw new IOException(
          "The fault command %s exited with code %d".formatted(command, exitCode));
    }
  }
}
