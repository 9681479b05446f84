package io.tablelog.flink;

import static com.google.common.base.Preconditions.checkArgument;

import org.apache.flink.api.connector.source.Boundedness;
import org.apache.flink.api.dag.Transformation;
import org.apache.flink.configuration.CheckpointingOptions;
import org.apache.flink.configuration.ExecutionOptions;
import org.apache.flink.configuration.ReadableConfig;
import org.apache.flink.configuration.StateRecoveryOptions;
import org.apache.flink.core.execution.CheckpointingMode;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.operators.InputFormatOperatorFactory;
import org.apache.flink.streaming.api.transformations.LegacySourceTransformation;
import org.apache.flink.streaming.api.transformations.WithBoundedness;

/** Refuses, before a job starts, the Flink settings under which rows would be lost or doubled. */
final class SubmissionChecks {
  private SubmissionChecks() {}

  static void checkJob(DataStream<?> input, SinkSettings settings) {
    StreamExecutionEnvironment environment = input.getExecutionEnvironment();
    ReadableConfig configuration = environment.getConfiguration();
    FileSystemSettings.checkSettingsApplied(configuration, settings.connection());
    FileSystemSettings.checkNoAddedSecret(configuration, settings.connection());
    if (isBatchMode(input)) {
      checkArgument(
          configuration.getOptional(StateRecoveryOptions.SAVEPOINT_PATH).isEmpty(),
          "In batch mode, Flink ignores %s, so the Tablelog sink would write the committed rows again. Resume with %s=STREAMING",
          StateRecoveryOptions.SAVEPOINT_PATH.key(),
          ExecutionOptions.RUNTIME_MODE.key());
      return;
    }
    if (environment.getCheckpointConfig().isCheckpointingEnabled()) {
      checkArgument(
          configuration.get(CheckpointingOptions.CHECKPOINTING_CONSISTENCY_MODE)
              == CheckpointingMode.EXACTLY_ONCE,
          "The Tablelog sink requires %s=EXACTLY_ONCE; otherwise a failover writes rows twice",
          CheckpointingOptions.CHECKPOINTING_CONSISTENCY_MODE.key());
      checkArgument(
          configuration.get(CheckpointingOptions.ENABLE_CHECKPOINTS_AFTER_TASKS_FINISH),
          "The Tablelog sink requires %s=true; otherwise the last rows of the input are never committed",
          CheckpointingOptions.ENABLE_CHECKPOINTS_AFTER_TASKS_FINISH.key());
    } else {
      for (Transformation<?> source : input.getTransformation().getTransitivePredecessors()) {
        checkArgument(
            !isUnboundedSource(source),
            "The source '%s' is unbounded and the job has no checkpoints, so the Tablelog sink would never commit. Set %s",
            source.getName(),
            CheckpointingOptions.CHECKPOINTING_INTERVAL.key());
      }
    }
    checkArgument(
        settings.allowsNonRestoredState()
            || configuration.getOptional(StateRecoveryOptions.SAVEPOINT_PATH).isEmpty()
            || !configuration.get(StateRecoveryOptions.SAVEPOINT_IGNORE_UNCLAIMED_STATE),
        "With allowNonRestoredState (%s), Flink may discard the state of a Tablelog sink, which loses rows, or of a source, which"
            + " doubles them. Restore without it. If the discarded state belongs to neither, set the sink's option"
            + " allow-non-restored-state (setAllowNonRestoredState)",
        StateRecoveryOptions.SAVEPOINT_IGNORE_UNCLAIMED_STATE.key());
  }

  /**
   * {@code AUTOMATIC} selects batch mode if every source of the job declares that it is bounded.
   */
  static boolean isBatchMode(DataStream<?> input) {
    StreamExecutionEnvironment environment = input.getExecutionEnvironment();
    return switch (environment.getConfiguration().get(ExecutionOptions.RUNTIME_MODE)) {
      case BATCH -> true;
      case STREAMING -> false;
      case AUTOMATIC ->
          environment.getTransformations().stream()
              .flatMap(node -> node.getTransitivePredecessors().stream())
              .noneMatch(SubmissionChecks::declaresUnboundedness);
    };
  }

  private static boolean declaresUnboundedness(Transformation<?> transformation) {
    return transformation instanceof WithBoundedness source
        && source.getBoundedness() != Boundedness.BOUNDED;
  }

  /** Flink declares an input format, such as that of SQL's VALUES, unbounded although it ends. */
  private static boolean isUnboundedSource(Transformation<?> transformation) {
    return declaresUnboundedness(transformation)
        && !(transformation instanceof LegacySourceTransformation<?> legacy
            && legacy.getOperatorFactory() instanceof InputFormatOperatorFactory);
  }
}
