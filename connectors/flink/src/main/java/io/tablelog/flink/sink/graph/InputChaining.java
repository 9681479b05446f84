package io.tablelog.flink.sink.graph;

import java.io.DataInputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.flink.configuration.StateRecoveryOptions;
import org.apache.flink.runtime.checkpoint.Checkpoints;
import org.apache.flink.runtime.state.filesystem.AbstractFsCheckpointStorageAccess;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Whether a SQL sink is chained to a last operator that is not parallel. The generated id of that
 * operator, which names its state, depends on this, so a job keeps its first choice at any
 * parallelism. The name of an empty state records it, because the metadata of a savepoint lists
 * such names.
 */
public enum InputChaining {
  CHAINED,
  UNCHAINED;

  private static final Logger LOG = LoggerFactory.getLogger(InputChaining.class);

  public static InputChaining selectChaining(
      StreamExecutionEnvironment environment, String sinkUid) {
    return environment
        .getConfiguration()
        .getOptional(StateRecoveryOptions.SAVEPOINT_PATH)
        .flatMap(savepoint -> findStoredChaining(savepoint, sinkUid))
        .orElse(environment.getParallelism() == 1 ? CHAINED : UNCHAINED);
  }

  public String formatStateName(String sinkUid) {
    return sinkUid + "-" + name();
  }

  private static Optional<InputChaining> findStoredChaining(String savepoint, String sinkUid) {
    try {
      Set<String> stateNames = readStateNames(savepoint);
      List<InputChaining> stored =
          Arrays.stream(values())
              .filter(chaining -> stateNames.contains(chaining.formatStateName(sinkUid)))
              .toList();
      return stored.size() == 1 ? Optional.of(stored.get(0)) : Optional.empty();
    } catch (IOException | RuntimeException e) {
      // Only the job manager needs access to a savepoint. It refuses state that has no operator.
      LOG.warn(
          "Cannot read {}, so the job cannot be rescaled from or to parallelism 1", savepoint, e);
      return Optional.empty();
    }
  }

  private static Set<String> readStateNames(String savepoint) throws IOException {
    var location = AbstractFsCheckpointStorageAccess.resolveCheckpointPointer(savepoint);
    try (var input = new DataInputStream(location.getMetadataHandle().openInputStream())) {
      return Checkpoints.loadCheckpointMetadata(
              input, InputChaining.class.getClassLoader(), location.getExternalPointer())
          .getOperatorStates()
          .stream()
          .flatMap(operator -> operator.getStates().stream())
          .flatMap(subtask -> subtask.getManagedOperatorState().stream())
          .flatMap(handle -> handle.getStateNameToPartitionOffsets().keySet().stream())
          .collect(Collectors.toSet());
    }
  }
}
