package io.tablelog.enginebench.spark;

import com.google.common.collect.Streams;
import io.tablelog.enginebench.workload.Columns;
import io.tablelog.enginebench.workload.Deployment;
import io.tablelog.enginebench.workload.Job;
import io.tablelog.enginebench.workload.KeyType;
import io.tablelog.enginebench.workload.RowRange;
import io.tablelog.enginebench.workload.Settings;
import io.tablelog.enginebench.workload.StreamLoad;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.iceberg.io.FileInfo;
import org.apache.iceberg.io.ResolvingFileIO;
import org.apache.spark.sql.SparkSession;

/** The benchmark's SQL, which is the same for every format. */
public record SparkTable(SparkSession session, TableFormat format, String name) {
  private static final Pattern DATA_OBJECT =
      Pattern.compile("(?!.*/(_delta_log|metadata)/).*\\.(parquet|puffin|bin)");

  /** Starts a local Spark application that has the catalogs of {@code formats}. */
  public static SparkSession startSpark(
      Deployment deployment, List<TableFormat> formats, int threadCount) {
    return configureSpark(deployment, formats, threadCount).getOrCreate();
  }

  static SparkSession.Builder configureSpark(
      Deployment deployment, List<TableFormat> formats, int threadCount) {
    SparkSession.Builder builder =
        SparkSession.builder()
            .master("local[" + threadCount + "]")
            .config("spark.driver.host", "127.0.0.1")
            .config("spark.ui.enabled", false)
            .config("spark.log.level", "WARN")
            .config("spark.scheduler.mode", "FAIR")
            .config("spark.sql.shuffle.partitions", 2L * threadCount)
            .config("spark.sql.streaming.numRecentProgressUpdates", 100_000)
            .config("spark.sql.warehouse.dir", deployment.directory() + "/spark-warehouse");
    formats.forEach(format -> format.getSparkSettings(deployment).forEach(builder::config));
    return builder;
  }

  public String getFullName() {
    return format.qualifyName(name);
  }

  public void createTable(KeyType keyType) {
    session.sql(
        "CREATE TABLE %s (%s) USING %s PARTITIONED BY (day) %s"
            .formatted(
                getFullName(),
                Columns.formatSchema(keyType),
                format.getName(),
                format.getTableProperties()));
  }

  /** Inserts the rows that the table has before the jobs start, with one statement for each day. */
  public void loadRows(Settings settings) {
    loadDays(settings, day -> true);
  }

  /** Like {@link #loadRows}, but only for the days that {@code isSelected} accepts. */
  public void loadDays(Settings settings, IntPredicate isSelected) {
    IntStream.range(0, settings.dayCount())
        .filter(isSelected)
        .parallel()
        .forEach(day -> session.sql(formatInsert(RowRange.ofLoadedDay(settings, day))));
  }

  /** Runs one batch of {@code job} as one statement. */
  public void runBatch(Job job, long batchNumber) {
    RowRange rows = job.getBatchRows(batchNumber);
    String statement =
        switch (job.kind()) {
          case JAVA_WRITER, SPARK_STREAM, FLINK_STREAM -> formatInsert(rows);
          case MERGE, STREAM_MERGE, SCATTERED_MERGE, LONG_MERGE -> formatMerge(rows, "MATCHED");
          case TYPE_2_MERGE -> formatType2Merge(rows);
          case INCREMENTAL_MERGE -> formatIncrementalMerge(rows, job.getEventTimeStep());
          case INSERT_MISSING -> formatInsertMissing(rows);
          case UPSERT -> throw new IllegalArgumentException("kind=UPSERT has no SQL statement");
          case DELETE ->
              "DELETE FROM %s WHERE user_id = %s"
                  .formatted(
                      getFullName(),
                      job.settings()
                          .keyShape()
                          .type()
                          .formatLiteral(rows.getRow(rows.start()).userId()));
        };
    format.runStatement(session, statement, job.getName(), batchNumber);
  }

  /** Returns the size of all data files and deletion vectors that the format has stored. */
  public long sumDataBytes(Deployment deployment) {
    String location =
        format instanceof PeerFormat
            ? deployment.peerLocation() + "/" + format.getName()
            : deployment.getTablelogWarehouse();
    try (ResolvingFileIO storage = new ResolvingFileIO()) {
      storage.setConf(session.sparkContext().hadoopConfiguration());
      storage.initialize(deployment.getIcebergFileIoProperties());
      return Streams.stream(storage.listPrefix(location))
          .filter(file -> DATA_OBJECT.matcher(file.location()).matches())
          .mapToLong(FileInfo::size)
          .sum();
    }
  }

  /** Returns an upsert of {@code rows} that updates {@code WHEN updateCondition}. */
  String formatMerge(RowRange rows, String updateCondition) {
    return formatMerge(rows.settings(), rows.formatQuery(), updateCondition);
  }

  private String formatMerge(Settings settings, String sourceQuery, String updateCondition) {
    String keyCondition =
        settings.keyShape().listKeyColumns().stream()
            .map("t.%1$s = s.%1$s"::formatted)
            .collect(Collectors.joining(" AND "));
    return """
        MERGE INTO %s t USING (%s) s ON %s
        WHEN %s THEN UPDATE SET %s WHEN NOT MATCHED THEN INSERT *
        """
        .formatted(
            getFullName(), sourceQuery, keyCondition, updateCondition, Columns.formatAssignments());
  }

  private String formatType2Merge(RowRange rows) {
    return """
        MERGE INTO %1$s t USING (
          SELECT u.user_id AS merge_key, u.* FROM (%2$s) u
          UNION ALL
          SELECT NULL, u.* FROM (%2$s) u JOIN %1$s c ON c.day = u.day AND c.user_id = u.user_id
          WHERE c.day = %3$d AND c.revision >= 0) s
        ON t.day = s.day AND t.user_id = s.merge_key
        WHEN MATCHED AND t.revision >= 0 THEN UPDATE SET revision = -1 - t.revision
        WHEN NOT MATCHED THEN INSERT *
        """
        .formatted(getFullName(), rows.formatQuery(), StreamLoad.HOT_DAY);
  }

  private String formatIncrementalMerge(RowRange rows, long eventTimeStep) {
    String newRowNumbers =
        "(SELECT id FROM range(%d) WHERE id * %d > (SELECT max(revision) FROM %s WHERE day = %d))"
            .formatted(rows.end(), eventTimeStep, getFullName(), StreamLoad.HOT_DAY);
    return formatMerge(rows.settings(), rows.formatQuery(newRowNumbers), "MATCHED");
  }

  private String formatInsertMissing(RowRange rows) {
    return """
        INSERT INTO %1$s SELECT * FROM (%2$s) s
        WHERE NOT EXISTS (SELECT 1 FROM %1$s t WHERE t.day = %3$d AND t.user_id = s.user_id)
        """
        .formatted(getFullName(), rows.formatQuery(), StreamLoad.HOT_DAY);
  }

  private String formatInsert(RowRange rows) {
    return "INSERT INTO " + getFullName() + " " + rows.formatQuery();
  }
}
