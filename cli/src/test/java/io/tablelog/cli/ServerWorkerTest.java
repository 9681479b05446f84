package io.tablelog.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Iterables;
import com.google.common.hash.Hashing;
import com.google.common.io.Closer;
import com.google.common.io.Resources;
import io.tablelog.cli.framework.Processes;
import io.tablelog.client.Catalog;
import io.tablelog.client.HistoryEntry;
import io.tablelog.client.Table;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.data.DataEngine;
import io.tablelog.data.input.RowSource;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs {@code tablelog server} with its maintenance worker, both as processes. */
@Tag("slow")
class ServerWorkerTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int TIER_FILE_COUNT = 20;

  @TempDir Path directory;
  private final Closer closer = Closer.create();
  private DataEngine engine;
  private Table table;

  @BeforeEach
  void createTable() {
    Catalog catalog = Catalog.openWarehouse(directory.resolve("warehouse").toString());
    closer.register(catalog::close);
    engine = DataEngine.openEngine();
    closer.register(engine::close);
    table =
        catalog.createTable(
            "t", TableDefinition.parseText("id int, body string, part int", "part"));
  }

  @AfterEach
  void closeResources() throws IOException {
    closer.close();
  }

  /** Only a commit through the server has a principal. */
  @ParameterizedTest
  @CsvSource({"chain.pem, server", "'', ''"})
  void compactsWithTlsAndTokens(String caFile, String expectedPrincipal) throws Exception {
    appendTier(0, "");
    writeCredentials("secret");

    var unused =
        startServer(
            Map.of("TABLELOG_TOKEN", "secret", "TABLELOG_CA_FILE", caFile),
            "--tls-certificate=chain.pem",
            "--tls-key=key.pem",
            "--token-file=tokens.json");
    waitForCompaction(0);

    HistoryEntry compaction =
        Iterables.getLast(table.readHistory(0, table.getSnapshot().getVersion()));
    assertThat(compaction.kind()).isEqualTo(HistoryEntry.Kind.COMPACTION);
    assertThat(compaction.principal()).isEqualTo(expectedPrincipal);
  }

  @Test
  void survivesFileThatExceedsItsHeapAndReportsItsPurgeBacklog() throws Exception {
    engine
        .appendRows(
            table,
            RowSource.ofRows(
                List.of(
                    List.of(-1, "x".repeat(60 << 20), 0), List.of(-2, "", 0), List.of(-3, "", 0))))
        .commitWithoutBatchId();
    engine.deleteRows(table, "id = -2").commitWithoutBatchId();
    DataFile oversized = Iterables.getOnlyElement(listFiles(0));
    assertThat(oversized.getDeletedRowCount()).isOne();
    // A merge takes the smallest files, so the neighbors must be larger than the compressed text.
    byte[] padding = new byte[(int) oversized.getByteCount()];
    new Random(1).nextBytes(padding);
    appendTier(0, HexFormat.of().formatHex(padding));
    appendTier(1, "");

    URI metrics = startServer(Map.of(), "--worker-java-option=-Xmx96m");
    waitForCompaction(0);
    waitForCompaction(1);
    Processes.waitUntil(
        "the worker has reported the failure",
        TIMEOUT,
        () ->
            Resources.readLines(metrics.toURL(), UTF_8)
                .contains("tablelog_maintenance_failures_total{table=\"t\"} 1.0"));

    assertThat(listFiles(0)).contains(oversized);
    assertThat(table.getSnapshot().getRowCount()).isEqualTo(2 * TIER_FILE_COUNT + 2);
    assertThat(Resources.readLines(metrics.toURL(), UTF_8))
        .contains(
            "tablelog_maintenance_worker_starts 1.0",
            "tablelog_maintenance_failures_total{table=\"t\"} 1.0",
            "tablelog_purge_backlog_bytes{table=\"t\"} " + (double) oversized.getByteCount());
    assertThat(directory.resolve("server.log"))
        .content()
        .contains(oversized.getPhysicalPath(), "-Xmx");
  }

  @Test
  void startsInAnEnvironmentThatSelectsDirectMode() throws Exception {
    var unused = startServer(Map.of("TABLELOG_SERVERS", "none"), "--no-maintenance");

    waitForRegistration();
  }

  @Test
  void removesNoServerIfOneAddressIsUnlisted() throws Exception {
    var unused = startServer(Map.of(), "--no-maintenance");
    waitForRegistration();
    String address = Iterables.getOnlyElement(table.getCatalog().listServers());
    CommandRunner runner =
        new CommandRunner(Map.of("TABLELOG_WAREHOUSE", directory.resolve("warehouse").toString()));

    assertThat(runner.runFailure(2, "servers", "--remove=unlisted.invalid:1," + address))
        .contains("unlisted.invalid:1");
    assertThat(table.getCatalog().listServers()).containsExactly(address);
    assertThat(runner.runJson("servers", "--remove=" + address)).isEmpty();
  }

  private void waitForRegistration() throws Exception {
    Processes.waitUntil(
        "the server is listed", TIMEOUT, () -> table.getCatalog().listServers().size() == 1);
  }

  private void writeCredentials(String token) throws Exception {
    String command =
        "openssl req -x509 -newkey rsa:2048 -nodes -days 1 -subj /CN=127.0.0.1"
            + " -addext subjectAltName=IP:127.0.0.1 -keyout key.pem -out chain.pem";
    Process openssl = new ProcessBuilder(command.split(" ")).directory(directory.toFile()).start();
    assertThat(openssl.waitFor()).isZero();
    Files.writeString(
        directory.resolve("tokens.json"),
        """
        [{"principal": "server", "token_sha256": "%s", "rights": {"*": "write"}}]"""
            .formatted(Hashing.sha256().hashString(token, UTF_8)));
  }

  /** Returns the URI of the server's metrics. */
  private URI startServer(Map<String, String> environment, String... options) throws IOException {
    List<String> arguments =
        new ArrayList<>(List.of("server", "--json", "--port=0", "--http-port=0", "--no-warm-up"));
    arguments.add("--warehouse=" + directory.resolve("warehouse"));
    arguments.addAll(List.of(options));
    Process server =
        Processes.createBuilder(
                Processes.buildJavaCommand(List.of("-Xmx256m"), Processes.MAIN_CLASS, arguments),
                environment)
            .directory(directory.toFile())
            .redirectError(directory.resolve("server.log").toFile())
            .start();
    closer.register(() -> server.onExit().join());
    closer.register(server::destroy);
    String endpoint =
        new ObjectMapper().readTree(server.getInputStream()).get("http_endpoint").asText();
    return URI.create(endpoint + "/metrics");
  }

  private void appendTier(int partition, String text) {
    for (int id = 0; id < TIER_FILE_COUNT; id++) {
      engine
          .appendRows(table, RowSource.ofRows(List.of(List.of(id, text, partition))))
          .commitWithoutBatchId();
    }
  }

  private void waitForCompaction(int partition) throws Exception {
    Processes.waitUntil(
        "partition " + partition + " is compacted",
        TIMEOUT,
        () -> listFiles(partition).size() < TIER_FILE_COUNT);
  }

  private List<DataFile> listFiles(int partition) {
    return table.getSnapshot().scanFiles(Predicates.equal("part", partition));
  }
}
