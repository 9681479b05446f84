package io.tablelog.enginebench.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.enginebench.workload.DayTotals;
import io.tablelog.enginebench.workload.Job;
import io.tablelog.enginebench.workload.SourceRow;
import io.tablelog.enginebench.workload.StreamLoad.UpsertApi;
import io.tablelog.enginebench.workload.TestSettings;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DayRowsTest {
  private static final int UNLOADED_KEY_INDEX = 2100;

  @ParameterizedTest
  @CsvSource({
    "UPSERT, CHANGE_BATCH, 1, 0, 100",
    "UPSERT, MERGE_ROWS, 2, 0, 200",
    "MERGE, CHANGE_BATCH, 2, 9, 200",
    "TYPE_2_MERGE, CHANGE_BATCH, 4, -9, 211",
    "INSERT_MISSING, CHANGE_BATCH, 2, 7, 11",
    "DELETE, CHANGE_BATCH, 0, 0, 0"
  })
  void changesAKeyWithTwoRows(
      Job.Kind kind, UpsertApi upsertApi, long rowCount, long revisionSum, long seedSum) {
    DayRows day = new DayRows(TestSettings.createSettings(10, upsertApi), 0);
    assertThat(day.takeHotDayChange().rowCount()).isEqualTo(2000);
    day.applyRow(Job.Kind.INSERT_MISSING, createRow(3, 1));
    day.applyRow(Job.Kind.JAVA_WRITER, createRow(4, 10));
    day.applyRow(kind, createRow(0, 100));
    assertThat(day.takeHotDayChange()).isEqualTo(new DayTotals(rowCount, revisionSum, seedSum));
  }

  private static SourceRow createRow(long revision, long seed) {
    return new SourceRow(0, UNLOADED_KEY_INDEX, 7, revision, seed);
  }
}
