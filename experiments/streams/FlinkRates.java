import io.tablelog.flink.TablelogSink;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.stream.Stream;
import org.apache.flink.api.common.functions.MapFunction;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.table.api.bridge.java.StreamTableEnvironment;
import org.apache.flink.types.Row;

/**
 * Times a job with 4 subtasks and a checkpoint every 10 s. Arguments: the sink ("sql", "rows" for
 * the DataStream API, "iceberg" or "blackhole"), a local warehouse with the table t, and the
 * numbers of partitions and rows.
 */
public final class FlinkRates {
  private static final String SCHEMA = "(id BIGINT, part INT, tag STRING, score DOUBLE, seen TIMESTAMP_LTZ(6), user_id BIGINT)";

  public static void main(String[] arguments) throws Exception {
    String sink = arguments[0];
    String warehouse = arguments[1];
    int partitionCount = Integer.parseInt(arguments[2]);
    long rowCount = Long.parseLong(arguments[3]);
    StreamExecutionEnvironment environment = StreamExecutionEnvironment.createLocalEnvironment(4);
    environment.enableCheckpointing(10_000);
    if (Boolean.getBoolean("reusesObjects")) {
      environment.getConfig().enableObjectReuse();
    }
    var ids = environment.fromSequence(1, rowCount);
    long millis;
    if (sink.equals("rows")) {
      String[] names = {"id", "part", "tag", "score", "seen", "user_id"};
      var type = Types.ROW_NAMED(names, Types.LONG, Types.INT, Types.STRING, Types.DOUBLE, Types.INSTANT, Types.LONG);
      ids.map(new RowGenerator(partitionCount), type).sinkTo(TablelogSink.builder(warehouse, "t").build()).uid("t");
      millis = environment.execute().getNetRuntime();
    } else {
      StreamTableEnvironment tables = StreamTableEnvironment.create(environment);
      tables.getConfig().set("restart-strategy.type", "none");
      tables.createTemporaryView("ids", ids);
      tables.executeSql("CREATE TABLE t " + SCHEMA + formatOptions(sink, warehouse));
      String insert =
          """
          INSERT INTO t SELECT f0, CAST(h %% %d AS INT), 'tag-' || CAST(h %% 4999 AS STRING), h * 1e-3,
            TO_TIMESTAMP_LTZ(1800000000000 + f0, 3), h FROM (SELECT f0, CAST(f0 * f0 %% 2147483647 AS BIGINT) * 48271 %% 2147483647 AS h FROM ids)
          """;
      var job = tables.executeSql(insert.formatted(partitionCount)).getJobClient().orElseThrow();
      millis = job.getJobExecutionResult().get().getNetRuntime();
    }
    try (Stream<Path> paths = Files.walk(Path.of(warehouse))) {
      var sizes =
          paths.filter(path -> path.toString().endsWith(".parquet")).mapToLong(path -> path.toFile().length()).summaryStatistics();
      System.out.printf(
          "%s, %d partitions: %d rows/s, %.1f s, %d files, %d MB%n",
          sink, partitionCount, rowCount * 1000 / millis, millis / 1e3, sizes.getCount(), sizes.getSum() / 1_000_000);
    }
    System.exit(0);
  }

  private static String formatOptions(String sink, String warehouse) {
    return switch (sink) {
      case "sql" -> " WITH ('connector' = 'tablelog', 'warehouse' = '%s')".formatted(warehouse);
      case "iceberg" ->
          " PARTITIONED BY (part) WITH ('connector' = 'iceberg', 'catalog-name' = 'c', 'catalog-type' = 'hadoop', 'warehouse' = 'file://%s')"
              .formatted(warehouse);
      default -> " WITH ('connector' = 'blackhole')";
    };
  }

  private record RowGenerator(int partitionCount) implements MapFunction<Long, Row> {
    @Override
    public Row map(Long id) {
      long hash = id * id % Integer.MAX_VALUE * 48271 % Integer.MAX_VALUE;
      Instant seen = Instant.ofEpochMilli(1_800_000_000_000L + id);
      return Row.of(id, (int) (hash % partitionCount), "tag-" + hash % 4999, hash * 1e-3, seen, hash);
    }
  }
}
