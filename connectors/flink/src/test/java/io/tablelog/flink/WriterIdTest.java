package io.tablelog.flink;

import static io.tablelog.flink.SequenceJob.FREQUENT_CHECKPOINTS;
import static io.tablelog.flink.SequenceJob.NO_CHECKPOINTS;
import static io.tablelog.flink.SequenceJob.ROW_COUNT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.client.BatchId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WriterIdTest extends SequenceJobFixture {
  private void commitEmptyBatch(long batchNumber, String operation) {
    try (var append = table.beginAppend()) {
      append.setOperation(operation);
      append.commitBatch(BatchId.of("w", batchNumber));
    }
  }

  @Test
  void refusesAStartUnderAWriterIdWhoseBatchesCountFromOne() {
    commitEmptyBatch(1, "append");

    assertThatThrownBy(
            () ->
                SequenceJob.startJob(createSink().setWriterId("w"), FREQUENT_CHECKPOINTS)
                    .finishJob())
        .hasStackTraceContaining("newer batches of this writer");
    assertThat(table.getSnapshot().getRowCount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"append", "merge"})
  void failsIfACommitWithoutASourceIdTakesTheNextNumber(String operation) throws Exception {
    SequenceJob job = SequenceJob.startJob(createSink().setWriterId("w"), FREQUENT_CHECKPOINTS);
    commitIdsBelow(job, 10);
    commitEmptyBatch(table.findLastBatch("w").orElseThrow().batch().batchNumber() + 1, operation);

    assertThatThrownBy(job::finishJob).hasStackTraceContaining("newer batches of this writer");
    assertIdsBelow(10);
  }

  @Test
  void refusesASavepointOnceALaterDeploymentHasCommittedUnderAnotherWriterId() throws Exception {
    String savepoint = savePendingBatch(createSink());
    SequenceJob job =
        SequenceJob.resumeJob(createSink().setWriterId("w"), FREQUENT_CHECKPOINTS, savepoint);
    job.takeSavepoint(directory);
    job.injectFailures(1);
    job.finishJob();

    assertThatThrownBy(() -> finishFromSavepoint(createSink(), savepoint))
        .hasStackTraceContaining("newer batches of this writer");
    assertThatThrownBy(() -> finishFromSavepoint(createSink().setWriterId("w"), savepoint))
        .hasStackTraceContaining("newer batches of this writer");
    assertIdsBelow(ROW_COUNT);
  }

  @Test
  void rollsBackADeploymentWithAnotherWriterIdThatWroteNoRow() throws Exception {
    String savepoint = savePendingBatch(createSink());
    SequenceJob.resumeJob(createSink().setWriterId("w"), FREQUENT_CHECKPOINTS, savepoint)
        .stopJob(directory, false);

    finishFromSavepoint(createSink(), savepoint);

    assertIdsBelow(ROW_COUNT);
  }

  @Test
  void refusesTwoSinksWithOneWriterIdAtSubmission() {
    TablelogSink.Builder sink = createSink().setWriterId("w");

    assertThatThrownBy(
            () ->
                SequenceJob.startJob(
                        rows -> {
                          rows.sinkTo(sink.build()).uid("first");
                          rows.sinkTo(sink.build()).uid("second");
                        },
                        NO_CHECKPOINTS)
                    .finishJob())
        .hasMessageContaining("needs its own writer id");
    assertThat(table.getSnapshot().getRowCount()).isZero();
  }

  /**
   * The job that gets its own id commits its pending batch in one run, and its fence in the next.
   */
  @Test
  void keepsAJobRunningWhenAnotherJobStopsSharingItsWriterId() throws Exception {
    String savepoint = savePendingBatch(createSink().setWriterId("shared"));
    SequenceJob owner =
        SequenceJob.startJob(createSink().setWriterId("shared"), SequenceJob.HOURLY_CHECKPOINTS);
    owner.emitIdsBelow(10);
    String ownerSavepoint = owner.stopJob(directory, false);

    TablelogSink.Builder renamed = createSink().setWriterId("own");
    finishFromSavepoint(
        renamed,
        SequenceJob.resumeJob(renamed, FREQUENT_CHECKPOINTS, savepoint).stopJob(directory, false));
    finishFromSavepoint(createSink().setWriterId("shared"), ownerSavepoint);

    assertThat(queryTable("t", "count(*) || ' ' || sum(id)")).containsExactly("200 9900");
  }
}
