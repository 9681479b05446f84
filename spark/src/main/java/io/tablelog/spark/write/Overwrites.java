package io.tablelog.spark.write;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.core.expression.Predicates;
import io.tablelog.spark.convert.RowCondition;
import io.tablelog.spark.session.TableVersion;
import java.util.Optional;

/** Decides which rows an overwrite replaces. */
final class Overwrites {
  private Overwrites() {}

  static Replacement replaceRows(TableVersion target, RowCondition condition) {
    return condition
        .convertExactly(target.getCommittedSchema())
        .filter(
            predicate ->
                target
                    .getDefinition()
                    .getPartitionFieldIds()
                    .containsAll(predicate.bindToSchema(target.getCommittedSchema()).getFieldIds()))
        .<Replacement>map(Replacement.MatchingFiles::new)
        .orElseGet(() -> new Replacement.MatchingRows(condition));
  }

  /**
   * Narrows an overwrite by the write's options, which Spark does not interpret.
   *
   * @param requested what Spark asks to replace, or empty for an append
   */
  static Optional<Replacement> applyOptions(
      TableVersion target,
      Optional<Replacement> requested,
      WriteOptions options,
      Optional<RowCondition> replaceWhere) {
    if (requested.isEmpty()) {
      checkArgument(
          replaceWhere.isEmpty(), "The write option replaceWhere requires the save mode overwrite");
      return requested;
    }
    boolean dynamic = requested.get() instanceof Replacement.WrittenPartitions;
    if (!options.overwritesPart()) {
      // Spark has already discarded the statement's PARTITION clause, which a static overwrite
      // needs.
      checkArgument(
          !dynamic || !options.hasOverwriteMode("static"),
          "The write option partitionOverwriteMode=static conflicts with this dynamic overwrite; set spark.sql.sources.partitionOverwriteMode=static");
      return requested;
    }
    checkArgument(
        dynamic || requested.get().equals(new Replacement.MatchingFiles(Predicates.alwaysTrue())),
        "The write options replaceWhere and partitionOverwriteMode=dynamic cannot be combined with a PARTITION clause or an overwrite condition");
    return Optional.of(
        replaceWhere
            .map(condition -> replaceRows(target, condition))
            .orElseGet(Replacement.WrittenPartitions::new));
  }
}
