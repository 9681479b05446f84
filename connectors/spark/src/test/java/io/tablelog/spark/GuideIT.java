package io.tablelog.spark;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.tablelog.testing.Examples;
import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.spark.deploy.SparkSubmit;
import org.apache.spark.sql.streaming.Trigger;
import org.junit.jupiter.api.Test;

/** Runs the examples of the Spark guides on the shaded jar. */
class GuideIT extends SparkFixture {
  private static final String START_PAGE = "docs/guides/start.md";
  private static final String STREAMING_PAGE = "docs/reference/spark-streaming.md";

  /**
   * The command {@code pyspark} passes its options to {@code SparkSubmit}. This runs that class in
   * a new JVM, which finds the connector only through {@code --jars}.
   */
  @Test
  void submitsWithOptionsOfShellExample() throws Exception {
    submitStatements(
        "CREATE TABLE lake.default.t AS SELECT id FROM range(100)", readShellExample());
  }

  @Test
  void readsAfterAddJar() throws Exception {
    runSql("CREATE TABLE t AS SELECT id FROM range(100)");
    String jar = "spark/target/tablelog-spark.jar";
    submitStatements("ADD JAR " + jar, readShellExample().replace("--jars " + jar, ""));
  }

  /** Returns the command that starts Spark, without the build, which {@code .ci/run} executes. */
  private static String readShellExample() throws IOException {
    return Examples.readBlocks(START_PAGE, "bash").get(1).replaceFirst("^\\./mvnw .*\n", "");
  }

  private void runSqlExamples(String page) throws IOException {
    for (String example : Examples.readBlocks(page, "sql")) {
      for (String statement : example.strip().split(";")) {
        spark.sql(statement).collectAsList();
      }
    }
  }

  private void submitStatements(String firstStatement, String example) throws Exception {
    String sparkClassPath =
        Splitter.on(File.pathSeparator)
            .splitToStream(System.getProperty("java.class.path"))
            .filter(entry -> !entry.endsWith("tablelog-spark.jar"))
            .collect(joining(File.pathSeparator));
    List<String> command = new ArrayList<>(List.of(System.getProperty("java.home") + "/bin/java"));
    command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
    command.addAll(List.of("-cp", sparkClassPath, SparkSubmit.class.getName()));
    String script =
        """
        pyspark() {
          "${arguments[@]}" "$@" --master 'local[1]' --conf spark.ui.enabled=false \\
            --conf spark.driver.host=127.0.0.1 --conf spark.driver.bindAddress=127.0.0.1 \\
            --conf spark.sql.warehouse.dir=spark/target/spark-warehouse \\
            --class io.tablelog.spark.SqlApplication spark-internal "$setup" \\
            'SELECT sum(id) AS total FROM lake.default.t'
        }
        """
            + "setup='%s'\n".formatted(firstStatement)
            + example.replace("/tmp/", directory + "/");

    assertThat(Examples.runScript(script, Examples.REPOSITORY, command)).contains("| 4950|");
    assertThat(catalog.loadTable("t").getSnapshot().getRowCount()).isEqualTo(100);
  }

  @Test
  void runsUpsertExamples() throws Exception {
    runSql(Examples.readBlocks("docs/guides/upsert.md", "sql").get(0).strip().split(";"));
    String checkpointDirectory = directory.resolve("checkpoint").toString();

    spark
        .readStream()
        .table("lake.default.user_events")
        .writeStream()
        .option("upsert", true)
        .option("operation-column", "op")
        .option("checkpointLocation", checkpointDirectory)
        .trigger(Trigger.AvailableNow())
        .toTable("lake.default.users")
        .awaitTermination();

    assertThat(queryRows("SELECT * FROM users")).containsExactly("1,sport,Oslo,20");
    assertThat(Files.readString(Path.of("src/test/java/io/tablelog/spark/GuideIT.java")))
        .containsIgnoringWhitespaces(
            Examples.readBlocks("docs/reference/upserts.md", "java").toArray(String[]::new));
  }

  @Test
  void runsExamples() throws Exception {
    runSql("RESET spark.sql.defaultCatalog");
    runSqlExamples(START_PAGE);
    runSqlExamples("docs/guides/merge.md");
    assertThat(queryRows("SELECT user_id, tag FROM tags ORDER BY user_id"))
        .containsExactly("2,loyal", "3,NEW");
    runSqlExamples("docs/reference/spark.md");
    String checkpointDirectory = directory.resolve("checkpoint").toString();
    spark
        .readStream()
        .table("lake.default.tags")
        .writeStream()
        .option("checkpointLocation", checkpointDirectory)
        .trigger(Trigger.AvailableNow())
        .toTable("lake.default.tags_copy")
        .awaitTermination();

    assertThat(queryRows("SELECT user_id, tag FROM tags_copy ORDER BY user_id"))
        .containsExactly("2,loyal", "3,new");
    assertThat(Files.readString(Path.of("src/test/java/io/tablelog/spark/GuideIT.java")))
        .containsIgnoringWhitespaces(
            Examples.readBlocks(STREAMING_PAGE, "java").toArray(String[]::new));
  }
}
