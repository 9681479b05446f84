package io.tablelog.flink;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.client.Table;
import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.sequencer.ChangeBatch;
import io.tablelog.sequencer.ChangeBatchBuilder;
import io.tablelog.sequencer.KeyedTable;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.types.Row;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Copies table t through the source and the sink to a second table. */
@Tag("slow")
class PipelineTest extends KeyedTableFixture {
  /** The job fails at the row that takes this to 0. */
  private static final AtomicLong ROWS_UNTIL_FAILURE = new AtomicLong();

  private static volatile boolean isPaused;

  private Table copy;

  @BeforeEach
  void createCopy() {
    copy = createKeyedTable("copy");
    ROWS_UNTIL_FAILURE.set(0);
    isPaused = false;
  }

  private static boolean injectFaults(Row row) throws Exception {
    checkState(ROWS_UNTIL_FAILURE.decrementAndGet() != 0, "injected");
    waitUntil(() -> !isPaused);
    return true;
  }

  private SequenceJob startJob(
      TablelogSource.Builder source, boolean upserts, int parallelism, @Nullable String savepoint)
      throws Exception {
    Map<String, String> settings = new HashMap<>(SequenceJob.FREQUENT_CHECKPOINTS);
    settings.putAll(SequenceJob.QUICK_RESTARTS);
    if (savepoint != null) {
      settings.put("execution.state-recovery.path", savepoint);
    }
    StreamExecutionEnvironment environment =
        createEnvironment(settings).setParallelism(parallelism);
    environment
        .fromSource(
            source.setPollInterval(Duration.ofMillis(10)).build(environment.getConfiguration()),
            WatermarkStrategy.noWatermarks(),
            "t")
        .uid("source")
        .filter(PipelineTest::injectFaults)
        .sinkTo(TablelogSink.builder(getWarehouse(), "copy").setUpsert(upserts).build())
        .uid("sink");
    return SequenceJob.submitJob(environment);
  }

  private SequenceJob startChangelog(int parallelism, @Nullable String savepoint) throws Exception {
    return startJob(createSource("t").setChangelog(true), true, parallelism, savepoint);
  }

  private void waitForCopy(SequenceJob job) throws Exception {
    List<String> expected = readRows(table).stream().sorted().toList();
    job.waitUntil(() -> readRows(copy).stream().sorted().toList().equals(expected));
    assertThat(readRows(copy)).containsExactlyInAnyOrderElementsOf(expected);
  }

  private void changeTable(SplittableRandom random, long firstVersion) {
    TableChanges changes = new TableChanges(table);
    switch (random.nextInt(10)) {
      case 0 -> changes.compactFiles();
      case 1 -> changes.incrementIds();
      case 2 ->
          table.restoreVersion(random.nextLong(firstVersion, table.getSnapshot().getVersion() + 1));
      default -> {
        ChangeBatchBuilder batch = ChangeBatch.builder(table.getDefinition());
        for (int index = 0; index < 10; index++) {
          batch.addUpsert(Map.of("id", random.nextLong(40), "tag", "tag-" + random.nextInt(4)));
          batch.addUpsert(Map.of("id", random.nextLong(40), "city", "city-" + random.nextInt()));
        }
        KeyedTable.of(table)
            .commitWithoutBatchId(batch.addDelete(Map.of("id", random.nextLong(40))).build());
      }
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void copiesOnlyWholeVersionsThroughFailuresAndRescaling(long seed) throws Exception {
    SplittableRandom random = new SplittableRandom(seed);
    new TableChanges(table).appendRows(0, 30, 4);
    table.alterTable(SchemaChange.setPartitioning("tag"));
    long firstVersion = table.getSnapshot().getVersion();
    SequenceJob job = startChangelog(2, null);
    waitForCopy(job);
    long firstCopyVersion = copy.getSnapshot().getVersion();
    Set<Set<String>> versions = new HashSet<>(Set.of(Set.copyOf(readRows(table))));
    for (int parallelism : List.of(4, 1, 3)) {
      ROWS_UNTIL_FAILURE.set(random.nextLong(1, 100));
      String savepoint = null;
      for (int step = 0; step < 15; step++) {
        changeTable(random, firstVersion);
        versions.add(Set.copyOf(readRows(table)));
        if (step == 10) {
          job.waitUntil(() -> ROWS_UNTIL_FAILURE.get() <= 0);
          savepoint = job.stopJob(directory, false);
        }
      }
      job = startChangelog(parallelism, savepoint);
    }
    upsertRow(table, Map.of("id", -1));
    versions.add(Set.copyOf(readRows(table)));
    waitForCopy(job);
    for (long version = firstCopyVersion; version <= copy.getSnapshot().getVersion(); version++) {
      assertThat(Set.copyOf(readRows(copy, copy.getSnapshotAt(version)))).isIn(versions);
    }
  }

  @Test
  void keepsOtherColumnsOfTheCopyThroughALargeUpdate() throws Exception {
    TableChanges changes = new TableChanges(table);
    changes.appendRows(0, 50_000, 1);
    copy.alterTable(SchemaChange.addColumn("note", PrimitiveType.STRING));
    SequenceJob job = startChangelog(2, null);
    job.waitUntil(() -> copy.getSnapshot().getRowCount() == 50_000);
    upsertRow(copy, Map.of("id", 1, "note", "kept"));
    long version = copy.getSnapshot().getVersion();
    changes.incrementIds();
    job.waitUntil(() -> copy.getSnapshot().getVersion() > version);
    assertThat(readRows(copy))
        .hasSize(50_000)
        .contains("[1, 0, null, kept]", "[50000, 0, null, null]");
  }

  @Test
  void copiesAppendsOnceThroughFailuresAndRescaling() throws Exception {
    table.alterTable(SchemaChange.setPartitioning("tag"));
    TableChanges changes = new TableChanges(table);
    changes.appendRows(0, 20_000, 300);
    String savepoint = null;
    long rowCount = 20_000;
    for (int parallelism : List.of(3, 1, 4)) {
      ROWS_UNTIL_FAILURE.set(15_000);
      SequenceJob job = startJob(createSource("t"), false, parallelism, savepoint);
      changes.appendRows(rowCount, rowCount += 20_000, 1);
      job.waitUntil(() -> ROWS_UNTIL_FAILURE.get() <= 0);
      savepoint = job.stopJob(directory, false);
    }
    changes.compactFiles();
    changes.appendRows(rowCount, rowCount += 1, 1);
    SequenceJob job = startJob(createSource("t"), false, 2, savepoint);
    long expectedCount = rowCount;
    job.waitUntil(() -> copy.getSnapshot().getRowCount() >= expectedCount);
    job.stopJob(directory, false);
    assertThat(readRows(copy).stream().sorted().toList())
        .isEqualTo(readRows(table).stream().sorted().toList());
  }

  private void compactAndExpireVersions() throws Exception {
    new TableChanges(table).compactFiles();
    // A lease may pin the version before the compaction.
    table.getLeases().forEach(lease -> table.releaseLease(lease.id()));
    waitUntil(
        () -> {
          table.runCleanup(CleanupOptions.DEFAULT.withRetention(Duration.ZERO).withErasesNow(true));
          return table.getSnapshot().getOldestRetainedVersion() == table.getSnapshot().getVersion();
        });
  }

  @Test
  void failsIfTheFilesOfAPendingSplitHaveExpired() throws Exception {
    table.alterTable(SchemaChange.setPartitioning("tag"));
    new TableChanges(table).appendRows(0, 300, 300);
    long version = table.getSnapshot().getVersion();
    table.alterTable(SchemaChange.setPartitioning("city"));
    isPaused = true;
    SequenceJob job = startJob(createSource("t").setEndingVersion(version), false, 1, null);
    job.waitUntil(() -> ROWS_UNTIL_FAILURE.get() < 0);
    compactAndExpireVersions();
    isPaused = false;
    assertThatThrownBy(job::finishJob)
        .hasStackTraceContaining("no longer retains the rows of version " + version);
  }

  /** Returns the savepoint of a job that has copied one row. */
  private String copyOneRow(boolean isChangelog) throws Exception {
    upsertRow(table, Map.of("id", 0, "tag", "first"));
    SequenceJob job = startJob(createSource("t").setChangelog(isChangelog), true, 2, null);
    waitForCopy(job);
    return job.stopJob(directory, false);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void failsIfItsPositionHasExpired(boolean isChangelog) throws Exception {
    String savepoint = copyOneRow(isChangelog);
    upsertRow(table, Map.of("id", 1));
    long version = table.getSnapshot().getVersion();
    compactAndExpireVersions();
    assertThatThrownBy(
            () ->
                startJob(createSource("t").setChangelog(isChangelog), true, 2, savepoint)
                    .finishJob())
        .hasStackTraceContaining("position has expired")
        .hasStackTraceContaining("version " + version);
    assertThat(readRows(copy)).hasSize(1);
  }

  @Test
  void refusesTheStateOfAnotherModeOrTable() throws Exception {
    String savepoint = copyOneRow(false);
    assertThatThrownBy(() -> startChangelog(2, savepoint).finishJob())
        .hasStackTraceContaining("was stored with changelog=false");
    catalog.dropTable("t");
    createTable();
    assertThatThrownBy(() -> startJob(createSource("t"), true, 2, savepoint).finishJob())
        .hasStackTraceContaining("belongs to another table");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void resumesAfterAnUndropOfItsTable(boolean isChangelog) throws Exception {
    String savepoint = copyOneRow(isChangelog);
    upsertRow(table, Map.of("id", 1));
    catalog.dropTable("t");
    catalog.undropTable("t");
    table = catalog.loadTable("t");
    upsertRow(table, Map.of("id", 2));
    waitForCopy(startJob(createSource("t").setChangelog(isChangelog), true, 2, savepoint));
  }

  @Test
  void continuesAfterARenameAndFailsAfterADropOfAColumn() throws Exception {
    SequenceJob job = startChangelog(2, null);
    table.alterTable(SchemaChange.renameColumn("tag", "label"));
    upsertRow(table, Map.of("id", 1, "label", "a"));
    waitForCopy(job);
    table.alterTable(SchemaChange.dropColumn("label"));
    upsertRow(table, Map.of("id", 1, "city", "Oslo"));
    assertThatThrownBy(job::finishJob).hasStackTraceContaining("Field 'tag' of");
    assertThat(readRows(copy)).containsExactly("[1, a, null]");
  }

  @Test
  void reportsItsLagUntilItHasCaughtUp() throws Exception {
    SequenceJob job = startChangelog(2, null);
    isPaused = true;
    upsertRow(table, Map.of("id", 1));
    job.waitUntil(() -> MetricCollector.sumValues(job.getJobId(), "lagMillis") > 100);
    isPaused = false;
    waitForCopy(job);
    job.waitUntil(() -> MetricCollector.sumValues(job.getJobId(), "lagMillis") == 0);
  }
}
