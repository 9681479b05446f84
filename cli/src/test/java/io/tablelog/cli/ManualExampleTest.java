package io.tablelog.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.cli.cluster.Processes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ManualExampleTest {
  private static final Pattern SHELL_BLOCK = Pattern.compile("```sh\n(.*?)```", Pattern.DOTALL);

  @Test
  void runsShellExamplesOfCommandLineManual(@TempDir Path directory) throws Exception {
    assertThat(runScript(String.join("", readShellBlocks("../docs/cli.md")), directory))
        .contains("Already committed as version 2", "sale", "Committed version 4", "0 problems");
  }

  @Test
  void runsTableExampleOfReadme(@TempDir Path directory) throws Exception {
    String example =
        readShellBlocks("../README.md")
            .get(1)
            .replace("./tablelog", "tablelog")
            .replace("/tmp/", directory + "/");

    assertThat(runScript(example, directory))
        .contains("Already committed as version 2")
        .containsPattern("(?m)^\\W*2\\W*$");
  }

  private static List<String> readShellBlocks(String path) throws IOException {
    return SHELL_BLOCK
        .matcher(Files.readString(Path.of(path)))
        .results()
        .map(match -> match.group(1))
        .toList();
  }

  private static String runScript(String examples, Path directory) throws Exception {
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
    return output;
  }
}
