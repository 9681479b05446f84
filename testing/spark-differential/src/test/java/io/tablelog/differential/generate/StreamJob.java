package io.tablelog.differential.generate;

import static io.tablelog.differential.generate.CallChain.formatOptions;

import com.google.common.base.Throwables;
import io.tablelog.differential.run.Action;
import io.tablelog.differential.run.Engine;
import java.util.Map;
import org.apache.spark.api.java.function.VoidFunction2;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.streaming.DataStreamReader;
import org.apache.spark.sql.streaming.DataStreamWriter;
import org.apache.spark.sql.streaming.StreamingQueryException;
import org.apache.spark.sql.streaming.Trigger;

/**
 * A streaming query into the table {@link #SINK}, which stops when it has read the available input.
 *
 * @param readsFiles whether the input is a directory of Parquet files instead of {@code source}
 * @param query SQL text with a {@code %s} for its input
 */
record StreamJob(
    TableLayout source,
    boolean readsFiles,
    String query,
    Output output,
    Map<String, String> sinkOptions) {
  static final String SINK = "sink";
  static final String INPUT_DIRECTORY = "input";
  private static final String INJECTED_FAILURE = "Injected task failure";

  enum Output {
    APPEND,
    COMPLETE,
    FOREACH_BATCH_APPEND,
    /** Upserts the changed rows of an aggregation, without a batch id. */
    FOREACH_BATCH_MERGE;

    boolean isAggregation() {
      return this == COMPLETE || this == FOREACH_BATCH_MERGE;
    }
  }

  Action createRun(Map<String, String> sourceOptions) {
    return createRun(sourceOptions, "true");
  }

  /** Returns a run in which the task that reads {@code key} fails, followed by a restart. */
  Action createInterruptedRun(Map<String, String> sourceOptions, int key) {
    Action failingRun =
        createRun(
            sourceOptions,
            "assert_true(NOT id <=> %d, '%s') IS NULL".formatted(key, INJECTED_FAILURE));
    Action restart = createRun(sourceOptions);
    return new Action(
        "<fail at id %d, then restart> %s".formatted(key, restart.code()),
        engine -> {
          try {
            failingRun.body().runOn(engine);
          } catch (StreamingQueryException e) {
            if (!Throwables.getRootCause(e)
                .toString()
                .contains("[USER_RAISED_EXCEPTION] " + INJECTED_FAILURE)) {
              throw e;
            }
          }
          return restart.body().runOn(engine);
        });
  }

  /** Returns a batch statement that gives the sink the exact result for an append-only source. */
  Action createBatchEquivalent() {
    return Action.ofStatement(
        "INSERT OVERWRITE %s BY NAME %s".formatted(SINK, query.formatted(source.name())));
  }

  private Action createRun(Map<String, String> sourceOptions, String filter) {
    CallChain<DataStreamWriter<Row>> writer =
        startRead(sourceOptions)
            .addCall(
                "transform(<" + query.formatted("input") + ">)",
                rows -> {
                  rows.where(filter).createOrReplaceTempView("input");
                  return rows.sparkSession().sql(query.formatted("input"));
                })
            .addEngineCall(
                "writeStream()" + formatOptions(sinkOptions),
                (rows, engine) ->
                    rows.writeStream()
                        .options(sinkOptions)
                        .option(
                            "checkpointLocation",
                            engine.resolvePath(CheckpointDamage.CHECKPOINT).toString())
                        .trigger(Trigger.AvailableNow()));
    return switch (output) {
      case APPEND -> writeToTable(writer, "append");
      case COMPLETE -> writeToTable(writer, "complete");
      case FOREACH_BATCH_APPEND ->
          writeBatches(writer, "append with txnAppId and txnVersion", StreamJob::appendBatch);
      case FOREACH_BATCH_MERGE ->
          writeBatches(
              writer.addCall("outputMode(\"update\")", receiver -> receiver.outputMode("update")),
              "upsert by id",
              (rows, batchNumber) -> mergeBatch(rows));
    };
  }

  private CallChain<Dataset<Row>> startRead(Map<String, String> options) {
    CallChain<DataStreamReader> reader =
        new CallChain<>(
            "spark.readStream()" + formatOptions(options),
            engine -> engine.getSession().readStream().options(options));
    return readsFiles
        ? reader.addEngineCall("parquet(input)", this::readFiles)
        : reader.addCall(
            "table(\"" + source.name() + "\")", receiver -> receiver.table(source.name()));
  }

  private Dataset<Row> readFiles(DataStreamReader reader, Engine engine) {
    return reader
        .schema(engine.getSession().table(source.name()).schema())
        .parquet(engine.resolvePath(INPUT_DIRECTORY).toString());
  }

  private static Action writeToTable(CallChain<DataStreamWriter<Row>> writer, String mode) {
    return writer
        .addEngineCall(
            "format(provider)", (receiver, engine) -> receiver.format(engine.getProvider()))
        .endWithCall(
            "outputMode(\"%s\").toTable(\"%s\")".formatted(mode, SINK),
            receiver -> receiver.outputMode(mode).toTable(SINK).awaitTermination());
  }

  private static Action writeBatches(
      CallChain<DataStreamWriter<Row>> writer,
      String description,
      VoidFunction2<Dataset<Row>, Long> function) {
    return writer.endWithCall(
        "foreachBatch(<" + description + ">).start()",
        receiver -> receiver.foreachBatch(function).start().awaitTermination());
  }

  private static void appendBatch(Dataset<Row> rows, long batchNumber) throws Exception {
    rows.writeTo(SINK).option("txnAppId", "stream").option("txnVersion", batchNumber).append();
  }

  private static void mergeBatch(Dataset<Row> rows) {
    rows.createOrReplaceTempView("batch");
    // The upsert is idempotent.
    rows.sparkSession().conf().set("spark.tablelog.noBatchId", true);
    rows.sparkSession()
        .sql(
            "MERGE INTO "
                + SINK
                + " t USING batch s ON t.id <=> s.id WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *");
  }
}
