package io.tablelog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.StringWriter;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class ContinuousCompactionTest {
  @Test
  @Timeout(120)
  void waitsForTableThatIsUnavailableAtStart() throws Exception {
    StringWriter errorOutput = new StringWriter();
    try (UnavailableStorage storage = new UnavailableStorage()) {
      List<String> arguments =
          List.of("compact", "t", "--continuous", "--interval=10ms", "--timeout=100ms");
      Thread command =
          new Thread(
              () ->
                  Main.runCommandLine(
                      arguments, storage.getEnvironment(), new StringWriter(), errorOutput));
      command.start();
      while (command.isAlive() && countWarnings(errorOutput) < 2) {
        Thread.sleep(10);
      }
      command.interrupt();
      command.join();
    }
    assertThat(countWarnings(errorOutput)).as(errorOutput::toString).isGreaterThanOrEqualTo(2);
  }

  private static long countWarnings(StringWriter errorOutput) {
    return errorOutput
        .toString()
        .lines()
        .filter(line -> line.contains("waiting for table t"))
        .count();
  }
}
