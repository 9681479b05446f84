package io.tablelog.flink;

import static io.tablelog.flink.SequenceJob.FREQUENT_CHECKPOINTS;
import static io.tablelog.flink.SequenceJob.HOURLY_CHECKPOINTS;

import io.tablelog.client.Table;
import io.tablelog.core.schema.TableDefinition;
import org.junit.jupiter.api.BeforeEach;

/** The table t for a {@link SequenceJob}, and the steps that several scenarios share. */
abstract class SequenceJobFixture extends FlinkFixture {
  static final TableDefinition DEFINITION = TableDefinition.parseText("id bigint, tag string");

  Table table;

  @BeforeEach
  void createTable() {
    table = catalog.createTable("t", DEFINITION);
  }

  void commitIdsBelow(SequenceJob job, long limit) throws Exception {
    job.emitIdsBelow(limit);
    job.waitUntil(() -> table.getSnapshot().getRowCount() == limit);
  }

  /** Returns a savepoint of a cancelled job, whose ids below 10 are uploaded and not committed. */
  String savePendingBatch(TablelogSink.Builder sink) throws Exception {
    SequenceJob job = SequenceJob.startJob(sink, HOURLY_CHECKPOINTS);
    job.emitIdsBelow(10);
    String savepoint = job.takeSavepoint(directory);
    job.cancelJob();
    return savepoint;
  }

  static void finishFromSavepoint(TablelogSink.Builder sink, String savepoint) throws Exception {
    SequenceJob.resumeJob(sink, FREQUENT_CHECKPOINTS, savepoint).finishJob();
  }
}
