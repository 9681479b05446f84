package io.tablelog.spark;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.tablelog.client.CommitConflictException;
import io.tablelog.spark.RandomStatements.Statement;
import io.tablelog.spark.RandomStatements.TableRow;
import io.tablelog.spark.write.WriteOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Runs generated statements beside each other, appends and compaction, all on the same keys. Each
 * must commit, and each version must equal its statement's effect on the version before it.
 */
@Tag("slow")
class SerialExecutionTest extends SparkFixture {
  private static final int STATEMENTS_PER_SESSION = Integer.getInteger("serial.statements", 8);
  private static final long SEED = Long.getLong("serial.seed", 1);

  private final Map<Long, Statement> statementsByVersion = new ConcurrentHashMap<>();

  /**
   * A small broadcast limit stores the source, and a small task size keeps rounds off the driver.
   */
  @ParameterizedTest
  @CsvSource({"true, 8g, 128m", "true, 100b, 64k", "false, 8g, 64k"})
  void eachVersionEqualsASerialExecution(
      boolean usesVectors, String maxBroadcastSize, String maxTaskSize) throws Exception {
    runSql(
        "CREATE TABLE t (id BIGINT, p INT, v BIGINT) PARTITIONED BY (p) TBLPROPERTIES ('deletion-vectors' = '%s')"
            .formatted(usesVectors));
    commitStatement(
        spark, new RandomStatements(SEED).createAppend(RandomStatements.KEY_COUNT * 2 / 3));
    runWorkload(
        Map.of(
            "spark.sql.autoBroadcastJoinThreshold",
            "-1",
            "spark.sql.maxBroadcastTableSize",
            maxBroadcastSize,
            "spark.sql.files.maxPartitionBytes",
            maxTaskSize));

    List<TableRow> rows = List.of();
    for (long version = 2, head = getVersion("t"); version <= head; version++) {
      Statement statement =
          statementsByVersion.getOrDefault(
              version, new Statement("compaction", UnaryOperator.identity()));
      rows = statement.effect().apply(rows);
      if (version == head || !statement.sql().startsWith("INSERT")) {
        assertThat(readRows(version))
            .as("version %d: %s", version, statement.sql())
            .containsExactlyInAnyOrderElementsOf(rows);
      }
    }
    assertThat(queryRows("SELECT _row_id FROM t")).doesNotHaveDuplicates();
  }

  private void runWorkload(Map<String, String> settings) throws Exception {
    ExecutorService threads = Executors.newCachedThreadPool();
    try {
      List<Future<?>> changes = new ArrayList<>();
      for (int index = 1; index <= 3; index++) {
        RandomStatements generator = new RandomStatements(SEED * 10 + index);
        SparkSession session = createSession();
        settings.forEach(session.conf()::set);
        changes.add(
            threads.submit(
                () ->
                    Stream.generate(generator::createRowChange)
                        .limit(STATEMENTS_PER_SESSION)
                        .forEach(change -> commitStatement(session, change))));
      }
      RandomStatements appends = new RandomStatements(SEED * 10);
      Future<?> appending =
          threads.submit(
              () ->
                  repeatUntilDone(
                      changes, session -> commitStatement(session, appends.createAppend(2))));
      Future<?> compacting =
          threads.submit(
              () ->
                  repeatUntilDone(
                      changes, session -> session.sql("CALL lake.system.compact('t')")));
      for (Future<?> task : Iterables.concat(List.of(appending, compacting), changes)) {
        task.get();
      }
    } finally {
      threads.shutdownNow();
    }
  }

  private void repeatUntilDone(List<Future<?>> tasks, Consumer<SparkSession> action) {
    SparkSession session = createSession();
    while (!tasks.stream().allMatch(Future::isDone)) {
      action.accept(session);
    }
  }

  /**
   * Only a statement that counts its target may be refused. It must then commit with a reservation.
   */
  private void commitStatement(SparkSession session, Statement statement) {
    try {
      runStatement(session, statement);
    } catch (CommitConflictException e) {
      assertThat(statement.countsTargetRows()).as("%s: %s", statement.sql(), e).isTrue();
      assertThat(e).hasMessageContaining(WriteOptions.RERUN_RESERVATION_SETTING);
      session.conf().set(WriteOptions.RERUN_RESERVATION_SETTING, "10s");
      runStatement(session, statement);
      session.conf().unset(WriteOptions.RERUN_RESERVATION_SETTING);
    }
  }

  /** With a batch id, a statement that changes no row still gets a version. */
  private void runStatement(SparkSession session, Statement statement) {
    session.conf().set("spark.tablelog.writer-id", UUID.randomUUID().toString());
    session.conf().set("spark.tablelog.batch-number", 0);
    session.sql(statement.sql());
    statementsByVersion.put(
        Long.parseLong(session.conf().get("spark.tablelog.lastCommit.version")), statement);
  }

  private List<TableRow> readRows(long version) {
    return spark.sql("SELECT * FROM t VERSION AS OF " + version).collectAsList().stream()
        .map(row -> new TableRow(row.getLong(0), row.getInt(1), row.getLong(2)))
        .toList();
  }
}
