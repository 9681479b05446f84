package io.tablelog.flink;

import static io.tablelog.flink.SequenceJob.FREQUENT_CHECKPOINTS;
import static io.tablelog.flink.SequenceJob.HOURLY_CHECKPOINTS;
import static io.tablelog.flink.SequenceJob.NO_CHECKPOINTS;
import static io.tablelog.flink.SequenceJob.ROW_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.tablelog.client.LeaseInfo;
import io.tablelog.flink.sink.write.TablelogSinkWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import org.apache.flink.api.common.functions.Partitioner;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.core.execution.JobClient;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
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

  @Test
  void keepsTheLeasesOfARunningJobWhenItsIdleCopyIsDrained() throws Exception {
    SequenceJob job = SequenceJob.startJob(createSink(), FREQUENT_CHECKPOINTS);
    commitIdsBelow(job, 10);

    SequenceJob.resumeJob(createSink(), FREQUENT_CHECKPOINTS, job.takeSavepoint(directory))
        .stopJob(directory, true);

    job.finishJob();
    assertIdsBelow(ROW_COUNT);
    assertThat(getLeaseIds()).isEmpty();
  }

  @Test
  void leavesNoLeaseAfterAStopWithASavepoint() throws Exception {
    SequenceJob job = SequenceJob.startJob(createSink(), FREQUENT_CHECKPOINTS);
    commitIdsBelow(job, 10);

    job.stopJob(directory, false);

    assertThat(getLeaseIds()).isEmpty();
  }

  @Test
  void keepsTheLeasesOfARunningJobFromWhoseSavepointAnotherWriterIdStarts() throws Exception {
    SequenceJob job = SequenceJob.startJob(createSink(), FREQUENT_CHECKPOINTS);
    commitIdsBelow(job, 10);
    String savepoint = job.takeSavepoint(directory);
    commitIdsBelow(job, 20);

    finishFromSavepoint(createSink().setWriterId("w"), savepoint);

    job.finishJob();
    assertThat(table.getSnapshot().getRowCount()).isEqualTo(2 * ROW_COUNT - 10);
  }

  @Test
  void releasesLeasesOfAFailedAttemptForEachUseOfOneSinkObject() throws Exception {
    TablelogSink sink = createSink().build();
    SequenceJob job =
        SequenceJob.startJob(
            rows -> {
              rows.filter(row -> row.<Long>getFieldAs(0) % 4 < 2).sinkTo(sink).uid("first");
              rows.filter(row -> row.<Long>getFieldAs(0) % 4 >= 2).sinkTo(sink).uid("second");
            },
            FREQUENT_CHECKPOINTS);
    commitIdsBelow(job, 10);

    job.injectFailures(1);
    job.finishJob();

    assertIdsBelow(ROW_COUNT);
    assertThat(getLeaseIds()).isEmpty();
  }

  /** Subtask 0 writes one row and finishes. Subtask 1 runs until the job is cancelled. */
  @ParameterizedTest
  @ValueSource(strings = {"BATCH", "STREAMING"})
  @Timeout(60)
  void renewsTheLeaseOfAFinishedWriterWhileAnotherOneRuns(String mode) throws Exception {
    StreamExecutionEnvironment environment =
        createEnvironment(Map.of("execution.runtime-mode", mode));
    environment
        .fromSequence(0, 1)
        .setParallelism(1)
        .partitionCustom((Partitioner<Long>) (id, count) -> id.intValue(), id -> id)
        .map(
            id -> {
              if (id == 1) {
                new CountDownLatch(1).await();
              }
              return Row.of(id, "a");
            },
            Types.ROW(Types.LONG, Types.STRING))
        .setParallelism(2)
        .sinkTo(createSink().setLeaseTimeout(Duration.ofSeconds(1)).build())
        .setParallelism(2)
        .uid("sink");
    JobClient job = environment.executeAsync();

    Set<Instant> renewalTimes = new HashSet<>();
    try {
      waitUntil(
          () -> {
            table.getLeases().forEach(lease -> renewalTimes.add(lease.renewedAt()));
            return renewalTimes.size() > 4;
          });
    } finally {
      job.cancel().get();
    }
    assertThat(getLeaseIds()).hasSize(1);
  }
}
