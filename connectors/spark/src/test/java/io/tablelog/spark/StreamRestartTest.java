package io.tablelog.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF1;
import org.apache.spark.sql.execution.streaming.checkpointing.FileSystemBasedCheckpointFileManager;
import org.apache.spark.sql.streaming.StreamingQuery;
import org.apache.spark.sql.streaming.Trigger;
import org.apache.spark.sql.types.DataTypes;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Enumerates the restarts of a sink. The former driver commits the ids 1 to 3 in micro-batch 0 and
 * the id 4 in micro-batch 1, and is interrupted in micro-batch 2, which has the id 5.
 */
@Tag("slow")
class StreamRestartTest extends StreamFixture {
  private static volatile Runnable taskAction = () -> {};

  private final CompletableFuture<Boolean> resumption = new CompletableFuture<>();

  enum Checkpoint {
    NEW("new", 1, 1),
    ROLLED_BACK("backup", 2, 4),
    CURRENT("checkpoint", 3, 5);

    final String directoryName;

    /** The last version of the table that the checkpoint records. */
    final long recordedVersion;

    final int firstUnrecordedId;

    Checkpoint(String directoryName, long recordedVersion, int firstUnrecordedId) {
      this.directoryName = directoryName;
      this.recordedVersion = recordedVersion;
      this.firstUnrecordedId = firstUnrecordedId;
    }
  }

  enum WriterId {
    GENERATED,
    SAME,
    CHANGED;

    Map<String, String> getOptions(boolean isRestart) {
      return this == GENERATED
          ? Map.of()
          : Map.of("writer-id", this == CHANGED && isRestart ? "second" : "first");
    }
  }

  enum FormerDriver {
    DEAD_BEFORE_COMMIT,
    DEAD_AFTER_COMMIT,
    PAUSED_BEFORE_COMMIT
  }

  static Stream<Arguments> listRestarts() {
    return Lists.<Object>cartesianProduct(
            List.of(Checkpoint.values()),
            List.of(WriterId.values()),
            List.of(false, true),
            List.of(FormerDriver.values()))
        .stream()
        .map(values -> Arguments.of(values.toArray()));
  }

  @AfterEach
  void resumeTasks() {
    taskAction = () -> {};
    resumption.complete(true);
  }

  @ParameterizedTest(name = "checkpoint={0}, writerId={1}, restoresTable={2}, formerDriver={3}")
  @MethodSource("listRestarts")
  void writesExactRowsOrRefusesEveryRun(
      Checkpoint checkpoint, WriterId writerId, boolean restoresTable, FormerDriver formerDriver)
      throws Exception {
    StreamingQuery formerQuery = runFormerDriver(formerDriver, writerId.getOptions(false));
    if (restoresTable) {
      catalog.loadTable("output").restoreVersion(checkpoint.recordedVersion);
    }
    boolean isAccepted =
        writerId == WriterId.CHANGED
            || switch (checkpoint) {
              case NEW, ROLLED_BACK -> false;
              case CURRENT -> !restoresTable || formerDriver != FormerDriver.DEAD_AFTER_COMMIT;
            };
    List<String> expectedIds = new ArrayList<>(queryRows("SELECT id FROM output"));
    if (isAccepted && !(checkpoint == Checkpoint.CURRENT && expectedIds.contains("5"))) {
      // A changed writer id requests all input from the checkpoint on, whatever the table holds.
      IntStream.rangeClosed(checkpoint.firstUnrecordedId, 5)
          .forEach(id -> expectedIds.add(Integer.toString(id)));
    }
    assertRestart(checkpoint, writerId, isAccepted, expectedIds);

    if (formerDriver == FormerDriver.PAUSED_BEFORE_COMMIT) {
      resumeTasks();
      var unused = catchThrowable(formerQuery::awaitTermination);
      // A query with its own checkpoint and its own writer id does not replace the former one.
      if (!isAccepted || (checkpoint == Checkpoint.NEW && writerId == WriterId.CHANGED)) {
        expectedIds.add("5");
      }
    }
    runSql("INSERT INTO input VALUES (6, 'a')");
    if (isAccepted) {
      expectedIds.add("6");
    }
    assertRestart(checkpoint, writerId, isAccepted, expectedIds);
  }

  private void assertRestart(
      Checkpoint checkpoint, WriterId writerId, boolean isAccepted, List<String> expectedIds)
      throws Exception {
    long version = getVersion("output");
    StreamingQuery query = startDriver(checkpoint, writerId.getOptions(true));
    if (isAccepted) {
      query.awaitTermination();
    } else {
      assertThatThrownBy(query::awaitTermination)
          .rootCause()
          .isInstanceOf(IllegalStateException.class)
          .hasMessageFindingMatch("et a new writer.id");
      assertThat(getVersion("output")).isEqualTo(version);
    }
    assertOutput(expectedIds.toArray(String[]::new));
  }

  private StreamingQuery runFormerDriver(FormerDriver state, Map<String, String> options)
      throws Exception {
    startDriver(Checkpoint.CURRENT, options).awaitTermination();
    FileUtils.copyDirectory(
        directory.resolve(Checkpoint.CURRENT.directoryName).toFile(),
        directory.resolve(Checkpoint.ROLLED_BACK.directoryName).toFile());
    runSql("INSERT INTO input VALUES (4, 'a')");
    startDriver(Checkpoint.CURRENT, options).awaitTermination();
    runSql("INSERT INTO input VALUES (5, 'a')");

    CompletableFuture<Boolean> pause = new CompletableFuture<>();
    taskAction =
        () -> {
          if (state == FormerDriver.DEAD_BEFORE_COMMIT) {
            throw new IllegalStateException("Injected task failure");
          } else if (state == FormerDriver.PAUSED_BEFORE_COMMIT) {
            pause.complete(true);
            resumption.join();
          }
        };
    StreamingQuery query = startDriver(Checkpoint.CURRENT, options);
    switch (state) {
      case DEAD_BEFORE_COMMIT ->
          assertThatThrownBy(query::awaitTermination).hasRootCauseMessage("Injected task failure");
      case DEAD_AFTER_COMMIT -> {
        query.awaitTermination();
        deleteFromCheckpoint("commits/2");
      }
      case PAUSED_BEFORE_COMMIT -> {
        pause.get(5, TimeUnit.MINUTES);
        // Spark would stop a registered run at the restart, unlike a run in another process.
        spark.sharedState().activeStreamingQueries().remove(query.id());
      }
    }
    taskAction = () -> {};
    return query;
  }

  private StreamingQuery startDriver(Checkpoint checkpoint, Map<String, String> options)
      throws Exception {
    SparkSession session = createSession();
    // Without Hadoop's native library, the default manager starts processes for each rename.
    session
        .conf()
        .set(
            "spark.sql.streaming.checkpointFileManagerClass",
            FileSystemBasedCheckpointFileManager.class.getName());
    UDF1<Long, Long> runTaskAction =
        id -> {
          taskAction.run();
          return id;
        };
    session.udf().register("run_task_action", runTaskAction, DataTypes.LongType);
    return session
        .readStream()
        .table("input")
        .selectExpr("run_task_action(id) AS id", "p")
        .writeStream()
        .options(options)
        .option("checkpointLocation", directory.resolve(checkpoint.directoryName).toString())
        .trigger(Trigger.AvailableNow())
        .toTable("output");
  }
}
