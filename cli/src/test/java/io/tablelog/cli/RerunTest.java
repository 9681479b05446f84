package io.tablelog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RerunTest {
  private CommandRunner runner;
  private String[] append;

  @BeforeEach
  void appendBatch(@TempDir Path directory) throws IOException {
    runner =
        new CommandRunner(Map.of("TABLELOG_WAREHOUSE", directory.resolve("warehouse").toString()));
    Path rows = Files.writeString(directory.resolve("rows.csv"), "id\n1\n");
    append = new String[] {"append", "t", rows.toString(), "--writer-id=w", "--batch=1"};
    runner.runText("create", "t", "--schema", "id bigint");
    runner.runText(append);
  }

  @Test
  void refusesBatchIdOfAnotherCommand() {
    assertThat(runner.runFailure(3, "delete", "t", "--where=id = 1", "--writer-id=w", "--batch=1"))
        .contains("version 2 by operation=append");
    assertThat(runner.runFailure(3, "restore", "t", "--version=1", "--writer-id=w", "--batch=1"))
        .contains("version 2 by operation=append");
  }

  @Test
  void warnsOfDuplicateThatRestoreUndid() {
    assertThat(runner.runCommand(append).errorOutput()).doesNotContain("warning");
    runner.runText("restore", "t", "--version=1");
    CommandRunner.Result rerun = runner.runCommand(append);
    assertThat(rerun.output()).contains("Already committed as version 2");
    assertThat(rerun.errorOutput()).contains("a restore undid this batch");
  }

  @Test
  void answersRerunOfRestoreByTimestampWithoutResolvingIt() {
    String[] restore = {
      "restore", "t", "--timestamp=2999-01-01T00:00:00Z", "--writer-id=r", "--batch=1"
    };
    runner.runText(restore);
    // Like the time of an expired version, this one selects no retained version.
    restore[2] = "--timestamp=2000-01-01T00:00:00Z";

    assertThat(runner.runText(restore)).contains("Already committed as version 3");
  }
}
