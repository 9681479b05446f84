package io.tablelog.flink.sink.graph;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.flink.connection.FileSystemSettings;
import io.tablelog.flink.sink.SinkSettings;
import io.tablelog.flink.sink.TargetRead;
import io.tablelog.flink.sink.write.KeyOrigins;
import java.util.List;
import org.apache.flink.api.common.ExecutionConfig;
import org.apache.flink.api.dag.Transformation;
import org.apache.flink.configuration.CheckpointingOptions;
import org.apache.flink.configuration.ExecutionOptions;
import org.apache.flink.configuration.JobManagerOptions;
import org.apache.flink.configuration.PipelineOptions;
import org.apache.flink.configuration.ReadableConfig;
import org.apache.flink.configuration.SchedulerExecutionMode;
import org.apache.flink.configuration.StateRecoveryOptions;
import org.apache.flink.core.execution.CheckpointingMode;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.transformations.PhysicalTransformation;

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

  /** Refuses a DataStream job that reorders a table's changelog. Flink's planner orders SQL's. */
  public static void checkChangelogOrder(DataStream<?> rows, SinkSettings settings) {
    JobInput input = new JobInput(rows.getTransformation());
    checkArgument(
        !input.rebalancesTableChangelog(
            getScaling(rows, /* isSql= */ false, /* isRescaled= */ false)),
        "The job rebalances the changelog of a Tablelog table before it upserts into %s, so an older change of a key could win. %s",
        settings.connection(),
        KeyOrigins.REBALANCE_REMEDY);
    checkArgument(
        !(sortsKeyedInputs(rows) && input.hasKeyedOperatorOnTableChangelog()),
        "In batch mode, Flink sorts the input of a keyed operator, which reorders the changelog of a Tablelog table before the job upserts into %s. Set %s=STREAMING",
        settings.connection(),
        ExecutionOptions.RUNTIME_MODE.key());
  }

  /** Other input than a table's changelog may have unique keys, which only its writers see. */
  public static KeyOrigins.Check selectOrderCheck(
      DataStream<?> rows, SinkSettings settings, boolean isSql, boolean isRescaled) {
    JobInput.Scaling scaling = getScaling(rows, isSql, isRescaled);
    JobInput input = new JobInput(rows.getTransformation());
    if (!settings.assumesOrderedChanges()
        && ChangeOperator.streamOperators(input)
            .map(JobInput::new)
            .anyMatch(
                changes ->
                    changes.mergesRebalancedRows(scaling)
                        || (sortsKeyedInputs(rows)
                            && changes.hasKeyedOperatorAfterAggregations()))) {
      return KeyOrigins.Check.ALL_CHANGES;
    }
    // In batch mode, Flink may rebalance between any operators that are not chained.
    return input.rebalancesOutput(scaling)
            || (!isSql
                && !settings.assumesOrderedChanges()
                && (splitsInput(input)
                    || ChangeOperator.streamOperators(input)
                        .anyMatch(changes -> maySeparateChanges(rows, new JobInput(changes)))))
            || (isBatchMode(rows) && !rows.getExecutionEnvironment().isChainingEnabled())
        ? KeyOrigins.Check.DIFFERENT_ORIGINS
        : KeyOrigins.Check.NONE;
  }

  /**
   * Enables the run-time check of each SQL operator whose input has one channel as planned, and
   * merges rebalanced rows if it has more.
   */
  public static void enableChannelChecks(DataStream<?> writerResults) {
    JobInput.Scaling planned =
        getScaling(writerResults, /* isSql= */ true, /* isRescaled= */ false);
    JobInput.Scaling rescaled =
        getScaling(writerResults, /* isSql= */ true, /* isRescaled= */ true);
    ChangeOperator.streamOperators(new JobInput(writerResults.getTransformation()))
        .map(JobInput::new)
        .filter(
            changes ->
                changes.hasOneSenderPerExchange(planned) && changes.mergesRebalancedRows(rescaled))
        .forEach(
            changes -> {
              int subtaskCount = planned.resolveParallelism(changes.output());
              // An unchained operator has a forward input, so only its own parallelism shows a
              // rescaling.
              boolean isChained = writerResults.getExecutionEnvironment().isChainingEnabled();
              ChangeOperator.enableChannelCheck(
                  changes.output(),
                  isChained || subtaskCount < 1 ? Integer.MAX_VALUE : subtaskCount);
            });
  }

  /** Returns the parallelism of a SQL sink's writers above which the job has been rescaled. */
  public static int getPlannedWriterCount(DataStream<?> writerResults) {
    if (isReactive(writerResults)) {
      return 1;
    }
    int writerCount =
        getScaling(writerResults, /* isSql= */ true, /* isRescaled= */ false)
            .resolveParallelism(getWriter(writerResults));
    return writerCount == ExecutionConfig.PARALLELISM_DEFAULT ? Integer.MAX_VALUE : writerCount;
  }

  /**
   * Flink resets the environment's parallelism while it expands a sink, but the sink's writer has
   * inherited it. In SQL, {@code parallelism.default} can have replaced the inherited value since.
   */
  private static JobInput.Scaling getScaling(
      DataStream<?> writerResults, boolean isSql, boolean isRescaled) {
    Transformation<?> writer = getWriter(writerResults);
    int jobParallelism = ExecutionConfig.PARALLELISM_DEFAULT;
    if (isSql) {
      jobParallelism = ChangeOperator.getJobParallelism(new JobInput(writer));
    } else if (!writer.isParallelismConfigured() && !isReactive(writerResults)) {
      jobParallelism = writer.getParallelism();
    }
    StreamExecutionEnvironment environment = writerResults.getExecutionEnvironment();
    boolean chainsOperators =
        environment.isChainingEnabled()
            && environment
                .getConfiguration()
                .get(
                    PipelineOptions
                        .OPERATOR_CHAINING_CHAIN_OPERATORS_WITH_DIFFERENT_MAX_PARALLELISM);
    return new JobInput.Scaling(jobParallelism, chainsOperators, isRescaled);
  }

  private static Transformation<?> getWriter(DataStream<?> writerResults) {
    return new JobInput(writerResults.getTransformation())
        .streamNodes()
        .filter(PhysicalTransformation.class::isInstance)
        .findFirst()
        .orElseThrow();
  }

  private static boolean isReactive(DataStream<?> rows) {
    return rows.getExecutionEnvironment().getConfiguration().get(JobManagerOptions.SCHEDULER_MODE)
        == SchedulerExecutionMode.REACTIVE;
  }

  /** Returns whether that depends on a key selector, or on a later rescaling of one vertex. */
  private static boolean maySeparateChanges(DataStream<?> rows, JobInput changes) {
    boolean isBatchMode = isBatchMode(rows);
    return changes.hasKeyedExchange(isBatchMode)
        || (!isBatchMode
            && (changes.mayHaveUnchainedEdge()
                || !rows.getExecutionEnvironment().isChainingEnabled()));
  }

  /** Returns whether branches of a union before the sink have a common input. */
  private static boolean splitsInput(JobInput input) {
    List<Integer> nodeIds =
        ChangeOperator.streamOperators(input)
            .flatMap(branch -> new JobInput(branch).streamNodes())
            .map(Transformation::getId)
            .toList();
    return nodeIds.stream().distinct().count() < nodeIds.size();
  }

  private static boolean sortsKeyedInputs(DataStream<?> rows) {
    return isBatchMode(rows)
        && rows.getExecutionEnvironment().getConfiguration().get(ExecutionOptions.SORT_INPUTS);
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
