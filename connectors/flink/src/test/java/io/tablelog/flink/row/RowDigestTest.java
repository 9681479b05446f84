package io.tablelog.flink.row;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.core.schema.TableDefinition;
import io.tablelog.parquet.batch.RowBatch;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class RowDigestTest {
  private static final TableDefinition DEFINITION =
      TableDefinition.parseText(
          "a bigint, b bigint, s string, l list<binary>, m map<string, string>");

  /** Absent values at the end of a row are null. */
  private static long computeDigest(List<?>... rows) {
    RowBatch batch = new RowBatch(DEFINITION.getSchema().getFields());
    for (List<?> row : rows) {
      batch.appendRow(Arrays.copyOf(row.toArray(), batch.getFields().size()));
    }
    return RowDigest.computeDigest(batch);
  }

  @Test
  void ignoresTheOrderOfRowsAndMapEntries() {
    TreeMap<String, String> entries = new TreeMap<>(Map.of("a", "b", "c", "d"));

    assertThat(computeDigest(List.of(1L, 2L, "s", List.of(new byte[] {1}), entries), List.of(3L)))
        .isEqualTo(
            computeDigest(List.of(3L))
                + computeDigest(
                    List.of(1L, 2L, "s", List.of(new byte[] {1}), entries.descendingMap())));
  }

  @Test
  void distinguishesSimilarRows() {
    assertThat(
            List.of(
                computeDigest(List.of()),
                computeDigest(List.of(0L)),
                computeDigest(List.of(1L, 2L), List.of(3L, 4L)),
                computeDigest(List.of(1L, 4L), List.of(3L, 2L)),
                computeDigest(List.of(2L, 1L), List.of(4L, 3L)),
                computeDigest(List.of(1L, 2L), List.of(1L, 2L)),
                computeDigest(List.of(3L, 4L), List.of(3L, 4L)),
                computeDigest(List.of(0L, 0L)),
                computeDigest(List.of(0L, 0L, "")),
                computeDigest(List.of(0L, 0L, "a")),
                computeDigest(List.of(0L, 0L, "", List.of())),
                computeDigest(List.of(0L, 0L, "", List.of(new byte[] {1}))),
                computeDigest(List.of(0L, 0L, "", List.of(new byte[] {2}))),
                computeDigest(List.of(0L, 0L, "", List.of(), Map.of("a", "b"))),
                computeDigest(List.of(0L, 0L, "", List.of(), Map.of("b", "a")))))
        .doesNotHaveDuplicates();
  }
}
