package io.tablelog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class UsageTest {
  private final CommandRunner runner = new CommandRunner(Map.of());
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "demo",
        "create",
        "append",
        "merge",
        "delete",
        "overwrite",
        "query",
        "files",
        "tables",
        "describe",
        "history",
        "log show",
        "changes",
        "leases",
        "alter",
        "restore",
        "import",
        "drop",
        "checkpoint",
        "compact",
        "cleanup",
        "purge",
        "verify",
        "repair",
        "doctor",
        "server",
        "storage-node",
        "cluster up",
        "cluster status",
        "cluster start-node",
        "cluster down"
      })
  void printsHelpWithExamples(String command) {
    assertThat(runner.runText()).contains("  " + command.split(" ")[0] + " ");
    assertThat(runner.runText(("help " + command).split(" ")))
        .contains("Usage: tablelog " + command, "Examples:");
  }

  @Test
  void refusesArgumentThatJvmCouldNotDecode() {
    assertThat(runner.runFailure(2, "delete", "t", "--where", "tag <> 'caf\uFFFD\uFFFD'"))
        .contains("LC_ALL=C.UTF-8");
  }

  @Test
  void acceptsGlobalOptionsBeforeAndAfterSubcommand() {
    runner.runText("--warehouse", directory.toString(), "create", "tables", "--schema", "id int");
    assertThat(runner.runText("--json", "tables", "--warehouse=" + directory))
        .isEqualTo("[\n\"tables\"\n]\n");
    assertThat(runner.runText("--warehouse=" + directory, "log", "--json", "show", "tables", "1"))
        .contains("\"create\"");
  }

  @Test
  void prefersOptionToVariable() {
    CommandRunner configuredRunner =
        new CommandRunner(Map.of("TABLELOG_WAREHOUSE", directory.resolve("a").toString()));
    configuredRunner.runText("create", "t", "--schema", "id int");
    assertThat(configuredRunner.runJson("tables")).hasSize(1);
    assertThat(configuredRunner.runJson("tables", "--warehouse", directory.resolve("b").toString()))
        .isEmpty();
  }

  @Test
  void reportsBadUsageWithExitCode2() {
    assertThat(runner.runFailure(2, "histroy")).contains("Did you mean");
    assertThat(runner.runFailure(2, "tables")).contains("TABLELOG_WAREHOUSE");
    assertThat(runner.runFailure(2, "create", "t")).contains("--schema", "tablelog create --help");
    assertThat(runner.runFailure(2, "cleanup", "t", "--retention", "7")).contains("7d");
    assertThat(runner.runFailure(2, "tables", "--warehouse", "gs://bucket")).contains("s3://");
    runner.runFailure(2, "cluster");
    runner.runFailure(2, "--json");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          restor t --version 3 | Did you mean
          help restor | restor
          tables --bad-option --help | --bad-option
          --version tables | after the subcommand
          --timeout 1s tables --timeout 2s | --timeout is given twice
          create u --schema=a\tint --property a=1 --property a=2 | --property a is given twice
          compact t --interval 1m | requires --continuous
          query VALUES(1) --version 1 | reads none
          delete t --where true --writer-id w --batch 1 --source-id= | --source-id is empty
          delete t --where true --no-batch-id --reserve 3m | exceeds the limit of 120 s
          """)
  void refusesArgumentThatWouldBeIgnored(String arguments, String expectedMessage) {
    CommandRunner configuredRunner =
        new CommandRunner(Map.of("TABLELOG_WAREHOUSE", directory.toString()));
    configuredRunner.runText("create", "t", "--schema", "id int");
    assertThat(configuredRunner.runFailure(2, arguments.split(" "))).contains(expectedMessage);
  }

  @Test
  void namesStorageErrorWhenTimeoutExpires() throws IOException {
    try (UnavailableStorage storage = new UnavailableStorage()) {
      CommandRunner outageRunner = new CommandRunner(storage.getEnvironment());
      for (String arguments : new String[] {"tables --timeout 4s", "describe t --timeout 4s"}) {
        assertThat(outageRunner.runCommand(arguments.split(" ")).errorOutput())
            .contains("timeout of 4000 ms", "s3://bucket", "HTTP 503");
      }
    }
  }

  @Test
  void printsErrorAsOneJsonValue() {
    for (String arguments :
        new String[] {"describe missing --json", "describe --bad-option --json"}) {
      CommandRunner.Result result =
          new CommandRunner(Map.of("TABLELOG_WAREHOUSE", directory.toString()))
              .runCommand(arguments.split(" "));
      assertThat(result.exitCode()).isEqualTo(2);
      assertThat(CommandRunner.parseJson(result.output()).get("error").asText())
          .isEqualTo("invalid_input");
    }
  }
}
