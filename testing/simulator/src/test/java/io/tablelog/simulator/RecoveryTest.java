package io.tablelog.simulator;

import static io.tablelog.simulator.S3TestClient.BUCKET;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.simulator.fault.Faults;
import io.tablelog.simulator.fault.LatencyProfile;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(180)
@Tag("slow")
class RecoveryTest {
  private static final Duration READY_TIMEOUT = Duration.ofMinutes(2);
  private static final byte[] LARGE_CONTENT = S3TestClient.createRandomBytes(6_000_000);

  @TempDir private Path directory;
  private InProcessCluster cluster;

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 5})
  void keepsObjectsWhenAllNodesRestart(int nodeCount) throws IOException {
    startCluster(nodeCount);
    getClient(0).putBytes("large", LARGE_CONTENT);
    cluster.close();

    startNodes(IntStream.range(0, nodeCount).toArray());

    assertThat(getClient(nodeCount - 1).getObject("large").body()).isEqualTo(LARGE_CONTENT);
  }

  @Test
  void keepsObjectsWhenEveryDiskIsReplacedInTurn() throws IOException {
    startCluster(3);
    List<String> keys = IntStream.range(0, 10_000).mapToObj(index -> "data/" + index).toList();
    cluster.getAdmin().createEmptyObjects(BUCKET, keys);
    for (int nodeIndex = 0; nodeIndex < 3; nodeIndex++) {
      cluster.stopNode(nodeIndex);
      getClient((nodeIndex + 1) % 3).putBytes("large/" + nodeIndex, LARGE_CONTENT);
      Directories.deleteDirectory(cluster.getDataDirectory(nodeIndex));
      startNodes(nodeIndex);
    }

    assertThat(cluster.getAdmin().findMissingKeys(BUCKET, keys)).isEmpty();
    for (int nodeIndex = 0; nodeIndex < 3; nodeIndex++) {
      assertThat(getClient(0).getObject("large/" + nodeIndex).body()).isEqualTo(LARGE_CONTENT);
    }
  }

  /**
   * Node 1 forgets writes that only it and node 0 had; with node 2 it would form a stale majority.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesRequestsUntilNodeWithLostWritesCatchesUp(boolean isDiskEmpty) throws IOException {
    startCluster(3);
    getClient(0).putObject("deleted", "old");
    cluster.stopNode(1);
    Directories.replaceDirectory(cluster.getDataDirectory(1), directory.resolve("backup"));
    startNodes(1);
    cluster.stopNode(2);
    assertThat(getClient(0).createObject("created", "winner").status()).isEqualTo(200);
    assertThat(getClient(0).deleteObject("deleted").status()).isEqualTo(204);
    cluster.close();
    Directories.replaceDirectory(directory.resolve("backup"), cluster.getDataDirectory(1));
    if (isDiskEmpty) {
      Directories.deleteDirectory(cluster.getDataDirectory(1));
    }

    cluster.startNode(1);
    cluster.startNode(2);
    assertThat(getClient(1).createObject("created", "second winner").status()).isEqualTo(503);
    assertThat(cluster.getAdmin().isReady(1)).isFalse();
    startNodes(0);
    cluster.stopNode(0);

    assertThat(getClient(1).createObject("created", "second winner").status()).isEqualTo(412);
    assertThat(getClient(2).getObject("created").getText()).isEqualTo("winner");
    assertThat(getClient(2).listAllPages("prefix=")).containsExactly("created");
  }

  @Test
  void failsListingWhenOneGroupHasNoMajority() throws IOException {
    startCluster(6);
    cluster.stopNode(3);
    List<String> keys = IntStream.range(10, 40).mapToObj(index -> "key" + index).toList();
    keys.forEach(key -> getClient(0).putObject(key, "x"));
    assertThat(getClient(0).listAllPages("prefix=")).isEqualTo(keys);

    cluster.stopNode(4);

    assertThat(getClient(0).getObject("?list-type=2").status()).isEqualTo(503);
  }

  @Test
  void repairsReplicaThatMissedWritesInPartition() throws IOException {
    startCluster(3);
    cluster.getAdmin().setFaults(Faults.NONE.withIsolatedNodes(Set.of(2)));
    getClient(0).putBytes("large", LARGE_CONTENT);
    cluster.getAdmin().createEmptyObjects(BUCKET, List.of("empty"));
    assertThat(getClient(2).getObject("large").status()).isEqualTo(503);

    cluster.getAdmin().setFaults(Faults.NONE.withIsolatedNodes(Set.of(0)));

    assertThat(getClient(2).listAllPages("prefix=")).containsExactly("empty", "large");
    assertThat(getClient(2).getObject("large").body()).isEqualTo(LARGE_CONTENT);
  }

  @Test
  void readsDamagedChunksFromAnotherReplica() throws IOException {
    startCluster(3);
    cluster.stopNode(2);
    getClient(0).putBytes("large", LARGE_CONTENT);
    try (Stream<Path> files = Files.list(cluster.getDataDirectory(0).resolve("chunks"))) {
      List<Path> chunkFiles = files.toList();
      assertThat(chunkFiles).isNotEmpty();
      for (Path file : chunkFiles) {
        Files.write(file, new byte[(int) Files.size(file)]);
      }
    }

    assertThat(getClient(0).getObject("large").body()).isEqualTo(LARGE_CONTENT);
  }

  @Test
  void refusesDirectoryOfAnotherNode() throws IOException {
    startCluster(2);
    cluster.close();
    Directories.replaceDirectory(cluster.getDataDirectory(0), cluster.getDataDirectory(1));

    assertThatThrownBy(() -> cluster.startNode(1))
        .hasMessageContaining("belongs to node 0 of 2, but this is node 1 of 2");
  }

  @Test
  void countsNoVoteFromAnotherClusterOnReusedPort() throws IOException {
    startCluster(3);
    cluster.stopNode(1);
    cluster.stopNode(2);
    List<URI> otherEndpoints = List.of(cluster.getEndpoints().get(1));
    StorageNodeSettings settings =
        new StorageNodeSettings(
            0,
            otherEndpoints,
            StorageNodeSettings.LOOPBACK_ADDRESS,
            directory.resolve("other"),
            LatencyProfile.NONE,
            List.of(BUCKET));

    try (StorageNode otherNode = StorageNode.startNode(settings)) {
      new SimulatorAdmin(List.of(otherNode.getEndpoint())).waitUntilReady(READY_TIMEOUT);

      assertThat(getClient(0).putObject("key", "x").status()).isEqualTo(503);
    }
  }

  private void startCluster(int nodeCount) throws IOException {
    cluster = InProcessCluster.startCluster(nodeCount, directory, LatencyProfile.NONE, BUCKET);
  }

  private void startNodes(int... nodeIndexes) throws IOException {
    for (int nodeIndex : nodeIndexes) {
      cluster.startNode(nodeIndex);
    }
    cluster.getAdmin().waitUntilReady(READY_TIMEOUT);
  }

  private S3TestClient getClient(int nodeIndex) {
    return new S3TestClient(cluster.getEndpoints().get(nodeIndex));
  }
}
