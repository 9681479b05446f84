package io.tablelog.flink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.client.internal.migration.MigrationStep;
import io.tablelog.core.format.MigrationSource;
import io.tablelog.core.format.StreamPosition;
import java.io.DataInputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.apache.flink.runtime.checkpoint.Checkpoints;
import org.apache.flink.streaming.api.functions.sink.v2.DiscardingSink;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A job that had another sink resumes with this one, on an adopted table. */
@Tag("slow")
class CutOverTest extends FlinkFixture {
  private static final String OTHER_JOB_ID = "0123456789abcdef".repeat(2);

  private SequenceJob formerJob;

  @BeforeEach
  void startFormerJob() throws Exception {
    formerJob =
        SequenceJob.startJob(
            rows -> rows.sinkTo(new DiscardingSink<>()).uid("former"),
            SequenceJob.HOURLY_CHECKPOINTS);
  }

  @Test
  void resumesOnlyFromLastCommittedCheckpoint() throws Exception {
    String earlier = takeSavepointAt(10);
    String committed = takeSavepointAt(20);
    String later = takeSavepointAt(30);
    formerJob.cancelJob();
    adoptSource(Map.of(formerJob.getJobId() + "/operator", readCheckpointId(committed)));

    for (String savepoint : List.of(earlier, later)) {
      assertThatThrownBy(() -> finishJob(savepoint, Map.of()))
          .hasStackTraceContaining("adopted table is {iceberg-flink-" + formerJob.getJobId());
    }
    finishJob(committed, Map.of());
    assertThatThrownBy(() -> finishJob(committed, Map.of()))
        .hasStackTraceContaining("has newer batches");
    assertIdsFrom(20);
  }

  @Test
  void requiresDeclarationIfOnlyAnotherJobHasCheckpointId() throws Exception {
    String savepoint = takeSavepointAt(10);
    formerJob.cancelJob();
    long checkpointId = readCheckpointId(savepoint);
    adoptSource(Map.of(OTHER_JOB_ID + "/operator", checkpointId));

    assertThatThrownBy(() -> finishJob(savepoint, Map.of()))
        .hasStackTraceContaining("tablelog.verified-checkpoint-id=" + checkpointId);
    finishJob(savepoint, Map.of("tablelog.verified-checkpoint-id", "" + checkpointId));
    assertIdsFrom(10);
  }

  @ParameterizedTest
  @CsvSource({"operator, 5, true", "operator, -1, false", "unrelated, 5, false"})
  void refusesASavepointThatALaterRunHasContinued(
      String operatorId, long checkpointOffset, boolean isRefused) throws Exception {
    String savepoint = takeSavepointAt(10);
    formerJob.cancelJob();
    long checkpointId = readCheckpointId(savepoint);
    adoptSource(
        Map.of(
            formerJob.getJobId() + "/operator",
            checkpointId,
            OTHER_JOB_ID + "/" + operatorId,
            checkpointId + checkpointOffset));

    if (isRefused) {
      assertThatThrownBy(() -> finishJob(savepoint, Map.of()))
          .hasStackTraceContaining(OTHER_JOB_ID);
    } else {
      finishJob(savepoint, Map.of());
      assertIdsFrom(10);
    }
  }

  private String takeSavepointAt(long nextId) throws Exception {
    formerJob.emitIdsBelow(nextId);
    return formerJob.takeSavepoint(directory);
  }

  private static long readCheckpointId(String savepoint) throws Exception {
    Path path = Path.of(URI.create(savepoint)).resolve("_metadata");
    try (var input = new DataInputStream(Files.newInputStream(path))) {
      return Checkpoints.loadCheckpointMetadata(
              input, CutOverTest.class.getClassLoader(), savepoint)
          .getCheckpointId();
    }
  }

  /** The keys of {@code checkpointIds} are a job id and an operator id. */
  private void adoptSource(Map<String, Long> checkpointIds) {
    MigrationSource.Builder source =
        MigrationSource.newBuilder()
            .setRoot(directory.resolve("source").toString())
            .setPhase(MigrationSource.Phase.ADOPTED);
    new TreeMap<>(checkpointIds)
        .forEach(
            (writer, checkpointId) ->
                source.addStreamPositions(
                    StreamPosition.newBuilder()
                        .setWriterId("iceberg-flink-" + writer)
                        .setBatchNumber(checkpointId)));
    try (MigrationStep step =
        MigrationStep.beginCreation(catalog, "t", SequenceJobFixture.DEFINITION)) {
      step.commitFiles(source.build(), List.of(), List.of());
    }
  }

  private void finishJob(String savepoint, Map<String, String> declarations) throws Exception {
    Map<String, String> settings = new HashMap<>(SequenceJob.FREQUENT_CHECKPOINTS);
    settings.putAll(declarations);
    SequenceJob.resumeJob(createSink().setWriterId("new"), settings, savepoint).finishJob();
  }

  private void assertIdsFrom(long firstId) throws Exception {
    assertThat(queryTable("t", "id"))
        .containsExactlyInAnyOrderElementsOf(
            LongStream.range(firstId, SequenceJob.ROW_COUNT).mapToObj(Long::toString).toList());
  }
}
