package io.tablelog.parquet;

import static io.tablelog.parquet.TableFixture.createRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import com.google.common.reflect.Reflection;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.Value;
import io.tablelog.parquet.write.TableWriter;
import io.tablelog.parquet.write.WriterOptions;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.StorageException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class TableWriterTest {
  private static final int FILE_COUNT = 300;

  @TempDir Path directory;

  @Test
  void writesASmallFileWithoutATemporaryFile() {
    WriterOptions options =
        WriterOptions.DEFAULT.withTemporaryDirectory(directory.resolve("absent"));
    assertThat(
            new TableFixture("id int")
                .writeRows(options, createRows(100_000, index -> new Object[] {index})))
        .hasSize(1);
  }

  @Test
  void spillsScatteredRowsToOneFileForEachPartition() {
    TableFixture table = new TableFixture("id bigint, part int", "part");
    List<Object[]> rows =
        createRows(
            400_000, index -> new Object[] {(long) index, index % 50 == 0 ? null : index % 50});
    try (TableWriter writer =
        table.createWriter(
            WriterOptions.DEFAULT.withMemoryByteCount(3 << 20).withTemporaryDirectory(directory))) {
      rows.forEach(writer::writeRow);
      assertThat(directory).isNotEmptyDirectory();
      List<DataFile> files = writer.finishFiles();

      assertThat(files).hasSize(50);
      for (DataFile file : files) {
        Value value = file.getPartition().getValue(0);
        int part = value == null ? 0 : (int) value.toLong();
        assertThat(table.readRows(List.of(file), table.getColumns()))
            .isEqualTo(
                IntStream.range(0, 8000)
                    .mapToObj(index -> TableFixture.formatValue(rows.get(index * 50 + part)))
                    .toList());
      }
    }
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void writesOneRowGroupForEachOfThousandsOfPartitions() {
    TableFixture table = new TableFixture("id bigint, part int", "part");
    List<DataFile> files =
        table.writeRows(
            WriterOptions.DEFAULT.withMemoryByteCount(8 << 20).withTemporaryDirectory(directory),
            createRows(300_000, index -> new Object[] {(long) index, index % 3000}));

    assertThat(files).hasSize(3000).allMatch(file -> file.getPhysicalRowCount() == 100);
    assertThat(
            table
                .createReader()
                .readFooter(files.get(0))
                .join()
                .footer()
                .getMetadata()
                .getRow_groups())
        .hasSize(1);
  }

  @Test
  void limitsTheRowsOfAFile() {
    assertThat(
            new TableFixture("id int")
                .writeRows(
                    WriterOptions.DEFAULT.withMaxRowCount(4),
                    createRows(10, index -> new Object[] {index})))
        .map(DataFile::getPhysicalRowCount)
        .containsExactly(4L, 4L, 2L);
  }

  static List<Arguments> listInvalidValues() {
    return List.of(
        arguments("int not null", null, "not nullable"),
        arguments("list<int not null>", Arrays.asList(1, null), "not nullable"),
        arguments("decimal(3, 0)", new BigDecimal(1000), "outside the range"),
        arguments("date", LocalDate.ofEpochDay(Integer.MAX_VALUE), "outside the range"),
        arguments("map<double, int>", Map.of(0.0, 1, -0.0, 2), "two equal keys"));
  }

  @ParameterizedTest
  @MethodSource("listInvalidValues")
  void refusesAnInvalidValue(String type, Object value, String expectedMessage) {
    assertThatThrownBy(
            () ->
                new TableFixture("c " + type)
                    .writeFile(createRows(1, index -> new Object[] {value})))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContainingAll("Cannot write column 'c'", expectedMessage);
  }

  /** The first upload is awaited while a later file is finished, and the last one at the end. */
  @ParameterizedTest
  @ValueSource(ints = {0, FILE_COUNT - 1})
  void failsIfOneUploadFails(int failingIndex) {
    TableFixture table = new TableFixture("id int", "id");
    assertThatThrownBy(() -> writeWithFailingPut(table, "file" + failingIndex, false))
        .hasMessage("Injected failure");
  }

  @Test
  void uploadsFromAFileAfterATransientFailure() {
    TableFixture table = new TableFixture("id int", "id");
    assertThat(table.readRows(writeWithFailingPut(table, "file3", true), table.getColumns()))
        .hasSize(FILE_COUNT);
    assertThat(directory).isEmptyDirectory();
  }

  private List<DataFile> writeWithFailingPut(
      TableFixture table, String failingKey, boolean isRetryable) {
    ObjectStore store =
        Reflection.newProxy(
            ObjectStore.class,
            (proxy, method, arguments) ->
                method.getName().equals("putObject") && arguments[0].equals(failingKey)
                    ? CompletableFuture.failedFuture(
                        new StorageException("Injected failure", isRetryable))
                    : method.invoke(table.memory, arguments));
    try (TableWriter writer =
        new TableWriter(
            table.definition,
            store,
            table::allocatePath,
            WriterOptions.DEFAULT.withTemporaryDirectory(directory))) {
      createRows(FILE_COUNT, index -> new Object[] {index}).forEach(writer::writeRow);
      return writer.finishFiles();
    }
  }
}
