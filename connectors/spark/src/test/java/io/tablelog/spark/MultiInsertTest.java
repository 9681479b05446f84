package io.tablelog.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.client.CommitConflictException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Statements of the form FROM source INSERT ... INSERT ... */
class MultiInsertTest extends SparkFixture {
  @BeforeEach
  void createTable() {
    runSql("CREATE TABLE t PARTITIONED BY (p) AS SELECT id, id AS p FROM range(3)");
  }

  private void assertIds(String... expected) {
    assertThat(queryRows("SELECT id FROM t")).containsExactlyInAnyOrder(expected);
  }

  @Test
  void commitsEachBranchUnderItsOwnBatchId() {
    String statement =
        """
        FROM range(1)
        INSERT INTO t WITH ('writer-id' = 'job', 'batch-number' = '1') SELECT 11, 1
        INSERT INTO t WITH ('writer-id' = 'job', 'batch-number' = '2') SELECT 12, 2
        """;
    runSql(statement, statement);
    assertIds("0", "1", "2", "11", "12");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          FROM t | SELECT id WHERE id < 2
          WITH source AS (TABLE t) FROM source | SELECT id WHERE id < 2
          FROM (SELECT DISTINCT * FROM t) | SELECT id WHERE id < 2
          FROM range(2, 4) JOIN (SELECT 2 AS p) ON id = p | SELECT explode((SELECT collect_list(id) FROM t WHERE id < 2))
          """)
  void readsTheSameVersionInADirectoryBranch(String source, String query) {
    runSql(source + " INSERT OVERWRITE t SELECT * WHERE id >= 2 " + overwriteDirectory(query));
    assertThat(readDirectory()).containsExactlyInAnyOrder("0", "1");
    assertIds("2");
  }

  @Test
  void readsTheSameVersionOfACachedTableInADirectoryBranch() {
    runSql(
        "CACHE TABLE t",
        "FROM t INSERT OVERWRITE t SELECT * WHERE id >= 2 "
            + overwriteDirectory("SELECT id WHERE id < 2"));
    assertThat(readDirectory()).containsExactlyInAnyOrder("0", "1");
    assertIds("2");
  }

  @Test
  void readsTheHeadInDirectoryBranchesOfAnOlderView() {
    spark
        .sql("SELECT explode((SELECT collect_list(id) FROM t)) AS id")
        .createOrReplaceTempView("ids");
    runSql(
        "INSERT INTO t VALUES (3, 3)",
        "FROM ids %s %s"
            .formatted(overwriteDirectory("SELECT 0"), overwriteDirectory("SELECT id")));
    assertThat(readDirectory()).containsExactlyInAnyOrder("0", "1", "2", "3");
  }

  @ParameterizedTest
  @ValueSource(classes = {V1Tables.class, V1Tables.FallbackCatalog.class})
  void readsTheSameVersionInABranchWithAV1Write(Class<?> provider) {
    V1Tables.INSERTED_IDS.clear();
    String archive = "archive";
    if (provider == V1Tables.class) {
      runSql("CREATE TEMPORARY VIEW archive USING `%s`".formatted(provider.getName()));
    } else {
      spark.conf().set("spark.sql.catalog.fallback", provider.getName());
      archive = "fallback.archive";
    }
    runSql(
        "FROM t INSERT OVERWRITE t SELECT * WHERE id >= 2 INSERT INTO %s SELECT id WHERE id < 2"
            .formatted(archive));
    assertThat(V1Tables.INSERTED_IDS).containsExactlyInAnyOrder(0L, 1L);
  }

  @Test
  void refusesOverwriteOfRowsThatADirectoryBranchMissed() {
    registerHook(runConcurrently("INSERT INTO t VALUES (5, 1)"));
    assertThatThrownBy(
            () ->
                runSql(
                    "FROM t %s INSERT OVERWRITE t PARTITION (p = 1) SELECT id WHERE p = 2"
                        .formatted(overwriteDirectory("SELECT run_hook(id) WHERE p = 1"))))
        .isInstanceOf(CommitConflictException.class);
    assertIds("0", "1", "2", "5");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void refusesARerunBeforeItOverwritesADirectory(boolean directoryIsFirst) {
    String pattern = directoryIsFirst ? "FROM t %2$s %1$s" : "FROM t %s %s";
    String branch = "INSERT OVERWRITE t PARTITION (p = 2) SELECT 12 WHERE p = 0";
    String statement = pattern.formatted(branch, overwriteDirectory("SELECT id WHERE p = 2"));
    runSql(
        "SET spark.databricks.delta.write.txnAppId=job",
        "SET spark.databricks.delta.write.txnVersion=1",
        statement);
    assertThatThrownBy(() -> runSql(statement)).hasMessageContaining("VERSION AS OF 2");
    assertThat(readDirectory()).containsExactly("2");

    runSql(pattern.formatted(branch, overwriteDirectory("SELECT id WHERE p = 1")));
    assertThat(readDirectory()).containsExactly("1");
    assertIds("0", "1", "12");
  }

  private String overwriteDirectory(String query) {
    return "INSERT OVERWRITE DIRECTORY '%s' USING json %s"
        .formatted(directory.resolve("archive"), query);
  }

  private List<String> readDirectory() {
    return formatRows(spark.read().json(directory.resolve("archive").toString()));
  }

  @Test
  void overwritesThePartitionOfEachBranch() {
    runSql(
        """
        FROM range(1)
        INSERT OVERWRITE t PARTITION (p = 1) SELECT 11 INSERT OVERWRITE t PARTITION (p = 2) SELECT 12
        """);
    assertIds("0", "11", "12");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          WITH ('writer-id' = 'job', 'batch-number' = '1') | unused.writerId | unused.batchNumber
          '' | spark.tablelog.writerId | spark.tablelog.batchNumber
          '' | spark.databricks.delta.write.txnAppId | spark.databricks.delta.write.txnVersion
          """)
  void refusesBranchesThatShareABatchId(String options, String writerKey, String numberKey) {
    runSql("SET " + writerKey + "=job", "SET " + numberKey + "=1");
    assertThatThrownBy(
            () ->
                runSql(
                    "FROM range(1) INSERT INTO t %1$s SELECT 11, 1 INSERT INTO t %1$s SELECT 12, 2"
                        .formatted(options)))
        .hasMessageContaining("its own");
    assertIds("0", "1", "2");
  }

  @Test
  void refusesAnInvalidBranchBeforeTheFirstCommit() {
    assertThatThrownBy(
            () ->
                runSql(
                    """
                    FROM range(1) INSERT INTO t SELECT 11, 1
                    INSERT INTO t WITH ('replaceWhere' = 'p = 2') SELECT 12, 2
                    """))
        .hasMessageContaining("requires the save mode overwrite");
    assertIds("0", "1", "2");
  }

  @Test
  void addsTheSameColumnInSeveralBranches() {
    runSql(
        """
        FROM (SELECT 7 AS score)
        INSERT INTO t WITH (mergeSchema true) BY NAME SELECT 10 AS id, 0 AS p, score
        INSERT INTO t WITH (mergeSchema true) BY NAME SELECT 11 AS id, 1 AS p, score
        INSERT OVERWRITE t WITH (mergeSchema true, replaceWhere 'p = 2') BY NAME SELECT 12 AS id, 2 AS p, score
        INSERT INTO t SELECT 13, 3
        """);
    assertThat(queryRows("SELECT id, score FROM t"))
        .containsExactlyInAnyOrder("0,null", "1,null", "10,7", "11,7", "12,7", "13,null");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO t WITH (mergeSchema true) BY NAME SELECT id, 1 AS p, 8 AS rank",
        "INSERT OVERWRITE t PARTITION (p = 2) SELECT id",
        "INSERT INTO t SELECT (SELECT max(id) FROM t), 2"
      })
  void refusesBranchThatASchemaChangeInvalidatesBeforeTheFirstCommit(String laterBranch) {
    assertThatThrownBy(
            () ->
                runSql(
                    "FROM range(1) INSERT INTO t WITH (mergeSchema true) BY NAME SELECT id, 0 AS p, 7 AS score "
                        + laterBranch))
        .hasMessageContaining("ALTER TABLE");
    assertThat(queryRows("TABLE t")).containsExactlyInAnyOrder("0,0", "1,1", "2,2");
  }

  @Test
  void readsOneVersionOfTheTargetInAllBranches() {
    runSql(
        """
        FROM t INSERT INTO t SELECT id + 10, p WHERE p = 1
        INSERT OVERWRITE t PARTITION (p = 2) SELECT id + 20 INSERT INTO t SELECT count(*) + 30, 0
        """);
    assertIds("0", "1", "11", "20", "21", "22", "33");
  }

  @Test
  void refusesABranchWhoseReadAnotherWriterChanged() {
    registerHook(runConcurrently("INSERT INTO t VALUES (5, 2)"));
    runSql("CREATE TABLE other (id BIGINT)");
    assertThatThrownBy(
            () ->
                runSql(
                    """
                    FROM t INSERT INTO t SELECT id + 10, p WHERE p = 2
                    INSERT INTO other SELECT run_hook(id) INSERT INTO t SELECT id + 20, p WHERE p = 2
                    """))
        .isInstanceOf(CommitConflictException.class);
    assertIds("0", "1", "2", "12", "5");
  }

  @Test
  void takesNoOtherCommitForThatOfAnEmptyBranch() {
    runSql("CACHE TABLE t");
    addCatalog("other", directory.resolve("warehouse"));
    runInOtherProcess("INSERT INTO other.default.t VALUES (5, 2)");
    assertThatThrownBy(
            () ->
                runSql(
                    "FROM t INSERT INTO t SELECT * WHERE id < 0 INSERT OVERWRITE t SELECT DISTINCT *"))
        .isInstanceOf(CommitConflictException.class);
    runSql("UNCACHE TABLE t");
    assertIds("0", "1", "2", "5");
  }

  @ParameterizedTest
  @ValueSource(strings = {"FROM t", "WITH source AS (TABLE t) FROM source"})
  void completesARerunOnlyIfNoSkippedBranchChangedItsInput(String source) {
    runSql("CREATE TABLE archive (id BIGINT)");
    String firstBranch =
        source
            + " INSERT OVERWRITE t WITH (txnAppId 'job', txnVersion '1') PARTITION (p = 2) SELECT 12 WHERE p = 0";
    runSql(firstBranch);
    assertThatThrownBy(() -> runSql(firstBranch + " INSERT INTO archive SELECT id WHERE p = 2"))
        .hasMessageContaining("VERSION AS OF 2");
    runSql(firstBranch + " INSERT INTO archive SELECT id WHERE p = 1");
    assertThat(queryRows("TABLE archive")).containsExactly("1");
  }
}
