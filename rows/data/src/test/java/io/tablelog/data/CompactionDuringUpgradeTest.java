package io.tablelog.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.client.Table;
import io.tablelog.core.expression.Predicates;
import io.tablelog.data.input.RowSource;
import io.tablelog.jobs.compaction.CompactionOptions;
import io.tablelog.jobs.compaction.CompactionScope;
import io.tablelog.jobs.compaction.Compactor;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

final class CompactionDuringUpgradeTest extends WarehouseTest {
  /** The upgrade gives the planned files a later version, which new files have too. */
  @Test
  void copiesEachFileOnceIfAnUpgradeFollowsThePlan() throws IOException {
    StoredFormatTest.extractTable(
        "format-1.zip", directory.resolve("warehouse").resolve(FormatFixture.TABLE));
    Table table = catalog.loadTable(FormatFixture.TABLE);
    List<List<Object>> rows =
        engine.runQuery(catalog, "SELECT * FROM fixture LIMIT 1").readAllRows();
    for (int index = 0; index < 15; index++) {
      engine.appendRows(table, RowSource.ofRows(rows)).commitWithoutBatchId();
    }
    String query = "SELECT id, tag FROM fixture ORDER BY ALL";
    List<List<Object>> expected = engine.runQuery(catalog, query).readAllRows();
    Compactor compactor =
        engine.createCompactor(table, CompactionOptions.DEFAULT.withScope(CompactionScope.DUE));
    // A step computes its filter after it has read the version that it plans.
    compactor.setFilterFactory(
        schema -> {
          assertThat(table.upgradeFormat()).isTrue();
          return Predicates.alwaysTrue();
        });

    assertThat(compactor.runStep().commitCount()).isOne();

    assertThat(engine.runQuery(catalog, query).readAllRows()).isEqualTo(expected);
  }
}
