package io.tablelog.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.client.BatchId;
import io.tablelog.client.Catalog;
import io.tablelog.client.FilesAlreadyAddedException;
import io.tablelog.client.Table;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.jobs.Job;
import io.tablelog.jobs.JobResult;
import io.tablelog.jobs.ProgressListener;
import io.tablelog.jobs.compaction.CompactionOptions;
import io.tablelog.jobs.importing.ImportMode;
import io.tablelog.jobs.importing.ImportSource;
import io.tablelog.jobs.importing.ResumingInspector;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.parquet.write.WriterOptions;
import io.tablelog.testing.KnownBugs;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ImportTest extends WarehouseTest {
  private String getLocation() {
    return directory.resolve("lake").toString();
  }

  @Test
  void readsHivePartitionsByNameAcrossSchemaChanges() throws Exception {
    writeParquet(
        "lake/day=2024-01-01/tag=a%2Fb+c/0.parquet",
        "SELECT 1 AS id, {x: 1} AS n, TIMESTAMP '2024-01-01 10:00:00.001' AS ts",
        "TIMESTAMP_IS_ADJUSTED_TO_UTC true");
    writeParquet(
        "lake/day=2024-01-02/tag=50%/000000_0",
        "SELECT TIMESTAMP_MS '2024-01-02 10:00:00.25' AS TS, 2::SMALLINT AS ID");
    writeParquet(
        "lake/day=2024-01-02/tag=__HIVE_DEFAULT_PARTITION__/0.parquet",
        "SELECT 3 AS id, TIMESTAMP '2024-01-03' AS ts",
        "WRITE_TIMESTAMP_AS_INT96 true");
    writeFile("lake/_SUCCESS", "");
    writeFile("lake/day=2024-01-02/.0.crc", "x");
    Table table =
        createTable("id bigint, n struct<x int>, ts timestamp, tag string, day date", "day", "tag");
    engine
        .importFiles(table, getLocation(), null, ImportMode.IN_PLACE)
        .commitBatch(BatchId.of("import", 1));
    table.alterTable(
        SchemaChange.renameColumn("id", "key"),
        SchemaChange.addColumn("id", PrimitiveType.INT),
        SchemaChange.renameColumn("n.x", "y"));

    List<String> expected =
        List.of(
            "1|{'y': 1}|2024-01-01 10:00:00.001+00|a/b+c|2024-01-01|NULL",
            "2|NULL|2024-01-02 10:00:00.25+00|50%|2024-01-02|NULL",
            "3|NULL|2024-01-03 00:00:00+00|NULL|2024-01-02|NULL");
    assertThat(readTable()).isEqualTo(expected);
    assertThat(queryRows("SELECT key FROM t WHERE ts >= '2024-01-02 10:00:00.25' ORDER BY 1"))
        .containsExactly(List.of(2L), List.of(3L));
    assertThat(table.getSnapshot().scanFiles(Predicates.equal("key", 2))).hasSize(1);
    engine.createCompactor(table, CompactionOptions.DEFAULT.withRewriteAll(true)).runPass();
    assertThat(readTable()).isEqualTo(expected);
    assertThat(listFiles(table)).allMatch(DataFile::hasFieldIds);
  }

  @Test
  void addsNothingTwice() throws Exception {
    writeParquet("lake/p=1/0.parquet", "SELECT 1 AS id");
    Table table = catalog.createTable("t", engine.inferDefinition(getLocation()));
    assertThat(table.getDefinition()).hasToString("(id int, p bigint) partitioned by [p]");
    engine.importFiles(table, getLocation()).commitWithoutBatchId();
    Path link = Files.createSymbolicLink(directory.resolve("link"), directory.resolve("lake"));

    assertThat(engine.importFiles(table, link.toString()).commitWithoutBatchId().duplicate())
        .isTrue();
    writeParquet("lake/p=2/0.parquet", "SELECT 2 AS id");
    assertThatThrownBy(() -> engine.importFiles(table, link.toString()).commitWithoutBatchId())
        .isInstanceOf(FilesAlreadyAddedException.class);
    assertThat(readTable()).containsExactly("1|1");
  }

  @Test
  void resumesWithoutReadingFootersAgain() throws Exception {
    Path template = writeParquet("template.parquet", "SELECT 1 AS id");
    for (int i = 0; i < 2500; i++) {
      String key = i % 10 == 0 ? "p=1" + i + ".parquet" : "d" + i % 77 + "/" + i + ".parquet";
      Files.createDirectories(directory.resolve("lake/" + key).getParent());
      Files.copy(template, directory.resolve("lake/" + key));
    }
    Path truncated = writeFile("lake/z.parquet", "PAR1");
    Table table = createTable("id int");
    assertThatThrownBy(() -> engine.importFiles(table, getLocation()).commitWithoutBatchId())
        .hasMessageContaining("z.parquet is not a Parquet file");
    assertThat(listFiles(table)).isEmpty();

    Files.write(truncated, Files.readAllBytes(template));
    AtomicInteger footerCount = new AtomicInteger();
    progress = (phase, completedCount, totalCount) -> footerCount.incrementAndGet();
    assertThat(engine.importFiles(table, getLocation()).commitWithoutBatchId().added().fileCount())
        .isEqualTo(2501);
    assertThat(footerCount.get()).isLessThan(600);
    assertThat(directory.resolve("journals")).isEmptyDirectory();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          p=1/0.parquet | SELECT 1 AS id, 2 AS extra | no column 'extra'
          p=1/0.parquet | SELECT 1::BIGINT AS id | has type bigint, expected int
          p=1/0.parquet | SELECT NULL::INT AS id | may contain nulls
          p=1/0.parquet | SELECT 1 AS id, TIMESTAMP_NS '2024-01-01' AS ts | NANOS
          p=1/0.parquet | SELECT 1 AS id, 1::UINTEGER AS ts | which a table file cannot have
          p=1/0.parquet | SELECT 1 AS id, 2 AS p | differ from the directory value
          p=x/0.parquet | SELECT 1 AS id | does not fit column p
          q=1/0.parquet | SELECT 1 AS id | not partitioned by 'q'
          0.parquet | SELECT 1 AS id | neither the path nor the file
          0.parquet | SELECT 1 AS id, unnest([1, 2]) AS p | do not show a single value
          p=%FF/0.parquet | SELECT 1 AS id | does not encode valid UTF-8
          p=1/0.parquet | SELECT 1 AS Id | spelled as one of [id, ID]
          p=1/00000-0-9c12d441-03fe-4693-9a96-a0705ddf69c1.parquet | SELECT 1 AS id | pyiceberg
          deletion_vector_9c12d441-03fe-4693-9a96-a0705ddf69c1.bin | SELECT 1 AS id | Delta table
          _delta_log/0.parquet | SELECT 1 AS id | Delta table
          .hoodie/0.commit | SELECT 1 AS id | Hudi table
          _spark_metadata/0 | SELECT 1 AS id | streaming file sink
          """)
  void refusesFileThatWouldBeMisread(String key, String query, String expectedMessage)
      throws Exception {
    writeParquet("lake/" + key, query);
    Job job =
        engine.importFiles(createTable("id int not null, ts timestamp, p int", "p"), getLocation());
    assertThatThrownBy(job::commitWithoutBatchId)
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void refusesOnlyDatesThatDifferInLegacyCalendar() throws Exception {
    String legacyOption = "KV_METADATA {'org.apache.spark.version': '2.4.8'}";
    writeParquet("lake/0.parquet", "SELECT DATE '0001-01-01' AS day", legacyOption);
    Table table = createTable("day date");
    assertThatThrownBy(engine.importFiles(table, getLocation())::commitWithoutBatchId)
        .hasMessageContaining("legacy calendar");
    writeParquet("lake/0.parquet", "SELECT DATE '1582-10-15' AS day", legacyOption);
    engine.importFiles(table, getLocation()).commitWithoutBatchId();
    assertThat(table.getSnapshot().getRowCount()).isEqualTo(1);
  }

  @Test
  void createsTableOnlyIfEveryFileIsAccepted() throws Exception {
    writeParquet("lake/p=1/0.parquet", "SELECT 1 AS id");
    writeParquet("lake/p=2/0.parquet", "SELECT 'two' AS id");
    assertThatThrownBy(() -> engine.createTableForImport(catalog, "t", getLocation()))
        .hasMessageContaining("column 'id' has type");
    assertThat(catalog.listTables()).isEmpty();

    writeParquet("lake/p=2/0.parquet", "SELECT 2 AS id");
    AtomicInteger footerCount = new AtomicInteger();
    Job job = engine.createTableForImport(catalog, "t", getLocation());
    progress = (phase, completedCount, totalCount) -> footerCount.incrementAndGet();
    job.commitWithoutBatchId();
    assertThat(footerCount).hasValue(0);
    assertThat(readTable()).containsExactly("1|1", "2|2");
  }

  @Test
  void createsTheTableAndAddsItsFilesInOneStep() throws Exception {
    writeParquet("lake/0.parquet", "SELECT 1 AS id");
    for (int round = 0; round < 2; round++) {
      Job job = engine.createTableForImport(catalog, "t", getLocation());
      assertThat(catalog.listTables()).isEmpty();
      long version = job.commitWithoutBatchId().version();
      JobResult rerun =
          engine.importFiles(catalog.loadTable("t"), getLocation()).commitWithoutBatchId();

      assertThat(rerun.duplicate()).isTrue();
      assertThat(rerun.version()).isEqualTo(version);
      assertThat(readTable()).containsExactly("1");
      catalog.dropTable("t");
    }
    BatchId batch = BatchId.of("loader", 1);
    engine.createTableForImport(catalog, "t", getLocation()).commitBatch(batch);
    assertThat(
            engine
                .importFiles(catalog.loadTable("t"), getLocation())
                .commitBatch(batch)
                .duplicate())
        .isTrue();
  }

  @Test
  void createsNoTableOverTheImportedFiles() throws Exception {
    writeParquet("lake/t/0.parquet", "SELECT 1 AS id");
    try (Catalog other = Catalog.openWarehouse(getLocation())) {
      assertThatThrownBy(() -> engine.createTableForImport(other, "t", getLocation() + "/t"))
          .hasMessageContaining("the directory of the new table");
      assertThat(other.listTables()).isEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource({"lake/1.parquet, other/0.parquet", "lake/nested, other", "lake/1.parquet, absent"})
  void refusesSymbolicLinks(String link, String target) throws Exception {
    writeParquet("lake/0.parquet", "SELECT 1 AS id");
    writeParquet("other/0.parquet", "SELECT 2 AS id");
    Files.createSymbolicLink(directory.resolve(link), directory.resolve(target));
    assertThatThrownBy(
            engine.importFiles(createTable("id int"), getLocation())::commitWithoutBatchId)
        .hasMessageContainingAll(link, "symbolic link");
  }

  @Test
  void refusesDeltaFileNamesWithoutSuccessMarker() throws Exception {
    for (int index = 0; index < 2; index++) {
      writeParquet(
          "lake/part-00000-%s-c000.snappy.parquet".formatted(new UUID(0, index)), "SELECT 1 AS id");
      writeParquet(
          "plain/part-0000%s-%s-c000.snappy.parquet".formatted(index, new UUID(0, 0)),
          "SELECT 2 AS id");
    }
    Table table = createTable("id int");
    engine.importFiles(table, directory.resolve("plain").toString()).commitWithoutBatchId();
    Job job = engine.importFiles(table, getLocation());
    assertThatThrownBy(job::commitWithoutBatchId).hasMessageContainingAll("Delta", "_SUCCESS");
    writeFile("lake/_SUCCESS", "");
    job.commitWithoutBatchId();
    assertThat(readTable()).containsExactly("1", "1", "2", "2");
  }

  @Test
  void refusesFieldIdsOnOnlySomeColumns() throws Exception {
    writeParquet("lake/0.parquet", "SELECT 1 AS a, 2 AS b", "FIELD_IDS {b: 2}");
    assertThatThrownBy(
            engine.importFiles(createTable("a int, b int"), getLocation())::commitWithoutBatchId)
        .hasMessageContaining("only some fields have an id");
  }

  @Test
  void importsWithoutUsableJournal() throws Exception {
    writeFile("journals", "not a directory");
    writeParquet("lake/0.parquet", "SELECT 1 AS id");
    engine.importFiles(createTable("id int"), getLocation()).commitWithoutBatchId();
    assertThat(readTable()).containsExactly("1");
  }

  @Test
  void adoptsOrRefusesForeignFieldIds() throws Exception {
    writeParquet("lake/0.parquet", "SELECT 1 AS a, 2 AS b", "FIELD_IDS {a: 2, b: 1}");
    Job job =
        engine.importFiles(
            catalog.createTable("other", TableDefinition.parseText("a int, b int")), getLocation());
    assertThatThrownBy(job::commitWithoutBatchId).hasMessageContaining("field id 2");
    engine
        .importFiles(catalog.createTable("t", engine.inferDefinition(getLocation())), getLocation())
        .commitWithoutBatchId();
    assertThat(readTable()).containsExactly("1|2");
  }

  @Test
  void refusesLocationThatOverlapsTableOfAnotherWarehouse() {
    try (Catalog other = Catalog.openWarehouse(getLocation())) {
      appendRows(other.createTable("source", TableDefinition.parseText("id int")), List.of(1));
    }
    Table table = createTable("id int");
    for (String suffix : List.of("", "/source", "/source/data")) {
      assertThatThrownBy(
              () -> engine.importFiles(table, getLocation() + suffix).commitWithoutBatchId())
          .hasMessageContaining("Tablelog table");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"city=K%F6ln/0.parquet", "city=Bonn/%F6.parquet"})
  void refusesNameThatIsNotUtf8(String escapedKey) throws Exception {
    Path valid = writeParquet("lake/city=Bonn/0.parquet", "SELECT 1 AS id");
    // Only a URI can give a path bytes that are not valid in the platform's encoding.
    Path invalid = Path.of(URI.create(directory.resolve("lake").toUri() + escapedKey));
    Files.createDirectories(invalid.getParent());
    Files.copy(valid, invalid);
    assertThatThrownBy(() -> engine.createTableForImport(catalog, "t", getLocation()))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContainingAll("city=", "encoding");
  }

  @Test
  void skipsUnfinishedHadoopCopy() throws Exception {
    writeParquet("lake/0.parquet", "SELECT 1 AS id");
    writeParquet("lake/0.parquet._COPYING_", "SELECT 1 AS id");
    engine.createTableForImport(catalog, "t", getLocation()).commitWithoutBatchId();
    assertThat(readTable()).containsExactly("1");
  }

  @Test
  void importsSingleFileWithDeltaNameOnlyBesideSuccessMarker() throws Exception {
    writeParquet(
        "lake/part-00000-9c12d441-03fe-4693-9a96-a0705ddf69c1.c000.snappy.parquet",
        "SELECT 1 AS id");
    Job job = engine.importFiles(createTable("id int"), getLocation());
    assertThatThrownBy(job::commitWithoutBatchId).hasMessageContainingAll("Delta", "_SUCCESS");
    writeFile("lake/_SUCCESS", "");
    assertThat(job.commitWithoutBatchId().added().rowCount()).isEqualTo(1);
  }

  @Test
  void refusesDirectoryWithReusedColumnName() throws Exception {
    writeParquet("lake/day=5/0.parquet", "SELECT 1 AS id");
    Table table = createTable("id int, day int", "day");
    table.alterTable(
        SchemaChange.renameColumn("day", "load_day"),
        SchemaChange.addColumn("day", PrimitiveType.INT));
    Job job = engine.importFiles(table, getLocation());
    assertThatThrownBy(job::commitWithoutBatchId).hasMessageContaining("'day' is ambiguous");
    table.alterTable(SchemaChange.dropColumn("day"));
    job.commitWithoutBatchId();
    assertThat(readTable()).containsExactly("1|5");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesCopyOfTablelogFile(boolean overwrites) throws Exception {
    Table table = createTable("id int");
    (overwrites
            ? engine.overwriteRows(table, createSource(List.of(1)), "true")
            : engine.appendRows(table, createSource(List.of(1))))
        .commitWithoutBatchId();
    Files.copy(
        directory.resolve("warehouse/t/" + listFiles(table).get(0).getPath()),
        Files.createDirectory(directory.resolve("lake")).resolve("0.parquet"));
    assertThatThrownBy(() -> engine.createTableForImport(catalog, "copy", getLocation()))
        .hasMessageContaining("a Tablelog table");
  }

  @Test
  void refusesReservedFieldId() throws Exception {
    writeParquet(
        "lake/0.parquet",
        "SELECT 1 AS id, 2::BIGINT AS _row_id",
        "FIELD_IDS {id: 1, _row_id: 2147483540}");
    assertThatThrownBy(() -> engine.createTableForImport(catalog, "t", getLocation()))
        .hasMessageContainingAll("_row_id", "reserved");
  }

  @ParameterizedTest
  @ValueSource(strings = {"+10000-01-01", "0000-01-01", "-0001-01-01", "-10000-01-01"})
  void readsPartitionsOfExtremeYears(LocalDate date) throws Exception {
    writeParquet("lake/d=%1$s/z=%1$s/n=%1$s/0.parquet".formatted(date), "SELECT 1 AS id");
    Table table = createTable("id int, d date, z timestamp, n timestamp_ntz", "d", "z", "n");
    engine.importFiles(table, getLocation(), ZoneOffset.UTC).commitWithoutBatchId();
    assertThat(queryRows("SELECT epoch_us(d), epoch_us(z), epoch_us(n) FROM t").get(0))
        .containsOnly(TimeUnit.DAYS.toMicros(date.toEpochDay()));
  }

  @Test
  void requiresTimeZoneOnlyForDirectoryWithoutOffsetOrStoredColumn() throws Exception {
    writeParquet("lake/z=1970-01-01 03%3A00%3A00+02/n=1970-01-01/0.parquet", "SELECT 1 AS id");
    writeParquet(
        "lake/z=1970-01-01 01%3A00%3A00/n=1970-01-01/0.parquet",
        "SELECT 2 AS id, TIMESTAMPTZ '1970-01-01 01:00:00+00' AS z");
    Table table = createTable("id int, z timestamp, n timestamp_ntz", "z", "n");
    engine.importFiles(table, getLocation()).commitWithoutBatchId();
    assertThat(queryRows("SELECT DISTINCT epoch_ms(z) FROM t"))
        .containsExactly(List.of(3_600_000L));
  }

  @Test
  void resolvesLocationWithLineSeparator() {
    // A test cannot create such a file in every locale.
    try (FileStores stores = new FileStores(Map.of())) {
      assertThat(stores.resolveLocation("/lake/tag=a\u2028b/0.parquet").key())
          .endsWith("tag=a\u2028b/0.parquet");
    }
  }

  @Test
  void resumesNoProgressOfOtherTimeZone() throws Exception {
    writeParquet("lake/z=1970-01-01 03%3A00%3A00/0.parquet", "SELECT 1 AS id");
    Table table = createTable("id int, z timestamp", "z");
    try (FileStores stores = new FileStores(Map.of())) {
      new ResumingInspector(
              stores,
              directory.resolve("journals"),
              ProgressListener.NONE,
              ZoneOffset.UTC,
              WriterOptions.DEFAULT,
              1)
          .inspectFiles(ImportSource.listDirectory(stores, getLocation()), table.getDefinition());
    }
    assertThatThrownBy(engine.importFiles(table, getLocation())::commitWithoutBatchId)
        .hasMessageContaining("timeZone");
    engine.importFiles(table, getLocation(), ZoneOffset.ofHours(2)).commitWithoutBatchId();
    assertThat(queryRows("SELECT epoch_ms(z) FROM t")).containsExactly(List.of(3_600_000L));
  }

  @Test
  void detectsRerunWithTimeZoneAfterPartitioningChange() throws Exception {
    writeParquet("lake/z=1970-01-01 03%3A00%3A00/0.parquet", "SELECT 1 AS id");
    Table table = createTable("id int, z timestamp", "z");
    engine.importFiles(table, getLocation(), ZoneOffset.ofHours(2)).commitWithoutBatchId();
    table.alterTable(SchemaChange.setPartitioning("day(z)"));
    long version = table.getSnapshot().getVersion();

    engine.importFiles(table, getLocation(), ZoneOffset.ofHours(2)).commitWithoutBatchId();

    assertThat(table.getSnapshot().getVersion()).isEqualTo(version);
  }

  @Test
  void readsFileWithBackslashAndWildcardInName() throws Exception {
    writeParquet("lake/a\\b[1].parquet", "SELECT unnest([1, 3]) AS id");
    writeParquet("lake/a/b[1].parquet", "SELECT 2 AS id");
    Table table = createTable("id int");
    engine.importFiles(table, getLocation()).commitWithoutBatchId();
    engine.deleteRows(table, "id + 0 = 3").commitWithoutBatchId();
    assertThat(readTable()).containsExactly("1", "2");
  }

  @Test
  void refusesRenamedCopyOfDeltaFile() throws Exception {
    Path file =
        writeParquet(
            "lake/part-00000-9c12d441-03fe-4693-9a96-a0705ddf69c1.c000.snappy.parquet",
            "SELECT 1 AS id");
    Files.move(file, file.resolveSibling("0.parquet"));
    Job job = engine.importFiles(createTable("id int"), getLocation());
    KnownBugs.expectFailure(
        "rows-import-revives-rows-of-renamed-files",
        "Expecting code to raise a throwable",
        () -> assertThatThrownBy(job::commitWithoutBatchId));
  }
}
