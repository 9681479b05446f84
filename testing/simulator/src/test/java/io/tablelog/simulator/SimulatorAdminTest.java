package io.tablelog.simulator;

import static io.tablelog.simulator.S3TestClient.BUCKET;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.simulator.admin.NodeStatus;
import io.tablelog.simulator.fault.Faults;
import io.tablelog.simulator.fault.LatencyProfile;
import io.tablelog.simulator.fault.RequestKind;
import java.io.IOException;
import java.net.http.HttpTimeoutException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class SimulatorAdminTest {
  private InProcessCluster cluster;
  private SimulatorAdmin admin;
  private S3TestClient client;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws IOException {
    cluster = InProcessCluster.startCluster(3, directory, LatencyProfile.NONE, BUCKET);
    admin = cluster.getAdmin();
    client = new S3TestClient(cluster.getEndpoints().get(1));
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void createsBatchWithoutOneSyncPerKey() throws IOException {
    List<String> keys = IntStream.range(0, 3000).mapToObj(index -> "data/" + index).toList();
    long syncCountBefore = admin.getStatuses().get(0).syncCount();

    admin.createEmptyObjects(BUCKET, keys);

    // A hedged copy of the call may add a sync; the transport sends at most six.
    assertThat(admin.getStatuses().get(0).syncCount() - syncCountBefore).isLessThanOrEqualTo(6);
    assertThat(admin.findMissingKeys(BUCKET, keys)).isEmpty();
    assertThat(client.createObject("data/7", "x").status()).isEqualTo(412);
  }

  @Test
  void keepsWrittenAndDeletedKeysInBulkCreation() throws IOException {
    client.putObject("written", "content");
    client.deleteObject("deleted");
    cluster.stopNode(0);

    admin.createEmptyObjects(BUCKET, List.of("written", "deleted", "new"));

    assertThat(client.getObject("written").getText()).isEqualTo("content");
    assertThat(admin.findMissingKeys(BUCKET, List.of("written", "deleted", "new", "unknown")))
        .containsExactly("deleted", "unknown");
    assertThatThrownBy(() -> admin.createEmptyObjects("absent", List.of("key")))
        .hasMessageContaining("Bucket absent does not exist");
  }

  @Test
  void recordsDeletionsOfAbsentAndRecreatedKeys() throws IOException {
    admin.createEmptyObjects(
        BUCKET, IntStream.range(0, 12_000).mapToObj(index -> "data/" + index).toList());
    long startMillis = System.currentTimeMillis();
    List.of("data/0", "data/9999", "data/never-created", "other").forEach(client::deleteObject);
    client.putObject("data/0", "recreated");

    Map<String, Instant> deletions = admin.listDeletions(BUCKET, "data/");

    assertThat(deletions).containsOnlyKeys("data/0", "data/9999", "data/never-created");
    assertThat(deletions.get("data/0")).isBetween(Instant.ofEpochMilli(startMillis), Instant.now());
  }

  @Test
  void countsUploadedBytesByTheKindOfKey() throws IOException {
    client.createObject("table/log/1", "x");
    client.putObject("table/data/a", "xx");
    client.putObject("table/data/b", "xxx");
    client.putObject("table/log_hint", "xxxx");
    client.getObject("table/data/a");

    assertThat(admin.setProfile(LatencyProfile.NONE).get(1).uploadedByteCounts())
        .isEqualTo(Map.of("log", 1L, "data", 5L, "other", 4L));
  }

  @Test
  void countsRequestsByKindAndNode() throws IOException {
    client.createObject("key", "x");
    client.getObject("key");
    client.getObject("absent");

    List<NodeStatus> statuses = admin.setProfile(LatencyProfile.S3_EXPRESS);

    assertThat(statuses).extracting(NodeStatus::countRequests).containsExactly(0L, 3L, 0L);
    assertThat(statuses).extracting(NodeStatus::profile).containsOnly(LatencyProfile.S3_EXPRESS);
    assertThat(statuses.get(1).requestCounts())
        .containsEntry(RequestKind.GET, 2L)
        .containsEntry(RequestKind.CONDITIONAL_PUT, 1L);
  }

  @Test
  void rejectsRequestsWithoutApplyingThem() throws IOException {
    admin.setFaults(Faults.NONE.withOutage(true));
    assertThat(client.putObject("outage", "x").getErrorCode()).isEqualTo("503 ServiceUnavailable");
    admin.setFaults(Faults.NONE.withPrefixRateLimit("hot/", 0).withConflictRatio(1));
    assertThat(client.putObject("hot/key", "x").getErrorCode()).isEqualTo("503 SlowDown");
    assertThat(client.createObject("conflict", "x").getErrorCode())
        .isEqualTo("409 ConditionalRequestConflict");
    assertThat(client.putObject("cold/key", "x").status()).isEqualTo(200);

    assertThat(client.listAllPages("prefix=")).containsExactly("cold/key");
  }

  @Test
  void appliesWritesWhoseResponseIsLostOrAnError() throws Exception {
    admin.setFaults(Faults.NONE.withLostResponseRatio(1));
    S3TestClient shortTimeoutClient = new S3TestClient(client.endpoint(), Duration.ofSeconds(3));
    assertThatThrownBy(() -> shortTimeoutClient.createObject("lost", "x"))
        .hasCauseInstanceOf(HttpTimeoutException.class);
    admin.setFaults(Faults.NONE.withLateWrites(1, Duration.ofDays(1)));
    assertThat(client.createObject("very-late", "x").status()).isEqualTo(500);
    admin.setFaults(Faults.NONE.withLateWrites(1, Duration.ofMillis(100)));
    assertThat(client.createObject("late", "x").status()).isEqualTo(500);

    while (!admin.findMissingKeys(BUCKET, List.of("lost", "late")).isEmpty()) {
      Thread.sleep(20);
    }
    assertThat(client.getObject("very-late").status()).isEqualTo(404);
  }

  /** Injected delays are lower bounds, so load cannot fail these assertions. */
  @Test
  void delaysRequestsByAtLeastInjectedTime() throws IOException {
    Duration delay = Duration.ofMillis(300);
    admin.setFaults(Faults.NONE.withListDelay(delay).withBandwidth(1_000_000));
    assertThat(measureDuration(() -> client.listAllPages("prefix="))).isGreaterThan(delay);
    assertThat(measureDuration(() -> client.putBytes("key", new byte[310_000])))
        .isGreaterThan(delay);
    assertThat(measureDuration(() -> client.getObject("key"))).isGreaterThan(delay);
    admin.setFaults(Faults.NONE.withStalls(1, delay));
    assertThat(measureDuration(() -> client.getObject("absent"))).isGreaterThan(delay);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{\"stallRatio\": 2}",
        "{\"unknown\": 1}",
        "{\"isolatedNodes\": null}",
        "null",
        "{"
      })
  void refusesInvalidFaults(String json) {
    assertThat(client.sendToPath("PUT", "/_admin/faults", json.getBytes(UTF_8)).status())
        .isEqualTo(400);
    assertThat(client.putObject("key", "x").status()).isEqualTo(200);
  }

  private static Duration measureDuration(Runnable action) {
    long startNanos = System.nanoTime();
    action.run();
    return Duration.ofNanos(System.nanoTime() - startNanos);
  }
}
