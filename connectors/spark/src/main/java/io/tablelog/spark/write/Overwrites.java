package io.tablelog.spark.write;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.spark.convert.RowCondition;
import io.tablelog.spark.session.TableVersion;
import java.util.Optional;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.plans.logical.AppendData;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.OverwriteByExpression;
import org.apache.spark.sql.catalyst.plans.logical.OverwritePartitionsDynamic;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;

/** Decides which rows an overwrite replaces. */
final class Overwrites {
  static final Replacement ALL_ROWS = new Replacement.AllRows();

  private Overwrites() {}

  /**
   * Returns the condition of an optimized {@code command} or of its options. It selects the rows to
   * replace, and each written row must match it.
   *
   * @throws IllegalArgumentException if the options contradict the command
   */
  static Optional<RowCondition> findCondition(
      TableVersion target, LogicalPlan command, WriteOptions options) {
    Optional<RowCondition> replaceWhere = options.findReplaceWhere(target.getSchema());
    if (command instanceof AppendData) {
      checkArgument(
          replaceWhere.isEmpty(), "The write option replaceWhere requires the save mode overwrite");
    } else if (command instanceof OverwritePartitionsDynamic dynamic) {
      // Spark has discarded the statement's PARTITION clause, which a static overwrite needs.
      checkArgument(
          !options.hasOverwriteMode("static"),
          "The write option partitionOverwriteMode=static conflicts with this dynamic overwrite; set spark.sql.sources.partitionOverwriteMode=static");
      // The option overrides the session's mode, but not a call of overwritePartitions(). Only that
      // call matches columns by name and has its options in the command.
      checkArgument(
          replaceWhere.isEmpty() || !dynamic.isByName() || dynamic.writeOptions().isEmpty(),
          "The write option replaceWhere cannot be combined with overwritePartitions()");
    } else {
      Expression condition = HideOverwriteConditions.getCondition((OverwriteByExpression) command);
      if (!condition.equals(Literal.TrueLiteral())) {
        checkArgument(
            !options.overwritesPart(),
            "The write options replaceWhere and partitionOverwriteMode=dynamic cannot be combined with a PARTITION clause or an overwrite condition");
        return Optional.of(new RowCondition(target.getSchema(), condition));
      }
    }
    return replaceWhere;
  }

  /** Returns empty for an append. {@code condition} is the result of {@link #findCondition}. */
  static Optional<Replacement> findReplacement(
      TableVersion target,
      LogicalPlan command,
      WriteOptions options,
      Optional<RowCondition> condition) {
    if (command instanceof AppendData) {
      return Optional.empty();
    } else if (condition.isPresent()) {
      return Optional.of(new Replacement.MatchingRows(condition.get()));
    }
    boolean savesPartitions = isSave(command) && options.isDynamicByDefault(target.getDefinition());
    checkArgument(
        !savesPartitions || !options.overwritesSchema(),
        "The write option overwriteSchema requires an overwrite of the whole table; set the write option partitionOverwriteMode=static");
    return Optional.of(
        savesPartitions
                || command instanceof OverwritePartitionsDynamic
                || options.hasOverwriteMode("dynamic")
            ? new Replacement.WrittenPartitions()
            : ALL_ROWS);
  }

  /**
   * Spark plans DataFrameWriter.save as a truncation, whatever the session's mode. Only that method
   * gives its path to both the command and the target.
   */
  private static boolean isSave(LogicalPlan command) {
    return command instanceof OverwriteByExpression overwrite
        && overwrite.writeOptions().nonEmpty()
        && overwrite.table() instanceof DataSourceV2Relation relation
        && relation.options().containsKey("path");
  }
}
