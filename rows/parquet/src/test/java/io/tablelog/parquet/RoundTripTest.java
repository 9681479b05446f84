package io.tablelog.parquet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.parquet.batch.BatchCodec;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.parquet.format.FileRanges;
import io.tablelog.parquet.format.FileRules;
import io.tablelog.parquet.format.ParquetFooter;
import io.tablelog.parquet.write.WriterOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.parquet.column.ParquetProperties.WriterVersion;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.convert.GroupRecordConverter;
import org.apache.parquet.hadoop.ColumnIndexValidator;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.hadoop.ParquetWriter;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.io.ColumnIOFactory;
import org.apache.parquet.io.InputFile;
import org.apache.parquet.io.LocalInputFile;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.io.RecordReader;
import org.apache.parquet.schema.MessageType;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.roaringbitmap.RoaringBitmap;

/** Checks the writer and the reader against each other, and against DuckDB and parquet-java. */
@Tag("slow")
class RoundTripTest {
  private final TableFixture table = new TableFixture(RandomRows.SCHEMA);

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(ints = {1, 9, 700, 65_000})
  void readsAnySelectionOfTheWrittenRows(int rowCount) {
    List<Object[]> rows = new RandomRows(rowCount).createRows(table.getColumns(), rowCount);
    for (long memoryByteCount : List.of(128L << 20, 6L << 20)) {
      WriterOptions options =
          WriterOptions.DEFAULT
              .withMemoryByteCount(memoryByteCount)
              .withTemporaryDirectory(directory);
      checkSelections(Iterables.getOnlyElement(table.writeRows(options, rows)), rows);
    }
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void serializesRowsOfEveryType() {
    List<Object[]> rows = new RandomRows(1).createRows(table.getColumns(), 9000);
    RowBatch decoded = new RowBatch(table.getColumns());
    BatchCodec codec = new BatchCodec();
    for (List<Object[]> group : Lists.partition(rows, 3500)) {
      RowBatch batch = new RowBatch(table.getColumns());
      BatchCodec.decodeRows(codec.encodeRows(batch), decoded);
      group.forEach(batch::appendRow);
      BatchCodec.decodeRows(codec.encodeRows(batch), decoded);
    }

    assertThat(TableFixture.createRows(decoded.getRowCount(), decoded::getRow))
        .map(TableFixture::formatValue)
        .isEqualTo(Lists.transform(rows, TableFixture::formatValue));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "COMPRESSION snappy, ROW_GROUP_SIZE 10000",
        "COMPRESSION gzip, PARQUET_VERSION v2",
        "COMPRESSION lz4_raw",
        "COMPRESSION uncompressed"
      })
  void readsTheSameRowsAfterDuckDbCopiedThem(String copyOptions) throws Exception {
    List<Object[]> rows =
        new RandomRows(copyOptions.length()).createRows(table.getColumns(), 42_000);
    Path written =
        Files.write(
            directory.resolve("written.parquet"),
            table.readObject(table.writeFile(rows).getPath()));
    Path copy = directory.resolve("copy.parquet");
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement()) {
      statement.execute("COPY (FROM '%s') TO '%s' (%s)".formatted(written, copy, copyOptions));
    }
    checkSelections(
        ParquetFooter.readFile(copy)
            .describeFile(table.definition, false)
            .setPath(copy.toString())
            .build(),
        rows);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void readsTheSameRowsAfterParquetJavaCopiedThem(int seed) throws IOException {
    List<Object[]> rows = new RandomRows(seed).createRows(table.getColumns(), 32_000);
    InputFile written =
        new LocalInputFile(
            Files.write(
                directory.resolve("written.parquet"),
                table.readObject(table.writeFile(rows).getPath())));
    assertThat(ColumnIndexValidator.checkContractViolations(written)).isEmpty();
    Path copy = directory.resolve("copy.parquet");
    try (ParquetFileReader reader = ParquetFileReader.open(written);
        ParquetWriter<Group> writer =
            ExampleParquetWriter.builder(new LocalOutputFile(copy))
                .withType(reader.getFileMetaData().getSchema())
                .withWriterVersion(WriterVersion.values()[seed % 2])
                .withDictionaryEncoding(seed < 2)
                .withByteStreamSplitEncoding(seed == 3)
                .withCompressionCodec(CompressionCodecName.ZSTD)
                .withPageRowCountLimit(1 + new Random(seed).nextInt(3000))
                .withRowGroupRowCountLimit(11_000)
                .build()) {
      MessageType schema = reader.getFileMetaData().getSchema();
      RecordReader<Group> records =
          new ColumnIOFactory()
              .getColumnIO(schema)
              .getRecordReader(reader.readNextRowGroup(), new GroupRecordConverter(schema));
      for (int index = 0; index < rows.size(); index++) {
        writer.write(records.read());
      }
    }
    checkSelections(
        ParquetFooter.readFile(copy)
            .describeFile(table.definition)
            .setPath(copy.toString())
            .build(),
        rows);
  }

  @Test
  void describesTheFileAsItsFooterDoes() throws IOException {
    table.definition = table.definition.applyChanges(new SchemaChange.DropColumn(List.of("wide")));
    DataFile file = table.writeFile(new RandomRows(1).createRows(table.getColumns(), 45_000));
    ParquetFooter footer = table.createReader().readFooter(file).join().footer();

    FileRules.checkDataFile(
        footer, FileRanges.ofObject(table.store, file.getPath(), file.getByteCount()));
    assertThat(file.getStatistics())
        .hasSize(12)
        .isEqualTo(
            footer.describeFile(table.definition).setPath(file.getPath()).build().getStatistics());
  }

  private void checkSelections(DataFile file, List<Object[]> rows) {
    Random random = new Random(rows.size());
    for (double share : new double[] {1, 0.3, 0.0001, 0}) {
      RoaringBitmap positions = RoaringBitmap.bitmapOf(rows.size() - 1);
      IntStream.range(0, rows.size())
          .filter(index -> random.nextDouble() < share)
          .forEach(positions::add);
      RoaringBitmap readPositions = new RoaringBitmap();
      table
          .createReader()
          .openFile(file, table.getColumns(), positions)
          .join()
          .readRows(
              (row, position) -> {
                assertEquals(
                    TableFixture.formatValue(rows.get(position)), TableFixture.formatValue(row));
                readPositions.add(position);
              });
      assertEquals(positions, readPositions);
    }
  }
}
