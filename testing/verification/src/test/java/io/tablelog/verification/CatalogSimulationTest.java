package io.tablelog.verification;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.tablelog.client.AsyncCatalog;
import io.tablelog.client.Committed;
import io.tablelog.client.SimulatedCatalogs;
import io.tablelog.client.VersionExpiredException;
import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.verification.CatalogSimulation.Client;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The catalog's protocol under seeded faults, and with a kill at each storage request. */
@Tag("slow")
class CatalogSimulationTest {
  @Test
  void givesEachTableOneNameUnderFaults() {
    Multiset<String> operationCounts = HashMultiset.create();
    for (long seed = 0; seed < Long.getLong("simulation.catalogSeedCount", 100); seed++) {
      CatalogSimulation simulation = new CatalogSimulation(seed);
      try {
        simulation.runActors();
      } catch (AssertionError | CompletionException failure) {
        throw new AssertionError("seed " + seed + ": " + failure.getMessage(), failure);
      }
      operationCounts.addAll(simulation.model.operationCounts);
    }
    for (String operation : List.of("create", "append", "rename", "drop", "undrop")) {
      assertThat(operationCounts.count(operation)).as(operation).isGreaterThan(100);
    }
  }

  @Test
  void swapsTablesTwiceWithAKillAtEachRequest() {
    int killIndex = 0;
    while (swapWithKill(killIndex)) {
      killIndex++;
    }
    assertThat(killIndex).isGreaterThan(100);
  }

  @Test
  void refusesAnUndropThatPausedWhileTheTableExpired() {
    CatalogSimulation simulation = new CatalogSimulation(0);
    EventLoop loop = simulation.loop;
    Client cleaner = simulation.startProcess();
    loop.awaitResult(
        cleaner
            .catalog()
            .createTable("t", CatalogSimulation.DEFINITION)
            .thenCompose(simulation::appendFile));
    loop.awaitResult(cleaner.catalog().dropTable("t"));
    Client paused = simulation.startProcess();
    int logObjectCount = simulation.storage.listKeys("t/log/").size();
    CompletableFuture<Committed> undrop = paused.catalog().undropTable("t");
    // The undrop opens its lease after it has read the files.
    loop.runUntil(
        () -> simulation.storage.listKeys("t/log/").size() > logObjectCount, Duration.ofMinutes(1));
    paused.node().pauseNode();

    loop.awaitResult(
        SimulatedCatalogs.cleanupTable(
            cleaner.catalog(),
            cleaner.engines().getEngine("t"),
            CleanupOptions.DEFAULT.withRetention(Duration.ZERO)));
    paused.node().resumeNode();

    assertThat(simulation.storage.listKeys("t/data/")).isEmpty();
    assertThatThrownBy(() -> loop.awaitResult(undrop))
        .hasCauseInstanceOf(VersionExpiredException.class);
  }

  /** Returns false if the swaps ended before the storage request {@code killIndex}. */
  private static boolean swapWithKill(int killIndex) {
    CatalogSimulation simulation = new CatalogSimulation(0);
    EventLoop loop = simulation.loop;
    Client killed = simulation.startProcess();
    AtomicInteger requestCount = new AtomicInteger();
    simulation.storage.deliveryPolicy =
        request -> {
          if (request.node() == killed.node() && requestCount.getAndIncrement() == killIndex) {
            killed.node().crashNode();
          }
          return Delivery.NORMAL;
        };
    CompletableFuture<?> swaps =
        killed
            .catalog()
            .createTable("t", CatalogSimulation.DEFINITION)
            .thenCompose(unused -> swapTables(killed.catalog()))
            .thenCompose(unused -> swapTables(killed.catalog()));
    loop.runUntil(() -> swaps.isDone() || killed.node().isCrashed(), Duration.ofMinutes(1));
    loop.advanceTime(Duration.ofSeconds(1));
    assertThat(swaps).isNotCompletedExceptionally();

    Client rerun = simulation.startProcess();
    List<String> names = loop.awaitResult(simulation.listTables(rerun));
    names.stream()
        .filter(name -> !name.equals("t"))
        .forEach(name -> loop.awaitResult(rerun.catalog().dropTable(name)));
    if (!names.contains("t")) {
      loop.awaitResult(rerun.catalog().createTable("t", CatalogSimulation.DEFINITION));
    }
    String expectedDirectory = loop.awaitResult(swapTables(rerun.catalog()));
    assertThat(loop.awaitResult(simulation.listTables(rerun))).containsExactly("t");
    assertThat(loop.awaitResult(rerun.catalog().loadTable("t")).getDirectory())
        .isEqualTo(expectedDirectory);
    return killed.node().isCrashed();
  }

  /** Yields the directory of the new table. */
  private static CompletableFuture<String> swapTables(AsyncCatalog catalog) {
    return catalog
        .createTable("t_new", CatalogSimulation.DEFINITION)
        .thenCompose(
            created ->
                catalog
                    .renameTable("t", "t_old")
                    .thenCompose(unused -> catalog.renameTable("t_new", "t"))
                    .thenCompose(unused -> catalog.dropTable("t_old"))
                    .thenApply(unused -> created.getDirectory()));
  }
}
