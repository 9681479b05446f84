package io.tablelog.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchIllegalArgumentException;

import io.tablelog.client.Table;
import io.tablelog.data.input.RowSource;
import io.tablelog.testing.KnownBugs;
import java.util.List;
import org.junit.jupiter.api.Test;

final class RequiredColumnMergeTest extends WarehouseTest {
  @Test
  void keepsARequiredColumnThatTheSourceOmitsIfEveryRowMatches() throws Exception {
    Table table = createTable("id bigint, tag string, owner string not null");
    appendRows(table, createRow(1L, "a", "x"));
    RowSource source = RowSource.ofRows(List.of("id", "tag"), List.of(createRow(1L, "b")));

    var refusal =
        catchIllegalArgumentException(
            () -> engine.mergeRows(table, source, List.of("id")).commitWithoutBatchId());

    KnownBugs.expectFailure(
        "rows-merge-refuses-omitted-required-column", () -> assertThat(refusal).isNull());
  }
}
