package io.tablelog.verification;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import io.tablelog.client.Append;
import io.tablelog.client.AsyncTable;
import io.tablelog.client.BatchId;
import io.tablelog.client.CommittedBatch;
import io.tablelog.client.Snapshot;
import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A copy of a table that was being written is a correct table if verify accepts it. */
class LiveCopyTest extends ScenarioTest {
  private static final CleanupOptions ERASURE =
      CleanupOptions.DEFAULT.withRetention(Duration.ofMinutes(1)).withErasesNow(true);
  private static final int START_INTERVAL = 3;

  private enum KeyOrder {
    ASCENDING,
    DESCENDING,
    LOG_FIRST,
    LOG_LAST,
    HASHED;

    Comparator<String> createComparator() {
      Comparator<String> primary =
          switch (this) {
            case ASCENDING -> Comparator.naturalOrder();
            case DESCENDING -> Comparator.reverseOrder();
            case LOG_FIRST -> Comparator.comparing(key -> !key.startsWith("log/"));
            case LOG_LAST -> Comparator.comparing(key -> key.startsWith("log/"));
            case HASHED -> Comparator.comparingInt(key -> Integer.reverse(key.hashCode()));
          };
      return primary.thenComparing(Comparator.naturalOrder());
    }
  }

  /** All objects of the table, at each write request. */
  private final List<Map<String, byte[]>> snapshots = new ArrayList<>();

  private final Map<Long, List<DataFile>> filesByVersion = new HashMap<>();

  @ParameterizedTest
  @EnumSource
  void acceptsOnlyCopiesThatHaveAPrefixOfTheHistory(KeyOrder order) {
    writeHistory();
    Set<Long> acceptedVersions = new HashSet<>();
    int rejectedCount = 0;

    for (int start = 0; start < snapshots.size(); start += START_INTERVAL) {
      for (double writesPerObject : List.of(0.1, 0.5, 2.0)) {
        Cluster copy = openCopy(copyObjects(order, start, writesPerObject));
        if (findProblems(copy).isEmpty()) {
          acceptedVersions.add(
              checkCopy(copy, "start=%d, writesPerObject=%s".formatted(start, writesPerObject)));
        } else {
          rejectedCount++;
        }
      }
    }

    assertThat(acceptedVersions).hasSizeGreaterThan(4);
    assertThat(rejectedCount).isPositive();
  }

  /** The inbox is copied last, so it has requests whose files the copy lacks. */
  @Test
  void commitsNoRequestOfACopiedInbox() {
    PeriodicWriters writers = new PeriodicWriters(cluster, "writer", 20, false);
    writers.startAppends(Duration.ofSeconds(1), Duration.ofSeconds(1));
    loop.advanceTime(Duration.ofSeconds(4));
    recordSnapshots();
    loop.advanceTime(Duration.ofSeconds(1));
    writers.stopAppends();
    int acceptedCount = 0;

    for (int start = 0; start + 20 < snapshots.size(); start += 2) {
      Map<String, byte[]> objects = new HashMap<>(snapshots.get(start));
      objects.putAll(
          Maps.filterKeys(snapshots.get(start + 20), key -> key.startsWith("log/inbox/")));
      Cluster copy = openCopy(objects);
      if (findProblems(copy).isEmpty()) {
        acceptedCount++;
        commitConcurrently(copy);
        assertThat(findProblems(copy)).as("start=%d", start).isEmpty();
      }
    }

    assertThat(acceptedCount).isGreaterThan(2);
  }

  /** Makes direct writers compete, so that one of them polls the inbox. */
  private static void commitConcurrently(Cluster copy) {
    List<AsyncTable> tables = Stream.generate(() -> loadTable(copy)).limit(8).toList();
    for (int round = 0; round < 5; round++) {
      copy.loop.awaitResult(
          Futures.collectResults(
              tables.stream()
                  .map(table -> table.beginAppend().thenCompose(Append::commitWithoutBatchIdAsync))
                  .toList()));
    }
  }

  private void recordSnapshots() {
    StoredTable stored = new StoredTable(storage);
    storage.deliveryPolicy =
        request -> {
          if (request.method().isWrite()) {
            snapshots.add(Maps.toMap(storage.listKeys(StoredTable.PREFIX), stored::readBytes));
          }
          return Delivery.NORMAL;
        };
  }

  private void writeHistory() {
    recordSnapshots();
    AsyncTable table = openTable().table;
    for (int round = 0; round < 3; round++) {
      appendAndClose("a");
      appendAndClose("b");
      long deleteVersion = deleteRows("a").version();
      loop.awaitResult(startClient().getEngine().writeCheckpoint());
      loop.advanceTime(Duration.ofMinutes(2));
      loop.awaitResult(table.restoreVersion(deleteVersion - 1, createBatchId()));
      long headVersion = deleteRows("b").version();
      for (long version = filesByVersion.size() + 1L; version <= headVersion; version++) {
        filesByVersion.put(version, scanFiles(cluster, table, version));
      }
      runCleanup(ERASURE);
    }
    storage.deliveryPolicy = request -> Delivery.NORMAL;
  }

  /**
   * With an even {@code start}, the keys are listed once. Otherwise the copy also finds later ones.
   */
  private Map<String, byte[]> copyObjects(KeyOrder order, int start, double writesPerObject) {
    Map<String, byte[]> objects = new HashMap<>();
    TreeSet<String> keys = new TreeSet<>(order.createComparator());
    keys.addAll(snapshots.get(start).keySet());
    for (String key = keys.first(); key != null; key = keys.higher(key)) {
      Map<String, byte[]> current =
          Iterables.get(
              snapshots,
              start + (int) (objects.size() * writesPerObject),
              Iterables.getLast(snapshots));
      if (current.containsKey(key)) {
        objects.put(key, current.get(key));
      }
      if (start % 2 == 1) {
        keys.addAll(current.keySet());
      }
    }
    return objects;
  }

  /**
   * Checks the retained versions and the batches, before and after maintenance. Returns the head
   * version.
   */
  private long checkCopy(Cluster copy, String description) {
    long headVersion = checkAnswers(copy, description);
    Cluster.Client operator = copy.startClient("operator", false);
    copy.loop.awaitResult(operator.getEngine().writeCheckpoint());
    copy.loop.advanceTime(Duration.ofHours(1));
    copy.loop.awaitResult(operator.runCleanup(ERASURE.withFullSweep(true)));
    assertThat(findProblems(copy)).as(description).isEmpty();
    assertThat(checkAnswers(copy, description)).as(description).isEqualTo(headVersion);
    return headVersion;
  }

  private long checkAnswers(Cluster copy, String description) {
    AsyncTable table = loadTable(copy);
    Snapshot head = copy.loop.awaitResult(table.getSnapshot(Duration.ZERO));
    for (long version = 2; version <= filesByVersion.size(); version++) {
      BatchId batch = model.getVersion(version).batch();
      boolean isCopied = version <= head.getVersion();
      assertThat(copy.loop.awaitResult(table.findBatch(batch)).map(CommittedBatch::version))
          .as(description)
          .isEqualTo(isCopied ? Optional.of(version) : Optional.empty());
      if (isCopied && version >= head.getOldestRetainedVersion()) {
        List<DataFile> files = scanFiles(copy, table, version);
        assertThat(files).as(description).isEqualTo(filesByVersion.get(version));
        assertThat(copy.storage.listKeys(StoredTable.PREFIX))
            .as(description)
            .containsAll(files.stream().flatMap(file -> file.listObjectPaths().stream()).toList());
      }
    }
    return head.getVersion();
  }

  /** The copy's reference model knows no history, so it gets no events. */
  private Cluster openCopy(Map<String, byte[]> objects) {
    Cluster copy = new Cluster(2);
    copy.storage.creationListener = key -> {};
    copy.storage.overwriteListener = key -> {};
    copy.storage.deletionListener = key -> {};
    copy.loop.advanceTime(Duration.ofNanos(loop.getNanoTime()));
    objects.forEach(
        (key, bytes) -> copy.storage.objects.putObject(StoredTable.PREFIX + key, bytes).join());
    return copy;
  }

  private static AsyncTable loadTable(Cluster target) {
    return target.loop.awaitResult(
        target.startClient("client", false).catalog().loadTable(Cluster.TABLE));
  }

  private static List<DataFile> scanFiles(Cluster target, AsyncTable table, long version) {
    return List.copyOf(
        target.loop.awaitResult(table.planScanAt(Predicates.alwaysTrue(), version)).files());
  }

  private static List<String> findProblems(Cluster copy) {
    return copy.loop.awaitResult(copy.verifyTable(copy.startClient("verifier", false))).problems();
  }
}
