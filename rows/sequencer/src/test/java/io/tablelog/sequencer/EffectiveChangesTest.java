package io.tablelog.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.client.Catalog;
import io.tablelog.core.schema.TableDefinition;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EffectiveChangesTest {
  private static final int KEY_COUNT = 40;

  @TempDir Path directory;

  private static ChangeBatch generateBatch(
      TableDefinition definition, SplittableRandom random, int round) {
    int emailId =
        definition.getSchema().getFieldsById().keySet().stream()
            .filter(id -> definition.getSchema().getField(id).name().equals("email"))
            .findAny()
            .orElseThrow();
    ChangeBatchBuilder builder = ChangeBatch.builder(definition).allowIgnoredChanges();
    for (int index = 0; index < KEY_COUNT * 12; index++) {
      boolean omitsEmail = random.nextInt(4) > 0;
      Object[] row = {
        random.nextLong(KEY_COUNT),
        3L * round + random.nextLong(6),
        "tag-" + index,
        random.nextInt(6) == 0 ? null : Arrays.asList(index, omitsEmail ? null : index)
      };
      if (random.nextInt(12) == 0) {
        builder.addDelete(row);
      } else {
        BitSet columns = BitSet.valueOf(new long[] {0b11 | random.nextLong(4) << 2});
        ChangeBatchParts.addPartialUpsert(
            builder, row, columns, omitsEmail ? Set.of(emailId) : Set.of());
      }
    }
    return builder.build();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void hasTheEffectOfTheWholeBatch(boolean hasSequenceColumn) {
    TableDefinition columns =
        TableDefinition.parseText(
            "id bigint, seen bigint, tag string, profile struct<name int, email int>");
    TableDefinition definition =
        hasSequenceColumn
            ? columns.withPrimaryKey(List.of("id"), "seen")
            : columns.withPrimaryKey(List.of("id"));
    SplittableRandom random = new SplittableRandom(1);
    try (Catalog catalog = Catalog.openWarehouse(directory.toString())) {
      KeyedTable expected = KeyedTable.of(catalog.createTable("expected", definition));
      KeyedTable actual = KeyedTable.of(catalog.createTable("actual", definition));
      for (int round = 0; round < 5; round++) {
        ChangeBatch batch = generateBatch(definition, random, round);
        ChangeBatch reduced = ChangeBatchParts.omitSupersededChanges(batch);

        expected.commitWithoutBatchId(batch);
        actual.commitWithoutBatchId(reduced);

        assertThat(reduced.getChangeCount()).isLessThan(batch.getChangeCount() / 2);
        for (long id = 0; id < KEY_COUNT; id++) {
          assertThat(actual.lookUpRows(Map.of("id", id)))
              .isEqualTo(expected.lookUpRows(Map.of("id", id)));
        }
      }
    }
  }
}
