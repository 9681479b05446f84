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
  void runsShellExamplesOfStartGuide(@TempDir Path directory) throws Exception {
    assertThat(runGuideInOneJvm("start", directory))
        .containsPattern("Oslo\\W+32.25\\W+Rome\\W+35.50")
        .containsPattern(
            "(?s)Already committed as version 2.*Undropped.*Already committed as version 2")
        .contains(
            "67.75", "Committed version 4", "Committed version 5: restored the rows of version 3")
        .containsPattern("2\\W+Rome\\W+35.50")
        .contains("day(seen)=2024-03-09, bucket(16, id)=4", "hour(seen)=2024-03-11-08")
        .doesNotContain("2024-03-10")
        .containsPattern("order_count\\W+Oslo\\W+2\\s*$");
  }

  @Test
  void runsShellExamplesOfStreamGuide(@TempDir Path directory) throws Exception {
    assertThat(runGuideInOneJvm("stream", directory))
        .containsPattern("id_sum\\W+3\\W+6\\n")
        .contains("The table refused the append", "replaced 3 files with 1 file");
  }

  @Test
  void runsShellExamplesOfUpsertGuide(@TempDir Path directory) throws Exception {
    assertThat(runGuideInOneJvm("upsert", directory))
        .containsPattern("sport\\W+Oslo")
        .containsPattern("sport\\W+Oslo\\W+20\\W+95\\W+2")
        .containsPattern("7\\W+tablet")
        .doesNotContain("late", "Rome", "phone");
  }

  @Test
  void runsShellExamplesOfMergeGuide(@TempDir Path directory) throws Exception {
    assertThat(runGuideInOneJvm("merge", directory)).contains("coffee 3.80, soup 6.60, tea 2.50");
  }

  @Test
  void runsShellExamplesOfDashboardGuide(@TempDir Path directory) throws Exception {
    assertThat(runGuideInOneJvm("dashboards", directory))
        .containsPattern("(?s)day=2026-01-01.*day=2026-01-01")
        .doesNotContain("day=2026-01-02");
  }

  @Test
  void runsShellExamplesOfOperationGuide(@TempDir Path directory) throws Exception {
    String script =
        Examples.readScript("docs/guides/operate.md")
            .replace("--dry-run\n", "--dry-run\ntablelog describe users\n");

    assertThat(runScriptInOneJvm(script, directory))
        .containsPattern("retention\\W+30d")
        .contains(
            "run the purge again with --version",
            "The deleted rows are erased",
            "restored the rows of version 2",
            "0 problems",
            "no gap");
  }

  @Test
  void runsShellExampleOfChangeFeedGuide(@TempDir Path directory) throws Exception {
    assertThat(runGuide("change-feed", directory))
        .containsPattern(
            "1\\W+new\\W+update_preimage\\W+3.*\n\\W*1\\W+sale\\W+update_postimage\\W+3.*\n\\W*2\\W+new\\W+delete\\W+4")
        .doesNotContainPattern("insert\\W+2");
  }

  @Test
  void runsShellExampleOfBackupGuide(@TempDir Path directory) throws Exception {
    assertThat(runGuide("backup", directory))
        .contains("Promoted table events at version 2", "Already committed as version 2")
        .containsPattern("(?m)^\\W*3\\W*$");
  }

  @Test
  void runsShellExampleOfRevertGuide(@TempDir Path directory) throws Exception {
    assertThat(runGuide("revert", directory))
        .contains("reverted version 3 (writer tagger, batch 7)")
        .containsPattern("1\\W+new\\W+2\\W+new\\W+3\\W+later");
  }

  @Test
  void runsShellExampleOfMigrationGuide(@TempDir Path directory) throws Exception {
    Path log = Files.createDirectories(directory.resolve("delta-events/_delta_log"));
    Path file = log.resolveSibling("rows.parquet");
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement()) {
      statement.execute("COPY (SELECT range AS id FROM range(731)) TO '" + file + "'");
      Path partition = Files.createDirectories(directory.resolve("lake/visits/day=2026-01-01"));
      statement.execute(
          "COPY (SELECT range AS id FROM range(42)) TO '" + partition + "/0.parquet'");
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

    assertThat(runGuide("migrate", directory))
        .contains(
            "added 1 and removed 0 files", "731", "nothing changed", "with 1 stream positions")
        .containsPattern("2026-01-01\\W+42");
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

  private static String runGuide(String name, Path directory) throws Exception {
    return runScript(Examples.readScript("docs/guides/" + name + ".md"), directory);
  }

  private static String runGuideInOneJvm(String name, Path directory) throws Exception {
    return runScriptInOneJvm(Examples.readScript("docs/guides/" + name + ".md"), directory);
  }

  private static String runScriptInOneJvm(String script, Path directory) throws Exception {
    return Examples.runScript(
        "\"${arguments[@]}\"",
        directory,
        Processes.buildJavaCommand(
            List.of("-XX:TieredStopAtLevel=1"), ScriptRunner.class.getName(), List.of(script)));
  }

  private static String runScript(String examples, Path directory) throws Exception {
    return Examples.runScript(
        "tablelog() { \"${arguments[@]}\" \"$@\"; }\n" + examples,
        directory,
        Processes.buildJavaCommand(
            List.of("-XX:TieredStopAtLevel=1"), Main.class.getName(), List.of()));
  }
}
