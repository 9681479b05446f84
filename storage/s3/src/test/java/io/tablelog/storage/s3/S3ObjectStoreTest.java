package io.tablelog.storage.s3;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.simulator.InProcessCluster;
import io.tablelog.simulator.fault.Faults;
import io.tablelog.simulator.fault.LatencyProfile;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.ObjectStoreContract;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the contract against a replicated simulator cluster. */
@Tag("slow")
class S3ObjectStoreTest extends ObjectStoreContract {
  private static InProcessCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = InProcessCluster.startCluster(3, directory, LatencyProfile.NONE, "bucket");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void retriesBulkOperationsAfterLostResponses() throws IOException {
    byte[] bytes = new byte[9 << 20];
    new Random(1).nextBytes(bytes);
    Path source = Files.write(temporaryDirectory.resolve("source"), bytes);
    Path target = temporaryDirectory.resolve("target");
    S3Settings settings =
        S3Settings.forEndpoints(cluster.getEndpoints(), "test", "test")
            .withRequestTimeout(Duration.ofSeconds(2));
    cluster.getAdmin().setFaults(Faults.NONE.withLostResponseRatio(0.2));
    try (ObjectStore faultyStore = new S3ObjectStore(settings, "bucket", "lost-responses")) {
      List<String> keys = List.of("a", "b", "c", "d", "e", "f");
      keys.stream()
          .map(key -> faultyStore.uploadFile(key, source))
          .toList()
          .forEach(CompletableFuture::join);
      for (String key : keys) {
        faultyStore.downloadFile(key, target).join();
        assertThat(Files.mismatch(source, target)).isEqualTo(-1);
      }
      faultyStore.deleteObjects(keys).join();
      assertThat(faultyStore.listObjects("", "").join().objects()).isEmpty();
    } finally {
      cluster.getAdmin().setFaults(Faults.NONE);
    }
  }

  @Override
  protected ObjectStore createStore() {
    S3Settings settings = S3Settings.forEndpoints(cluster.getEndpoints(), "test", "test");
    return new S3ObjectStore(settings, "bucket", UUID.randomUUID().toString());
  }
}
