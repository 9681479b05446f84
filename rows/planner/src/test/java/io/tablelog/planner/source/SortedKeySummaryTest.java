package io.tablelog.planner.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.Schema;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.Value;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class SortedKeySummaryTest {
  private static final Schema SCHEMA = TableDefinition.parseText("id bigint").getSchema();
  private static final Field FIELD = SCHEMA.getField("id");

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 100, 2046, 2047, 10_000})
  void matchesEveryValueAndExcludesAWideGap(int count) {
    long[] values =
        LongStream.concat(
                new Random(count).longs(count, 0, 1L << 40).flatMap(id -> LongStream.of(id, id)),
                LongStream.of(Long.MIN_VALUE, Long.MAX_VALUE))
            .sorted()
            .toArray();
    KeySummary summary = new KeySummary(FIELD, /* partitionColumn= */ false);
    summary.addSortedLongs(values);
    BoundPredicate predicate = summary.toPredicate().bindToSchema(SCHEMA);

    assertThat(Arrays.stream(values)).allMatch(id -> matchesValue(predicate, id));
    assertThat(matchesValue(predicate, -5)).isFalse();
  }

  private static boolean matchesValue(BoundPredicate predicate, long id) {
    return predicate.mayMatch(
        DataFile.builder()
            .setPath("any")
            .setRowCount(1)
            .addPartitionValue(FIELD.id(), Value.ofLong(id))
            .build());
  }
}
