package io.tablelog.flink;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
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

/** Runs the Flink examples of the manual on the shaded jar. */
class GuideIT extends FlinkFixture {
  private static final String PAGE = "docs/reference/flink.md";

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

  @Test
  void runsExampleOfStreamGuide() throws Exception {
    TableEnvironment tables = TableEnvironment.create(createConfiguration());
    String example = Examples.readBlocks("docs/guides/stream.md", "sql").get(0);
    for (String statement : example.strip().replace("/tmp/warehouse", getWarehouse()).split(";")) {
      if (statement.startsWith("SET ")) {
        // Only the SQL client executes SET.
        List<String> parts = Splitter.on('\'').splitToList(statement);
        tables.getConfig().set(parts.get(1), parts.get(3));
      } else {
        tables.executeSql(statement).await();
      }
    }
    assertThat(queryTable("visits", "id || page")).containsExactlyInAnyOrder("1home", "2cart");
  }
}
