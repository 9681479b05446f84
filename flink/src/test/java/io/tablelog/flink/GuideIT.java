package io.tablelog.flink;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.core.schema.TableDefinition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.table.api.TableEnvironment;
import org.apache.flink.types.Row;
import org.junit.jupiter.api.Test;

/** Runs the examples of docs/flink.md on the shaded jar. */
class GuideIT extends FlinkFixture {
  private static String readExample(String language) throws IOException {
    return Files.readString(Path.of("../docs/flink.md"))
        .split("```" + language)[1]
        .split("```")[0]
        .strip();
  }

  @Test
  void runsExamples() throws Exception {
    catalog.createTable("clicks", TableDefinition.parseText("id bigint, page string", "page"));
    String warehouse = getWarehouse();
    StreamExecutionEnvironment environment =
        StreamExecutionEnvironment.createLocalEnvironment(2, createConfiguration());
    environment.enableCheckpointing(10_000);
    environment
        .fromData(Row.of(1L, "home"), Row.of(2L, "cart"))
        .sinkTo(TablelogSink.builder(warehouse, "clicks").build())
        .uid("clicks");
    environment.execute();
    assertThat(Files.readString(Path.of("src/test/java/io/tablelog/flink/GuideIT.java")))
        .containsIgnoringWhitespaces(readExample("java"));

    TableEnvironment tables = TableEnvironment.create(createConfiguration());
    tables.getConfig().set("parallelism.default", "2");
    for (String statement : readExample("sql").replace("/tmp/warehouse", warehouse).split(";")) {
      tables.executeSql(statement).await();
    }
    assertThat(queryTable("clicks", "id || page"))
        .containsExactlyInAnyOrder("1home", "2cart", "3home");
  }
}
