package io.tablelog.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.ZstdOutputStream;
import com.google.common.primitives.Bytes;
import io.tablelog.client.Table;
import io.tablelog.data.input.InputOptions;
import io.tablelog.data.input.RowSource;
import io.tablelog.jobs.Job;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class InputFileTest extends WarehouseTest {
  private static final String SCHEMA =
      "id bigint not null, tag string, price decimal(9, 2), seen timestamp";
  private static final List<String> EXPECTED =
      List.of(
          "1|a,b|1.50|2024-05-01 09:15:00.25064+00",
          "2||NULL|NULL",
          "3|NULL|-2.00|2024-05-01 08:00:00+00");
  private static final String CSV =
      "id,tag,price,seen\n1,\"a,b\",1.5,2024-05-01 09:15:00.25064\n2,\"\",,\n3,,-2,2024-05-01T10:00+02:00\n";
  private static final String JSON_LINES =
      """
      {"id": 1, "tag": "a,b", "price": 1.5, "seen": "2024-05-01T09:15:00.250640Z"}
      {"tag": "", "ID": "2", "price": null}
        {"id": 3.0, "price": -2, "seen": "2024-05-01 10:00:00+02"}
      """;

  static Stream<Arguments> listEquivalentFiles() {
    String semicolons = CSV.replace(',', ';').replace("\"a;b\"", "a,b");
    return Stream.of(
        Arguments.of("clean.csv", CSV, "UTF-8"),
        Arguments.of("mixed.csv", CSV.replaceFirst("\n", "\r").replaceFirst("\n", "\r\n"), "UTF-8"),
        Arguments.of("whitespace.csv", CSV.replace("\n", "\n   \n"), "UTF-8"),
        Arguments.of("k=v [1]*.csv", CSV.strip(), "UTF-8"),
        Arguments.of("excel.CSV", "\ufeff" + semicolons.replace("\n", "\r\n") + ";;;\r\n", "UTF-8"),
        Arguments.of("unicode.txt", "\ufeff" + semicolons.replace(';', '\t'), "UTF-16LE"),
        Arguments.of("spaces.csv", CSV.replace(",", ", ").replace("a, b", "a,b"), "UTF-8"),
        Arguments.of(
            "aligned.csv",
            "id ; tag ; price ; seen\n1  ; a,b  ; 1.5 ; 2024-05-01 09:15:00.25064\n2 ; \"\" ; ;\n3 ;   ; -2 ; 2024-05-01 08:00\n",
            "UTF-8"),
        Arguments.of("blank.csv", CSV.replace("\n", "\n\n"), "UTF-8"),
        Arguments.of("leading.csv", "\n\n" + CSV, "UTF-8"),
        Arguments.of("leading-crlf.csv", ("\ufeff\n" + CSV).replace("\n", "\r\n"), "UTF-8"),
        Arguments.of("trailing.csv", CSV.replace("\n", ",\n"), "UTF-8"),
        Arguments.of(
            "order.csv",
            "SEEN| Price |Tag|Id\n2024-05-01 09:15:00.25064| 1.50 |a,b|1\n||\"\"|2\n2024-05-01 08:00|-2.000||3\n",
            "UTF-8"),
        Arguments.of("clean.jsonl", JSON_LINES, "UTF-8"),
        Arguments.of("windows.ndjson", "\ufeff" + JSON_LINES.replace("\n", "\r\n\r\n"), "UTF-8"));
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("listEquivalentFiles")
  void readsSameRowsAsCleanFile(String name, String text, String charset) throws IOException {
    // The quotes of these tab- and bar-separated files could also be literal.
    InputOptions options =
        InputOptions.DEFAULT.withQuoting(name.matches("order.csv|unicode.txt") ? "rfc4180" : "");
    engine
        .appendRows(
            createTable(SCHEMA),
            RowSource.ofFiles(
                List.of(Files.write(directory.resolve(name), text.getBytes(charset))), options))
        .commitWithoutBatchId();
    assertThat(readTable()).isEqualTo(EXPECTED);
  }

  static Stream<Arguments> listInvalidFiles() {
    return Stream.of(
        Arguments.of("a.csv", "id,tag\n1,a\n1.5,b\n", "row 2, column 'id': '1.5'"),
        Arguments.of("a.csv", "id,tag\n1,a\n#2,b\n", "row 2, column 'id'"),
        Arguments.of("a.csv", "id\n1.23457E+11\n", "row 1, column 'id'"),
        Arguments.of("a.csv", "id,tag\n,a\n", "row 1, column 'id': the value is null"),
        Arguments.of("a.csv", "id,price\n1,1.005\n", "row 1, column 'price'"),
        Arguments.of("a.csv", "id;price\n1;1,5\n", "--decimal-comma"),
        Arguments.of("a.csv", "id,seen\n1,01/02/2024\n", "expected YYYY-MM-DD"),
        Arguments.of("a.csv", "id,seen\n1,2024-01-01 00:00:00.0000001\n", "column 'seen'"),
        Arguments.of("a.csv", "id,tag\n1,a\n2,b,c\n3,d,e\n4,f,g\n", "line 3"),
        Arguments.of("a.csv", "id,seen\n1,2024-01-01 00:00:00+05:99\n", "column 'seen'"),
        Arguments.of("a.csv", "id,tag\n1,a\n2\n", "line 3"),
        Arguments.of("a.csv", "id,tag\n1,\"a\n2,b\n", "quote"),
        Arguments.of("a.csv", "id,tag\n1,\"a \\\"b\\\" c\"\n", "quote"),
        Arguments.of("a.csv", "tag, price, id\nx,\"a, b\", 1\n", "column 'price': 'a, b'"),
        Arguments.of("a.csv", "id;tag\n25.000;a\n", "thousands separator"),
        Arguments.of("a.csv", "id\n25.000\n", "thousands separator"),
        Arguments.of("a.csv", "id;price\n1;1.250\n", "thousands separator"),
        Arguments.of("a.csv", "id,tag\n1,\"x\" \"y\"\n", "line 2: a quoted field"),
        Arguments.of("a.csv", "id, tag\n1, \"x\" \"y\"\n", "line 2: a quoted field"),
        Arguments.of("a.csv", "id,tag\n1,a,\n", "has 3 fields, but the header has 2"),
        Arguments.of("a.csv", "id,tag\n1,a\n\ufeffTag,ID\nb,2\n", "repeats the header"),
        Arguments.of("a.jsonl", "{\"id\": 1} {\"id\": 2}\n", "a second JSON value"),
        Arguments.of("a.jsonl", "{\"id\": 1, \"id\": 2}\n", "occurs twice"),
        Arguments.of("a.jsonl", "{\"id\": 1, \"tag\": \"\\ud800\"}\n", "surrogate"),
        Arguments.of("a.jsonl", "{\"id\": 1e-400}\n", "column 'id'"),
        Arguments.of("a.csv.zst", CSV, "not a valid .zst file"),
        Arguments.of("a.json", "[\n{\"id\": 1}\n]\n", "line 1, row 1: malformed JSON"),
        Arguments.of("a.csv", "id,tag,\n1,a,x\n", "field 3 has a value, but no name"),
        Arguments.of("a.csv", "id,tga\n1,a\n", "no column 'tga'"),
        Arguments.of("a.csv", "id,tag,TAG\n1,a,b\n", "TAG"),
        Arguments.of("a.csv", "tag\na\n", "required column 'id' is missing"),
        Arguments.of("a.csv", "", "empty"),
        Arguments.of("a.jsonl", "{\"id\": 1}\n{\"id\": 2, \"tag\": 5}\n", "row 2, column 'tag'"),
        Arguments.of("a.jsonl", "{\"id\": 1.0000000000000000001}\n", "row 1, column 'id'"),
        Arguments.of(
            "a.jsonl", "{\"id\": 1, \"price\": 1.00000000000000000001}\n", "column 'price'"),
        Arguments.of("a.jsonl", "{\"id\": 1}\n{\"id\": 2, \"extra\": 5}\n", "no column 'extra'"),
        Arguments.of("a.jsonl", "{\"id\": 1, \"Id\": 2}\n", "occurs twice"),
        Arguments.of("a.jsonl", "{\"id\": 1}\n{\"id\": \n", "line 2"),
        Arguments.of("a.jsonl", "{\"id\": 1}\n{}\n", "row 2, column 'id'"),
        Arguments.of("a.jsonl", "[{\"id\": 1}]\n", "not a JSON object"),
        Arguments.of("a.parquet", "id\n1\n", "not a Parquet file"),
        Arguments.of("a.xlsx", "PK", "specify its format"));
  }

  @ParameterizedTest(name = "{2}")
  @MethodSource("listInvalidFiles")
  void namesCauseAndCommitsNothing(String name, String text, String expectedMessage)
      throws IOException {
    Table table = createTable(SCHEMA);
    RowSource source =
        RowSource.ofFiles(List.of(writeFile("good.csv", CSV), writeFile(name, text)));
    assertThatThrownBy(() -> engine.appendRows(table, source).commitWithoutBatchId())
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContainingAll(name, expectedMessage);
    assertThat(listFiles(table)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"gz", "zst"})
  void readsCompressedFileOnlyIfItIsComplete(String extension) throws IOException {
    String rows = IntStream.range(0, 200_000).mapToObj("%dé\n"::formatted).collect(joining());
    byte[] bytes = compressText("\ufefftag\n" + rows, extension);
    Path path = directory.resolve("a.csv." + extension);
    Table table = createTable("tag string");

    Files.write(path, Arrays.copyOf(bytes, bytes.length / 2));
    assertThatThrownBy(() -> appendFile(table, path)).hasMessageContaining("is truncated");
    appendFile(table, Files.write(path, bytes));
    assertThat(queryRows("SELECT count(DISTINCT tag), max(tag) FROM t"))
        .containsExactly(List.of(200_000L, "9é"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"gz", "zst"})
  void readsConcatenatedStreamsOnlyIfAllAreValid(String extension) throws IOException {
    byte[] first = compressText("{\"id\": 1}\n", extension);
    byte[] bytes = Bytes.concat(first, compressText("{\"id\": 2}\n", extension));
    Path path = directory.resolve("a.jsonl." + extension);
    Table table = createTable("id int");
    appendFile(table, Files.write(path, bytes));

    bytes[first.length] = 0;
    for (byte[] damaged : List.of(bytes, new byte[0])) {
      assertThatThrownBy(() -> appendFile(table, Files.write(path, damaged)))
          .hasMessageContaining("not a valid ." + extension);
    }
    assertThat(readTable()).containsExactly("1", "2");
  }

  private static byte[] compressText(String text, String extension) throws IOException {
    ByteArrayOutputStream buffer = new ByteArrayOutputStream();
    try (OutputStream output =
        extension.equals("gz") ? new GZIPOutputStream(buffer) : new ZstdOutputStream(buffer)) {
      output.write(text.getBytes(UTF_8));
    }
    return buffer.toByteArray();
  }

  @Test
  void refusesTwoDigitYearForFourDigitFormat() throws IOException {
    Table table = createTable("day date");
    InputOptions options = new InputOptions("", "", "", "", "%d/%m/%Y", "", 0, false);
    Path path = writeFile("a.csv", "day\n01/02/0024\n01/02/24\n");
    assertThatThrownBy(
            engine.appendRows(table, RowSource.ofFiles(List.of(path), options))
                ::commitWithoutBatchId)
        .hasMessageContainingAll("row 2", "'%d/%m/%Y'");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          %d/%m/%Y | infinity |
          %d/%m/%y | epoch |
          %d/%m/%y | 30/2/24 |
          %Y%m%d%H%M%S | 20240131091500 | 2024-01-31 09:15:00+00
          %-d %b %y %I:%M %p | 1 JUL 69 12:05 am | 1969-07-01 00:05:00+00
          %Y-%j %T%z | 2024-060 10:00:00+0530 | 2024-02-29 04:30:00+00
          %Y-%m-%d %H:%M %Z | 2024-07-01 12:00 CET |
          %Y-%m-%d %H:%M %Z | 2024-10-27 01:30 Europe/London |
          %Y-%m-%d %H:%M %Z | 2024-07-01 12:00 BST |
          %Y-%m-%d %H:%M %Z | 2024-07-01 12:00 UTC | 2024-07-01 12:00:00+00
          %Y-%m-%d %H:%M %Z | 2024-07-01 12:00 Europe/London | 2024-07-01 11:00:00+00
          %Y-%m-%d %S.%n%z | 2024-07-01 00.000001000-01 | 2024-07-01 01:00:00.000001+00
          %y-%m-%d %S.%n%z | 24-07-01 00.000000001-01 |
          %Y%m%d | 2025111 |
          %Y%m%d | 20250111 | 2025-01-11 00:00:00+00
          %Y-%m-%d %H%M | 2025-1-2 111 |
          %Y-%m-%d %H%M | 2025-1-2 0111 | 2025-01-02 01:11:00+00
          """)
  void parsesTimestampFormatOnlyWithoutGuessing(String format, String text, String expected)
      throws IOException {
    InputOptions options = new InputOptions("", "", "", "", "", format, 0, false);
    RowSource source = RowSource.ofFiles(List.of(writeFile("a.csv", "v\n" + text)), options);
    Job job = engine.appendRows(createTable("v timestamp"), source);
    if (expected == null) {
      assertThatThrownBy(job::commitWithoutBatchId).hasMessageContainingAll("row 1", format);
    } else {
      job.commitWithoutBatchId();
      assertThat(readTable()).containsExactly(expected);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"title\ndate\n\n", "\"two\nlines\",\n\n"})
  void skipsTitleAndBlankLinesAboveHeader(String title) throws IOException {
    InputOptions options = new InputOptions("", "", "", "", "", "", 2, false);
    RowSource source =
        RowSource.ofFiles(List.of(writeFile("a.csv", title + "a,b\nx,y\n")), options);
    engine.appendRows(createTable("a string, b string"), source).commitWithoutBatchId();
    assertThat(readTable()).containsExactly("x|y");
  }

  @Test
  void refusesUnterminatedQuoteInOneOfManyFiles() throws IOException {

    List<Path> paths = new ArrayList<>(Collections.nCopies(9, writeFile("good.csv", "a,b\nx,y\n")));
    paths.add(writeFile("bad.csv", "a,b\n" + "x,y\n".repeat(30_000) + "x,\"open\nu,v\n"));
    Job job = engine.appendRows(createTable("a string, b string"), RowSource.ofFiles(paths));
    assertThatThrownBy(job::commitWithoutBatchId).hasMessageContainingAll("bad.csv", "quote");
  }

  @Test
  void refusesRecordWithTooManyValuesForTheHeap() throws IOException {
    int memberCount = 1000;
    Table table =
        createTable(
            IntStream.range(0, memberCount)
                .mapToObj(index -> "m" + index + ": int")
                .collect(Collectors.joining(", ", "items list<struct<", ">>")));
    int elementCount = (int) (Runtime.getRuntime().maxMemory() / 1024 / memberCount);
    Path path = writeFile("a.jsonl", "{\"items\": [" + "{},".repeat(elementCount) + "{}]}");

    assertThatThrownBy(() -> appendFile(table, path)).hasMessageContainingAll("line 1", "-Xmx");

    appendFile(table, writeFile("b.jsonl", "{\"items\": [" + "{},".repeat(99) + "{}]}"));
    assertThat(queryRows("SELECT len(items) FROM t")).containsExactly(List.of(100L));
  }

  @Test
  void refusesLineThatExceedsLimit() throws IOException {
    Table table = createTable("a string, b string");
    Path path =
        writeFile("a.csv", "a,b\n" + "x,y\n".repeat(30_000) + "x," + "z".repeat(40 << 20) + "\n");
    assertThatThrownBy(() -> appendFile(table, path)).hasMessageContaining("a line has over");
  }

  @ParameterizedTest
  @ValueSource(strings = {"\n", "\r\n"})
  void readsLargeCsvWithMultilineFieldsOnlyIfItIsComplete(String lineBreak) throws IOException {
    Table table = createTable("a string, b string");
    String text =
        "a,b"
            + lineBreak
            + ("x,y" + lineBreak).repeat(30_000)
            + ("\"" + "x,y\n".repeat(100) + "\",z" + lineBreak).repeat(30_000);
    assertThatThrownBy(() -> appendFile(table, writeFile("a.csv", text + "x,\"open")))
        .hasMessageContainingAll("a.csv", "quote");
    appendFile(table, writeFile("a.csv", text));
    assertThat(queryRows("SELECT count(*), max(length(a)) FROM t"))
        .containsExactly(List.of(60_000L, 400L));
  }

  @Test
  void readsRegionalConventionsWithOptions() throws IOException {
    Table table = createTable("tag string, price double, day date, seen timestamp");
    Path path =
        Files.write(
            directory.resolve("export.dat"),
            "Umsätze\ntag;price;day;seen\nGröße;1,5;31.01.2024;01.02.2024 10:00\nNA;NA;NA;NA\n"
                .getBytes("windows-1252"));
    InputOptions options =
        new InputOptions("csv", "windows-1252", "", "NA", "%d.%m.%Y", "%d.%m.%Y %H:%M", 1, true);
    engine.appendRows(table, RowSource.ofFiles(List.of(path), options)).commitWithoutBatchId();
    assertThat(readTable())
        .containsExactly("Größe|1.5|2024-01-31|2024-02-01 10:00:00+00", "NULL|NULL|NULL|NULL");
  }

  @Test
  void keepsAllDigitsAndNestedValuesOfText() throws IOException {
    Table table =
        createTable(
            "d decimal(38, 10), s string, n struct<a list<int not null>, b map<string, double>>");
    appendFile(
        table,
        writeFile(
            "a.jsonl",
            "{\"d\": -12345678901234567890.123456, \"s\": \"\\\" 1.23456789012345678\", \"n\": {\"A\": [1], \"b\": {\"k\": 0.12345678901234568}}}\n"));
    appendFile(table, writeFile("a.csv", "n,d\n\"{\"\"a\"\": []}\",1e-7\n"));
    assertThat(readTable())
        .containsExactly(
            "-12345678901234567890.1234560000|\" 1.23456789012345678|{'a': [1], 'b': {k=0.12345678901234568}}",
            "0.0000001000|NULL|{'a': [], 'b': NULL}");
    for (String invalid :
        List.of("{\"c\": 1}", "{\"a\": [1.5]}", "{\"a\": [null]}", "{\"a\": 1}", "[]")) {
      assertThatThrownBy(() -> appendFile(table, writeFile("b.jsonl", "{\"n\": " + invalid + "}")))
          .hasMessageContaining("row 1, column 'n");
    }
  }

  @Test
  void keepsAllDigitsOfJsonNumbers() throws IOException {
    Table table = createTable("a decimal(20, 0), b bigint");
    appendFile(
        table, writeFile("a.jsonl", "{\"a\": 9007199254740993e0, \"b\": 9007199254740993.0}\n"));
    assertThat(readTable()).containsExactly("9007199254740993|9007199254740993");
  }

  @Test
  void readsAmbiguousNumberWithDeclaredDecimalPoint() throws IOException {
    RowSource source =
        RowSource.ofFiles(
            List.of(writeFile("a.csv", "a;b\n25.000;1.250\n")),
            InputOptions.DEFAULT.withDecimalPoint(true));
    engine.appendRows(createTable("a int, b double"), source).commitWithoutBatchId();
    assertThat(readTable()).containsExactly("25|1.25");
  }

  @Test
  void neverStoresHeaderAsRow() throws IOException {
    Table table = createTable("a string");
    InputOptions options = new InputOptions("", "", "", "", "", "", 1, false);
    Path titled = writeFile("titled.csv", "\"two\nlines\"\n\na\nx\n");
    assertThatThrownBy(
            engine.appendRows(table, RowSource.ofFiles(List.of(titled), options))
                ::commitWithoutBatchId)
        .hasMessageContainingAll("line 2", "--skip-lines");
    assertThatThrownBy(() -> appendFile(table, writeFile("twice.csv", "a\nx\na\ny\n")))
        .hasMessageContaining("repeats the header");
    appendFile(table, writeFile("quoted.csv", "a\n\"a\"\n5\" disk\n"));
    assertThat(readTable()).containsExactly("5\" disk", "a");
  }

  @Test
  void refusesOptionThatAppliesToNoFile() throws IOException {
    InputOptions options = new InputOptions("", "", "", "NA", "", "", 0, false);
    RowSource source = RowSource.ofFiles(List.of(writeFile("a.jsonl", "{\"a\": \"NA\"}")), options);
    assertThatThrownBy(engine.appendRows(createTable("a string"), source)::commitWithoutBatchId)
        .hasMessageContaining("--null-text applies only to CSV");
  }

  @Test
  void keepsOrderAndReportsFirstInvalidRowOfLargeText() throws IOException {
    Table table = createTable("id int not null");
    String text =
        IntStream.range(0, 100_000).mapToObj("%d\n"::formatted).collect(joining("", "id\n\n", ""));
    assertThatThrownBy(() -> appendFile(table, writeFile("a.csv", text + "x\n".repeat(100_000))))
        .hasMessageContaining("line 100003, row 100001, column 'id'");
    appendFile(table, writeFile("a.csv", text));
    assertThat(queryRows("FROM t"))
        .isEqualTo(IntStream.range(0, 100_000).mapToObj(List::of).toList());
  }

  @Test
  void readsRecordsThatExceedReadAheadLimit() throws IOException {
    appendFile(
        createTable("a string"),
        writeFile("a.csv", "a\n" + ("x".repeat(5 << 20) + "\ny\n").repeat(3)));
    assertThat(queryRows("SELECT count(*), max(length(a)) FROM t"))
        .containsExactly(List.of(6L, 5L << 20));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
          int; 7::UTINYINT; 7
          int; 7::DOUBLE; 7
          int; 7.5::DOUBLE;
          int; 2147483648;
          int; true;
          int; NULL::DATE; NULL
          bigint; 18446744073709551615::UBIGINT;
          bigint; '12'; 12
          bigint; NULL::VARCHAR; NULL
          date; '2024-01-31'; 2024-01-31
          double; '1e-400';
          double; 9007199254740993;
          double; 0.1; 0.1
          double; 0.10000000000000000001;
          float; 0.1::DOUBLE; 0.1
          float; 0.123456789012::DOUBLE;
          float; 'NaN'::DOUBLE; nan
          float; '1e50';
          double; '+-1';
          decimal(5, 2); '1e-400';
          decimal(5, 2); '1.5E+002'; 150.00
          decimal(5, 2); 0.1::DOUBLE; 0.10
          decimal(5, 2); 0.125;
          decimal(5, 2); 1000;
          string; 1;
          string; 'abc'::BLOB; abc
          string; '\\xFF'::BLOB;
          date; TIMESTAMP '2024-01-01'; 2024-01-01
          date; TIMESTAMP '2024-01-01 00:00:01';
          date; DATE 'infinity';
          timestamp; TIMESTAMP_NS '2024-01-01 00:00:00.000001'; 2024-01-01 00:00:00.000001+00
          timestamp; TIMESTAMP_NS '2024-01-01 00:00:00.000000001';
          timestamp; '2024-01-01 00:00:00.000000001Z'::TIMESTAMPTZ_NS;
          timestamp; '2024-01-01 00:00:00.000001Z'::TIMESTAMPTZ_NS; 2024-01-01 00:00:00.000001+00
          timestamp_ntz; TIMESTAMPTZ '2024-01-01 00:00:00Z';
          timestamp_ntz; '2024-01-01 00:00:00+02';
          list<int>; [1::BIGINT, NULL]; [1, NULL]
          list<int>; [1.5];
          map<int, string>; MAP {1::BIGINT: 'a'}; {1=a}
          struct<a int, b int>; {B: 1}; {'a': NULL, 'b': 1}
          struct<a int, b int>; {a: 1, c: 2};
          """)
  void convertsParquetValueOnlyWithoutLoss(String type, String literal, String expected)
      throws Exception {
    Table table = createTable("v " + type);
    Path path = writeParquet("input.parquet", "SELECT " + literal + " AS v");
    if (expected == null) {
      assertThatThrownBy(() -> appendFile(table, path))
          .hasMessageContainingAll("input.parquet", "column 'v");
    } else {
      appendFile(table, path);
      assertThat(readTable()).containsExactly(expected);
    }
  }

  @Test
  void convertsInt96OnlyWithoutLoss() throws Exception {
    Table table = createTable("v timestamp");
    String option = "WRITE_TIMESTAMP_AS_INT96 true";
    appendFile(
        table,
        writeParquet(
            "a.parquet",
            "SELECT TIMESTAMP '9999-12-31 23:59:59.000001' AS v UNION ALL SELECT NULL",
            option));
    assertThat(readTable()).containsExactly("9999-12-31 23:59:59.000001+00", "NULL");
    // DuckDB writes whole microseconds, so one nanosecond is added to the stored 1,000,000,000.
    Path nanos =
        writeParquet(
            "b.parquet",
            "SELECT TIMESTAMP '2024-01-01 00:00:01' AS v",
            option,
            "COMPRESSION uncompressed");
    String hex = HexFormat.of().formatHex(Files.readAllBytes(nanos));
    Files.write(
        nanos, HexFormat.of().parseHex(hex.replace("00ca9a3b00000000", "01ca9a3b00000000")));
    assertThatThrownBy(() -> appendFile(table, nanos)).hasMessageContaining("row 1, column 'v'");
  }

  @Test
  @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void failsWithoutDeadlockWhileWritingFiles() throws Exception {
    Table table = createTable("id int not null");
    Path path =
        writeParquet(
            "large.parquet", "SELECT nullif(i, 400000)::INT AS id FROM range(500000) r(i)");
    for (int i = 0; i < 100; i++) {
      assertThatThrownBy(() -> appendFile(table, path))
          .isInstanceOf(IllegalArgumentException.class);
    }
  }

  @Test
  void numbersRowOfLargeFileCorrectly() throws Exception {
    Table table = createTable("id int");
    Path path =
        writeParquet(
            "large.parquet",
            "SELECT CASE WHEN i = 400000 THEN 1e12::BIGINT ELSE i END AS id FROM range(1, 500000) r(i)");
    assertThatThrownBy(() -> appendFile(table, path))
        .hasMessageContaining("row 400000, column 'id'");
  }

  @Test
  void refusesAnExponentOnlyInADecimalWithoutFraction() throws IOException {
    Table table = createTable("id decimal(20, 0), rate decimal(9, 6)");

    assertThatThrownBy(() -> appendFile(table, writeFile("a.csv", "id,rate\n1.23457E+11,1\n")))
        .hasMessageContaining("may have lost digits");
    appendFile(table, writeFile("b.csv", "id,rate\n123456789012,1E-05\n"));

    assertThat(readTable()).containsExactly("123456789012|0.000010");
  }

  @ParameterizedTest
  @ValueSource(strings = {"id IN (SELECT * FROM '%s')", "id NOT IN (FROM '%s')"})
  void refusesASubqueryFileWhoseFirstLineMayBeData(String condition) throws IOException {
    Table table = createTable("id bigint");
    appendRows(table, createRow(1L), createRow(2L), createRow(3L), createRow(4L));
    Path ids = writeFile("ids.csv", "1\n2\n");

    assertThatThrownBy(
            () -> engine.deleteRows(table, condition.formatted(ids)).commitWithoutBatchId())
        .hasMessageContaining("may be data");

    engine
        .deleteRows(table, "id IN (FROM '%s')".formatted(writeFile("a.csv", "ID\n1\n")))
        .commitWithoutBatchId();
    engine
        .deleteRows(
            table, "id IN (SELECT person FROM '%s')".formatted(writeFile("b.csv", "person\n2\n")))
        .commitWithoutBatchId();
    assertThat(readTable()).containsExactly("3", "4");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "person;last, first\n1;x\n",
        "person\tlast, first, title\n1\tx, y, z\n",
        "person,a;b;c\n1,x\n",
        "person,id;a\n1,x\n"
      })
  void readsASubqueryFileWithAnotherDelimiterInAHeaderName(String content) throws IOException {
    Table table = createTable("id bigint");
    appendRows(table, createRow(1L), createRow(2L));

    engine
        .deleteRows(table, "id IN (SELECT person FROM '%s')".formatted(writeFile("a.csv", content)))
        .commitWithoutBatchId();

    assertThat(readTable()).containsExactly("2");
  }
}
