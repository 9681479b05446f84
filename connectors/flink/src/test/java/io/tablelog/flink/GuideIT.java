package io.tablelog.flink;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.testing.Examples;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.table.api.TableEnvironment;
import org.apache.flink.types.Row;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Runs the examples of docs/flink.md on the shaded jar. */
class GuideIT extends FlinkFixture {
  private static final String PAGE = "docs/flink.md";

  private static String readExample(String language) throws IOException {
    return Examples.readBlocks(PAGE, language).get(0).strip();
  }

  @Test
  @Timeout(1200) // The launcher may have to build the command first.
  void runsExamples() throws Exception {
    String warehouse = getWarehouse();
    Examples.runScript(
        Examples.readScript(PAGE).replace("/tmp/warehouse", warehouse),
        Examples.REPOSITORY,
        List.of());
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
    for (String statement :
        String.join("", Examples.readBlocks(PAGE, "sql"))
            .strip()
            .replace("/tmp/warehouse", warehouse)
            .split(";")) {
      tables.executeSql(statement).await();
    }
    assertThat(queryTable("clicks", "id || page"))
        .containsExactlyInAnyOrder("1home", "2cart", "3home");
  }
}
