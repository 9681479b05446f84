package io.tablelog.spark;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileAttributes;
import io.tablelog.spark.parquet.VectorizedFileReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.apache.parquet.io.LocalInputFile;
import org.junit.jupiter.api.Test;

/** A migration with a sample can record field ids that a file does not have. */
class UnsampledFileTest extends SparkFixture {
  @Test
  void refusesAMigratedFileWithoutItsFieldIds() throws Exception {
    runSql("CREATE TABLE t (id BIGINT)");
    spark.range(0, 1, 1, 1).write().parquet(directory.resolve("source").toString());
    Path path =
        directory
            .resolve("source")
            .resolve(
                directory
                    .resolve("source")
                    .toFile()
                    .list((parent, name) -> name.endsWith(".parquet"))[0]);
    DataFile file =
        DataFile.builder()
            .setPath(path.toString())
            .setByteCount(Files.size(path))
            .setRowCount(1)
            .setHasFieldIds(true)
            .setAttributes(
                new FileAttributes(0, OptionalLong.of(0), OptionalLong.of(1), Optional.empty()))
            .build();
    var definition = catalog.loadTable("t").getSnapshot().getDefinition();
    var request =
        new VectorizedFileReader.Request(
            definition, definition, spark.table("t").schema(), List.of(), 1);

    try (var stream = new LocalInputFile(path).newStream()) {
      assertThatThrownBy(
              () -> VectorizedFileReader.openReader(request, file, stream, 0, file.getByteCount()))
          .hasMessageContaining("no column has a field id");
    }
  }
}
