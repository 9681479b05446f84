package io.tablelog.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.client.BatchId;
import io.tablelog.client.Catalog;
import io.tablelog.client.Snapshot;
import io.tablelog.client.Table;
import io.tablelog.core.engine.EnginePool;
import io.tablelog.core.engine.EngineSettings;
import io.tablelog.core.routing.ServerRanking;
import io.tablelog.core.runtime.SystemScheduler;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Writers and readers run through real sockets while servers fail. */
@Tag("slow")
class FailoverTest extends ServerFixture {
  private static final int WRITER_COUNT = 8;

  private final Map<String, TcpProxy> proxies = new HashMap<>();
  private final Map<String, TableServer> servers = new HashMap<>();
  private final Map<Long, BatchId> acknowledged = new ConcurrentHashMap<>();
  private final AtomicBoolean stopped = new AtomicBoolean();
  private final List<CompletableFuture<Void>> writers = new ArrayList<>();
  private List<String> ranks;

  @BeforeEach
  void startCluster() throws IOException {
    for (int index = 0; index < 3; index++) {
      TcpProxy proxy = closeLater(new TcpProxy());
      proxies.put(proxy.getAddress(), proxy);
    }
    ranks = ServerRanking.rankServers(TABLE, proxies.keySet());
    for (String address : ranks) {
      startMember(address);
    }
    closeLater(configureClient(ranks.get(0)).build()).createTable(TABLE, DEFINITION);
  }

  @Test
  void survivesAKilledCommitter() throws Exception {
    startWriters(false);
    proxies.get(getCommitter()).close();
    waitForProgress();
    proxies.get(getCommitter()).close();
    checkHistory();
  }

  @Test
  void survivesAPausedCommitterThatResumes() throws Exception {
    startWriters(false);
    String paused = getCommitter();
    proxies.get(paused).pauseTraffic();
    waitForProgress();
    assertThat(getCommitter()).isNotEqualTo(paused);
    proxies.get(paused).resumeTraffic();
    checkHistory();
  }

  @Test
  void failsNoCommitInARollingRestart() throws Exception {
    startWriters(false);
    for (String address : ranks) {
      servers.get(address).close();
      waitForProgress();
      startMember(address);
    }
    checkHistory();
  }

  @Test
  void commitsDirectlyWithoutServersAndReturnsToThem() throws Exception {
    startWriters(true);
    servers.values().forEach(TableServer::close);
    waitUntil(() -> getCommitter().isEmpty());
    startMember(ranks.get(2));
    waitUntil(() -> getCommitter().equals(ranks.get(2)));
    checkHistory();
  }

  @Test
  void keepsTheNextServerFollowingAnActiveTable() throws Exception {
    Table table = closeLater(configureClient(ranks.get(0)).build()).loadTable(TABLE);
    AtomicLong batchNumber = new AtomicLong();
    for (int round = 0; round < 3; round++) {
      long version = appendBatch(table, "writer", batchNumber.incrementAndGet()).version();
      waitUntil(
          () -> {
            appendBatch(table, "writer", batchNumber.incrementAndGet());
            return fetchPath(servers.get(ranks.get(1)), "/metrics")
                .body()
                .lines()
                .filter(line -> line.startsWith("tablelog_table_version{table=\"tags\"}"))
                .anyMatch(
                    line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))) >= version);
          });
    }
    assertThat(fetchPath(servers.get(ranks.get(1)), "/metrics").body())
        .doesNotContain("tablelog_commits_total{");
  }

  private void startMember(String address) throws IOException {
    TableServer server =
        startServer(configureServer().setMembers(ranks).setAdvertisedAddress(address));
    servers.put(address, server);
    proxies.get(address).setTargetPort(server.getPort());
  }

  private void startWriters(boolean directFallback) throws InterruptedException {
    List<Catalog> catalogs =
        Stream.generate(
                () ->
                    closeLater(
                        configureClient(ranks.toArray(String[]::new))
                            .setDirectFallback(directFallback)
                            .build()))
            .limit(2)
            .toList();
    closeLater(() -> stopped.set(true));
    for (int index = 0; index < WRITER_COUNT; index++) {
      Table table = catalogs.get(index % catalogs.size()).loadTable(TABLE);
      String writerId = "writer-" + index;
      writers.add(
          CompletableFuture.runAsync(
              () -> runWriter(table, writerId), task -> new Thread(task).start()));
    }
    waitForProgress();
  }

  private void runWriter(Table table, String writerId) {
    for (long batchNumber = 0; !stopped.get(); batchNumber++) {
      long version = appendBatch(table, writerId, batchNumber).version();
      assertThat(acknowledged.put(version, BatchId.of(writerId, batchNumber))).isNull();
      Snapshot snapshot = table.getSnapshot(Duration.ofSeconds(batchNumber % 2));
      assertThat(snapshot.getVersion())
          .isGreaterThanOrEqualTo(version)
          .isEqualTo(snapshot.getFileCount() + 1);
    }
  }

  private void waitForProgress() throws InterruptedException {
    int expectedCount = acknowledged.size() + 200;
    waitUntil(
        () ->
            acknowledged.size() >= expectedCount
                || writers.stream().anyMatch(CompletableFuture::isDone));
  }

  private String getCommitter() {
    EnginePool reader =
        new EnginePool(store, SystemScheduler.getInstance(), EngineSettings.createDefault());
    String committer = reader.getEngine(TABLE).confirmHead().join().position().writerAddress();
    reader.shutDown().join();
    return committer;
  }

  private void checkHistory() throws InterruptedException {
    waitForProgress();
    stopped.set(true);
    writers.forEach(CompletableFuture::join);
    Table table = closeLater(configureClient().build()).loadTable(TABLE);
    Map<Long, BatchId> logged = new HashMap<>();
    table
        .readHistory(1, table.getSnapshot().getVersion())
        .forEach(entry -> logged.put(entry.version(), entry.batch()));
    assertThat(logged).isEqualTo(acknowledged);
    assertThat(table.verifyTable().problems()).isEmpty();
  }
}
