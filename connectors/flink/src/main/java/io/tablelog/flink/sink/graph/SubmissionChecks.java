package io.tablelog.flink.sink.graph;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.flink.connection.FileSystemSettings;
import io.tablelog.flink.sink.SinkSettings;
import io.tablelog.flink.sink.TargetRead;
import java.util.List;
import org.apache.flink.api.dag.Transformation;
import org.apache.flink.configuration.CheckpointingOptions;
import org.apache.flink.configuration.ExecutionOptions;
import org.apache.flink.configuration.ReadableConfig;
import org.apache.flink.configuration.StateRecoveryOptions;
import org.apache.flink.core.execution.CheckpointingMode;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;

/** Refuses, before a job starts, the Flink settings under which rows would be lost or doubled. */
public final class SubmissionChecks {
  private SubmissionChecks() {}

  public static void checkJob(DataStream<?> input, SinkSettings settings) {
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
      List<Transformation<?>> sources =
          new JobInput(input.getTransformation()).listUnboundedSources();
      checkArgument(
          sources.isEmpty(),
          "The source '%s' is unbounded and the job has no checkpoints, so the Tablelog sink would never commit. Set %s",
          sources.isEmpty() ? "" : sources.get(0).getName(),
          CheckpointingOptions.CHECKPOINTING_INTERVAL.key());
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
  public static boolean isBatchMode(DataStream<?> input) {
    StreamExecutionEnvironment environment = input.getExecutionEnvironment();
    return switch (environment.getConfiguration().get(ExecutionOptions.RUNTIME_MODE)) {
      case BATCH -> true;
      case STREAMING -> false;
      case AUTOMATIC ->
          environment.getTransformations().stream()
              .flatMap(node -> node.getTransitivePredecessors().stream())
              .noneMatch(JobInput::declaresUnboundedness);
    };
  }

  /** Refuses to upsert a table's changelog into a table that would ignore some of its changes. */
  public static void checkSequenceColumn(JobInput input, SinkSettings settings) {
    // With any other unbounded source, the result is no function of the tables' versions.
    long changelogCount =
        input.listTableSources().stream()
            .filter(source -> source.isChangelog() && !source.start().isBounded())
            .count();
    checkArgument(
        settings.allowsIgnoredChanges()
            || !input.hasTableChangelog()
            || input.listUnboundedSources().size() > changelogCount,
        "%s has a sequence column, so it would ignore each change of the source table that lowers a key's sequence value, as a restore does."
            + " For a copy, declare its key without that column: 'tablelog alter --primary-key'. If it is meant to ignore such changes, set the"
            + " sink's option allow-ignored-changes (setAllowIgnoredChanges)",
        settings.connection());
  }

  /**
   * Returns the reads of the sink's table that its commit must validate. A stream makes many
   * commits after its reads, and an explicit version does not change.
   */
  public static List<TargetRead> findTargetReads(
      JobInput input, SinkSettings settings, boolean hasPeriodicCheckpoints) {
    if (!input.listUnboundedSources().isEmpty()) {
      return List.of();
    }
    List<TargetRead> reads =
        input.listTableSources().stream()
            .filter(
                source ->
                    source.endsAtHead() && source.start().tableId().equals(settings.tableId()))
            .map(
                source ->
                    new TargetRead(
                        source.start().endVersion(), source.definition(), source.fileFilter()))
            .toList();
    checkArgument(
        reads.isEmpty() || !hasPeriodicCheckpoints,
        "The job reads the table %s to which it writes. With checkpoints it commits in parts, which could overwrite concurrent changes."
            + " Set %s=BATCH. If the job does not depend on the current rows, give the source an ending-version (setEndingVersion)",
        settings.connection(),
        ExecutionOptions.RUNTIME_MODE.key());
    return reads;
  }
}
