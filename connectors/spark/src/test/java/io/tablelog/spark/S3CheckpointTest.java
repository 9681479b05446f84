package io.tablelog.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.simulator.InProcessCluster;
import io.tablelog.simulator.fault.LatencyProfile;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.hadoop.fs.Path;
import org.apache.spark.api.java.function.VoidFunction2;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.execution.streaming.checkpointing.CheckpointFileManager;
import org.apache.spark.sql.execution.streaming.checkpointing.FileContextBasedCheckpointFileManager;
import org.apache.spark.sql.execution.streaming.state.StateStore;
import org.apache.spark.sql.streaming.DataStreamWriter;
import org.apache.spark.sql.streaming.Trigger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Streams whose checkpoint is on S3, with credentials that only their session has. */
@Tag("slow")
class S3CheckpointTest extends StreamFixture {
  private static final String MANAGER_KEY = "spark.sql.streaming.checkpointFileManagerClass";
  private static InProcessCluster storage;

  private final String location = "s3a://bucket/" + UUID.randomUUID();
  private final String checkpoint = location + "/checkpoint";

  @BeforeAll
  static void startStorage(@TempDir java.nio.file.Path storageDirectory) throws IOException {
    storage = InProcessCluster.startCluster(1, storageDirectory, LatencyProfile.NONE, "bucket");
  }

  @AfterAll
  static void stopStorage() {
    StateStore.stop();
    storage.close();
  }

  @BeforeEach
  void configureStorage() {
    spark.conf().set("fs.s3a.endpoint", storage.getEndpoints().get(0).toString());
    spark.conf().set("fs.s3a.endpoint.region", "us-east-1");
    spark.conf().set("fs.s3a.path.style.access", true);
    spark.conf().set("fs.s3a.access.key", "job");
    spark.conf().set("fs.s3a.secret.key", "secret");
  }

  @ParameterizedTest
  @ValueSource(strings = {"HDFSBackedStateStoreProvider", "RocksDBStateStoreProvider"})
  void keepsStateAcrossManagersAndReplays(String provider) throws Exception {
    spark
        .conf()
        .set(
            "spark.sql.streaming.stateStore.providerClass",
            StateStore.class.getPackageName() + "." + provider);
    for (int run = 0; run < 4; run++) {
      if (run % 2 == 0) {
        spark.conf().set(MANAGER_KEY, FileContextBasedCheckpointFileManager.class.getName());
      } else {
        spark.conf().unset(MANAGER_KEY);
      }
      runSql("INSERT INTO input VALUES (1, 'a'), (%s, 'a'), (%s, 'a')".formatted(run + 3, run + 4));
      deduplicateInput();
    }
    createManager().delete(new Path(checkpoint, "commits/3"));
    runSql("INSERT INTO input VALUES (7, 'a'), (8, 'a')");
    deduplicateInput();

    assertOutput("1", "2", "3", "4", "5", "6", "7", "8");
    assertThat(listNames("offsets"))
        .containsExactlyInAnyOrder(
            ".tablelog-epoch-1", ".tablelog-epoch-2", ".tablelog-epoch-3", "0", "1", "2", "3", "4");
    assertThat(spark.read().format("statestore").load(checkpoint).count()).isEqualTo(8);
  }

  @Test
  void restartsAfterTheEntryOfAFailedFirstBatchWasDeleted() throws Exception {
    assertThatThrownBy(
            () ->
                createS3Writer(readInput().where("assert_true(id < 0, 'invalid id') IS NULL"))
                    .format("noop")
                    .start()
                    .awaitTermination())
        .hasStackTraceContaining("invalid id");
    createManager().delete(new Path(checkpoint, "offsets/0"));
    createS3Writer(readInput()).toTable("output").awaitTermination();

    assertOutput("1", "2", "3");
  }

  @Test
  void fencesADriverBeforeItRunsAMicroBatchWhoseEntryWasPurged() {
    allowWritesWithoutBatchId();
    CheckpointFileManager successor =
        CheckpointFileManager.create(
            new Path(checkpoint, "offsets"), spark.sessionState().newHadoopConf());
    List<Long> batchIds = new CopyOnWriteArrayList<>();
    VoidFunction2<Dataset<Row>, Long> runSuccessor =
        (rows, batchId) -> {
          batchIds.add(batchId);
          assertThat(batchId).isZero();
          runSql("INSERT INTO input VALUES (4, 'a')");
          for (String entry : List.of("offsets/1", "offsets/2")) {
            successor.createAtomic(new Path(checkpoint, entry), false).close();
          }
          successor.delete(new Path(checkpoint, "offsets/1"));
        };

    assertThatThrownBy(
            () ->
                createS3Writer(readInput())
                    .trigger(Trigger.ProcessingTime(0))
                    .foreachBatch(runSuccessor)
                    .start()
                    .awaitTermination())
        .hasMessageContaining("Multiple streaming queries are concurrently using")
        .hasStackTraceContaining("Another run of the query has taken over");
    assertThat(batchIds).containsExactly(0L);
  }

  @Test
  void copiesAFileSourceToAFileSinkOnce() throws Exception {
    String input = directory.resolve("files").toString();
    for (int run = 0; run < 2; run++) {
      spark.range(run, run + 1, 1, 1).write().mode("append").parquet(input);
      createS3Writer(spark.readStream().schema("id BIGINT").parquet(input).dropDuplicates("id"))
          .start(location + "/output")
          .awaitTermination();
      createManager().delete(new Path(checkpoint, "commits/" + run));
    }

    assertThat(formatRows(spark.read().parquet(location + "/output")))
        .containsExactlyInAnyOrder("0", "1");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 100, 9 << 20})
  void publishesAFileOnlyWhenItIsClosed(int byteCount) throws IOException {
    CheckpointFileManager files = createManager();
    Path path = new Path(checkpoint, "state/0/0/1.snapshot");
    byte[] content = new byte[byteCount];
    new Random(1).nextBytes(content);

    var cancelled = files.createAtomic(path, true);
    cancelled.write(content);
    cancelled.cancel();
    cancelled.close();
    assertThatThrownBy(() -> files.open(path)).isInstanceOf(FileNotFoundException.class);

    for (byte[] version : List.of(new byte[] {1}, content)) {
      try (var output = files.createAtomic(path, true)) {
        output.write(version);
      }
    }
    try (var input = files.open(path)) {
      assertThat(Arrays.mismatch(input.readAllBytes(), content)).isEqualTo(-1);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "2.delta, 3",
    "2.delta.crc, 3",
    "left-keyToNumValues/2.changelog, 3",
    "2.zip, 3",
    "2.zip, 9000000"
  })
  void keepsTheStateOfACommittedMicroBatch(String name, int byteCount) throws IOException {
    String stateFile = "state/0/0/" + name;
    writeFile("commits/0", 1);
    writeFile(stateFile, 1);
    writeFile(stateFile, 2);
    writeFile("commits/1", 1);

    assertThatThrownBy(() -> writeFile(stateFile, byteCount))
        .hasMessageContaining("has completed micro-batch 1");
    assertThat(readFile(stateFile)).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({"2.delta, 2.snapshot", "2.changelog, 2.zip"})
  void replacesTheSnapshotOfACommittedMicroBatch(String changes, String snapshot)
      throws IOException {
    writeFile("state/0/0/" + changes, 1);
    writeFile("commits/1", 1);
    writeFile("state/0/0/" + snapshot, 1);
    writeFile("state/0/0/" + snapshot, 2);

    assertThat(readFile("state/0/0/" + snapshot)).hasSize(2);
  }

  private void writeFile(String name, int byteCount) throws IOException {
    try (var output = createManager().createAtomic(new Path(checkpoint, name), true)) {
      output.write(new byte[byteCount]);
    }
  }

  private byte[] readFile(String name) throws IOException {
    try (var input = createManager().open(new Path(checkpoint, name))) {
      return input.readAllBytes();
    }
  }

  private void deduplicateInput() throws Exception {
    createS3Writer(readInput().dropDuplicates("id")).toTable("output").awaitTermination();
  }

  private DataStreamWriter<Row> createS3Writer(Dataset<Row> rows) {
    return rows.writeStream()
        .option("checkpointLocation", checkpoint)
        .trigger(Trigger.AvailableNow());
  }

  private CheckpointFileManager createManager() {
    return CheckpointFileManager.create(new Path(checkpoint), spark.sessionState().newHadoopConf());
  }

  private List<String> listNames(String child) {
    Path path = new Path(checkpoint, child);
    var files =
        new FileContextBasedCheckpointFileManager(path, spark.sessionState().newHadoopConf());
    return Arrays.stream(files.list(path)).map(file -> file.getPath().getName()).toList();
  }
}
