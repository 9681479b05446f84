package io.tablelog.flink;

import static io.tablelog.flink.SequenceJob.FREQUENT_CHECKPOINTS;
import static io.tablelog.flink.SequenceJob.HOURLY_CHECKPOINTS;
import static io.tablelog.flink.SequenceJob.NO_CHECKPOINTS;
import static io.tablelog.flink.SequenceJob.ROW_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.tablelog.client.LeaseInfo;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import org.apache.flink.types.Row;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LeaseTest extends SequenceJobFixture {
  private List<Long> getLeaseIds() {
    return table.getLeases().stream().map(LeaseInfo::id).toList();
  }

  @Test
  void leavesNoLeaseAfterRestartsWithoutUploadsOrAfterTheEnd() throws Exception {
    SequenceJob job = SequenceJob.startJob(createSink(), NO_CHECKPOINTS);
    job.emitIdsBelow(10);
    job.injectFailures(5);
    assertThat(getLeaseIds()).isEmpty();
    job.finishJob();
    assertIdsBelow(ROW_COUNT);
    assertThat(getLeaseIds()).isEmpty();
  }

  @Test
  void releasesLeasesOfAFailedAttemptWithTheNextCommit() throws Exception {
    SequenceJob job = SequenceJob.startJob(createSink(), FREQUENT_CHECKPOINTS);
    commitIdsBelow(job, 10);
    List<Long> firstLeaseIds = getLeaseIds();
    assertThat(firstLeaseIds).hasSize(2);
    job.injectFailures(1);
    commitIdsBelow(job, 20);
    job.waitUntil(() -> Collections.disjoint(getLeaseIds(), firstLeaseIds));
    assertThat(getLeaseIds()).hasSize(2);
    job.finishJob();
    assertIdsBelow(ROW_COUNT);
  }

  @Test
  void keepsLeasesOfASavepointThroughRestartsThatCommitNothing() throws Exception {
    SequenceJob job = SequenceJob.startJob(createSink(), HOURLY_CHECKPOINTS);
    job.emitIdsBelow(10);
    String savepoint = job.takeSavepoint(directory);
    job.injectFailures(2);
    job.takeSavepoint(directory);
    job.cancelJob();
    finishFromSavepoint(createSink(), savepoint);
    assertIdsBelow(ROW_COUNT);
    assertThat(getLeaseIds()).isEmpty();
  }

  @Test
  void releasesLeasesOfARunningJobAfterTheRotationPeriod() throws Exception {
    SequenceJob job =
        SequenceJob.startJob(
            createSink().setLeaseTimeout(Duration.ofSeconds(1)), FREQUENT_CHECKPOINTS);
    commitIdsBelow(job, 10);
    job.waitUntil(() -> getLeaseIds().isEmpty());
    job.finishJob();
    assertIdsBelow(ROW_COUNT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Timeout(60)
  void renewsLeaseWhileItsFilesArePending(boolean isRetired) throws Exception {
    try (TablelogSinkWriter writer =
        createWriter(createSink().setLeaseTimeout(Duration.ofSeconds(1)))) {
      writer.write(Row.of(1L, "a"), null);
      writer.flush(isRetired);
      finishBatch(writer);
      Instant uploadTime = Instant.now();
      waitUntil(() -> Iterables.getOnlyElement(table.getLeases()).renewedAt().isAfter(uploadTime));
    }
  }
}
