package io.tablelog.flink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import io.tablelog.core.cleanup.CleanupOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Resumes a sink whose table was dropped and undropped while the job was down. */
@Tag("slow")
class UndropTest extends KeyedTableFixture {
  private void dropAndUndrop() {
    catalog.dropTable("t");
    catalog.undropTable("t");
    table = catalog.loadTable("t");
  }

  private static String addPendingBatch(SequenceJob job, long idLimit, Path directory)
      throws Exception {
    job.emitIdsBelow(idLimit);
    String savepoint = job.takeSavepoint(directory);
    job.cancelJob();
    return savepoint;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commitsEachBatchOnce(boolean upserts) throws Exception {
    TablelogSink.Builder sink = createSink().setUpsert(upserts);
    SequenceJob job = SequenceJob.startJob(sink, SequenceJob.HOURLY_CHECKPOINTS);
    job.emitIdsBelow(30);
    String committed = job.stopJob(directory, false);
    dropAndUndrop();
    String pending =
        addPendingBatch(
            SequenceJob.resumeJob(sink, SequenceJob.HOURLY_CHECKPOINTS, committed), 60, directory);
    dropAndUndrop();
    assertThat(readRows(table)).hasSize(30);

    // The first of these jobs commits the pending batch, and the second recognizes it.
    job = SequenceJob.resumeJob(sink, SequenceJob.HOURLY_CHECKPOINTS, pending);
    job.waitUntil(() -> table.getSnapshot().getRowCount() == 60);
    job.cancelJob();
    SequenceJob.resumeJob(sink, SequenceJob.FREQUENT_CHECKPOINTS, pending).finishJob();
    table.runCleanup(CleanupOptions.DEFAULT.withRetention(Duration.ZERO).withFullSweep(true));
    assertThat(readRows(table))
        .containsExactlyInAnyOrderElementsOf(
            LongStream.range(0, SequenceJob.ROW_COUNT)
                .mapToObj(id -> "[%d, tag-%d, null]".formatted(id, id))
                .toList());
    assertThatThrownBy(
            () ->
                SequenceJob.resumeJob(sink, SequenceJob.FREQUENT_CHECKPOINTS, committed)
                    .finishJob())
        .hasStackTraceContaining("newer batches of this writer");
  }

  @Test
  void failsIfARestoreBeforeTheDropUndidItsLastBatch() throws Exception {
    long emptyVersion = table.getSnapshot().getVersion();
    SequenceJob job = SequenceJob.startJob(createSink(), SequenceJob.HOURLY_CHECKPOINTS);
    job.emitIdsBelow(30);
    String savepoint = job.stopJob(directory, false);
    table.restoreVersion(emptyVersion);
    dropAndUndrop();
    assertThatThrownBy(
            () ->
                SequenceJob.resumeJob(createSink(), SequenceJob.FREQUENT_CHECKPOINTS, savepoint)
                    .finishJob())
        .hasStackTraceContaining("has undone");
  }

  @Test
  void failsIfAPendingFileWasDeleted() throws Exception {
    String savepoint =
        addPendingBatch(
            SequenceJob.startJob(createSink(), SequenceJob.HOURLY_CHECKPOINTS), 30, directory);
    dropAndUndrop();
    MoreFiles.deleteRecursively(Path.of(table.getLocation(), "data"));
    assertThatThrownBy(
            () ->
                SequenceJob.resumeJob(createSink(), SequenceJob.FREQUENT_CHECKPOINTS, savepoint)
                    .finishJob())
        .hasStackTraceContaining("which table t lacks");
    assertThat(readRows(table)).isEmpty();
  }
}
