package io.tablelog.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.client.Catalog;
import io.tablelog.client.Table;
import io.tablelog.client.Transaction;
import io.tablelog.core.expression.Predicates;
import io.tablelog.simulator.InProcessCluster;
import io.tablelog.simulator.fault.LatencyProfile;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.s3.ObjectStores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BucketTest extends MigrationTestBase {
  @Test
  void adoptsAndDeletesFilesInBucket() throws Exception {
    TestSource source = createSource("delta");
    source.deleteRow(source.appendFile(1), 1);
    source.expireHistory();
    try (InProcessCluster storage =
        InProcessCluster.startCluster(
            1, directory.resolve("storage"), LatencyProfile.NONE, "lake")) {
      Map<String, String> environment =
          Map.of(
              "AWS_ENDPOINT_URL",
              storage.getEndpoints().get(0).toString(),
              "AWS_REGION",
              "us-east-1",
              "AWS_ACCESS_KEY_ID",
              "test",
              "AWS_SECRET_ACCESS_KEY",
              "test");
      MigrationOptions options = new MigrationOptions().setEnvironment(environment);
      try (ObjectStore root = ObjectStores.openStore("s3://lake/delta events", environment);
          Catalog remote =
              Catalog.builder()
                  .setWarehouse("s3://lake/warehouse")
                  .setEnvironment(environment)
                  .build()) {
        uploadSource(source, root);
        Migration.migrateTable(remote, NAME, "s3a://lake/delta events/", options);
        String key = source.appendFile(2).path().getFileName().toString();
        uploadSource(source, root);
        Migration.adoptTable(remote, NAME, options.setExternal(true));
        Table table = remote.loadTable(NAME);
        assertThat(table.getSnapshot().getRowCount()).isEqualTo(15);
        try (Transaction transaction = table.beginTransaction()) {
          transaction.removeFiles(transaction.scanFiles(Predicates.equal("part", 2)));
          transaction.commitWithoutBatchId();
        }
        assertThat(root.headObject(key).join()).isPresent();
        List<String> unlisted = new ArrayList<>();
        remote.visitUnlistedSourceFiles(NAME, unlisted::add);
        assertThat(unlisted)
            .contains("s3://lake/delta events/_delta_log/%020d.checkpoint.parquet".formatted(3))
            .filteredOn(location -> location.endsWith(".parquet"))
            .hasSize(1);
        table.runCleanup(ERASURE);
        assertThat(root.headObject(key).join()).isEmpty();
        assertThat(table.verifyTable().problems()).isEmpty();
      }
    }
  }

  private static void uploadSource(TestSource source, ObjectStore target) throws IOException {
    try (Stream<Path> paths = Files.walk(source.root)) {
      paths
          .filter(Files::isRegularFile)
          .forEach(path -> target.uploadFile(source.root.relativize(path).toString(), path).join());
    }
  }
}
