package io.tablelog.conformance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import com.google.common.base.Throwables;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import io.tablelog.client.DurableLease;
import io.tablelog.client.Table;
import io.tablelog.core.file.DataFile;
import io.tablelog.data.input.RowSource;
import io.tablelog.jobs.compaction.CompactionOptions;
import io.tablelog.jobs.importing.ImportMode;
import io.tablelog.parquet.deletion.DeletionVectorWriter;
import io.tablelog.parquet.format.ParquetFooter;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.parquet.column.ParquetProperties;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.format.BoundaryOrder;
import org.apache.parquet.format.ColumnIndex;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.Util;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.roaringbitmap.RoaringBitmap;

/** Import refuses a file, or every reader returns the values that its writer meant. */
@ExtendWith(Engines.Resolver.class)
@Tag("slow")
class ForeignFilesTest {
  private final Engines engines;
  @TempDir Path directory;

  ForeignFilesTest(Engines engines) {
    this.engines = engines;
  }

  private Table importDirectory() {
    String name = engines.allocateName();
    engines
        .dataEngine
        .createTableForImport(engines.catalog, name, directory.toString())
        .commitWithoutBatchId();
    return engines.catalog.loadTable(name);
  }

  private static byte[] parseHex(String text) {
    return HexFormat.of().parseHex(text);
  }

  private static Arguments createCase(String column, Object stored, String type, Object expected) {
    return arguments(new ForeignFile("optional " + column + ";", stored), type, expected);
  }

  /** Returns a file with one map, whose keys differ only in the length of a nested list. */
  private static ForeignFile createMapFile(int... lengths) {
    return new ForeignFile(
            """
            optional group v (MAP) { repeated group key_value {
              required group key { required int32 a;
                required group b (LIST) { repeated group list { required int32 element; } } }
              required int32 value; } }
            """)
        .addRow(
            row -> {
              Group map = row.addGroup(0);
              for (int length : lengths) {
                Group list =
                    map.addGroup(0).append("value", 0).addGroup("key").append("a", 7).addGroup("b");
                Collections.nCopies(length, 7).forEach(element -> list.addGroup(0).add(0, element));
              }
            });
  }

  static Stream<Arguments> listReadableFiles() {
    Instant instant = Instant.ofEpochMilli(-1);
    LocalDateTime localTime = LocalDateTime.ofInstant(instant, ZoneOffset.UTC);
    byte[] int96Epoch = parseHex("00000000000000008c3d2500");
    BigDecimal decimal = new BigDecimal("-2.57");
    return Stream.of(
        createCase("int32 V", 7, "bigint", 7L),
        createCase("int32 v (INTEGER(8,true))", -128, "int", -128),
        createCase("int32 v (INTEGER(16,false))", 65_535, "int", 65_535),
        createCase("int32 v (INTEGER(16,true))", -7, "bigint", -7L),
        createCase("float v", 0.1f, "double", (double) 0.1f),
        createCase("binary v (ENUM)", "é", "string", "é"),
        createCase("binary v (JSON)", "{ }", "string", "{ }"),
        createCase("fixed_len_byte_array(2) v", parseHex("00ff"), "binary", parseHex("00ff")),
        createCase("int32 v (DECIMAL(4,2))", -257, "decimal(30, 2)", decimal),
        createCase("int64 v (DECIMAL(4,2))", -257L, "decimal(4, 2)", decimal),
        createCase(
            "fixed_len_byte_array(2) v (DECIMAL(4,2))", parseHex("feff"), "decimal(4, 2)", decimal),
        createCase(
            "fixed_len_byte_array(2) v (DECIMAL(4,2))",
            parseHex("feff"),
            "decimal(12, 2)",
            decimal),
        createCase(
            "fixed_len_byte_array(16) v (DECIMAL(9,2))",
            parseHex("ff".repeat(14) + "feff"),
            "decimal(9, 2)",
            decimal),
        createCase("int64 v (TIMESTAMP(MILLIS,true))", -1L, "timestamp", instant),
        createCase("int64 v (TIMESTAMP(MILLIS,false))", -1L, "timestamp_ntz", localTime),
        createCase("int64 v (TIMESTAMP(MICROS,false))", -1000L, "timestamp", instant),
        createCase("int96 v", int96Epoch, "timestamp", Instant.EPOCH),
        createCase("int96 v", int96Epoch, "timestamp_ntz", LocalDate.EPOCH.atStartOfDay()),
        arguments(
            new ForeignFile(
                    "optional group v (LIST) { repeated group bag { optional int32 item; } }")
                .addRow(row -> row.addGroup(0).addGroup(0).add(0, 7)),
            "list<int>",
            List.of(7)),
        arguments(
            new ForeignFile(
                    "optional group v (LIST) { repeated group bag { optional group array_element { optional int32 a; } } }")
                .addRow(row -> row.addGroup(0).addGroup(0).addGroup(0).add(0, 7)),
            "list<struct<a int>>",
            List.of(Map.of("a", 7))),
        arguments(
            new ForeignFile(
                    "optional group v (LIST) { repeated group list { optional group element { optional int32 a; } } }")
                .addRow(row -> row.addGroup(0).addGroup(0).addGroup(0).add(0, 7)),
            "list<struct<a int>>",
            List.of(Map.of("a", 7))),
        arguments(
            new ForeignFile(
                    "optional group v (MAP) { repeated group map (MAP_KEY_VALUE) { required int32 k; optional int32 w; } }")
                .addRow(row -> row.addGroup(0).addGroup(0).append("k", 7).append("w", 8)),
            "map<int, int>",
            Map.of(7, 8)));
  }

  @ParameterizedTest
  @MethodSource("listReadableFiles")
  void readsImportedFile(ForeignFile file, String type, Object expected) throws IOException {
    file.writeFile(directory);
    Table table = engines.createTable("v " + type);
    engines
        .dataEngine
        .importFiles(table, directory.toString(), null, ImportMode.IN_PLACE)
        .commitWithoutBatchId();
    engines.assertRows(table, List.of(Rows.createRow(expected)));
  }

  static Stream<Arguments> listTwoLevelFiles() {
    return Stream.of(
        arguments(
            new ForeignFile("optional group v (LIST) { repeated int32 array; }")
                .addRow(row -> row.addGroup(0).append("array", 7).append("array", 8)),
            "list<int>",
            List.of(7, 8)),
        arguments(
            new ForeignFile(
                    "optional group v (LIST) { repeated group array { required int32 a; required int32 b; } }")
                .addRow(row -> row.addGroup(0).addGroup(0).append("a", 7).append("b", 8)),
            "list<struct<a int, b int>>",
            List.of(Map.of("a", 7, "b", 8))),
        arguments(
            new ForeignFile(
                    "optional group v (LIST) { repeated group array (LIST) { repeated int32 array; } }")
                .addRow(row -> row.addGroup(0).addGroup(0).add(0, 7)),
            "list<list<int>>",
            List.of(List.of(7))));
  }

  @ParameterizedTest
  @MethodSource("listTwoLevelFiles")
  void refusesTwoLevelListButReadsEarlierImport(ForeignFile file, String type, Object expected)
      throws IOException {
    Path path = file.writeFile(directory);
    Table table = engines.createTable("v " + type);
    assertThatThrownBy(
            engines.dataEngine.importFiles(table, directory.toString())::commitWithoutBatchId)
        .hasMessageContaining("legacy layout");

    engines.importUnchecked(table, path);

    assertIcebergLoadNeedsCompaction(table, List.of(Rows.createRow(expected)));
  }

  @Test
  void importsFileWithDeletionVector() throws IOException {
    Table table = engines.createTable("v int");
    Path path = new ForeignFile("optional int32 v;", 7, 8).writeFile(directory);
    DataFile file =
        ParquetFooter.readFile(path)
            .describeFile(table.getDefinition(), false)
            .setPath(path.toString())
            .build();
    try (DurableLease lease = table.openLease(Duration.ofHours(1))) {
      DeletionVectorWriter vectors =
          new DeletionVectorWriter(
              table.getObjectStore(), lease.createFileAllocator()::allocateVectorPath);
      DataFile imported =
          file.withDeletionVector(vectors.addVector(file, RoaringBitmap.bitmapOf(0), 1));
      vectors.uploadVectors().join();
      table.importFiles(directory.toString(), List.of(imported));
    }

    engines.assertRows(
        table,
        List.of(Rows.createRow(8)),
        List.of(engines.javaApi, engines.commandLine, engines.spark));
  }

  @Test
  void separatesTwoLevelListsOfAdjacentRowsInIceberg() throws Exception {
    Table table = engines.createTable("v list<int>");
    engines.importUnchecked(
        table,
        new ForeignFile("optional group v (LIST) { repeated int32 array; }")
            .addRow(row -> row.addGroup(0).add(0, 7))
            .addRow(row -> row.addGroup(0).add(0, 8))
            .writeFile(directory));
    List<List<Object>> expectedRows =
        List.of(Rows.createRow(List.of(7)), Rows.createRow(List.of(8)));

    assertIcebergLoadNeedsCompaction(table, expectedRows);
  }

  private void assertIcebergLoadNeedsCompaction(Table table, List<List<Object>> expectedRows) {
    engines.assertRows(
        table, expectedRows, List.of(engines.javaApi, engines.commandLine, engines.spark));
    assertThatThrownBy(() -> engines.iceberg.loadTable(table))
        .hasMessageContainingAll("column 'v' has two-level lists", "compact --all");

    engines
        .dataEngine
        .createCompactor(table, CompactionOptions.DEFAULT.withRewriteAll(true))
        .runPass();
    engines.assertRows(table, expectedRows);
  }

  static Stream<Arguments> listEncodings() {
    return Stream.of(
        arguments(
            "binary v (STRING)",
            CompressionCodecName.LZ4_RAW,
            (IntFunction<Object>) index -> "prefix" + index * 31 % 1000),
        arguments(
            "fixed_len_byte_array(4) v",
            CompressionCodecName.SNAPPY,
            (IntFunction<Object>) Ints::toByteArray),
        arguments(
            "int64 v",
            CompressionCodecName.GZIP,
            (IntFunction<Object>) index -> index * 0x9E3779B97F4A7C15L),
        arguments(
            "int32 v",
            CompressionCodecName.UNCOMPRESSED,
            (IntFunction<Object>) index -> index * index * 0x9E3779B9),
        arguments(
            "boolean v", CompressionCodecName.ZSTD, (IntFunction<Object>) index -> index % 3 == 0));
  }

  @ParameterizedTest
  @MethodSource("listEncodings")
  void readsPagesOfFormatVersion2(
      String column, CompressionCodecName codec, IntFunction<Object> createValue)
      throws IOException {
    Object[] values = IntStream.range(0, 500).mapToObj(createValue).toArray();
    new ForeignFile("optional " + column + ";", values)
        .setOptions(
            builder ->
                builder
                    .withWriterVersion(ParquetProperties.WriterVersion.PARQUET_2_0)
                    .withDictionaryEncoding(false)
                    .withPageRowCountLimit(150)
                    .withCompressionCodec(codec))
        .writeFile(directory);
    engines.assertRows(
        importDirectory(), Stream.of(values).map(value -> Rows.createRow(value)).toList());
  }

  private static ForeignFile declareCodec(CompressionCodec codec) {
    return new ForeignFile("required int32 v;", 1)
        .setFooterEditor(
            (footer, body) -> ForeignFile.getFirstChunk(footer).getMeta_data().setCodec(codec));
  }

  static Stream<Arguments> listRefusedFiles() {
    Object[] dictionaryValues = Collections.nCopies(100, parseHex("61ff")).toArray();
    return Stream.of(
        arguments(
            new ForeignFile(
                    "optional group v (LIST) { repeated group array { required int32 a; } }")
                .addRow(row -> row.addGroup(0).addGroup(0).add(0, 7)),
            "legacy"),
        arguments(new ForeignFile("repeated int32 v;", 7), "legacy"),
        arguments(
            new ForeignFile(
                    "optional group v (MAP_KEY_VALUE) { repeated group map { required int32 key; optional int32 value; } }")
                .addRow(row -> row.addGroup(0).addGroup(0).append("key", 7).append("value", 8)),
            "legacy"),
        arguments(createMapFile(2, 1, 2), "two equal keys"),
        arguments(declareCodec(CompressionCodec.BROTLI), "BROTLI"),
        arguments(declareCodec(CompressionCodec.LZ4), "LZ4"),
        arguments(
            new ForeignFile("required double v;", 1.5)
                .setOptions(
                    builder ->
                        builder.withDictionaryEncoding(false).withByteStreamSplitEncoding(true)),
            "BYTE_STREAM_SPLIT"),
        arguments(
            new ForeignFile("required binary v (DECIMAL(9,2));", (Object) parseHex("01")),
            "byte arrays"),
        arguments(
            new ForeignFile(
                "required fixed_len_byte_array(9) v (DECIMAL(9,2));", (Object) new byte[9]),
            "9 bytes"),
        arguments(
            new ForeignFile("required binary v (STRING);", "a", parseHex("62ff"), "c"), "UTF-8"),
        arguments(new ForeignFile("required binary v (STRING);", dictionaryValues), "UTF-8"),
        arguments(new ForeignFile("required int32 v (DECIMAL(2,0));", 100), "outside the range"),
        arguments(new ForeignFile("required int32 v (INTEGER(8,false));", -1), "outside the range"),
        arguments(
            new ForeignFile("required int32 v;", 1)
                .setFooterEditor((footer, body) -> footer.setNum_rows(0)),
            "declares 0 rows"),
        arguments(
            new ForeignFile(
                    "optional group v (MAP) { repeated group key_value { optional int32 key; optional int32 value; } }")
                .addRow(row -> row.addGroup(0).addGroup(0)),
            "may contain nulls"));
  }

  @ParameterizedTest
  @MethodSource("listRefusedFiles")
  void refusesFileThatAnEngineWouldMisread(ForeignFile file, String expectedMessage)
      throws IOException {
    file.writeFile(directory);
    assertThatThrownBy(this::importDirectory)
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContainingAll("0.parquet", expectedMessage);
  }

  private void assertQuery(Table table, String query, Object... expectedRow) {
    for (SqlReader reader : List.of(engines.javaApi, engines.commandLine, engines.spark)) {
      assertThat(reader.runQuery(query.formatted(table.getName()), Engines.getColumns(table)))
          .as("%s", reader)
          .containsExactly(Rows.createRow(expectedRow));
    }
  }

  @Test
  void computesExtremesFromValuesAndNotFromBounds() throws IOException {
    new ForeignFile("optional double price;", 0.0, 1.5, 2.5).writeFile(directory);
    Table table = importDirectory();
    assertQuery(table, "SELECT max(price) AS price FROM %s", 2.5);
    assertQuery(table, "SELECT min(price) AS price FROM %s", 0.0);
  }

  @Test
  void ordersAndLimitsImportedPartitions() throws IOException {
    new ForeignFile("optional int32 id;", 1, 2).writeFile(directory.resolve("hour=0/tag=a"));
    assertQuery(importDirectory(), "SELECT * FROM %s ORDER BY id DESC LIMIT 1", 2, 0L, "a");
  }

  @Test
  void ignoresPageIndexThatMarksValuesAsNull() throws IOException {
    new ForeignFile("optional int32 v;", 1, 2)
        .setFooterEditor(
            (footer, body) -> {
              int offset = body.size();
              List<ByteBuffer> bounds = List.of(ByteBuffer.allocate(0));
              Util.writeColumnIndex(
                  new ColumnIndex(List.of(true), bounds, bounds, BoundaryOrder.UNORDERED)
                      .setNull_counts(List.of(-1L)),
                  body);
              ForeignFile.getFirstChunk(footer)
                  .setColumn_index_offset(offset)
                  .setColumn_index_length(body.size() - offset);
            })
        .writeFile(directory);
    Table table = importDirectory();
    assertQuery(table, "SELECT v FROM %s WHERE v = 2", 2);
    engines.spark.session().sql("DELETE FROM " + table.getName() + " WHERE v = 2");
    engines.assertRows(table, List.of(Rows.createRow(1)));
  }

  @Test
  void reportsPageWithWrongChecksum() throws IOException {
    Path path =
        new ForeignFile("required binary v (STRING);", "a", "intact", "z").writeFile(directory);
    Table table = importDirectory();
    byte[] bytes = Files.readAllBytes(path);
    bytes[Bytes.indexOf(bytes, "intact".getBytes(StandardCharsets.UTF_8))]++;
    Files.write(path, bytes);

    for (SqlReader reader : List.of(engines.javaApi, engines.commandLine, engines.spark)) {
      assertThat(Throwables.getRootCause(catchThrowable(() -> reader.readRows(table))))
          .hasMessageContaining("checksum");
    }
    assertThatThrownBy(engines.dataEngine.deleteRows(table, "v = 'a'")::commitWithoutBatchId)
        .hasMessageContaining("checksum");
    assertThatThrownBy(
            engines.dataEngine.appendRows(table, RowSource.ofFiles(List.of(path)))
                ::commitWithoutBatchId)
        .hasMessageContaining("checksum");
  }

  @Test
  void distinguishesMapKeysByAllTheirParts() throws IOException {
    createMapFile(2, 1, 0).writeFile(directory);
    String query = "SELECT cardinality(v)::INT FROM " + importDirectory().getName();
    assertThat(engines.javaApi.runQuery(query, List.of())).containsExactly(List.of(3));
  }

  /** DuckDB writes the files of an overwrite, and may end a page inside a row. */
  @Test
  void readsListsAndMapsThatSpanPages() {
    Table table = engines.createTable("id int, texts list<string>, pairs map<int, string>");
    List<List<Object>> rows = new ArrayList<>();
    for (int id = 0; id < 5000; id++) {
      String text = "x".repeat(200) + id;
      rows.add(
          List.of(
              id,
              List.of(text + "a", text + "b", text + "c"),
              Map.of(1, text + "a", 2, text + "b", 3, text + "c")));
    }
    engines.dataEngine.overwriteRows(table, RowSource.ofRows(rows), "true").commitWithoutBatchId();
    engines.assertRowsSurviveCompaction(table, rows);
  }
}
