package io.tablelog.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.client.Backup;
import io.tablelog.client.Catalog;
import io.tablelog.client.ReplicaPromotion;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Streams whose checkpoints outlive the warehouse of one of their tables. */
class PromotedStreamTest extends StreamFixture {
  @Test
  void writesExactlyTheLostMicroBatchesAfterARollback() throws Exception {
    copyStream(Map.of());
    copyTable("output");
    for (int id = 4; id <= 5; id++) {
      runSql("INSERT INTO input VALUES (%d, 'a')".formatted(id));
      copyStream(Map.of());
    }
    promoteTable("output");
    runSql("INSERT INTO input VALUES (6, 'a')");

    assertThatThrownBy(
            () -> runStream(readInput(), "standby.default.output", "checkpoint", Map.of()))
        .hasMessageContaining("lacks the micro-batches 1 to 2");

    deleteFromCheckpoint("commits/1", "commits/2", "offsets/2", "offsets/3");
    runStream(readInput(), "standby.default.output", "checkpoint", Map.of());
    assertThat(queryRows("SELECT id FROM standby.default.output"))
        .containsExactlyInAnyOrder("1", "2", "3", "4", "5", "6");
  }

  @Test
  void resumesASourceThatHasReadNoLostVersion() throws Exception {
    copyStream(Map.of());
    copyTable("input");
    runSql("INSERT INTO input VALUES (4, 'a')");
    promoteTable("input");
    runSql("INSERT INTO standby.default.input VALUES (5, 'a')");

    runStream(spark.readStream().table("standby.default.input"), "output", "checkpoint", Map.of());

    assertOutput("1", "2", "3", "5");
  }

  @Test
  void refusesASourceThatHasReadALostVersion() throws Exception {
    copyTable("input");
    runSql("INSERT INTO input VALUES (4, 'a')");
    copyStream(Map.of());
    promoteTable("input");
    runSql(
        "INSERT INTO standby.default.input VALUES (5, 'a')",
        "INSERT INTO standby.default.input VALUES (6, 'a')");

    assertThatThrownBy(
            () ->
                runStream(
                    spark.readStream().table("standby.default.input"),
                    "output",
                    "checkpoint",
                    Map.of()))
        .hasMessageContaining("only up to version 2");
  }

  private Path getStandbyDirectory() {
    return directory.resolve("standby");
  }

  private void copyTable(String name) {
    try (Catalog standby = Catalog.openWarehouse(getStandbyDirectory().toString());
        Backup backup = Backup.openBackup(catalog, name, standby)) {
      backup.copyChanges();
    }
  }

  private void promoteTable(String name) {
    try (Catalog standby = Catalog.openWarehouse(getStandbyDirectory().toString())) {
      ReplicaPromotion.findReplica(standby, name).promoteWithoutFence();
    }
    addCatalog("standby", getStandbyDirectory());
  }
}
