package io.tablelog.connectorfaults.flink;

import io.tablelog.flink.TablelogSink;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.types.Row;

/** Appends the ids of {@link InputSource} to {@code events}. The argument is the writer's name. */
public final class FlinkJob {
  /** Odd, so that both subtasks, which take turns, report. */
  private static final int PROGRESS_INTERVAL_ROW_COUNT = 101;

  private FlinkJob() {}

  public static void main(String[] arguments) throws Exception {
    String writer = arguments[0];
    StreamExecutionEnvironment environment = StreamExecutionEnvironment.getExecutionEnvironment();
    environment
        .fromSource(new InputSource(), WatermarkStrategy.noWatermarks(), "ids")
        .setParallelism(1)
        .map(id -> createRow(writer, id), Types.ROW(Types.STRING, Types.LONG, Types.INT, Types.INT))
        .sinkTo(
            TablelogSink.builder(System.getenv("TABLELOG_WAREHOUSE"), "events")
                .setWriterId(writer)
                .build())
        .uid("events");
    environment.execute(writer);
  }

  private static Row createRow(String writer, long id) {
    if (id % PROGRESS_INTERVAL_ROW_COUNT == 0) {
      // This tells the test which task managers are writing.
      System.out.println("progress");
    }
    return Row.of(writer, id, (int) (id % 3), 0);
  }
}
