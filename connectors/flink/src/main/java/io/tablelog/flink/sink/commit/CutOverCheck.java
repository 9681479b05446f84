package io.tablelog.flink.sink.commit;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.tablelog.client.Snapshot;
import io.tablelog.client.internal.migration.MigrationStep;
import io.tablelog.flink.connection.JobFailures;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.Serializable;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.flink.configuration.ConfigOption;
import org.apache.flink.configuration.ConfigOptions;
import org.apache.flink.configuration.ReadableConfig;
import org.apache.flink.configuration.StateRecoveryOptions;
import org.apache.flink.runtime.checkpoint.Checkpoints;
import org.apache.flink.runtime.state.filesystem.AbstractFsCheckpointStorageAccess;
import org.jspecify.annotations.Nullable;

/**
 * Checks a job that replaces its Delta or Iceberg sink. Its sources resume after the restored
 * checkpoint, so that must be the last one which the former sink committed to the adopted table.
 */
public record CutOverCheck(@Nullable String savepointPath, long verifiedCheckpointId)
    implements Serializable {
  private static final ConfigOption<Long> VERIFIED_CHECKPOINT_ID =
      ConfigOptions.key("tablelog.verified-checkpoint-id").longType().defaultValue(-1L);

  /**
   * Captures the job id and the operator id of Iceberg's sink, or the application id of Delta's.
   */
  private static final Pattern FORMER_WRITER_ID =
      Pattern.compile("(?:iceberg-flink-)?([-\\p{XDigit}]{32,36})(?:/(.*))?");

  public static CutOverCheck of(ReadableConfig configuration) {
    return new CutOverCheck(
        configuration.get(StateRecoveryOptions.SAVEPOINT_PATH),
        configuration.get(VERIFIED_CHECKPOINT_ID));
  }

  /** Fails the job of a sink without state, unless the restored checkpoint matches {@code head}. */
  void checkRestoredCheckpoint(Snapshot head) throws IOException {
    if (savepointPath == null || MigrationStep.findSource(head).isEmpty()) {
      return;
    }
    var location = AbstractFsCheckpointStorageAccess.resolveCheckpointPointer(savepointPath);
    byte[] metadata;
    try (var input = location.getMetadataHandle().openInputStream()) {
      metadata = input.readAllBytes();
    }
    long checkpointId =
        Checkpoints.loadCheckpointMetadata(
                new DataInputStream(new ByteArrayInputStream(metadata)),
                CutOverCheck.class.getClassLoader(),
                location.getExternalPointer())
            .getCheckpointId();
    Map<String, Long> positions = findJobPositions(head, savepointPath, metadata);
    addLaterRuns(positions, head, checkpointId);
    if (checkpointId != verifiedCheckpointId
        && !Set.copyOf(positions.values()).equals(Set.of(checkpointId))) {
      throw JobFailures.createPermanentFailure(
          ("The job restores checkpointId=%d without state of this sink, but its last checkpoint in the adopted table is %s."
                  + " An earlier checkpoint repeats rows, and a later one loses those that the former sink had not committed."
                  + " Restore the matching one. If the table has exactly the job's rows up to this checkpoint, or the job"
                  + " never wrote to the source, set %s=%d in the job's configuration")
              .formatted(
                  checkpointId,
                  positions.isEmpty() ? "unknown" : positions,
                  VERIFIED_CHECKPOINT_ID.key(),
                  checkpointId));
    }
  }

  /**
   * A run that resumed from a savepoint has another job id, but keeps the operator id and continues
   * the checkpoint ids.
   */
  private static void addLaterRuns(Map<String, Long> positions, Snapshot head, long checkpointId) {
    Set<String> operatorIds =
        positions.keySet().stream()
            .flatMap(writerId -> findOperatorId(writerId).stream())
            .collect(Collectors.toSet());
    for (var position : MigrationStep.readStreamPositions(head)) {
      if (position.getBatchNumber() > checkpointId
          && findOperatorId(position.getWriterId()).filter(operatorIds::contains).isPresent()) {
        positions.put(position.getWriterId(), position.getBatchNumber());
      }
    }
  }

  private static Optional<String> findOperatorId(String writerId) {
    Matcher matcher = FORMER_WRITER_ID.matcher(writerId);
    return Optional.ofNullable(matcher.matches() ? matcher.group(2) : null);
  }

  /**
   * The metadata has no field for the job id. But it embeds small operator state, such as a sink's
   * id, and Flink names the directory of a checkpoint or savepoint after the job id.
   */
  private static Map<String, Long> findJobPositions(Snapshot head, String path, byte[] metadata) {
    String text = path + "\n" + new String(metadata, ISO_8859_1);
    Map<String, Long> positions = new TreeMap<>();
    for (var position : MigrationStep.readStreamPositions(head)) {
      Matcher writerId = FORMER_WRITER_ID.matcher(position.getWriterId());
      if (writerId.matches()
          && (text.contains(writerId.group(1))
              || path.contains("/savepoint-" + writerId.group(1).substring(0, 6) + "-"))) {
        positions.put(position.getWriterId(), position.getBatchNumber());
      }
    }
    return positions;
  }
}
