package io.tablelog.spark;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.apache.spark.sql.streaming.Trigger;
import org.junit.jupiter.api.Test;

/** Runs the examples of docs/spark.md on the shaded jar. */
class GuideIT extends SparkFixture {
  private static List<String> readExamples(String language) throws IOException {
    return Pattern.compile("```" + language + "\n(.*?)```", Pattern.DOTALL)
        .matcher(Files.readString(Path.of("../docs/spark.md")))
        .results()
        .map(match -> match.group(1).strip())
        .toList();
  }

  @Test
  void runsExamples() throws Exception {
    runSql("RESET spark.sql.defaultCatalog");
    for (String example : readExamples("sql")) {
      for (String statement : example.split(";")) {
        spark.sql(statement).collectAsList();
      }
    }
    String checkpointDirectory = directory.resolve("checkpoint").toString();
    spark
        .readStream()
        .table("lake.default.tags")
        .writeStream()
        .option("checkpointLocation", checkpointDirectory)
        .trigger(Trigger.AvailableNow())
        .toTable("lake.default.tags_copy")
        .awaitTermination();

    assertThat(queryRows("SELECT user_id, tag FROM tags_copy")).containsExactly("2,loyal", "3,new");
    assertThat(Files.readString(Path.of("src/test/java/io/tablelog/spark/GuideIT.java")))
        .containsIgnoringWhitespaces(readExamples("java").toArray(String[]::new));
  }
}
