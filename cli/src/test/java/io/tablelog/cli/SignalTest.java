package io.tablelog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.cli.framework.Processes;
import io.tablelog.client.Catalog;
import io.tablelog.client.Table;
import io.tablelog.core.schema.TableDefinition;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Sends SIGTERM to a command that runs as a process. */
class SignalTest {
  @Test
  void releasesThePinOfAStatement(@TempDir Path directory) throws Exception {
    String warehouse = directory.resolve("warehouse").toString();
    try (Catalog creator = Catalog.openWarehouse(warehouse)) {
      var unused = creator.createTable("t", TableDefinition.parseText("id bigint"));
    }
    List<String> arguments =
        List.of(
            "delete",
            "t",
            "--where=id = (SELECT max(hash(range)) % 2 FROM range(1000000000000000))",
            "--no-batch-id",
            "--warehouse=" + warehouse);
    Process process =
        Processes.createBuilder(
                Processes.buildJavaCommand(List.of("-Xmx256m"), Processes.MAIN_CLASS, arguments),
                Map.of())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("output").toFile())
            .start();
    try (Catalog catalog = Catalog.openWarehouse(warehouse)) {
      Table table = catalog.loadTable("t");
      Processes.waitUntil(
          "the statement has a lease",
          Duration.ofMinutes(2),
          () -> !process.isAlive() || !table.getLeases().isEmpty());

      process.destroy();

      assertThat(process.waitFor())
          .as(Files.readString(directory.resolve("output")))
          .isEqualTo(143);
      assertThat(table.getLeases()).isEmpty();
    } finally {
      process.destroyForcibly();
    }
  }
}
