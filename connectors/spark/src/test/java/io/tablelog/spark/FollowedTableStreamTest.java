package io.tablelog.spark;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.client.Snapshot;
import io.tablelog.client.internal.migration.MigrationStep;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.format.MigrationSource;
import io.tablelog.core.schema.TableDefinition;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A stream of appends from a table that follows a migration's source. */
@Tag("slow")
class FollowedTableStreamTest extends StreamFixture {
  private static final Map<String, String> SKIP_OPTIONS = Map.of("skip-change-commits", "true");

  @BeforeEach
  void followSource() throws Exception {
    runSql("CREATE TABLE template (id BIGINT, p STRING)", "DROP TABLE input");
    try (MigrationStep step =
        MigrationStep.beginCreation(
            catalog, "input", catalog.loadTable("template").getDefinition())) {
      step.commitFiles(describeSource(), List.of(writeFile(1)), List.of());
    }
    copyStream(Map.of());
  }

  @Test
  void neverSkipsACatchUpThatMayAppendRows() throws Exception {
    replaceFiles(writeFile(2));

    for (Map<String, String> options : List.of(Map.<String, String>of(), SKIP_OPTIONS)) {
      assertThatThrownBy(() -> copyStream(options))
          .hasStackTraceContaining("cannot tell appended rows from rewritten ones");
    }

    copyStream(Map.of("skip-change-commits", "true", "ignore-changes", "true"));
    assertOutput("1", "1", "2");
  }

  @Test
  void skipsACatchUpThatOnlyRemovesFiles() throws Exception {
    replaceFiles();
    replaceFiles(writeFile(2));

    copyStream(SKIP_OPTIONS);

    assertOutput("1", "1", "2");
  }

  @Test
  void refusesAFileWhoseStoredNameNowDenotesAnotherColumn() throws Exception {
    replaceFiles();
    replaceFiles(writeFile(2));
    replaceFiles();
    Snapshot head = MigrationStep.findHead(catalog, "input").orElseThrow();
    TableDefinition swapped =
        head.getDefinition().withPhysicalNames(Map.of(1, List.of("p"), 2, List.of("id")));
    try (MigrationStep step = MigrationStep.beginStep(catalog, head, swapped)) {
      step.commitFiles(describeSource(), List.of(), List.of());
    }

    assertThatThrownBy(() -> copyStream(SKIP_OPTIONS))
        .hasStackTraceContaining("has since given to another column");
    assertOutput("1");
  }

  private void replaceFiles(DataFile... added) {
    Snapshot head = MigrationStep.findHead(catalog, "input").orElseThrow();
    try (MigrationStep step = MigrationStep.beginStep(catalog, head, head.getDefinition())) {
      step.commitFiles(describeSource(), List.of(added), listFiles("input"));
    }
  }

  private MigrationSource describeSource() {
    return MigrationSource.newBuilder()
        .setRoot(directory.resolve("source").toString())
        .setPhase(MigrationSource.Phase.FOLLOWING)
        .build();
  }

  /** Writes a file of the source with the ids 1 to {@code rowCount}. */
  private DataFile writeFile(int rowCount) throws Exception {
    Path outputDirectory = directory.resolve("source/" + rowCount);
    spark
        .range(1, rowCount + 1, 1, 1)
        .selectExpr("id", "'a' AS p")
        .write()
        .parquet(outputDirectory.toString());
    try (Stream<Path> paths = Files.list(outputDirectory)) {
      Path path =
          paths
              .filter(candidate -> candidate.toString().endsWith(".parquet"))
              .findFirst()
              .orElseThrow();
      return DataFile.builder()
          .setPath(path.toString())
          .setByteCount(Files.size(path))
          .setRowCount(rowCount)
          .setHasFieldIds(false)
          .build();
    }
  }
}
