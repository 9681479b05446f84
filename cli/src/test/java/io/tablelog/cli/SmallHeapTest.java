package io.tablelog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.cli.framework.Processes;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class SmallHeapTest {
  @TempDir Path directory;

  private Map<String, String> getEnvironment() {
    return Map.of("TABLELOG_WAREHOUSE", directory.resolve("warehouse").toString());
  }

  @ParameterizedTest
  @ValueSource(strings = {"zstd", "snappy", "lz4_raw"})
  void compactsImportedFileWhosePagesExceedTheHeap(String codec) throws Exception {
    assertThat(compactLargePages(codec)).doesNotContain("error");

    CommandRunner runner = new CommandRunner(getEnvironment());
    assertThat(runner.runText("files", "t")).doesNotContain("lake");
    assertThat(runner.runJson("query", "SELECT count(DISTINCT c) AS n FROM t").at("/0/n").asInt())
        .isEqualTo(40000);
  }

  @ParameterizedTest
  @ValueSource(strings = {"zstd", "snappy"})
  void compactsImportedFileWhoseDictionariesExceedTheHeap(String codec) throws Exception {
    String query =
        "SELECT i, CASE WHEN i % 7 > 0 THEN repeat(md5((i % 500)::VARCHAR), 4000) END AS a, [a, NULL] AS b FROM range(1000) r(i)";

    assertThat(
            compactImportedFile(
                query,
                "COMPRESSION %s, STRING_DICTIONARY_PAGE_SIZE_LIMIT 100000000, DICTIONARY_SIZE_LIMIT 1000"
                    .formatted(codec)))
        .doesNotContain("error");

    CommandRunner runner = new CommandRunner(getEnvironment());
    assertThat(runner.runText("files", "t")).doesNotContain("lake");
    String comparison =
        "SELECT count(*) AS n FROM (SELECT i, md5(a), md5(b::VARCHAR) FROM t INTERSECT SELECT i, md5(a), md5(b::VARCHAR) FROM (%s))";
    assertThat(runner.runJson("query", comparison.formatted(query)).at("/0/n").asInt())
        .isEqualTo(1000);
  }

  /** Imports three pages of 64 MB, and returns the output of their compaction in 128 MiB. */
  private String compactLargePages(String codec) throws Exception {
    return compactImportedFile(
        "SELECT repeat(md5(i::VARCHAR), 50) AS a, a AS b, a AS c FROM range(40000) r(i)",
        "COMPRESSION " + codec);
  }

  private String compactImportedFile(String query, String copyOptions) throws Exception {
    Path lake = Files.createDirectory(directory.resolve("lake"));
    try (var connection = DriverManager.getConnection("jdbc:duckdb:;threads=2");
        var statement = connection.createStatement()) {
      statement.execute("COPY (%s) TO '%s/0.parquet' (%s)".formatted(query, lake, copyOptions));
    }
    CommandRunner runner = new CommandRunner(getEnvironment());
    runner.runText("import", "t", lake.toString(), "--create");

    Path log = directory.resolve("compact.log");
    List<String> command =
        Processes.buildJavaCommand(
            List.of("-Xmx128m"), Processes.MAIN_CLASS, List.of("compact", "t", "--all"));
    Process compaction =
        Processes.createBuilder(command, getEnvironment())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    compaction.waitFor();
    return Files.readString(log);
  }
}
