package io.tablelog.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The metadata tables, and the row counts of statements. */
@Tag("slow")
class MetadataTableTest extends SparkFixture {
  @BeforeEach
  void createTable() {
    runSql(
        "CREATE TABLE t (id BIGINT, p STRING) PARTITIONED BY (p)",
        "INSERT INTO t WITH ('writer-id' = 'loader', 'batch-number' = '7') SELECT id, if(id < 10, 'a', NULL) FROM range(12)");
  }

  @Test
  void countsTheRowsOfEachStatement() {
    assertThat(getRowCounts()).isEqualTo("12,0,0");
    runSql(
        "MERGE INTO t USING (SELECT id FROM range(9, 14)) s ON t.id = s.id WHEN MATCHED AND s.id = 9 THEN DELETE WHEN MATCHED THEN UPDATE SET p = 'b' WHEN NOT MATCHED THEN INSERT (id) VALUES (s.id)");
    assertThat(getRowCounts()).isEqualTo("2,2,1");

    assertThat(
            queryRows(
                "SELECT version, operation, string(batches), inserted_row_count, updated_row_count, deleted_row_count FROM t.history"))
        .containsExactly("1,create,[],0,0,0", "2,append,[{loader, 7}],12,0,0", "3,merge,[],2,2,1");

    runSql("INSERT INTO t WITH ('writer-id' = 'loader', 'batch-number' = '7') VALUES (1, 'a')");
    assertThat(getRowCounts()).isEqualTo("0,0,0");
    runSql("CREATE TABLE copy AS TABLE t");
    assertThat(getRowCounts()).isEqualTo("13,0,0");
  }

  @Test
  void selectsVersionsOfTheHistoryAcrossAReplacement() {
    runSql("CREATE OR REPLACE TABLE t AS SELECT 1 AS other");

    assertThat(
            queryRows("SELECT kind FROM lake.default.t.history WHERE version > 1 AND version < 5"))
        .containsExactly("write", "drop", "create");
    assertThat(queryRows("SELECT version FROM default.t.HISTORY WHERE version = 5"))
        .containsExactly("5");
    assertThat(queryRows("SELECT version FROM t.history WHERE version >= 9")).isEmpty();
    assertThat(queryRows("SELECT version FROM t.history WHERE version <= -1")).isEmpty();
    assertThat(queryRows("SELECT max(version) FROM t.history VERSION AS OF 2"))
        .containsExactly("2");
  }

  @Test
  void describesTheFilesAndPartitionsOfAVersion() {
    runSql("DELETE FROM t WHERE id = 3", "INSERT INTO t VALUES (20, NULL)");
    String partitions =
        "SELECT partition.p, file_count, row_count, deleted_row_count FROM t.partitions";

    assertThat(queryRows(partitions)).containsExactlyInAnyOrder("a,1,9,1", "null,2,3,0");
    assertThat(queryRows(partitions + " VERSION AS OF 2"))
        .containsExactlyInAnyOrder("a,1,10,0", "null,1,2,0");
    assertThat(queryRows("SELECT path, row_count FROM t.files"))
        .containsExactlyInAnyOrderElementsOf(queryRows("SELECT _file, count(*) FROM t GROUP BY 1"));
    assertThat(queryRows("SELECT sum(byte_count) FROM t.files"))
        .containsExactly(String.valueOf(catalog.loadTable("t").getSnapshot().getByteCount()));
  }

  @Test
  void yieldsToATableOfTheSameNameAndChangesNothing() {
    runSql("CREATE NAMESPACE t", "DROP TABLE IF EXISTS t.files");
    assertThatThrownBy(() -> runSql("DELETE FROM t.files")).hasMessageContaining("files");
    assertThatThrownBy(() -> runSql("TABLE absent.files"))
        .hasMessageContaining("TABLE_OR_VIEW_NOT_FOUND");

    runSql("CREATE TABLE IF NOT EXISTS t.files AS SELECT 5 AS id");

    assertThat(queryRows("TABLE t.files")).containsExactly("5");
    assertThat(queryRows("SELECT sum(row_count) FROM default.t.files")).containsExactly("12");
  }

  private String getRowCounts() {
    String prefix = "spark.tablelog.lastCommit.";
    return String.join(
        ",",
        spark.conf().get(prefix + "insertedRowCount"),
        spark.conf().get(prefix + "updatedRowCount"),
        spark.conf().get(prefix + "deletedRowCount"));
  }
}
