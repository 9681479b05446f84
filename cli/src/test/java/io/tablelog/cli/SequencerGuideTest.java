package io.tablelog.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Splitter;
import com.google.common.io.Closer;
import io.tablelog.cli.framework.Processes;
import io.tablelog.client.BatchId;
import io.tablelog.client.Catalog;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.sequencer.ChangeBatch;
import io.tablelog.sequencer.KeyedTable;
import io.tablelog.server.sequencing.SequencerServer;
import io.tablelog.testing.Examples;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the guide's commands for a separate sequencer, on free ports of the loopback interface. */
@Tag("slow")
class SequencerGuideTest {
  @TempDir Path directory;

  @Test
  void commitsThroughASeparateSequencerOverTls() throws Exception {
    List<String> commands =
        Examples.readBlocks("docs/reference/sequencer.md", "text").get(0).lines().toList();
    assertThat(commands.get(0)).startsWith("export " + SequencerServer.TOKEN_VARIABLE + "=");
    Path warehouse = Files.createDirectory(directory.resolve("warehouse"));
    createCertificate();

    try (Closer closer = Closer.create()) {
      String sequencerAddress = startNode(closer, commands.get(1).replace("0.0.0.0", "127.0.0.1"));
      String serverAddress =
          startNode(
              closer,
              commands
                  .get(2)
                  .replaceFirst("\\S+:\\d+", sequencerAddress)
                  .replace(
                      "...",
                      "--tls-certificate chain.pem --tls-key key.pem --http-port 0 --no-warm-up --no-maintenance"));
      Catalog catalog =
          Catalog.builder()
              .setWarehouse(warehouse.toString())
              .setServers(List.of(serverAddress))
              .setTrustedCertificates(directory.resolve("chain.pem"))
              .setRequestTimeout(Duration.ofMinutes(2))
              .build();
      closer.register(catalog::close);
      TableDefinition definition =
          TableDefinition.parseText("id bigint, tag string").withPrimaryKey(List.of("id"), null);
      KeyedTable table = KeyedTable.of(catalog.createTable("tags", definition));
      Map<String, Object> row = Map.of("id", 1L, "tag", "sport");

      table.commitBatch(
          ChangeBatch.builder(definition).addUpsert(row).build(), BatchId.of("tagger", 0));

      assertThat(table.lookUpRows(Map.of("id", 1))).isEqualTo(List.of(row));
    }
  }

  private void createCertificate() throws IOException, InterruptedException {
    String command =
        "openssl req -x509 -newkey rsa:2048 -nodes -days 1 -subj /CN=127.0.0.1"
            + " -addext subjectAltName=IP:127.0.0.1 -keyout key.pem -out chain.pem";
    Process openssl = new ProcessBuilder(command.split(" ")).directory(directory.toFile()).start();
    assertThat(openssl.waitFor()).isZero();
  }

  /** Returns the address on which the process listens. */
  private String startNode(Closer closer, String command) throws IOException {
    List<String> arguments =
        Splitter.on(' ').splitToList(command.replaceFirst("^tablelog ", "") + " --port 0 --json");
    Process process =
        Processes.createBuilder(
                Processes.buildJavaCommand(
                    List.of("-Xmx256m", "-XX:TieredStopAtLevel=1"),
                    Processes.MAIN_CLASS,
                    arguments),
                Map.of(
                    SequencerServer.TOKEN_VARIABLE,
                    "secret",
                    "TABLELOG_CA_FILE",
                    "chain.pem",
                    "TABLELOG_WAREHOUSE",
                    directory.resolve("warehouse").toString()))
            .directory(directory.toFile())
            .redirectError(directory.resolve(arguments.get(0) + ".log").toFile())
            .start();
    closer.register(() -> process.destroyForcibly().onExit().join());
    return new ObjectMapper()
        .disable(JsonParser.Feature.AUTO_CLOSE_SOURCE)
        .readTree(process.inputReader(UTF_8))
        .required("address")
        .asText();
  }
}
