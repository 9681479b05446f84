package io.tablelog.iceberg.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.Partition;
import io.tablelog.core.schema.PartitionField;
import io.tablelog.core.schema.PartitionSpec;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.Value;
import io.tablelog.storage.MemoryObjectStore;
import java.time.InstantSource;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares partition values with those of Iceberg's library. */
final class PartitionTransformTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "date | year(c), month(c), day(c), bucket(16, c)",
        "timestamp | year(c), month(c), day(c), hour(c), bucket(7, c)",
        "timestamp_ntz | years(c), months(c), days(c), hours(c), bucket(2147483647, c)",
        "int | bucket(16, c), truncate(1000, c)",
        "bigint | bucket(16, c), truncate(1, c), truncate(2147483647, c)",
        "decimal(9,2) | bucket(16, c), truncate(50, c)",
        "decimal(38,4) | bucket(16, c), truncate(1000, c)",
        "string | bucket(16, c), truncate(3, c)",
        "binary | bucket(16, c), truncate(3, c)"
      })
  void computesIcebergsValues(String type, String terms) {
    Random random = new Random(1);
    for (String term : PartitionSpec.splitTerms(terms)) {
      TableDefinition definition = TableDefinition.parseText("c " + type, term);
      PartitionField field = definition.getPartitionSpec().fields().get(0);
      IcebergLayout layout = createLayout(definition);
      IcebergLayout identity = createLayout(TableDefinition.parseText("c " + type, "c"));
      @SuppressWarnings("unchecked")
      Function<Object, Object> expected =
          (Function<Object, Object>)
              layout
                  .getCurrentSpec()
                  .fields()
                  .get(0)
                  .transform()
                  .bind(layout.getSchema().findType(1));
      for (int index = 0; index < 300; index++) {
        Value value = createValue(type, index, random);
        assertThat(convertPartition(layout, value))
            .as("%s of %s", term, value)
            .isEqualTo(expected.apply(convertPartition(identity, value)));
        if (!field.transform().isBucket()) {
          Value other = createValue(type, index + 1, random);
          assertThat(field.computeSourceRange(field.applyTransform(value)).contains(other))
              .isEqualTo(field.applyTransform(value).equals(field.applyTransform(other)));
        }
      }
    }
  }

  @Test
  void assumesNullsInImportedFileOfSpecificationWithoutColumn() {
    IcebergLayout layout =
        createLayout(
            TableDefinition.parseText("a int, b int", "a")
                .applyChanges(SchemaChange.setPartitioning("")));
    DataFile file = DataFile.builder().setPath("/source/a.parquet").build();
    assertThat(layout.listImportedNullIds(List.of(file))).containsExactly(1);
  }

  @Test
  void keepsIdsAcrossChanges() {
    IcebergLayout layout =
        createLayout(
            TableDefinition.parseText("a int, ts timestamp, ts_day int", "a")
                .applyChanges(
                    SchemaChange.setPartitioning("day(ts), a"),
                    SchemaChange.setPartitioning(""),
                    SchemaChange.setPartitioning("days(ts), a")));
    assertThat(layout.getSpecs()).hasSize(3);
    assertThat(layout.getCurrentSpec().specId()).isEqualTo(1);
    assertThat(layout.getCurrentSpec().fields())
        .map(field -> field.fieldId() + " " + field.name())
        .containsExactly("1001 ts_day_", "1000 a");
  }

  @Test
  void bindsSpecToTheSchemaOfAnOlderSnapshot() {
    TableDefinition older = TableDefinition.parseText("ts timestamp, ts_day date", "day(ts)");
    IcebergLayout layout = createLayout(older.applyChanges(SchemaChange.dropColumn("ts_day")));
    assertThat(layout.getCurrentSpec().toUnbound().bind(createLayout(older).getSchema()))
        .isEqualTo(createLayout(older).getCurrentSpec());
  }

  /** The first numbers are -1, 0 and 1. */
  private static Value createValue(String type, int index, Random random) {
    if (type.equals("string") || type.equals("binary")) {
      return Value.ofString(
          random
              .ints(random.nextInt(6), 0, 4)
              .mapToObj(List.of("a", "ä", "€", "😀")::get)
              .collect(Collectors.joining()));
    }
    int bitCount = Set.of("date", "int", "decimal(9,2)").contains(type) ? 28 : 60;
    return Value.ofLong(
        index < 3 ? index - 1 : random.nextLong() >> (63 - random.nextInt(bitCount)));
  }

  private static Object convertPartition(IcebergLayout layout, Value source) {
    DataFile file =
        DataFile.builder()
            .setPath("file")
            .setPartition(Partition.computePartition(layout.getDefinition(), column -> source))
            .build();
    return layout.createPartitionConverter().apply(file).get(0, Object.class);
  }

  private static IcebergLayout createLayout(TableDefinition definition) {
    return new IcebergLayout(definition, new MemoryObjectStore(InstantSource.system()), 2);
  }
}
