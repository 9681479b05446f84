package io.tablelog.enginebench.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.enginebench.check.ReferenceTable.Defect;
import io.tablelog.enginebench.workload.Columns;
import io.tablelog.enginebench.workload.DayTotals;
import io.tablelog.enginebench.workload.Job;
import io.tablelog.enginebench.workload.KeyShape;
import io.tablelog.enginebench.workload.KeyType;
import io.tablelog.enginebench.workload.MergeOverlap;
import io.tablelog.enginebench.workload.RowRange;
import io.tablelog.enginebench.workload.Settings;
import io.tablelog.enginebench.workload.TableLayout;
import io.tablelog.enginebench.workload.TestSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.RowFactory;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.types.StructType;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Compares the model's digest with the one that Spark reads from right and from wrong rows. */
@Tag("slow")
class RowDigestTest {
  private static SparkSession spark;

  private enum Shape {
    BIGINT(KeyShape.DEFAULT),
    UUID(new KeyShape(KeyType.UUID, false, false, false, 0)),
    WITHOUT_PARTITION(new KeyShape(KeyType.BIGINT, true, false, false, 0)),
    PARTIAL(new KeyShape(KeyType.BIGINT, false, true, false, 0)),
    SEQUENCE(new KeyShape(KeyType.BIGINT, false, false, true, 0)),
    DELETES(new KeyShape(KeyType.BIGINT, false, false, false, 0.2)),
    SEQUENCE_WITH_DELETES(new KeyShape(KeyType.BIGINT, false, false, true, 0.2)),
    ALL(new KeyShape(KeyType.UUID, true, true, true, 0.2));

    @SuppressWarnings("ImmutableEnumChecker")
    private final Settings settings;

    Shape(KeyShape shape) {
      settings =
          TestSettings.createSettings(
              TableLayout.DEFAULT, shape, MergeOverlap.KEYS, Job.Kind.MERGE, Job.Kind.DELETE);
    }
  }

  @BeforeAll
  static void startSpark() {
    spark =
        SparkSession.builder()
            .master("local[1]")
            .config("spark.driver.host", "127.0.0.1")
            .config("spark.ui.enabled", false)
            .config("spark.log.level", "WARN")
            .getOrCreate();
  }

  @AfterAll
  static void stopSpark() {
    spark.stop();
  }

  @ParameterizedTest
  @EnumSource
  void detectsALostDoubledStaleOrRevivedRow(Shape shape) {
    ReferenceTable table = createTable(shape.settings, Defect.NONE);
    RowDigest expected = executeModel(shape.settings).getDigest();
    assertThat(readDigest(shape, table, rows -> {})).isEqualTo(expected);

    List<Object> staleRow = table.findPreviousRow(/* isLive= */ true);
    List<Object> deletedRow = table.findPreviousRow(/* isLive= */ false);
    List<Object> liveRow =
        table.listRows().stream()
            .filter(row -> row.get(0).equals(staleRow.get(0)))
            .findFirst()
            .orElseThrow();
    assertThat(readDigest(shape, table, rows -> rows.remove(liveRow)))
        .as("lost")
        .isNotEqualTo(expected);
    assertThat(readDigest(shape, table, rows -> rows.add(liveRow)))
        .as("doubled")
        .isNotEqualTo(expected);
    assertThat(readDigest(shape, table, rows -> rows.set(rows.indexOf(liveRow), staleRow)))
        .as("stale")
        .isNotEqualTo(expected);
    assertThat(readDigest(shape, table, rows -> rows.add(deletedRow)))
        .as("revived")
        .isNotEqualTo(expected);
    assertThat(readDigest(shape, table, rows -> rows.set(rows.indexOf(liveRow), deletedRow)))
        .as("lost and revived, with the right row count")
        .isNotEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "SEQUENCE, IGNORES_SEQUENCE_VALUES",
    "SEQUENCE_WITH_DELETES, KEEPS_NO_MARKERS",
    "PARTIAL, CLEARS_OMITTED_COLUMNS",
    "WITHOUT_PARTITION, LEAVES_MOVED_ROWS"
  })
  void generatesChangesThatExposeTheDefectOfEachShape(Shape shape, Defect defect) {
    assertThat(readDigest(shape, createTable(shape.settings, defect), rows -> {}))
        .isNotEqualTo(executeModel(shape.settings).getDigest());
  }

  @ParameterizedTest
  @EnumSource(names = {"BIGINT", "ALL"})
  void countsARowWithOneStalePayloadColumn(Shape shape) {
    List<Object> row =
        new Job(shape.settings, Job.Kind.JAVA_WRITER, 0)
            .listBatchRows(0)
            .get(0)
            .createValues(shape.settings.keyShape().type());
    List<Object> otherRow =
        new Job(shape.settings, Job.Kind.JAVA_WRITER, 0)
            .listBatchRows(0)
            .get(1)
            .createValues(shape.settings.keyShape().type());
    List<List<Object>> rows = new ArrayList<>(List.of(row));
    for (int index = Columns.listNames().indexOf("seed"); index < row.size(); index++) {
      List<Object> mixed = new ArrayList<>(row);
      mixed.set(index, otherRow.get(index));
      rows.add(mixed);
    }
    assertThat(readDigest(shape, rows).wrongPayloadCount()).isEqualTo(27);
  }

  @ParameterizedTest
  @EnumSource(names = {"BIGINT", "ALL"})
  void generatesTheSameRowsInSqlAndInJava(Shape shape) {
    RowRange range = new Job(shape.settings, Job.Kind.SPARK_STREAM, 3).getBatchRows(1);
    assertThat(spark.sql(range.formatQuery()).collectAsList())
        .isEqualTo(
            range.listRows().stream()
                .map(
                    row ->
                        RowFactory.create(
                            row.createValues(shape.settings.keyShape().type()).toArray()))
                .toList());
  }

  @ParameterizedTest
  @EnumSource(names = {"WITHOUT_PARTITION", "ALL"})
  void countsMovedRowsInTheTotalsOfTheirNewDay(Shape shape) {
    DayTotals expected = DayTotals.EMPTY;
    for (List<Object> row : createTable(shape.settings, Defect.NONE).listRows()) {
      if (row.get(1).equals(0)) {
        expected =
            expected.addTotals(
                new DayTotals(1, (Long) row.get(2), row.get(3) == null ? 0 : (Long) row.get(3)));
      }
    }
    assertThat(executeModel(shape.settings).getHotDayStates()).last().isEqualTo(expected);
  }

  /** Returns every batch, with the jobs taking turns and all ending in the last turn. */
  private static List<Commit> createHistory(Settings settings) {
    List<Commit> history = new ArrayList<>();
    List<Job> jobs = settings.listJobs();
    for (long turn = -jobs.get(0).getBatchCount(); turn < 0; turn++) {
      for (Job job : jobs) {
        long number = job.getBatchCount() + turn;
        if (number >= 0) {
          history.add(
              new Commit(
                  history.size(), job.getName(), number, 0, job.listBatchRows(number).size(), 0));
        }
      }
    }
    return history;
  }

  private static SerialExecution executeModel(Settings settings) {
    return SerialExecution.executeHistory(settings.listJobs(), createHistory(settings));
  }

  private static ReferenceTable createTable(Settings settings, Defect defect) {
    ReferenceTable table = new ReferenceTable(settings, defect);
    for (Commit commit : createHistory(settings)) {
      Job job =
          settings.listJobs().stream()
              .filter(candidate -> candidate.getName().equals(commit.writerId()))
              .findFirst()
              .orElseThrow();
      job.listBatchRows(commit.batchNumber()).forEach(row -> table.applyRow(job.kind(), row));
    }
    return table;
  }

  private static RowDigest readDigest(
      Shape shape, ReferenceTable table, Consumer<List<List<Object>>> damage) {
    List<List<Object>> rows = table.listRows();
    damage.accept(rows);
    return readDigest(shape, rows);
  }

  private static RowDigest readDigest(Shape shape, List<List<Object>> rows) {
    StructType schema = StructType.fromDDL(Columns.formatSchema(shape.settings.keyShape().type()));
    List<Row> sparkRows = rows.stream().map(row -> RowFactory.create(row.toArray())).toList();
    return RowDigest.readDigest(spark.createDataFrame(sparkRows, schema));
  }
}
