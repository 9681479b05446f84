package io.tablelog.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.cli.cluster.Processes;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ManualExampleTest {
  private static final Pattern SHELL_BLOCK = Pattern.compile("```sh\n(.*?)```", Pattern.DOTALL);

  @Test
  void runsShellExamplesOfCommandLineManual(@TempDir Path directory) throws Exception {
    String examples =
        SHELL_BLOCK
            .matcher(Files.readString(Path.of("../docs/cli.md")))
            .results()
            .map(match -> match.group(1))
            .collect(Collectors.joining());
    String script =
        "java_command=(\"$@\"); tablelog() { \"${java_command[@]}\" \"$@\"; }\n" + examples;
    List<String> command = new ArrayList<>(List.of("bash", "-ec", script, "bash"));
    command.addAll(
        Processes.buildJavaCommand(
            List.of("-XX:TieredStopAtLevel=1"), Main.class.getName(), List.of()));

    Process process =
        Processes.createBuilder(command, Map.of())
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);

    assertThat(process.waitFor()).as(output).isZero();
    assertThat(output)
        .contains("Already committed as version 2", "sale", "Committed version 4", "0 problems");
  }
}
