package io.tablelog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  @ParameterizedTest
  @ValueSource(strings = {"--where=id > 0", "--sort-by=id"})
  @Timeout(120)
  void exitsWith1IfItsColumnIsDroppedAfterACommit(String option, @TempDir Path directory)
      throws Exception {
    CommandRunner runner =
        new CommandRunner(Map.of("TABLELOG_WAREHOUSE", directory.resolve("warehouse").toString()));
    String rows = Files.writeString(directory.resolve("rows.csv"), "id,tag\n1,a\n").toString();
    runner.runText("create", "t", "--schema=id int, tag string");
    runner.runText("append", "t", rows, "--no-batch-id");
    StringWriter errorOutput =
        new StringWriter() {
          private boolean isColumnDropped;

          @Override
          public synchronized void flush() {
            if (!isColumnDropped && toString().contains("Committed version")) {
              isColumnDropped = true;
              runner.runText("alter", "t", "--drop-column=id");
            }
          }
        };
    String[] arguments = {"compact", "t", "--all", "--continuous", "--interval=10ms", option};

    int exitCode =
        Main.runCommandLine(
            List.of(arguments), runner.environment(), new StringWriter(), errorOutput);

    assertThat(errorOutput.toString()).contains("Committed version", "column");
    assertThat(exitCode).isEqualTo(1);
    runner.runFailure(2, arguments);
  }

  private static long countWarnings(StringWriter errorOutput) {
    return errorOutput
        .toString()
        .lines()
        .filter(line -> line.contains("waiting for table t"))
        .count();
  }
}
