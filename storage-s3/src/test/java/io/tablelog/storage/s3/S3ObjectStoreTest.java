package io.tablelog.storage.s3;

import io.tablelog.simulator.InProcessCluster;
import io.tablelog.simulator.fault.LatencyProfile;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.ObjectStoreContract;
import java.io.IOException;
import java.nio.file.Path;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

/** Runs the contract against a replicated simulator cluster. */
class S3ObjectStoreTest extends ObjectStoreContract {
  private static InProcessCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = InProcessCluster.start(3, directory, LatencyProfile.NONE, "bucket");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Override
  protected ObjectStore createStore() {
    S3Settings settings = S3Settings.forEndpoints(cluster.getEndpoints(), "test", "test");
    return new S3ObjectStore(settings, "bucket", UUID.randomUUID().toString());
  }
}
