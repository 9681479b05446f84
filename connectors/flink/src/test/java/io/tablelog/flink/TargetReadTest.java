package io.tablelog.flink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import java.util.concurrent.Semaphore;
import org.apache.flink.table.api.TableEnvironment;
import org.apache.flink.table.api.TableResult;
import org.apache.flink.table.functions.ScalarFunction;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Statements that read the table t to which they write, beside other commits. */
@Tag("slow")
class TargetReadTest extends KeyedTableFixture {
  private static final Semaphore ROW_PERMITS = new Semaphore(0);

  private TableEnvironment session;

  /** Returns its argument, once the test has made its concurrent commit. */
  public static final class AwaitPermit extends ScalarFunction {
    private static final long serialVersionUID = 1;

    public String eval(String value) throws InterruptedException {
      ROW_PERMITS.acquire();
      return value;
    }

    @Override
    public boolean isDeterministic() {
      return false;
    }
  }

  @BeforeEach
  void createBatchSession() {
    ROW_PERMITS.drainPermits();
    upsertRow(table, Map.of("id", 1, "tag", "a"));
    session = createSession(Map.of("execution.runtime-mode", "BATCH"));
    session.createTemporarySystemFunction("await_permit", AwaitPermit.class);
  }

  private void runBeside(String statement, Runnable concurrentCommit) throws Exception {
    TableResult result = session.executeSql(statement);
    concurrentCommit.run();
    ROW_PERMITS.release(1000);
    result.await();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO t (id, tag) SELECT id, await_permit(tag) || '+' FROM t",
        "INSERT INTO t /*+ OPTIONS('upsert' = 'false') */ (id, tag) SELECT 1, await_permit('new') FROM (VALUES (0)) WHERE NOT EXISTS (SELECT * FROM t WHERE tag = 'b')"
      })
  void failsIfTheRowsThatItReadHaveChanged(String statement) {
    assertThatThrownBy(
            () -> runBeside(statement, () -> upsertRow(table, Map.of("id", 1, "tag", "b"))))
        .hasStackTraceContaining("CommitConflictException");

    assertThat(readRows(table)).containsExactly("[1, b, null]");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void commitsBesideACompactionAndChangesOfOtherRows(boolean upserts) throws Exception {
    runBeside(
        "INSERT INTO t /*+ OPTIONS('upsert' = '%s') */ (id, tag) SELECT id + 1, await_permit(tag) FROM t WHERE id < 5"
            .formatted(upserts),
        () -> {
          upsertRow(table, Map.of("id", 9, "tag", "z"));
          new TableChanges(table).compactFiles();
        });

    assertThat(readRows(table))
        .containsExactlyInAnyOrder("[1, a, null]", "[2, a, null]", "[9, z, null]");
  }

  @Test
  void doesNotValidateAReadOfAnExplicitVersion() throws Exception {
    runBeside(
        "INSERT INTO t (id, tag) SELECT id, await_permit(tag) FROM t /*+ OPTIONS('ending-version' = '%d') */"
            .formatted(table.getSnapshot().getVersion()),
        () -> upsertRow(table, Map.of("id", 1, "tag", "b")));

    assertThat(readRows(table)).containsExactly("[1, a, null]");
  }

  @Test
  void commitsEachInsertOfAStatementSet() throws Exception {
    session
        .createStatementSet()
        .addInsertSql("INSERT INTO t (id, tag) SELECT id, tag || '+' FROM t")
        .addInsertSql("INSERT INTO t (id, city) SELECT id, tag FROM t")
        .addInsertSql("INSERT INTO t /*+ OPTIONS('upsert' = 'false') */ SELECT 2, tag, tag FROM t")
        .execute()
        .await();

    assertThat(readRows(table)).containsExactlyInAnyOrder("[1, a+, a]", "[2, a, a]");
  }

  @Test
  void refusesABoundedJobWithCheckpoints() throws Exception {
    TableEnvironment streaming = createSession(SequenceJob.FREQUENT_CHECKPOINTS);
    String statement = "INSERT INTO t (id, city) SELECT id, tag FROM t /*+ OPTIONS(%s) */";

    assertThatThrownBy(() -> streaming.executeSql(statement.formatted("'streaming' = 'false'")))
        .hasStackTraceContaining("ending-version");

    streaming.executeSql(statement.formatted("'ending-version' = '2'")).await();
    assertThat(readRows(table)).containsExactly("[1, a, a]");
  }

  @Test
  void fillsATableOnceIfTwoJobsCreateItWithIfNotExists() throws Exception {
    String statement = "CREATE TABLE IF NOT EXISTS u AS SELECT %s AS tag";
    TableResult first = session.executeSql(statement.formatted("await_permit('first')"));

    session.executeSql(statement.formatted("'other'")).await();
    ROW_PERMITS.release(1000);

    assertThatThrownBy(first::await).hasStackTraceContaining("CommitConflictException");
    assertThat(readRows(catalog.loadTable("u"))).containsExactly("[other]");
  }
}
