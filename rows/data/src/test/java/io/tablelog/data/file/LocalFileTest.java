package io.tablelog.data.file;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileAttributes;
import io.tablelog.core.schema.TableDefinition;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalFileTest {
  /** A migration with a sample can record field ids that a file does not have. */
  @Test
  void refusesAMigratedFileWithoutItsFieldIds(@TempDir Path directory) throws Exception {
    Path path = directory.resolve("source.parquet");
    try (var connection = DriverManager.getConnection("jdbc:duckdb:");
        var statement = connection.createStatement()) {
      statement.execute("COPY (SELECT 1::BIGINT AS id) TO '%s'".formatted(path));
    }
    DataFile file =
        DataFile.builder()
            .setPath(path.toString())
            .setByteCount(Files.size(path))
            .setRowCount(1)
            .setHasFieldIds(true)
            .setAttributes(
                new FileAttributes(0, OptionalLong.of(0), OptionalLong.of(1), Optional.empty()))
            .build();
    ScanScope scope = ScanScope.ofColumns(TableDefinition.parseText("id bigint"), List.of());

    assertThatThrownBy(() -> LocalFile.openInPlace(file, path, scope))
        .hasMessageContaining("no column has a field id");
  }
}
