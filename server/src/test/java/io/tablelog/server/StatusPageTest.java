package io.tablelog.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tablelog.client.BatchId;
import io.tablelog.client.CommitConflictException;
import io.tablelog.client.Table;
import io.tablelog.client.Transaction;
import io.tablelog.core.expression.Predicates;
import io.tablelog.storage.StorageException;
import java.io.File;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The test that renders the page uses the Chromium on PATH, and is skipped without one. */
class StatusPageTest extends ServerFixture {
  @TempDir private Path directory;

  @Test
  void reportsTheCurrentLeasesOfATableThatAnotherProcessCommits() throws Exception {
    TableServer server = startServer(configureServer());
    long leaseId =
        openClient(server).createTable(TABLE, DEFINITION).openLease(Duration.ofHours(1)).getId();
    closeLater(configureClient().setDirectFallback(true).build())
        .loadTable(TABLE)
        .releaseLease(leaseId);

    JsonNode table;
    do {
      table = fetchStatus(server).at("/tables/0");
    } while (!table.path("confirmed").asBoolean(true));

    assertThat(table.get("lease_count").asInt()).isZero();
  }

  @Test
  void reportsAStorageOutage() throws Exception {
    AtomicBoolean isUnavailable = new AtomicBoolean();
    TableServer server =
        startServer(
            configureServer()
                .setObjectStore(
                    injectFailure(
                        (method, key) -> isUnavailable.get(),
                        new StorageException("Connection refused", true))));
    openClient(server).createTable(TABLE, DEFINITION);

    isUnavailable.set(true);
    JsonNode status = fetchStatus(server);
    isUnavailable.set(false);

    assertThat(status.path("storage_reachable").asText()).isEqualTo("false");
    assertThat(status.at("/tables/0/confirmed").asText()).isEqualTo("false");
    waitUntil(
        () -> fetchPath(server, "/status.json").body().contains("\"storage_reachable\":true"));
  }

  @Test
  void reportsFailingWritesWhileReadsSucceed() throws Exception {
    AtomicBoolean rejectsWrites = new AtomicBoolean();
    TableServer server =
        startServer(
            configureServer()
                .setObjectStore(
                    injectFailure(
                        (method, key) -> rejectsWrites.get() && method.equals("putObject"),
                        new StorageException("SlowDown", true))));

    rejectsWrites.set(true);
    assertThat(fetchStatus(server).path("storage_writable").asText()).isEqualTo("false");
    rejectsWrites.set(false);
    waitUntil(() -> fetchPath(server, "/status.json").body().contains("\"storage_writable\":true"));
  }

  @Test
  void marksAStoppedMember() throws Exception {
    TableServer first = startServer(configureServer().setRegistersAddress(true));
    TableServer second = startServer(configureServer().setRegistersAddress(true));
    String member = "\"address\":\"" + first.getAddress() + "\",\"ready\":";
    waitUntil(() -> fetchPath(second, "/status.json").body().contains(member + "true"));

    first.close();

    assertThat(fetchPath(second, "/status.json").body()).contains(member + "false");
  }

  @Test
  void listsTheWritersThatCommitThroughOtherProcesses() throws Exception {
    TableServer server = startServer(configureServer());
    Table table =
        closeLater(configureClient().setDirectFallback(true).build())
            .createTable(TABLE, DEFINITION);
    appendBatch(table, "first", Long.MAX_VALUE);
    appendBatch(table, "second", 7);
    long version = appendBatch(table, "second", 8).version();

    JsonNode writers =
        new ObjectMapper().readTree(fetchPath(server, "/writers.json?table=" + TABLE).body());

    assertThat(writers.findValuesAsText("writer_id")).containsExactly("first", "second");
    assertThat(writers.findValuesAsText("batch")).containsExactly("9223372036854775807", "8");
    assertThat(writers.at("/1/version").asLong()).isEqualTo(version);
    assertThat(fetchPath(server, "/writers.json?table=absent").statusCode()).isEqualTo(404);
    assertThat(fetchPath(server, "/writers.json").statusCode()).isEqualTo(400);
  }

  @Test
  void keepsOneJobsRefusalBesideManyOfAnother() throws Exception {
    TableServer server = startServer(configureServer());
    Table table = openClient(server).createTable(TABLE, DEFINITION);
    provokeConflict(table, "quiet", 1);
    for (int batchNumber = 2; batchNumber <= 21; batchNumber++) {
      provokeConflict(table, "noisy", batchNumber);
    }

    JsonNode refusals = fetchStatus(server).get("refusals");

    assertThat(refusals.findValuesAsText("writer_id")).containsExactly("noisy", "quiet");
    assertThat(refusals.findValuesAsText("count")).containsExactly("20", "1");
  }

  @Test
  void showsTablesConflictsAndLeasesAsText() throws Exception {
    Optional<Path> browser =
        Stream.of(System.getenv("PATH").split(File.pathSeparator))
            .flatMap(
                entry -> Stream.of("chromium", "google-chrome").map(name -> Path.of(entry, name)))
            .filter(Files::isExecutable)
            .findFirst();
    assumeTrue(browser.isPresent(), "Chromium is not on PATH");
    TableServer server = startServer(configureServer());
    Table table =
        closeLater(configureClient(server.getAddress()).setOwner("<b>owner</b>").build())
            .createTable(TABLE, DEFINITION);
    provokeConflict(table, "<i>merge</i>", 1);
    assertThat(renderPage(browser.get(), server.getHttpUri()))
        .contains(
            ">tags</td>",
            ">conflict</td>",
            ">Last batch</th>",
            "&lt;b&gt;owner&lt;/b&gt;",
            "&lt;i&gt;merge&lt;/i&gt;",
            "Members: " + server.getAddress())
        .doesNotContain("<b>", "<i>", "out of date");
  }

  private static void provokeConflict(Table table, String writerId, long batchNumber) {
    try (Transaction merge = table.beginTransaction()) {
      merge.recordRead(Predicates.equal("tag", "a"));
      appendBatch(table, "stream", batchNumber);
      assertThatThrownBy(() -> merge.commitBatch(BatchId.of(writerId, batchNumber)))
          .isInstanceOf(CommitConflictException.class);
    }
  }

  private String renderPage(Path browser, URI uri) throws Exception {
    List<String> command =
        new ArrayList<>(
            List.of(
                browser.toString(),
                "--headless",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
                "--user-data-dir=" + directory.resolve("profile"),
                "--virtual-time-budget=1000",
                "--dump-dom",
                uri.toString()));
    if (System.getProperty("user.name").equals("root")) {
      // Chromium does not start as root with its sandbox.
      command.add("--no-sandbox");
    }
    Path page = directory.resolve("page.html");
    Process process =
        new ProcessBuilder(command)
            .redirectOutput(page.toFile())
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    closeLater(process::destroyForcibly);
    assertThat(process.waitFor()).isZero();
    return Files.readString(page);
  }

  private static JsonNode fetchStatus(TableServer server) throws Exception {
    return new ObjectMapper().readTree(fetchPath(server, "/status.json").body());
  }
}
