package io.tablelog.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.client.Backup;
import io.tablelog.client.Catalog;
import io.tablelog.client.ReplicaPromotion;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.spark.api.java.function.VoidFunction2;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.streaming.Trigger;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Streams whose checkpoints outlive the warehouse of one of their tables. */
@Tag("slow")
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

  @ParameterizedTest
  @CsvSource({"1, true", "1, false", "0, true", "0, false"})
  void refusesAFunctionWhoseMicroBatchesWereLost(int copiedCount, boolean hasWriterFile)
      throws Exception {
    for (int epoch = 0; epoch < 3; epoch++) {
      if (epoch == copiedCount) {
        copyTable("output");
      }
      runFunction("output", "loader", -1);
      runSql("INSERT INTO input VALUES (%d, 'a')".formatted(epoch + 4));
    }
    promoteTable("output");
    if (!hasWriterFile) {
      // Release 0.2.0 wrote no such file.
      Files.deleteIfExists(directory.resolve("checkpoint/tablelog-function-writers"));
    }

    assertThatThrownBy(() -> runFunction("standby.default.output", "loader", -1))
        .hasMessageContaining("lacks the batches %d to 2 of writerId=loader", copiedCount);

    for (int epoch = copiedCount; epoch < 3; epoch++) {
      deleteFromCheckpoint("commits/" + epoch, "offsets/" + (epoch + 1));
    }
    runFunction("standby.default.output", "loader", -1);
    assertThat(queryRows("SELECT id FROM standby.default.output"))
        .containsExactlyInAnyOrder("1", "2", "3", "4", "5", "6");
  }

  @Test
  void resumesAFunctionThatSkippedAMicroBatchOnceThatIsDeclared() throws Exception {
    runFunction("output", "loader", 1);
    runSql("INSERT INTO input VALUES (4, 'a')");
    runFunction("output", "loader", 1);
    copyTable("output");
    promoteTable("output");
    runSql("INSERT INTO input VALUES (5, 'a')");

    assertThatThrownBy(() -> runFunction("standby.default.output", "loader", 1))
        .hasMessageContaining(INEXACT_REPLAY_ERROR);
    acceptInexactReplay(2);
    runFunction("standby.default.output", "loader", 1);

    // Neither a later gap nor a new writer id needs a declaration.
    for (int id = 6; id <= 8; id++) {
      runSql("INSERT INTO input VALUES (%d, 'a')".formatted(id));
      runFunction("standby.default.output", id < 8 ? "loader" : "successor", 3);
    }
    assertThat(queryRows("SELECT id FROM standby.default.output"))
        .containsExactlyInAnyOrder("1", "2", "3", "5", "7", "8");
  }

  @Test
  void startsAFunctionOnAPromotedTableAtAnyMicroBatch() throws Exception {
    copyTable("output");
    promoteTable("output");

    runFunction("standby.default.output", "loader", 0);
    runSql("INSERT INTO input VALUES (4, 'a')");
    runFunction("standby.default.output", "loader", 0);

    assertThat(queryRows("SELECT id FROM standby.default.output")).containsExactly("4");
  }

  @Test
  void namesTheLostMicroBatchesOfAFormerWriterId() throws Exception {
    Map<String, String> successor = Map.of("writer-id", "successor");
    copyStream(Map.of());
    copyTable("output");
    runSql("INSERT INTO input VALUES (4, 'a')");
    copyStream(Map.of());
    runSql("INSERT INTO input VALUES (5, 'a')");
    runStream(readInput(), "output", "checkpoint", successor);
    promoteTable("output");
    runSql("INSERT INTO input VALUES (6, 'a')");

    assertThatThrownBy(
            () -> runStream(readInput(), "standby.default.output", "checkpoint", successor))
        .hasMessageContaining("lacks the micro-batches 1 to 2");

    deleteFromCheckpoint("commits/1", "commits/2", "offsets/2", "offsets/3");
    runStream(readInput(), "standby.default.output", "checkpoint", successor);
    assertThat(queryRows("SELECT id FROM standby.default.output"))
        .containsExactlyInAnyOrder("1", "2", "3", "4", "5", "6");
  }

  @Test
  void refusesARewindThatKeepsLaterState() throws Exception {
    Dataset<Row> distinctRows = readInput().dropDuplicates("id");
    runStream(distinctRows, "output", "checkpoint", Map.of());
    copyTable("output");
    for (int id = 4; id <= 5; id++) {
      runSql("INSERT INTO input VALUES (%d, 'a')".formatted(id));
      runStream(distinctRows, "output", "checkpoint", Map.of());
    }
    promoteTable("output");
    deleteFromCheckpoint("commits/1", "commits/2", "offsets/2");

    assertThatThrownBy(
            () -> runStream(distinctRows, "standby.default.output", "checkpoint", Map.of()))
        .hasMessageContaining("all versions above 1");

    try (Stream<Path> paths = Files.walk(directory.resolve("checkpoint/state"))) {
      for (Path path :
          paths.filter(path -> path.toString().matches(".*/\\.?[23]\\.delta.*")).toList()) {
        Files.delete(path);
      }
    }
    runStream(distinctRows, "standby.default.output", "checkpoint", Map.of());
    assertThat(queryRows("SELECT id FROM standby.default.output"))
        .containsExactlyInAnyOrder("1", "2", "3", "4", "5");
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

  private void runFunction(String target, String writerId, long skippedEpoch) throws Exception {
    VoidFunction2<Dataset<Row>, Long> function =
        (rows, epoch) -> {
          if (epoch != skippedEpoch) {
            rows.writeTo(target)
                .option("writer-id", writerId)
                .option("batch-number", epoch.longValue())
                .append();
          }
        };
    createWriter(readInput())
        .foreachBatch(function)
        .trigger(Trigger.AvailableNow())
        .start()
        .awaitTermination();
  }
}
