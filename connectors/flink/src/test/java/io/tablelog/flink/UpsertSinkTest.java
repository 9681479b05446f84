package io.tablelog.flink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.base.Throwables;
import com.google.common.io.MoreFiles;
import io.tablelog.client.BatchId;
import io.tablelog.client.Committed;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.flink.sink.RunId;
import io.tablelog.flink.sink.commit.ChangeCommit;
import io.tablelog.flink.sink.commit.FormerKey;
import io.tablelog.flink.sink.commit.ReadValidator;
import io.tablelog.flink.sink.write.ChangeRouter;
import io.tablelog.flink.sink.write.ChangeWriter;
import io.tablelog.flink.sink.write.WriterLease;
import io.tablelog.sequencer.ChangeBatch;
import io.tablelog.sequencer.KeyedTable;
import io.tablelog.testing.Examples;
import io.tablelog.testing.KnownBugs;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.table.api.TableEnvironment;
import org.apache.flink.types.Row;
import org.apache.flink.types.RowKind;
import org.assertj.core.api.AbstractThrowableAssert;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class UpsertSinkTest extends KeyedTableFixture {
  private static final TypeInformation<Row> ROW_TYPE =
      Types.ROW_NAMED(new String[] {"tag", "id"}, Types.STRING, Types.LONG);

  private void runJob(TypeInformation<Row> type, Row... rows) throws Exception {
    StreamExecutionEnvironment environment =
        createEnvironment(Map.of("pipeline.object-reuse", "true"));
    environment
        .fromData(List.of(rows), type)
        .setParallelism(1)
        .sinkTo(createSink().setUpsert(true).build())
        .uid("sink");
    environment.execute();
  }

  /** Returns an upsert, a delete, or an update that may change the key. */
  private static List<Row> generateEvent(long eventId) {
    SplittableRandom random = new SplittableRandom(eventId);
    long key = random.nextLong(20);
    return switch (random.nextInt(4)) {
      case 0 -> List.of(Row.ofKind(RowKind.DELETE, null, key));
      case 1 ->
          List.of(
              Row.ofKind(RowKind.UPDATE_BEFORE, "old", key),
              Row.ofKind(RowKind.UPDATE_AFTER, "tag-" + eventId, key + random.nextInt(2)));
      default -> List.of(Row.of("tag-" + eventId, key));
    };
  }

  private void assertEventsBelow(long eventCount) {
    assertThat(readRows(table))
        .containsExactlyInAnyOrderElementsOf(computeRows(eventCount).values());
  }

  private static Map<Object, String> computeRows(long eventCount) {
    Map<Object, String> expected = new HashMap<>();
    for (long eventId = 0; eventId < eventCount; eventId++) {
      for (Row row : generateEvent(eventId)) {
        expected.remove(row.getField(1));
        if (row.getKind() == RowKind.INSERT || row.getKind() == RowKind.UPDATE_AFTER) {
          expected.put(
              row.getField(1), "[%s, %s, null]".formatted(row.getField(1), row.getField(0)));
        }
      }
    }
    return expected;
  }

  private SequenceJob startJob(
      int parallelism, Map<String, String> checkpoints, @Nullable String savepoint)
      throws Exception {
    Map<String, String> settings = new HashMap<>(checkpoints);
    if (savepoint != null) {
      settings.put("execution.state-recovery.path", savepoint);
    }
    return SequenceJob.startJob(
        ids -> {
          ids.getTransformation().setParallelism(1);
          ids.<Row>flatMap(
                  (id, output) -> generateEvent(id.<Long>getFieldAs(0)).forEach(output::collect),
                  ROW_TYPE)
              .setParallelism(1)
              .sinkTo(createSink().setUpsert(true).setWriterId("cdc").build())
              .uid("sink")
              .setParallelism(parallelism);
        },
        settings);
  }

  /** Returns the savepoint of a cancelled job, with two pending batches of 60 events in total. */
  private String createPendingBatches() throws Exception {
    SequenceJob job = startJob(3, SequenceJob.HOURLY_CHECKPOINTS, null);
    job.emitIdsBelow(30);
    job.takeSavepoint(directory);
    job.emitIdsBelow(60);
    String savepoint = job.takeSavepoint(directory);
    job.cancelJob();
    assertThat(readRows(table)).isEmpty();
    return savepoint;
  }

  @Test
  void appliesChangesInOrderAndKeepsOmittedColumns() throws Exception {
    for (long id : List.of(2L, 3L, 5L)) {
      upsertRow(table, Map.of("id", id, "tag", "old", "city", "Oslo"));
    }
    long version = table.getSnapshot().getVersion();
    runJob(
        ROW_TYPE,
        Row.of("a", 1L),
        Row.ofKind(RowKind.DELETE, null, 1L),
        Row.ofKind(RowKind.DELETE, null, 2L),
        Row.of("b", 2L),
        Row.ofKind(RowKind.UPDATE_BEFORE, "old", 3L),
        Row.ofKind(RowKind.UPDATE_BEFORE, "old", 5L),
        Row.ofKind(RowKind.UPDATE_AFTER, "c", 3L),
        Row.ofKind(RowKind.UPDATE_AFTER, "d", 3L),
        Row.ofKind(RowKind.UPDATE_AFTER, "moved", 6L));
    assertThat(readRows(table))
        .containsExactlyInAnyOrder("[2, b, null]", "[3, d, Oslo]", "[6, moved, null]");
    assertThat(table.getSnapshot().getVersion()).isEqualTo(version + 1);
    assertThat(table.getLeases()).noneMatch(lease -> lease.owner().startsWith("flink job"));
  }

  @Test
  void matchesTheModelThroughRescalingAndFailovers() throws Exception {
    String first = createPendingBatches();
    SequenceJob job = startJob(1, SequenceJob.FREQUENT_CHECKPOINTS, first);
    job.emitIdsBelow(75);
    job.injectFailures(2);
    job.emitIdsBelow(80);
    String second = job.stopJob(directory, false);
    assertEventsBelow(80);

    startJob(4, SequenceJob.FREQUENT_CHECKPOINTS, second).finishJob();
    assertEventsBelow(SequenceJob.ROW_COUNT);
    assertThatThrownBy(() -> startJob(2, SequenceJob.FREQUENT_CHECKPOINTS, first).finishJob())
        .hasStackTraceContaining("newer batches of this writer");
    assertThatThrownBy(() -> startJob(2, SequenceJob.FREQUENT_CHECKPOINTS, null).finishJob())
        .hasStackTraceContaining("newer batches of this writer");
    assertEventsBelow(SequenceJob.ROW_COUNT);
  }

  @Test
  void failsIfPendingChangesWereDeleted() throws Exception {
    String savepoint = createPendingBatches();
    MoreFiles.deleteRecursively(Path.of(table.getLocation(), "data"));
    assertThatThrownBy(() -> startJob(2, SequenceJob.FREQUENT_CHECKPOINTS, savepoint).finishJob())
        .hasStackTraceContaining("batchNumber=0 of writerId=cdc")
        .hasStackTraceContaining("Replay the input");
    assertThat(readRows(table)).isEmpty();
  }

  @Test
  void commitsPendingBatchesWithoutADroppedColumn() throws Exception {
    String savepoint = createPendingBatches();
    table.alterTable(
        SchemaChange.dropColumn("tag"), SchemaChange.addColumn("tag", PrimitiveType.STRING));
    SequenceJob job = startJob(2, SequenceJob.FREQUENT_CHECKPOINTS, savepoint);
    job.waitUntil(() -> table.findBatch(BatchId.of("cdc", 1)).isPresent());
    assertThat(readRows(table))
        .containsExactlyInAnyOrderElementsOf(
            computeRows(60).keySet().stream().map("[%s, null, null]"::formatted).toList());
  }

  @Test
  void keepsPendingBatchesUntilTheirKeyIsDeclaredAgain() throws Exception {
    String savepoint = createPendingBatches();
    table.alterTable(SchemaChange.dropPrimaryKey(), SchemaChange.setPrimaryKey(List.of("tag")));
    upsertRow(table, Map.of("id", 99, "tag", "under the new key"));
    assertThatThrownBy(
            () -> startJob(2, SequenceJob.FREQUENT_CHECKPOINTS, savepoint).waitUntil(() -> false))
        .hasStackTraceContaining("primary key or sequence column differs");
    assertThat(readRows(table)).hasSize(1);
    table.alterTable(SchemaChange.setPrimaryKey(List.of("id")));
    KeyedTable.of(table)
        .commitWithoutBatchId(
            ChangeBatch.builder(table.getDefinition()).addDelete(Map.of("id", 99)).build());
    startJob(2, SequenceJob.FREQUENT_CHECKPOINTS, savepoint).finishJob();
    assertEventsBelow(SequenceJob.ROW_COUNT);
  }

  @Test
  void keepsTheRowsOfBothWritersThroughTheRemedyForAFormerKey() throws Exception {
    String savepoint = createPendingBatches();
    long id = (Long) computeRows(60).keySet().iterator().next();
    table.alterTable(SchemaChange.setPrimaryKey(List.of("id", "tag")));
    upsertRow(table, Map.of("id", id, "tag", "north"));
    long restoredVersion = table.getSnapshot().getVersion() - 1;
    upsertRow(table, Map.of("id", id, "tag", "south"));

    assertBlockedJob(savepoint)
        .hasStackTraceContaining("restore version " + restoredVersion)
        .hasStackTraceContaining(
            "starting-version=%d and ending-version=%d"
                .formatted(restoredVersion + 1, restoredVersion + 2));
    table.restoreVersion(restoredVersion);
    commitUnderFormerKey(savepoint);
    table.alterTable(SchemaChange.setPrimaryKey(List.of("id", "tag")));
    createSession(Map.of())
        .executeSql(
            "INSERT INTO t SELECT * FROM t /*+ OPTIONS('streaming' = 'false', 'starting-version' = '%d', 'ending-version' = '%d') */"
                .formatted(restoredVersion + 1, restoredVersion + 2))
        .await();

    List<String> expected = new ArrayList<>(computeRows(60).values());
    expected.add("[%d, north, null]".formatted(id));
    expected.add("[%d, south, null]".formatted(id));
    assertThat(readRows(table)).containsExactlyInAnyOrderElementsOf(expected);
  }

  /** Expects that the job fails instead of committing its pending batches. */
  private AbstractThrowableAssert<?, ?> assertBlockedJob(String savepoint) throws Exception {
    Throwable failure = catchThrowable(() -> resumePendingBatches(savepoint));
    KnownBugs.expectFailure(
        "flink-pending-batch-blocks-job",
        "primary key or sequence column differs",
        () ->
            assertThat(Optional.ofNullable(failure).map(Throwables::getStackTraceAsString))
                .isEmpty());
    return assertThat(failure);
  }

  private SequenceJob resumePendingBatches(String savepoint) throws Exception {
    SequenceJob job = startJob(2, SequenceJob.FREQUENT_CHECKPOINTS, savepoint);
    job.waitUntil(() -> table.findBatch(BatchId.of("cdc", 1)).isPresent());
    return job;
  }

  private void commitUnderFormerKey(String savepoint) throws Exception {
    table.alterTable(SchemaChange.setPrimaryKey(List.of("id")));
    resumePendingBatches(savepoint).stopJob(directory, false);
  }

  @Test
  void namesAReplayIfAColumnOfTheFormerKeyWasDropped() {
    FormerKey key = new FormerKey(table, table.getDefinition().findPrimaryKey().orElseThrow());
    table.alterTable(SchemaChange.dropPrimaryKey(), SchemaChange.dropColumn("id"));

    assertThat(key.describeRemedy(table.getDefinition())).contains("Replay the input");
  }

  @Test
  void recoversWithPendingBatchesOfAFormerKey() throws Exception {
    String savepoint = createPendingBatches();
    upsertRow(table, Map.of("id", 0, "tag", "before the new key"));
    table.alterTable(SchemaChange.dropPrimaryKey());
    table.alterTable(SchemaChange.setPrimaryKey(List.of("tag")), SchemaChange.dropColumn("city"));

    SequenceJob job = startJob(2, SequenceJob.FREQUENT_CHECKPOINTS, savepoint);
    job.waitUntil(() -> table.findBatch(BatchId.of("cdc", 1)).isPresent());

    assertThat(readRows(table))
        .containsExactlyInAnyOrderElementsOf(
            computeRows(60).values().stream().map(row -> row.replace(", null", "")).toList());
    assertThat(table.getDefinition().getKeyFields()).extracting("name").containsExactly("tag");
  }

  @Test
  void keepsPendingBatchesThatLackAColumnOfTheNewKey() throws Exception {
    String savepoint = createPendingBatches();
    table.alterTable(SchemaChange.setPrimaryKey(List.of("id", "city")));

    assertBlockedJob(savepoint).hasStackTraceContaining("Declare its key again");

    assertThat(readRows(table)).isEmpty();
    commitUnderFormerKey(savepoint);
    assertEventsBelow(60);
  }

  @Test
  void keepsTheColumnListOfEachStatementInASet() throws Exception {
    upsertRow(table, Map.of("id", 1, "tag", "old", "city", "Oslo"));
    upsertRow(table, Map.of("id", 2, "tag", "old", "city", "Oslo"));
    TableEnvironment session = createSession(Map.of());
    session.executeSql(
        "CREATE TEMPORARY VIEW input AS SELECT CAST(id AS BIGINT) id, CAST(NULLIF(text, '') AS STRING) text FROM (VALUES (1, 'new'), (2, 'Rome'), (3, '')) v(id, text)");
    session
        .createStatementSet()
        .addInsertSql("INSERT INTO t (id, tag) SELECT id, text FROM input WHERE id < 2")
        .addInsertSql("INSERT INTO t (id, city) SELECT id, text FROM input WHERE id > 1")
        .execute()
        .await();
    assertThat(readRows(table))
        .containsExactlyInAnyOrder("[1, new, Oslo]", "[2, old, Rome]", "[3, null, null]");
  }

  @Test
  void keepsTheOrderOfAKeyAcrossTheChunksOfOneCheckpoint() throws Exception {
    StreamExecutionEnvironment environment = createEnvironment(Map.of());
    environment
        .fromSequence(0, 299)
        .setParallelism(1)
        .map(id -> Row.of(id < 298 ? id + "x".repeat(200_000) : "last", id % 2), ROW_TYPE)
        .setParallelism(1)
        .sinkTo(createSink().setUpsert(true).build())
        .uid("sink");
    environment.execute();
    assertThat(readRows(table)).containsExactlyInAnyOrder("[0, last, null]", "[1, last, null]");
  }

  @Test
  void reportsItsProgress() throws Exception {
    SequenceJob job = startJob(1, SequenceJob.FREQUENT_CHECKPOINTS, null);
    job.emitIdsBelow(1);
    job.waitUntil(() -> MetricCollector.sumValues(job.getJobId(), "lastCommittedVersion") > 0);
    assertThat(MetricCollector.sumValues(job.getJobId(), "lastCommittedVersion"))
        .isEqualTo(table.findLastBatch("cdc").orElseThrow().version());
    assertThat(MetricCollector.sumValues(job.getJobId(), "numRecordsSend")).isPositive();
    assertThat(MetricCollector.sumValues(job.getJobId(), "numBytesSend")).isPositive();
    job.waitUntil(() -> MetricCollector.sumValues(job.getJobId(), "millisSinceLastCommit") > 0);
  }

  @Test
  void failsBeforeTheCheckpointIfTheKeyChanges() throws Exception {
    SequenceJob job = startJob(2, SequenceJob.FREQUENT_CHECKPOINTS, null);
    table.alterTable(SchemaChange.dropPrimaryKey());
    assertThatThrownBy(job::finishJob)
        .hasStackTraceContaining("changed after the job was submitted");
  }

  @Test
  void deletesByKeyAloneAndIgnoresLateUpserts() throws Exception {
    catalog.dropTable("t");
    table =
        catalog.createTable(
            "t",
            TableDefinition.parseText("id bigint, day int not null, seen bigint", "day")
                .withPrimaryKey(List.of("id"), "seen"));
    TypeInformation<Row> type = Types.ROW(Types.LONG, Types.INT, Types.LONG);
    runJob(type, Row.of(1L, 7, 10L), Row.of(2L, 7, 10L));
    runJob(type, Row.ofKind(RowKind.DELETE, 1L, null, 30L), Row.of(1L, 8, 20L), Row.of(2L, 8, 20L));
    assertThat(readRows(table)).containsExactly("[2, 8, 20]");
    assertThatThrownBy(() -> runJob(type, Row.of(3L, null, 1L)))
        .hasStackTraceContaining("cannot be null");
    assertThatThrownBy(
            () ->
                runJob(
                    Types.ROW_NAMED(new String[] {"id", "seen"}, Types.LONG, Types.LONG),
                    Row.of(3L, 1L)))
        .hasStackTraceContaining("lacks the required field");
  }

  @Test
  void commitsALargeBatchInShardsAsOneVersion() {
    List<DataFile> chunks = new ArrayList<>();
    WriterLease lease = new WriterLease(table, Duration.ofDays(1));
    for (long start = 0; start < 100; start += 25) {
      ChangeWriter writer =
          new ChangeWriter(
              table.getDefinition(),
              new ChangeWriter.Mode(
                  /* defersDeletes= */ false,
                  /* checksOrder= */ false,
                  /* allowsIgnoredChanges= */ false),
              table.getObjectStore(),
              lease::allocatePath,
              rows -> {});
      ChangeRouter router =
          new ChangeRouter(table.getDefinition(), /* isOrdered= */ true, writer::writeRecord);
      for (long eventId = start; eventId < start + 25; eventId++) {
        for (Row row : generateEvent(eventId)) {
          router.addChange(
              row.getKind(),
              new byte[] {0b11},
              batch -> {
                batch.getColumn(0).appendObject(row.getField(1));
                batch.getColumn(1).appendObject(row.getField(0));
                batch.getColumn(2).appendNull();
                batch.finishRows(1);
              });
        }
      }
      router.flushChanges();
      chunks.addAll(writer.finishFiles());
    }
    ChangeCommit commit =
        new ChangeCommit(table, new ReadValidator(table, List.of(), RunId.UNKNOWN), Map.of(), 2000);
    Committed committed = commit.commitChunks(chunks, BatchId.of("w", 0));
    assertEventsBelow(100);
    assertThat(table.getSnapshot().getFileCount()).isGreaterThan(1);
    assertThat(table.getSnapshotAt(committed.version() - 1).getFileCount()).isZero();
    assertThat(commit.commitChunks(chunks, BatchId.of("w", 0)))
        .isEqualTo(new Committed(committed.version(), true));
    assertThat(chunks).noneMatch(chunk -> Files.exists(Path.of(table.getLocation(chunk))));
  }

  @ParameterizedTest
  @ValueSource(strings = {"STREAMING", "BATCH"})
  void upsertsInSql(String mode) throws Exception {
    TableEnvironment session = createSession(Map.of("execution.runtime-mode", mode));
    for (String statement :
        Examples.readBlocks("docs/guides/upsert.md", "sql").get(1).strip().split(";")) {
      session.executeSql(statement).await();
    }
    assertThat(readRows(catalog.loadTable("totals")))
        .containsExactlyInAnyOrder("[home, 2, kept]", "[cart, 1, null]");

    session
        .executeSql(
            "INSERT INTO t /*+ OPTIONS('upsert' = 'false') */ VALUES (1, 'a', 'b'), (1, 'a', 'b')")
        .await();
    assertThat(readRows(table)).hasSize(2);
    session.executeSql(
        "CREATE TEMPORARY TABLE other (id BIGINT, tag STRING PRIMARY KEY NOT ENFORCED) WITH ('connector' = 'tablelog', 'warehouse' = '%s', 'table' = 't')"
            .formatted(getWarehouse()));
    assertThatThrownBy(() -> session.executeSql("INSERT INTO other VALUES (1, 'a')"))
        .hasStackTraceContaining("expected the table's, [id]");
  }
}
