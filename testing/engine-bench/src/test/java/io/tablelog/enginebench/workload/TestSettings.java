package io.tablelog.enginebench.workload;

import io.tablelog.enginebench.workload.StreamLoad.UpsertApi;
import java.time.Duration;
import java.util.List;

/** Settings for a table of two days with 2,000 rows each, five writers and two upsert streams. */
public final class TestSettings {
  public static final int ROWS_PER_APPEND = 200;

  private TestSettings() {}

  public static Settings createSettings(int seconds, UpsertApi upsertApi, Job.Kind... statements) {
    return createSettings(
        seconds, upsertApi, TableLayout.DEFAULT, KeyShape.DEFAULT, MergeOverlap.KEYS, statements);
  }

  /** Returns the settings of a run of one minute. */
  public static Settings createSettings(
      TableLayout layout, KeyShape shape, MergeOverlap overlap, Job.Kind... statements) {
    return createSettings(60, UpsertApi.CHANGE_BATCH, layout, shape, overlap, statements);
  }

  private static Settings createSettings(
      int seconds,
      UpsertApi upsertApi,
      TableLayout layout,
      KeyShape shape,
      MergeOverlap overlap,
      Job.Kind... statements) {
    StreamLoad streams =
        new StreamLoad(
            5, ROWS_PER_APPEND, 0, 2, 100, upsertApi, Duration.ofSeconds(10), 2, 0.6, 0.99, 3);
    Duration minute = Duration.ofMinutes(1);
    return new Settings(
        4000,
        2,
        layout,
        shape,
        streams,
        Duration.ofSeconds(seconds),
        minute,
        1,
        minute,
        overlap,
        List.of(statements));
  }
}
