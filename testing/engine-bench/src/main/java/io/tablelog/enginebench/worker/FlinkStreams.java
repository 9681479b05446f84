package io.tablelog.enginebench.worker;

import io.tablelog.enginebench.workload.Deployment;
import io.tablelog.enginebench.workload.Job;
import io.tablelog.enginebench.workload.KeyType;
import io.tablelog.enginebench.workload.RowRange;
import io.tablelog.flink.TablelogSink;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.connector.source.util.ratelimit.RateLimiterStrategy;
import org.apache.flink.connector.datagen.source.DataGeneratorSource;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.types.Row;

/**
 * Flink jobs that append at the other writers' rate. A sink gives no acknowledgement to time, so
 * each job is one sample, which succeeds when all of its rows are committed.
 */
record FlinkStreams(Deployment deployment, List<Job> jobs) {
  List<Consumer<Recorder>> prepareTasks() {
    return jobs.stream()
        .<Consumer<Recorder>>map(job -> recorder -> timeJob(job, recorder))
        .toList();
  }

  private void timeJob(Job job, Recorder recorder) {
    recorder.recordBatch(job, 0, Double.POSITIVE_INFINITY, null);
    recorder.timeCall(
        job.kind().getLabel(), job.getName(), 0, Duration.ZERO, unused -> executeJob(job));
  }

  private void executeJob(Job job) throws Exception {
    Duration interval = job.getInterval();
    RowRange rows = job.getAppendedRows(0, job.countAppendedRows(job.getBatchCount()));
    KeyType keyType = job.settings().keyShape().type();
    TypeInformation<Row> rowType =
        Types.ROW(
            rows.getRow(0).createValues(keyType).stream()
                .map(value -> TypeInformation.of(value.getClass()))
                .toArray(TypeInformation<?>[]::new));
    StreamExecutionEnvironment environment = StreamExecutionEnvironment.createLocalEnvironment(1);
    environment.enableCheckpointing(interval.toMillis());
    environment
        .fromSource(
            new DataGeneratorSource<>(
                number -> Row.of(rows.getRow(number).createValues(keyType).toArray()),
                rows.end(),
                RateLimiterStrategy.perSecond(
                    (double) job.countAppendedRows(1) / interval.toSeconds()),
                rowType),
            WatermarkStrategy.noWatermarks(),
            "rows")
        .sinkTo(
            TablelogSink.builder(deployment.getTablelogWarehouse(), Deployment.TABLE)
                .setWriterId(job.getName())
                .build())
        .uid("sink");
    environment.execute(job.getName());
  }
}
