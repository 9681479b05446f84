package io.tablelog.flink;

import static io.tablelog.flink.SequenceJob.FREQUENT_CHECKPOINTS;
import static io.tablelog.flink.SequenceJob.NO_CHECKPOINTS;
import static io.tablelog.flink.SequenceJob.ROW_COUNT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.client.BatchId;
import io.tablelog.client.LeaseInfo;
import io.tablelog.client.Table;
import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.SchemaChange;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A job resumes from a savepoint after its table, or its own settings, have changed. */
@Tag("slow")
class SavepointTest extends SequenceJobFixture {
  @Test
  void commitsPendingFilesAfterDowntimeAndCleanup() throws Exception {
    String savepoint = savePendingBatch(createSink());
    assertThat(table.getSnapshot().getRowCount()).isZero();
    assertThat(table.getLeases()).extracting(LeaseInfo::timeout).containsOnly(Duration.ofDays(7));
    table.runCleanup(CleanupOptions.DEFAULT.withRetention(Duration.ZERO).withFullSweep(true));
    finishFromSavepoint(createSink(), savepoint);
    assertIdsBelow(ROW_COUNT);
    assertThat(table.getLeases()).isEmpty();
  }

  @Test
  void failsWhenTheLeaseOfPendingFilesHasClosed() throws Exception {
    String savepoint = savePendingBatch(createSink());
    table.getLeases().forEach(lease -> table.releaseLease(lease.id()));
    assertThatThrownBy(() -> finishFromSavepoint(createSink(), savepoint))
        .hasStackTraceContaining("lease of its files closed");
    assertThat(table.getSnapshot().getRowCount()).isZero();
  }

  @Test
  void refusesStateWhoseBatchWasUndoneUntilTheTableHasItAgain() throws Exception {
    String savepoint = savePendingBatch(createSink().setWriterId("old"));
    long savepointVersion = table.getSnapshot().getVersion();
    finishFromSavepoint(createSink(), savepoint);
    table.restoreVersion(savepointVersion);

    long batchVersion = table.findBatch(BatchId.of("old", 0)).orElseThrow().version();
    assertThatThrownBy(() -> finishFromSavepoint(createSink().setWriterId("new"), savepoint))
        .hasStackTraceContaining("Restore the table to version " + batchVersion);
    assertThat(table.getSnapshot().getRowCount()).isZero();

    table.restoreVersion(batchVersion);
    finishFromSavepoint(createSink().setWriterId("new"), savepoint);
    assertIdsBelow(ROW_COUNT);
  }

  @Test
  void continuesWithoutUndoneBatchesOnlyAfterAFailoverOrOnRequest() throws Exception {
    SequenceJob job = SequenceJob.startJob(createSink(), FREQUENT_CHECKPOINTS);
    commitIdsBelow(job, 10);
    table.restoreVersion(1);
    job.injectFailures(1);
    job.emitIdsBelow(30);
    job.waitUntil(() -> table.getSnapshot().getRowCount() == 20);
    String savepoint = job.takeSavepoint(directory);
    job.cancelJob();
    table.restoreVersion(1);

    assertThatThrownBy(() -> finishFromSavepoint(createSink(), savepoint))
        .hasStackTraceContaining("allow-undone-batches");
    finishFromSavepoint(createSink().setAllowUndoneBatches(true), savepoint);
    assertThat(queryTable("t", "min(id) || ' ' || count(*)")).containsExactly("30 70");
  }

  @Test
  void commitsPendingBatchUnderANewWriterIdAfterAnotherJobTookItsNumber() throws Exception {
    String savepoint = savePendingBatch(createSink().setWriterId("shared"));
    try (var append = table.beginAppend()) {
      append.commitBatch(BatchId.of("shared", 0).withSourceId("another job"));
    }
    assertThatThrownBy(() -> finishFromSavepoint(createSink().setWriterId("shared"), savepoint))
        .hasStackTraceContaining("Set a new writer id");
    finishFromSavepoint(createSink().setWriterId("own"), savepoint);
    assertIdsBelow(ROW_COUNT);
  }

  @Test
  void refusesAnotherTableThatHasOpenLeases() throws Exception {
    String savepoint = savePendingBatch(createSink());
    Table other = catalog.createTable("other", DEFINITION);
    table.getLeases().forEach(lease -> other.openLease(lease.timeout()).close());
    var expectedLeases = other.getLeases();
    assertThatThrownBy(
            () -> finishFromSavepoint(TablelogSink.builder(getWarehouse(), "other"), savepoint))
        .hasStackTraceContaining("belongs to another table");
    assertThat(other.getSnapshot().getFileCount()).isZero();
    // A writer has no state, so it may open a lease of its own before the job fails.
    assertThat(other.getLeases()).containsAll(expectedLeases);
  }

  @Test
  void refusesATableThatWasDroppedAndCreatedAgain() throws Exception {
    SequenceJob job = SequenceJob.startJob(createSink(), FREQUENT_CHECKPOINTS);
    commitIdsBelow(job, 10);
    String savepoint = job.takeSavepoint(directory);
    catalog.dropTable("t");
    Table successor = catalog.createTable("t", DEFINITION);

    assertThatThrownBy(job::finishJob).hasStackTraceContaining("dropped and created again");
    assertThatThrownBy(() -> finishFromSavepoint(createSink(), savepoint))
        .hasStackTraceContaining("belongs to another table");
    assertThat(successor.getSnapshot().getFileCount()).isZero();
  }

  @Test
  void stopsBeforeWritingToAReplacedColumnAndResumesExactly() throws Exception {
    SequenceJob job = SequenceJob.startJob(createSink(), FREQUENT_CHECKPOINTS);
    commitIdsBelow(job, 10);
    String savepoint = job.takeSavepoint(directory);
    table.alterTable(SchemaChange.dropColumn("tag"));
    table.alterTable(SchemaChange.addColumn("tag", PrimitiveType.STRING));
    assertThatThrownBy(job::finishJob).hasStackTraceContaining("Field 'tag'");
    assertIdsBelow(10);

    finishFromSavepoint(createSink(), savepoint);
    assertIdsBelow(ROW_COUNT);
  }

  @Test
  void refusesToDiscardStateUnlessTheSinkAllowsIt() throws Exception {
    String savepoint = savePendingBatch(createSink());
    Map<String, String> settings = Map.of("execution.savepoint.ignore-unclaimed-state", "true");
    assertThatThrownBy(() -> SequenceJob.resumeJob(createSink(), settings, savepoint))
        .hasMessageContaining("allow-non-restored-state");
    SequenceJob.resumeJob(createSink().setAllowNonRestoredState(true), settings, savepoint)
        .finishJob();
    assertIdsBelow(ROW_COUNT);
  }

  @Test
  void finishesAfterASavepointWithoutCheckpointsAndRefusesToRestoreIt() throws Exception {
    SequenceJob job = SequenceJob.startJob(createSink(), NO_CHECKPOINTS);
    job.emitIdsBelow(10);
    String savepoint = job.takeSavepoint(directory);

    assertThatThrownBy(() -> finishFromSavepoint(createSink(), savepoint))
        .hasStackTraceContaining("did not align");
    assertThat(table.getSnapshot().getRowCount()).isZero();

    job.finishJob();
    assertIdsBelow(ROW_COUNT);
  }

  @Test
  void stopsAJobWithoutCheckpointsOnlyByDrainingIt() throws Exception {
    SequenceJob refused = SequenceJob.startJob(createSink(), NO_CHECKPOINTS);
    refused.emitIdsBelow(10);
    assertThatThrownBy(() -> refused.stopJob(directory, false))
        .isInstanceOf(ExecutionException.class);
    assertThatThrownBy(refused::finishJob).hasStackTraceContaining("cannot stop with a savepoint");
    assertThat(table.getSnapshot().getRowCount()).isZero();

    SequenceJob drained = SequenceJob.startJob(createSink(), NO_CHECKPOINTS);
    drained.emitIdsBelow(10);
    drained.stopJob(directory, true);

    assertIdsBelow(10);
  }

  @ParameterizedTest
  @ValueSource(strings = {"BATCH", "AUTOMATIC"})
  void refusesASavepointInBatchMode(String mode) throws Exception {
    String savepoint = savePendingBatch(createSink());
    Map<String, String> settings = Map.of("execution.runtime-mode", mode);

    assertThatThrownBy(() -> SequenceJob.resumeJob(createSink(), settings, savepoint).finishJob())
        .hasMessageContaining("execution.runtime-mode=STREAMING");

    SequenceJob.startJob(createSink(), settings).finishJob();
    assertIdsBelow(ROW_COUNT);
  }
}
