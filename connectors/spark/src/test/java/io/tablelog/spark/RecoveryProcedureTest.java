package io.tablelog.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import org.apache.spark.sql.Row;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The procedures restore, revert and purge. */
@Tag("slow")
class RecoveryProcedureTest extends SparkFixture {
  @BeforeEach
  void createTable() {
    runSql("CREATE TABLE t AS SELECT id FROM range(0, 10, 1, 1)", "DELETE FROM t WHERE id = 3");
  }

  @Test
  void restoresAVersionOnceAlsoAcrossAReplacement() {
    String restore = "CALL lake.system.restore('t', 2, writer_id => 'rollback', batch_number => 1)";
    runSql("CREATE OR REPLACE TABLE t AS SELECT 'x' AS other", "CACHE TABLE t");

    assertThat(queryRows(restore)).containsExactly("9,false,false");
    runSql("DELETE FROM t WHERE id = 4");
    assertThat(queryRows(restore)).containsExactly("9,true,false");

    assertThat(queryRows("SELECT sum(id) FROM t")).containsExactly("41");
  }

  @Test
  void restoresATime() {
    String time = queryRows("SELECT string(current_timestamp())").get(0);
    runSql("INSERT INTO t VALUES (100)");

    assertThatThrownBy(() -> runSql("CALL lake.system.restore('t')"))
        .hasStackTraceContaining("exactly one of");
    runSql("CALL lake.system.restore('t', timestamp => TIMESTAMP'%s')".formatted(time));

    assertThat(queryRows("SELECT sum(id) FROM t")).containsExactly("42");
  }

  @Test
  void revertsOneCommitOnce() {
    runSql("INSERT INTO t VALUES (100)");

    assertThat(queryRows("CALL lake.system.revert('t', 3)")).containsExactly("5,false,false");
    assertThat(queryRows("CALL lake.system.revert('t', 3)")).containsExactly("5,true,false");

    assertThat(queryRows("SELECT sum(id) FROM t")).containsExactly("145");
  }

  @Test
  void purgesOnceTheRetentionAllows() {
    Path file = Path.of(queryRows("SELECT path FROM t.files").get(0));

    Row first = spark.sql("CALL lake.system.purge('t')").first();
    assertThat(first.<Boolean>getAs("complete")).isFalse();
    assertThat(first.<Object>getAs("retained_until")).isNotNull();
    assertThat(file).exists();

    Row second =
        spark
            .sql(
                "CALL lake.system.purge('t', version => %s, retention => '0s')"
                    .formatted(first.<Long>getAs("version")))
            .first();
    assertThat(second.<Boolean>getAs("complete")).isTrue();
    assertThat(file).doesNotExist();
    assertThat(queryRows("SELECT sum(id) FROM t")).containsExactly("42");
  }
}
