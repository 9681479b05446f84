package io.tablelog.data;

import static io.tablelog.data.engine.Sql.quoteText;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.io.Resources;
import io.tablelog.client.Table;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.Value;
import io.tablelog.data.input.RowSource;
import io.tablelog.jobs.Job;
import io.tablelog.jobs.compaction.CompactionOptions;
import io.tablelog.parquet.format.ParquetFooter;
import io.tablelog.parquet.format.WriterProfile;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.parquet.format.BoundaryOrder;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnIndex;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.JsonType;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Util;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Parquet files of other writers, whose values or bounds a plain read would get wrong. */
class ForeignFileTest extends WarehouseTest {
  private static final String DECIMALS = "SELECT unnest([1, 200, 300])::DECIMAL(20, 0) AS v";

  /** Changes a footer. Bytes written to {@code body} go between the data and the footer. */
  private interface FooterEditor {
    void editFooter(FileMetaData metadata, ByteArrayOutputStream body) throws IOException;
  }

  private Path copyFixture(String name) throws IOException {
    return Files.write(
        Files.createDirectories(directory.resolve("lake")).resolve(name + ".parquet"),
        Resources.toByteArray(Resources.getResource("fixtures/import/" + name + ".parquet")));
  }

  private static void editFile(Path path, FooterEditor editor) throws IOException {
    byte[] bytes = Files.readAllBytes(path);
    int length = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).getInt(bytes.length - 8);
    int offset = bytes.length - 8 - length;
    FileMetaData metadata = Util.readFileMetaData(new ByteArrayInputStream(bytes, offset, length));
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    output.write(bytes, 0, offset);
    editor.editFooter(metadata, output);
    int bodyLength = output.size();
    Util.writeFileMetaData(metadata, output);
    ByteBuffer trailer = ByteBuffer.allocate(8).order(ByteOrder.LITTLE_ENDIAN);
    output.write(trailer.putInt(output.size() - bodyLength).put("PAR1".getBytes(UTF_8)).array());
    Files.write(path, output.toByteArray());
  }

  private static ColumnChunk getFirstChunk(FileMetaData metadata) {
    return metadata.getRow_groups().get(0).getColumns().get(0);
  }

  private static ByteBuffer encodeDecimal(int value) {
    return ByteBuffer.allocate(16).putLong(8, value);
  }

  private Table createInferredTable() {
    return catalog.createTable("t", engine.inferDefinition(directory.resolve("lake").toString()));
  }

  private void importLake(Table table) {
    engine.importFiles(table, directory.resolve("lake").toString()).commitWithoutBatchId();
  }

  private void assertImportIsRefused(Table table, String... expectedTexts) {
    assertThatThrownBy(() -> importLake(table))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContainingAll(expectedTexts);
    assertThat(listFiles(table)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "snappy", "gzip", "zstd", "lz4", "v2"})
  void refusesInt96WithNanoseconds(String variant) throws Exception {
    copyFixture("int96-nanos-" + variant);
    assertImportIsRefused(createInferredTable(), "column 'v'", "1970-01-01T00:00:00.000001001Z");
  }

  @ParameterizedTest
  @ValueSource(strings = {"note", "code"})
  void matchesOnlyNullsInPageWithHeaderStatistics(String column) throws Exception {
    copyFixture("page-statistics");
    Table table = createInferredTable();
    importLake(table);
    String condition = column + " IS NULL AND abs(id) >= 0";

    List<List<Object>> matches = queryRows("SELECT count(id) FROM t WHERE " + condition);
    engine.deleteRows(table, condition).commitWithoutBatchId();

    assertThat(queryRows("SELECT count(*), count(" + column + ") FROM t"))
        .containsExactly(List.of(10L, 10L));
    assertThat(matches).containsExactly(List.of(10L));
  }

  @Test
  void matchesOnlyNullsInQueriedFileWithHeaderStatistics() throws Exception {
    String path = quoteText(copyFixture("page-statistics").toString());
    assertThat(queryRows("SELECT count(id), count(note) FROM " + path))
        .containsExactly(List.of(20L, 10L));

    List<List<Object>> matches = queryRows("SELECT count(id) FROM " + path + " WHERE note IS NULL");

    assertThat(matches).containsExactly(List.of(10L));
    assertThat(
            queryRows(
                "SELECT count(id), count(file_row_number) FROM read_parquet("
                    + path
                    + ") WHERE note IS NULL"))
        .containsExactly(List.of(10L, 10L));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          FROM $file | [[null], [a]]
          SELECT "sorted-pages".note FROM $file | [[null], [a]]
          SELECT read_parquet.note FROM read_parquet([$file]) | [[null], [a]]
          SELECT f.text FROM parquet_scan($file) AS f(text) | [[null], [a]]
          FROM $file a JOIN $file b USING (file_row_number) | [[null, null], [a, a]]
          SELECT filename, * FROM $file f(filename) | [[null, null], [a, a]]
          SELECT note, path = $file FROM read_parquet($file, filename = 'path') | [[null, true], [a, true]]
          WITH c AS (FROM $file) FROM c | [[null], [a]]
          SELECT *, filename = $file, file_index FROM $file | [[null, true, 0], [a, true, 0]]
          SELECT f.*, r.*, f.file_row_number // 4096 FROM $file f, range(1) r | [[null, 0, 3], [a, 0, 0]]
          """)
  void sortsOnlyNullsFirstInQueriedFile(String query, String expectedRows) throws Exception {
    String path = quoteText(copyFixture("sorted-pages").toString());

    assertThat(queryRows(query.replace("$file", path) + " ORDER BY 1 NULLS FIRST LIMIT 2"))
        .hasToString(expectedRows);
  }

  @ParameterizedTest
  @CsvSource({"notes.parquet.gz", "notes.parquet.zst"})
  void sortsOnlyNullsFirstInFileWithCompressionSuffix(String fileName) throws Exception {
    Path fixture = copyFixture("sorted-pages");
    String path = quoteText(Files.move(fixture, fixture.resolveSibling(fileName)).toString());

    assertThat(queryRows("FROM " + path + " ORDER BY 1 NULLS FIRST LIMIT 2"))
        .hasToString("[[null], [a]]");
  }

  /** Without filter pushdown, a comma join beside a subquery becomes a cross product. */
  @Test
  void queriesFileWithAllOptimizers() throws Exception {
    String path = quoteText(copyFixture("sorted-pages").toString());

    assertThat(queryRows("SELECT DISTINCT current_setting('disabled_optimizers') FROM " + path))
        .containsExactly(List.of(""));
  }

  @Test
  void refusesVirtualColumnThatWouldJoinImplicitly() throws Exception {
    String path = quoteText(copyFixture("page-statistics").toString());

    assertThatThrownBy(
            () -> queryRows("SELECT a.filename FROM %s a NATURAL JOIN %1$s b".formatted(path)))
        .hasMessageContaining("filename = true");
  }

  @Test
  void refusesInt96ThatOverflowedInSpark() throws Exception {
    Path path = copyFixture("int96-overflow");
    Table table = createInferredTable();
    assertImportIsRefused(table, "column 'v'", "julianDay=-");
    assertThatThrownBy(() -> appendFile(table, path)).hasMessageContaining("julianDay=-");
  }

  @ParameterizedTest
  @ValueSource(strings = {"DATE 'infinity'", "[TIMESTAMP '-infinity']", "TIMESTAMP_MS 'infinity'"})
  void refusesInfiniteValues(String expression) throws Exception {
    writeParquet("lake/0.parquet", "SELECT " + expression + " AS v");
    assertImportIsRefused(createInferredTable(), "column 'v'", "infinite");
  }

  @Test
  void readsColumnsNamedLikeVirtualColumns() throws Exception {
    for (int value = 1; value <= 2; value++) {
      writeParquet(
          "lake/p=" + value + "/0.parquet",
          "SELECT 7 AS file_index, 'f' AS filename, 8 AS file_row_number");
    }
    Table table = createInferredTable();
    importLake(table);
    assertThat(readTable()).containsExactly("7|f|8|1", "7|f|8|2");
    engine.deleteRows(table, "p + file_index = 9").commitWithoutBatchId();
    assertThat(readTable()).containsExactly("7|f|8|1");
  }

  @Test
  void refusesInt96ThatCannotBeChecked() throws Exception {
    copyFixture("int96-nanos-brotli");
    assertImportIsRefused(createInferredTable(), "column 'v'", "BROTLI");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          int96-micros | max(v[2]) | 1970-01-01 00:00:00.000001+00
          proleptic-int96 | v | 1000-01-01 00:00:00+00
          legacy-recent | v[DATE '1582-10-15'] | 1900-01-01 00:00:00+00
          """)
  void importsExactTimestamps(String name, String expression, String expected) throws Exception {
    copyFixture(name);
    importLake(createInferredTable());
    assertThat(queryRows("SELECT " + expression + "::VARCHAR FROM t"))
        .containsExactly(List.of(expected));
  }

  @ParameterizedTest
  @ValueSource(strings = {"legacy-int96", "legacy-list", "legacy-struct", "legacy-map"})
  void refusesLegacyCalendar(String name) throws Exception {
    Path path = copyFixture(name);
    Table table = createInferredTable();
    assertImportIsRefused(table, "column 'v'", "legacy calendar");
    assertThatThrownBy(() -> appendFile(table, path))
        .hasMessageContainingAll(name, "legacy calendar");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'org.apache.spark.sql.parquet.row.metadata': '{}'",
        "'writer.date.proleptic': 'false'"
      })
  void refusesLegacyCalendarWithoutVersionOrBounds(String entry) throws Exception {
    editFile(
        writeParquet(
            "lake/0.parquet", "SELECT DATE '1582-10-14' AS v", "KV_METADATA {" + entry + "}"),
        (metadata, body) -> getFirstChunk(metadata).getMeta_data().unsetStatistics());
    assertImportIsRefused(createInferredTable(), "legacy calendar");
  }

  private Path writeDecimals(int lowerBound) throws Exception {
    Path path = writeParquet("lake/0.parquet", DECIMALS);
    editFile(
        path,
        (metadata, body) -> {
          metadata.setCreated_by("parquet-cpp version 1.5.1-SNAPSHOT");
          getFirstChunk(metadata)
              .getMeta_data()
              .setStatistics(
                  new Statistics()
                      .setMin_value(encodeDecimal(lowerBound))
                      .setMax_value(encodeDecimal(300)));
        });
    return path;
  }

  @Test
  void refusesWrongDecimalBoundsButAppendsTheRows() throws Exception {
    // As signed bytes, 200 (0x00C8) sorts before 1.
    Path path = writeDecimals(200);
    Table table = createInferredTable();
    assertImportIsRefused(table, "column 'v'", "outside the bounds", "append");
    assertThatThrownBy(
            engine.overwriteRows(table, RowSource.ofFiles(List.of(path)), "v >= 200")
                ::commitWithoutBatchId)
        .hasMessageContaining("does not satisfy");
    appendFile(table, path);
    assertThat(queryRows("SELECT count(*) FROM t WHERE v = 1")).containsExactly(List.of(1L));
  }

  @Test
  void refusesWrongDecimalBoundsInPageIndex() throws Exception {
    editFile(
        writeDecimals(1),
        (metadata, body) -> {
          int offset = body.size();
          Util.writeColumnIndex(
              new ColumnIndex(
                  List.of(false),
                  List.of(encodeDecimal(200)),
                  List.of(encodeDecimal(300)),
                  BoundaryOrder.UNORDERED),
              body);
          getFirstChunk(metadata)
              .setColumn_index_offset(offset)
              .setColumn_index_length(body.size() - offset);
        });
    assertImportIsRefused(createInferredTable(), "outside the bounds");
  }

  @Test
  void importsTrueDecimalBoundsOfAnyWriter() throws Exception {
    writeDecimals(1);
    importLake(createInferredTable());
    assertThat(readTable()).containsExactly("1", "200", "300");
  }

  @Test
  void ignoresStringBoundsInSignedOrder() throws Exception {
    Path path = writeParquet("lake/0.parquet", "SELECT unnest(['a', 'z', 'é']) AS v");
    // Before 1.10, and so in Spark 2.3, parquet-mr compared strings as signed bytes.
    editFile(
        path,
        (metadata, body) -> {
          metadata.setCreated_by("parquet-mr version 1.8.3").unsetColumn_orders();
          getFirstChunk(metadata)
              .getMeta_data()
              .setStatistics(
                  new Statistics()
                      .setNull_count(0)
                      .setMin("é".getBytes(UTF_8))
                      .setMax("z".getBytes(UTF_8)));
        });
    Table table = createInferredTable();
    importLake(table);
    assertThat(queryRows("SELECT v FROM t WHERE v = 'a'")).containsExactly(List.of("a"));
    engine.deleteRows(table, "v > 'zz'").commitWithoutBatchId();
    assertThat(readTable()).containsExactly("a", "z");
  }

  @Test
  void refusesAmbiguousNullDirectory() throws Exception {
    Path path = writeParquet("lake/tag=NULL/0.parquet", "SELECT 1 AS id");
    editFile(path, (metadata, body) -> metadata.setCreated_by("DuckDB version v1.2.0 (build 5f)"));
    Table table = catalog.createTable("t", TableDefinition.parseText("id int, tag string", "tag"));
    assertImportIsRefused(table, "__HIVE_DEFAULT_PARTITION__", "%4EULL");
    Files.move(path.getParent(), directory.resolve("lake/tag=%4EULL"));
    importLake(table);
    assertThat(queryRows("SELECT tag FROM t")).containsExactly(List.of("NULL"));
  }

  @ParameterizedTest
  @CsvSource({
    "metadata/00001-9c12d441-03fe-4693-9a96-a0705ddf69c1.metadata.json, Iceberg",
    "metadata/v3.gz.metadata.json, Iceberg",
    "metadata/0b5e6f2a-03fe-4693-9a96-a0705ddf69c1-m0.avro, Iceberg",
    "_delta_log/00000000000000000010.json, Delta",
    ".hoodie/hoodie.properties, Hudi",
    "_spark_metadata/9.compact, streaming file sink",
    "snapshot/snapshot-12, Paimon"
  })
  void refusesEveryDirectoryOfAnotherTable(String metadataKey, String format) throws Exception {
    writeParquet("lake/data/p=1/0.parquet", "SELECT 1 AS id");
    Files.createDirectories(directory.resolve("lake/" + metadataKey).getParent());
    writeFile("lake/" + metadataKey, "{}");
    Table table = createTable("id int, p int", "p");
    for (String location : List.of("lake", "lake/data", "lake/data/p=1")) {
      assertThatThrownBy(
              engine.importFiles(table, directory.resolve(location).toString())
                  ::commitWithoutBatchId)
          .hasMessageContainingAll(format, "deleted or uncommitted rows");
    }
    assertThat(listFiles(table)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          0.parquet | iceberg.schema | Iceberg
          0.parquet | hoodie_min_record_key | Hudi
          delta_0000001_0000001_0000/000000_0 | none | Hive transactional
          ducklake-01970b0a-1c2d-7e3f-8a4b-5c6d7e8f9a0b.parquet | none | DuckLake
          part-00000-tid-4711-c000.snappy.parquet | none | Databricks
          """)
  void refusesFileOfTableWhoseMetadataIsElsewhere(String key, String footerKey, String format)
      throws Exception {
    writeParquet("lake/" + key, "SELECT 1 AS id", "KV_METADATA {'" + footerKey + "': '{}'}");
    if (key.contains("-tid-")) {
      writeFile("lake/_started_4711", "");
    }
    assertImportIsRefused(createTable("id int"), format, "deleted or uncommitted rows");
  }

  @Test
  void importsBesideUnrelatedMetadata() throws Exception {
    writeParquet("lake/0.parquet", "SELECT 1 AS id");
    writeParquet("metadata/columns.parquet", "SELECT 1 AS id");
    writeFile("snapshot", "");
    importLake(createInferredTable());
    assertThat(readTable()).containsExactly("1");
  }

  @ParameterizedTest
  @CsvSource({"legacy-int96, legacy calendar", "int96-nanos-none, nanoseconds"})
  void refusesKeyFileWhoseTimestampsWouldChange(String name, String expectedText) throws Exception {
    String condition =
        "id IN (SELECT hash(v) FROM %s)".formatted(quoteText(copyFixture(name).toString()));
    assertThatThrownBy(engine.deleteRows(createTable("id int"), condition)::commitWithoutBatchId)
        .hasMessageContainingAll(name, expectedText);
  }

  @Test
  void refusesDecimalWithMoreThan38Digits() throws Exception {
    Path path = writeParquet("a.parquet", "SELECT 1234567890123456789::DECIMAL(38, 0) AS v");
    editFile(
        path,
        (metadata, body) ->
            metadata
                .getSchema()
                .get(1)
                .setPrecision(40)
                .getLogicalType()
                .getDECIMAL()
                .setPrecision(40));
    Table table = createTable("v bigint");
    RowSource source = RowSource.ofFiles(List.of(path));
    for (Job job :
        List.of(
            engine.appendRows(table, source),
            engine.mergeRows(table, source, List.of("v")),
            engine.deleteRows(table, "v IN (FROM %s)".formatted(quoteText(path.toString()))))) {
      assertThatThrownBy(job::commitWithoutBatchId)
          .hasMessageContainingAll("a.parquet", "column 'v'", "38 digits");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"1 AS a, 2 AS b", "{a: 1, b: 2} AS s"})
  void refusesNameThatRepeatsInAnotherLetterCase(String columns) throws Exception {
    Path path = writeParquet("a.parquet", "SELECT " + columns);
    editFile(path, (metadata, body) -> Iterables.getLast(metadata.getSchema()).setName("A"));
    Table table = createTable("a int, a_1 int, s struct<a int, a_1 int>");
    assertThatThrownBy(() -> appendFile(table, path)).hasMessageContaining("A' occurs twice");
  }

  /** Commits a file that an earlier release accepted, without the checks of an import job. */
  private static void commitUnchecked(Table table, Path path) {
    DataFile file =
        ParquetFooter.readFile(path)
            .describeFile(table.getDefinition(), false)
            .setPath(path.toString())
            .build();
    table.importFiles(path.getParent().toString(), List.of(file));
  }

  @Test
  void changesAndCompactsRowsOfCommittedBrotliFile() throws Exception {
    Table table = createTable("id bigint");
    commitUnchecked(
        table, writeParquet("lake/0.parquet", "FROM range(3) r(id)", "COMPRESSION brotli"));
    engine.deleteRows(table, "id = 1").commitWithoutBatchId();
    engine.createCompactor(table, CompactionOptions.DEFAULT.withRewriteAll(true)).runPass();
    assertThat(listFiles(table)).allMatch(DataFile::hasFieldIds);
    assertThat(readTable()).containsExactly("0", "2");
  }

  @Test
  void refusesVariantColumn() throws Exception {
    writeParquet("lake/0.parquet", "SELECT {a: 1}::VARIANT AS v");
    assertImportIsRefused(createInferredTable(), "column 'v'", "VARIANT");
  }

  @Test
  void readsCommittedVariantColumnAsItsStruct() throws Exception {
    Path path = writeParquet("lake/0.parquet", "SELECT {a: 1}::VARIANT AS v");
    Table table = createInferredTable();
    commitUnchecked(table, path);
    List<String> rows = readTable();
    engine.createCompactor(table, CompactionOptions.DEFAULT.withRewriteAll(true)).runPass();
    assertThat(rows).hasSize(1).isEqualTo(readTable());
  }

  @Test
  void readsInvalidTextOfJsonColumn() throws Exception {
    editFile(
        writeParquet("lake/0.parquet", "SELECT '{' AS v"),
        (metadata, body) ->
            metadata
                .getSchema()
                .get(1)
                .setConverted_type(ConvertedType.JSON)
                .setLogicalType(LogicalType.JSON(new JsonType())));
    importLake(createInferredTable());
    assertThat(readTable()).containsExactly("{");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{}",
        "{\"version\":\"1.0.0\",\"primary_column\":\"v\",\"columns\":{\"v\":{\"encoding\":\"WKB\",\"geometry_types\":[]}}}"
      })
  void readsStoredBytesOfGeoParquet(String geoMetadata) throws Exception {
    String bigEndianPoint = "00000000013FF00000000000004000000000000000";
    Path path = writeParquet("lake/0.parquet", "SELECT unhex('" + bigEndianPoint + "') AS v");
    editFile(
        path,
        (metadata, body) ->
            metadata.addToKey_value_metadata(new KeyValue("geo").setValue(geoMetadata)));
    Table table = createInferredTable();
    importLake(table);
    assertThat(queryRows("SELECT hex(v) FROM t")).containsExactly(List.of(bigEndianPoint));
    engine.overwriteRows(table, RowSource.ofFiles(List.of(path)), "true").commitWithoutBatchId();
    assertThat(queryRows("SELECT hex(v) FROM t")).containsExactly(List.of(bigEndianPoint));
  }

  @Test
  void importsChunkWithEmptyPage() throws Exception {
    Path path =
        writeParquet(
            "lake/0.parquet",
            "SELECT 'a' AS v",
            "COMPRESSION uncompressed",
            "DICTIONARY_SIZE_LIMIT 0");
    editFile(
        path,
        (metadata, body) -> {
          ColumnMetaData chunk = getFirstChunk(metadata.setCreated_by("other")).getMeta_data();
          byte[] original = body.toByteArray();
          DataPageHeader empty = new DataPageHeader(0, Encoding.PLAIN, Encoding.RLE, Encoding.RLE);
          Util.writePageHeader(
              new PageHeader(PageType.DATA_PAGE, 4, 4).setData_page_header(empty), body);
          body.write(new byte[4]);
          body.write(
              original, (int) chunk.getData_page_offset(), (int) chunk.getTotal_compressed_size());
          chunk
              .setData_page_offset(original.length)
              .setTotal_compressed_size(body.size() - original.length);
        });
    importLake(createInferredTable());
    assertThat(readTable()).containsExactly("a");
  }

  @Test
  void importsFileOfOtherWriterThatCopiedTablelogFooterKey() throws Exception {
    editFile(
        writeParquet("lake/0.parquet", "SELECT 1 AS id"),
        (metadata, body) ->
            metadata
                .setCreated_by("parquet-cpp-arrow version 21.0.0")
                .addToKey_value_metadata(new KeyValue(WriterProfile.TABLELOG_PROPERTY)));
    importLake(createInferredTable());
    assertThat(readTable()).containsExactly("1");
  }

  /** An earlier release accepted such a file if the column had no statistics. */
  @Test
  void readsPartitionValueOfCommittedFileWhoseStoredColumnDiffers() throws Exception {
    Table table = createTable("id int, part int", "part");
    Path path = writeParquet("lake/part=1/0.parquet", "SELECT 5 AS id, 2 AS part");
    DataFile file =
        DataFile.builder()
            .setPath(path.toString())
            .setRowCount(1)
            .setByteCount(Files.size(path))
            .setHasFieldIds(false)
            .addPartitionValue(2, Value.ofLong(1))
            .build();
    table.importFiles(path.getParent().toString(), List.of(file));
    assertThat(readTable()).containsExactly("5|1");
    engine.createCompactor(table, CompactionOptions.DEFAULT.withRewriteAll(true)).runPass();
    assertThat(readTable()).containsExactly("5|1");
  }
}
