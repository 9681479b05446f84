package io.tablelog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.core.log.LogFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogLossCommandTest {
  @TempDir private Path directory;
  private CommandRunner runner;

  @BeforeEach
  void createTable() {
    runner = createRunner("warehouse");
    runner.runText("create", "t", "--schema=id bigint");
  }

  @Test
  void refusesATruncatedLogUntilACheckpointAcceptsTheLoss() throws IOException {
    runner.runText("checkpoint", "t");
    for (int sequence = 2; sequence < 10; sequence++) {
      Files.deleteIfExists(directory.resolve("warehouse/t").resolve(LogFile.getKey(sequence)));
    }

    assertThat(runner.runFailure(1, "describe", "t")).contains("tablelog checkpoint");
    assertThat(runner.runFailure(1, "verify", "t")).contains("tablelog checkpoint");
    runner.runText("checkpoint", "t");

    assertThat(runner.runText("verify", "t")).contains(" 0 problems");
  }

  @Test
  void writesNoHintIntoAReplica() throws IOException {
    runner.runText("checkpoint", "t");
    runner.runText("backup", "t", directory.resolve("standby").toString());
    CommandRunner standby = createRunner("standby");
    Path hint = directory.resolve("standby/t/log_hint");
    String guardHint = Files.readString(hint);
    assertThat(standby.runFailure(1, "checkpoint", "t")).contains("tablelog promote");
    assertThat(hint).hasContent(guardHint);
    Files.delete(hint);

    assertThat(standby.runFailure(1, "repair", "t")).contains("tablelog promote");

    assertThat(hint).doesNotExist();
    runner.runText("backup", "t", directory.resolve("standby").toString());
    assertThat(hint).hasContent(guardHint);
  }

  private CommandRunner createRunner(String warehouse) {
    return new CommandRunner(Map.of("TABLELOG_WAREHOUSE", directory.resolve(warehouse).toString()));
  }
}
