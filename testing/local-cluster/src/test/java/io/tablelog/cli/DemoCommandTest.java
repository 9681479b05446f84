package io.tablelog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class DemoCommandTest {
  private final CommandRunner runner = new CommandRunner(Map.of());
  @TempDir Path directory;

  @Test
  void passesEveryCheckAndStopsItsProcesses() {
    CommandRunner.Result result = runner.runCommand("demo", "--directory=" + directory, "--json");
    assertThat(result.exitCode()).as(result.toString()).isZero();
    JsonNode checks = CommandRunner.parseJson(result.output()).get("checks");
    assertThat(checks.findValuesAsText("passed")).hasSize(5).containsOnly("true");
    assertThat(result.errorOutput())
        .contains("Killed stream-1", "duplicate=true", "the committing server");
    assertThat(
            ProcessHandle.current()
                .descendants()
                .filter(process -> process.info().command().isPresent()))
        .isEmpty();
  }

  @Test
  void refusesDirectoryWithContent() throws IOException {
    Path file = Files.writeString(directory.resolve("notes.txt"), "keep");
    runner.runFailure(2, "demo", "--directory=" + directory);
    assertThat(file).hasContent("keep");
  }
}
