package io.tablelog.parquet;

import static io.tablelog.parquet.TableFixture.createRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileAttributes;
import io.tablelog.core.schema.DecimalType;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.Value;
import io.tablelog.parquet.format.RowLineage;
import io.tablelog.parquet.read.OpenedFile;
import io.tablelog.parquet.read.TableReader;
import io.tablelog.parquet.store.DamagedObjectException;
import io.tablelog.parquet.write.WriterOptions;
import io.tablelog.storage.ObjectNotFoundException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;

class TableReaderTest {
  @Test
  void projectsByFieldIdAfterSchemaChanges() {
    TableFixture table = new TableFixture("a int, b float, c decimal(5, 1), s list<struct<x int>>");
    DataFile file =
        table.writeFile(
            createRows(
                1,
                index ->
                    new Object[] {
                      1, 0.5f, new BigDecimal("-2.5"), Arrays.asList(List.of(7), null)
                    }));
    table.definition =
        table.definition.applyChanges(
            new SchemaChange.RenameColumn(List.of("a"), "renamed"),
            new SchemaChange.AddColumn(List.of("added"), PrimitiveType.INT),
            new SchemaChange.WidenColumn(List.of("renamed"), PrimitiveType.BIGINT),
            new SchemaChange.WidenColumn(List.of("b"), PrimitiveType.DOUBLE),
            new SchemaChange.WidenColumn(List.of("c"), new DecimalType(30, 1)),
            new SchemaChange.AddColumn(List.of("s", "element", "y"), PrimitiveType.INT),
            new SchemaChange.DropColumn(List.of("s", "element", "x")));

    assertThat(table.readRows(List.of(file), table.getColumns()))
        .containsExactly("[1, 0.5, -2.5, [[null], null], null]");
  }

  @Test
  void takesAnAbsentPartitionColumnFromTheLog() {
    TableFixture table = new TableFixture("id int");
    DataFile file = table.writeFile(createRows(1, index -> new Object[] {5}));
    table.definition = TableDefinition.parseText("id int, region string", "region");

    assertThat(
            table.readRows(
                List.of(file.toBuilder().addPartitionValue(2, Value.ofString("eu")).build()),
                table.getColumns()))
        .containsExactly("[5, eu]");
  }

  @Test
  void masksDeletedRowsAndInheritsMissingLineage() {
    TableFixture table = new TableFixture("_row_id int");
    List<Object[]> rows =
        List.of(
            new Object[] {0, null, null},
            new Object[] {1, 7L, 2L},
            new Object[] {2, 8L, null},
            new Object[] {3, null, null});
    DataFile file =
        table
            .writeRows(WriterOptions.DEFAULT.withLineage(true), rows)
            .get(0)
            .withAttributes(FileAttributes.NONE.withFirstRowId(100).withAddedVersion(9));

    assertThat(
            table.readRows(
                List.of(table.deleteRows(file, RoaringBitmap.bitmapOf(0))),
                RowLineage.appendColumns(table.getColumns())))
        .containsExactly("[1, 7, 2]", "[2, 8, 9]", "[3, 103, 9]");
    assertThat(table.requestLengths)
        .as("one request for the file, and one for its vector")
        .hasSize(2);
  }

  @Test
  void fetchesOnlyTheRequestedColumnsAndPages() {
    TableFixture table = new TableFixture("id int, payload string");
    Random random = new Random(1);
    DataFile file =
        table.writeFile(
            createRows(
                600_000, index -> new Object[] {index, Long.toHexString(random.nextLong())}));

    assertThat(table.readRows(List.of(file), table.getColumns().subList(0, 1))).hasSize(600_000);
    assertThat(sumRequestLengths(table)).isLessThan(file.getByteCount() / 3);

    List<Object> ids = new ArrayList<>();
    table.requestLengths.clear();
    table
        .createReader()
        .openFile(file, table.getColumns(), RoaringBitmap.bitmapOf(345_678))
        .join()
        .readRows((row, position) -> ids.add(row[0]));
    assertThat(ids).containsExactly(345_678);
    assertThat(sumRequestLengths(table)).isLessThan(file.getByteCount() / 15);
  }

  @Test
  void selectsThePagesWhoseStatisticsMayMatch() {
    TableFixture table = new TableFixture("id int");
    DataFile file =
        table.writeFile(createRows(100_000, index -> new Object[] {index < 30_000 ? null : index}));
    TableReader reader = table.createReader();
    OpenedFile opened = reader.readFooter(file).join();

    Map.of(
            Predicates.equal("id", 65_000), RoaringBitmap.bitmapOfRange(60_000, 80_000),
            Predicates.isNull("id"), RoaringBitmap.bitmapOfRange(0, 40_000),
            Predicates.equal("id", 5), new RoaringBitmap())
        .forEach(
            (predicate, expected) ->
                assertThat(
                        reader
                            .selectPositions(
                                opened, predicate.bindToSchema(table.definition.getSchema()))
                            .join()
                            .toArray())
                    .isEqualTo(expected.toArray()));
  }

  @Test
  void namesADamagedOrMissingFile() {
    TableFixture table = new TableFixture("id int");
    DataFile file = table.writeFile(createRows(1000, index -> new Object[] {index}));
    byte[] bytes = table.readObject(file.getPath());
    bytes[100] ^= 1;
    table.store.putObject(file.getPath(), bytes).join();
    assertThatThrownBy(() -> table.readRows(List.of(file), table.getColumns()))
        .isInstanceOf(DamagedObjectException.class)
        .hasMessageContainingAll(file.getPath(), "checksum");

    table.store.deleteObjects(List.of(file.getPath())).join();
    assertThatThrownBy(() -> table.readRows(List.of(file), table.getColumns()))
        .isInstanceOf(ObjectNotFoundException.class)
        .hasMessageContaining(file.getPath());
  }

  private static long sumRequestLengths(TableFixture table) {
    return table.requestLengths.stream().mapToLong(length -> length).sum();
  }
}
