package io.tablelog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.cli.framework.Processes;
import io.tablelog.testing.Examples;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class ManualExampleTest {
  @Test
  void runsShellExamplesOfCommandLineManual(@TempDir Path directory) throws Exception {
    assertThat(runScript(Examples.readScript("docs/reference/cli.md"), directory))
        .contains("Already committed as version 2", "sale", "Committed version 4", "0 problems");
  }

  @Test
  void runsShellExamplesOfCleanupManual(@TempDir Path directory) throws Exception {
    String script =
        "export TABLELOG_WAREHOUSE=$PWD; tablelog create T --schema 'id int'\n"
            + Examples.readScript("docs/reference/cleanup.md").replace("./tablelog", "tablelog")
            + "tablelog describe T";

    assertThat(runScript(script, directory)).containsPattern("retention\\W+30d");
  }

  @Test
  void runsShellExampleOfUpsertGuide(@TempDir Path directory) throws Exception {
    assertThat(
            runScript(
                "export TABLELOG_WAREHOUSE=$PWD/warehouse\n"
                    + Examples.readScript("docs/reference/upserts.md"),
                directory))
        .containsPattern("sport\\W+Oslo")
        .doesNotContain("late", "Rome");
  }

  @Test
  void runsShellExampleOfChangeFeedGuide(@TempDir Path directory) throws Exception {
    assertThat(
            runScript(
                "export TABLELOG_WAREHOUSE=$PWD/warehouse\n"
                    + Examples.readScript("docs/reference/change-feed.md"),
                directory))
        .containsPattern(
            "1\\W+new\\W+update_preimage\\W+3.*\n\\W*1\\W+sale\\W+update_postimage\\W+3.*\n\\W*2\\W+new\\W+delete\\W+4")
        .doesNotContainPattern("insert\\W+2");
  }

  @Test
  void runsShellExampleOfBackupGuide(@TempDir Path directory) throws Exception {
    assertThat(
            runScript(
                "export TABLELOG_WAREHOUSE=$PWD/warehouse\n"
                    + Examples.readScript("docs/backup.md"),
                directory))
        .contains("Promoted table events at version 2", "Already committed as version 2")
        .containsPattern("(?m)^\\W*3\\W*$");
  }

  @Test
  void runsShellExampleOfRevertGuide(@TempDir Path directory) throws Exception {
    assertThat(
            runScript(
                "export TABLELOG_WAREHOUSE=$PWD/warehouse\n"
                    + Examples.readScript("docs/revert.md"),
                directory))
        .contains("reverted version 3 (writer tagger, batch 7)")
        .containsPattern("1\\W+new\\W+2\\W+new\\W+3\\W+later");
  }

  @Test
  void runsShellExamplesOfPartitioningGuide(@TempDir Path directory) throws Exception {
    assertThat(
            runScript(
                "export TABLELOG_WAREHOUSE=$PWD/warehouse\n"
                    + Examples.readScript("docs/reference/partitioning.md"),
                directory))
        .contains("day(seen)=2024-03-09, bucket(16, id)=4", "hour(seen)=2024-03-11-08")
        .doesNotContain("2024-03-10");
  }

  @Test
  void runsShellExampleOfMigrationGuide(@TempDir Path directory) throws Exception {
    Path log = Files.createDirectories(directory.resolve("delta-events/_delta_log"));
    Path file = log.resolveSibling("rows.parquet");
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement()) {
      statement.execute("COPY (SELECT range AS id FROM range(731)) TO '" + file + "'");
    }
    Files.writeString(
        log.resolve("00000000000000000000.json"),
"""
{"protocol":{"minReaderVersion":1,"minWriterVersion":2}}
{"metaData":{"id":"events","format":{"provider":"parquet","options":{}},"partitionColumns":[],"configuration":{},"schemaString":"%s"}}
{"add":{"path":"rows.parquet","partitionValues":{},"size":%d,"modificationTime":0,"dataChange":true}}
{"txn":{"appId":"loader","version":4}}
"""
            .formatted(
                "{'type':'struct','fields':[{'name':'id','type':'long','nullable':true,'metadata':{}}]}"
                    .replace("'", "\\\""),
                Files.size(file)));

    assertThat(
            runScript(
                "export TABLELOG_WAREHOUSE=$PWD/warehouse\n"
                    + Examples.readScript("docs/reference/migration.md"),
                directory))
        .contains(
            "added 1 and removed 0 files", "731", "nothing changed", "with 1 stream positions");
  }

  @Test
  void runsTableExampleOfReadme(@TempDir Path directory) throws Exception {
    String example =
        Examples.readBlocks("README.md", "sh")
            .get(1)
            .replace("./tablelog", "tablelog")
            .replace("/tmp/", directory + "/");

    assertThat(runScript(example, directory))
        .contains("Already committed as version 2")
        .containsPattern("(?m)^\\W*2\\W*$");
  }

  private static String runScript(String examples, Path directory) throws Exception {
    return Examples.runScript(
        "tablelog() { \"${arguments[@]}\" \"$@\"; }\n" + examples,
        directory,
        Processes.buildJavaCommand(
            List.of("-XX:TieredStopAtLevel=1"), Main.class.getName(), List.of()));
  }

  @Test
  void runsShellExampleOfCatalogGuide(@TempDir Path directory) throws Exception {
    assertThat(
            runScript(
                "export TABLELOG_WAREHOUSE=$PWD/warehouse\n"
                    + Examples.readScript("docs/reference/catalog.md"),
                directory))
        .contains("Already committed as version 2")
        .containsPattern("Oslo\\W+2")
        .doesNotContain("Rome");
  }
}
