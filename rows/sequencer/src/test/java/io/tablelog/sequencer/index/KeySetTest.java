package io.tablelog.sequencer.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.core.schema.Schema;
import io.tablelog.parquet.batch.RowBatch;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class KeySetTest {
  @Test
  void distinguishesKeysWithEqualHashes() {
    RowBatch rows = new RowBatch(Schema.parseText("id bigint").getFields());
    new Random(1)
        .longs()
        .distinct()
        .limit(300_000)
        .forEach(id -> rows.appendRow(new Object[] {id}));
    KeySet keys = new KeySet(rows.getFields());
    int[] indexes = IntStream.range(0, rows.getRowCount()).toArray();

    assertThat(
            IntStream.of(indexes).map(index -> KeySet.hashKey(rows, index, 1)).distinct().count())
        .isLessThan(indexes.length);
    assertThat(IntStream.of(indexes).map(index -> keys.addKey(rows, index)).toArray())
        .isEqualTo(indexes);
    assertThat(IntStream.of(indexes).map(index -> keys.findKey(rows, index)).toArray())
        .isEqualTo(indexes);
  }
}
