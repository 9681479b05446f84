package io.tablelog.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Streams with the names and checkpoint locations that a declarative pipeline gives its flows. */
@Tag("slow")
class PipelineFlowTest extends StreamFixture {
  private static final String REFUSAL = "run a full refresh";

  @Test
  void refreshesTwoFlowsOfOneTable() throws Exception {
    for (int refreshCount = 0; refreshCount < 3; refreshCount++) {
      runSql("TRUNCATE TABLE output");
      for (int run = 0; run < 2; run++) {
        runFlow("storage", "first", refreshCount);
        runFlow("storage", "second", refreshCount);
        assertOutput("1", "1", "2", "2", "3", "3");
      }
    }
    assertThat(catalog.loadTable("output").listWriterIds("flow/first/"))
        .containsExactly("flow/first/3", "flow/first/2", "flow/first/1");
  }

  @Test
  void refusesANewCheckpointUntilTheTableIsEmptied() throws Exception {
    runFlow("storage", "first", 0);
    runSql("DELETE FROM output WHERE id = 1");
    long deleteVersion = getVersion("output");
    assertThatThrownBy(() -> runFlow("other", "first", 0)).hasMessageContaining(REFUSAL);
    runSql("TRUNCATE TABLE output");
    catalog.loadTable("output").restoreVersion(deleteVersion);
    assertThatThrownBy(() -> runFlow("storage", "first", 1)).hasMessageContaining(REFUSAL);
    assertOutput("2", "3");

    runSql("TRUNCATE TABLE output");
    runFlow("other", "first", 0);
    assertOutput("1", "2", "3");
  }

  @Test
  void fencesTheCheckpointBeforeARefresh() throws Exception {
    runFlow("storage", "first", 0);
    runSql("TRUNCATE TABLE output", "INSERT INTO input VALUES (4, 'd')");
    runFlow("storage", "first", 1);

    assertThatThrownBy(() -> runFlow("storage", "first", 0))
        .hasMessageContaining("was replaced by writerId=flow/first/2");
    assertOutput("1", "2", "3", "4");
  }

  @Test
  void continuesAndRefreshesAFlowThatRanAsTheDefaultStream() throws Exception {
    runStream(readInput(), "output", getCheckpoint("storage", "first", 0), Map.of());
    runSql("INSERT INTO input VALUES (4, 'd')");
    runFlow("storage", "first", 0);
    assertThatThrownBy(() -> runFlow("other", "first", 0)).hasMessageContaining(REFUSAL);
    assertOutput("1", "2", "3", "4");

    runSql("TRUNCATE TABLE output", "DELETE FROM input WHERE id > 1");
    runFlow("storage", "first", 1);
    runFlow("storage", "second", 0);
    assertOutput("1", "1");
  }

  @Test
  void changesAColumnTypeInARefresh() throws Exception {
    String alteration = "ALTER TABLE output ALTER COLUMN id TYPE STRING";
    runSql(
        "ALTER TABLE output SET TBLPROPERTIES ('retention' = '9d', 'primary-key' = 'id,p')",
        "ALTER TABLE output ALTER COLUMN id COMMENT 'key'");
    runFlow("storage", "first", 0);
    long version = getVersion("output");
    String expected = describeOutput().replace("BIGINT", "STRING");
    assertThatThrownBy(() -> runSql(alteration)).hasMessageContaining("Cannot change field");

    runSql("TRUNCATE TABLE output", alteration);
    runFlow("storage", "first", 1);

    assertThat(describeOutput()).isEqualTo(expected);
    assertOutput("1", "2", "3");
    assertThat(queryRows("SELECT sum(id) FROM output VERSION AS OF " + version))
        .containsExactly("6");
  }

  /** Only Spark 4.2 shows the default collation. */
  private String describeOutput() {
    return queryRows("SHOW CREATE TABLE output").get(0).replace(" COLLATE UTF8_BINARY", "");
  }

  private void runFlow(String storage, String name, int checkpointNumber) throws Exception {
    runStream(
        readInput(),
        "output",
        getCheckpoint(storage, name, checkpointNumber),
        Map.of("queryName", "lake.default." + name));
  }

  private static String getCheckpoint(String storage, String name, int number) {
    return "%s/_checkpoints/lake/default/output/%s/%d".formatted(storage, name, number);
  }
}
