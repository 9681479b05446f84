import io.tablelog.flink.TablelogSink;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.connector.source.util.ratelimit.RateLimiterStrategy;
import org.apache.flink.connector.datagen.source.DataGeneratorSource;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.types.Row;

/** The Flink job of the fault test. Arguments: writer name, row count, rows per second. */
public final class FlinkStream {
  public static void main(String[] arguments) throws Exception {
    String writer = arguments[0];
    var source =
        new DataGeneratorSource<>(
            id -> Row.of(writer, id, (int) (id % 3), "appended"),
            Long.parseLong(arguments[1]),
            RateLimiterStrategy.perSecond(Double.parseDouble(arguments[2])),
            Types.ROW(Types.STRING, Types.LONG, Types.INT, Types.STRING));
    var environment = StreamExecutionEnvironment.getExecutionEnvironment();
    environment
        .fromSource(source, WatermarkStrategy.noWatermarks(), "ids")
        .sinkTo(TablelogSink.builder(System.getenv("TABLELOG_WAREHOUSE"), "events").build())
        .uid("events");
    environment.execute(writer);
  }
}
