package io.tablelog.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpServer;
import io.tablelog.client.BatchId;
import io.tablelog.client.Catalog;
import io.tablelog.client.CommitConflictException;
import io.tablelog.client.Committed;
import io.tablelog.client.Table;
import io.tablelog.client.Transaction;
import io.tablelog.core.expression.Predicates;
import io.tablelog.storage.StorageException;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The tests that render the page use the Chromium on PATH, and are skipped without one. */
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
    TableServer server = startServer(configureServer());
    Table table =
        closeLater(configureClient(server.getAddress()).setOwner("<b>owner</b>").build())
            .createTable(TABLE, DEFINITION);
    provokeConflict(table, "<i>merge</i>", 1);
    assertThat(renderPage(server.getHttpUri(), /* virtualMillis= */ 1000))
        .contains(
            ">tags</td>",
            ">conflict</td>",
            ">Highest batch</th>",
            "&lt;b&gt;owner&lt;/b&gt;",
            "&lt;i&gt;merge&lt;/i&gt;",
            "Members: " + server.getAddress())
        .doesNotContain("<b>", "<i>", "out of date");
  }

  @Test
  void showsTheCurrentNameOfARenamedTable() throws Exception {
    TableServer server = startServer(configureServer());
    Catalog catalog = openClient(server);
    catalog.createTable(TABLE, DEFINITION);
    catalog.renameTable(TABLE, "former");
    catalog.createTable(TABLE, DEFINITION);

    assertThat(renderPage(server.getHttpUri(), /* virtualMillis= */ 1000))
        .contains(">former (tags/)</td>", ">tags (default.tags.")
        .doesNotContain(">tags</td>");
  }

  @Test
  void selectsAnotherTableAfterADrop() throws Exception {
    TableServer server = startServer(configureServer());
    Catalog catalog = openClient(server);
    appendBatch(catalog.createTable("dropped", DEFINITION), "former-writer", 1);
    appendBatch(catalog.createTable("kept", DEFINITION), "current-writer", 1);
    AtomicInteger refreshCount = new AtomicInteger();
    URI proxy =
        startProxy(
            server,
            path -> {
              if (path.equals("/status.json") && refreshCount.incrementAndGet() == 2) {
                catalog.dropTable("dropped");
              }
            });

    assertThat(renderPage(proxy, /* virtualMillis= */ 3000))
        .contains(">current-writer</td>")
        .doesNotContain(">dropped</option>", ">former-writer</td>");
  }

  @Test
  void listsACommitThatStorageDeniesForOneTable() throws Exception {
    AtomicBoolean isDenied = new AtomicBoolean();
    TableServer server =
        startServer(
            configureServer()
                .setObjectStore(
                    injectFailure(
                        (method, key) ->
                            isDenied.get()
                                && method.equals("createIfAbsent")
                                && key.startsWith(TABLE + "/log/"),
                        new StorageException("AccessDenied", false))));
    Table table = openClient(server).createTable(TABLE, DEFINITION);
    appendBatch(table, "stream", 1);
    isDenied.set(true);

    CompletableFuture<Committed> append =
        CompletableFuture.supplyAsync(() -> appendBatch(table, "stream", 2));

    waitUntil(() -> fetchPath(server, "/status.json").body().contains("storage_failure"));
    isDenied.set(false);
    assertThat(append.join().duplicate()).isFalse();
  }

  @Test
  void marksItselfWhileItIsNotReady() throws Exception {
    TableServer server =
        startServer(
            configureServer()
                .setObjectStore(
                    injectFailure(
                        (method, key) -> key.equals("readiness.probe"),
                        new StorageException("InvalidAccessKeyId", false))));
    waitUntil(() -> fetchPath(server, "/readyz").statusCode() == 503);

    assertThat(fetchStatus(server).at("/members/0/ready").asText()).isEqualTo("false");
  }

  /** Forwards each request to {@code server}, after it has passed the path to {@code listener}. */
  private URI startProxy(TableServer server, Consumer<String> listener) throws IOException {
    HttpServer proxy =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    proxy.createContext(
        "/",
        exchange -> {
          try (exchange) {
            listener.accept(exchange.getRequestURI().getPath());
            var response = fetchPath(server, exchange.getRequestURI().toString());
            exchange
                .getResponseHeaders()
                .put("Content-Type", response.headers().allValues("Content-Type"));
            exchange.sendResponseHeaders(response.statusCode(), 0);
            exchange.getResponseBody().write(response.body().getBytes(UTF_8));
          }
        });
    proxy.start();
    closeLater(() -> proxy.stop(0));
    return URI.create("http://127.0.0.1:" + proxy.getAddress().getPort() + "/");
  }

  private static void provokeConflict(Table table, String writerId, long batchNumber) {
    try (Transaction merge = table.beginTransaction()) {
      merge.recordRead(Predicates.equal("tag", "a"));
      appendBatch(table, "stream", batchNumber);
      assertThatThrownBy(() -> merge.commitBatch(BatchId.of(writerId, batchNumber)))
          .isInstanceOf(CommitConflictException.class);
    }
  }

  private String renderPage(URI uri, int virtualMillis) throws Exception {
    Optional<Path> browser =
        Stream.of(System.getenv("PATH").split(File.pathSeparator))
            .flatMap(
                entry -> Stream.of("chromium", "google-chrome").map(name -> Path.of(entry, name)))
            .filter(Files::isExecutable)
            .findFirst();
    assumeTrue(browser.isPresent(), "Chromium is not on PATH");
    List<String> command =
        new ArrayList<>(
            List.of(
                browser.get().toString(),
                "--headless",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
                "--user-data-dir=" + directory.resolve("profile"),
                "--virtual-time-budget=" + virtualMillis,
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
