package io.tablelog.differential.generate;

import io.tablelog.differential.run.Action;
import io.tablelog.differential.run.Step;
import java.util.List;

/** Generates steps that change Tablelog's plans or files, and must not change any result. */
final class Tuning {
  private static final List<String> SETTINGS =
      List.of(
          "spark.sql.adaptive.enabled = false",
          "spark.sql.autoBroadcastJoinThreshold = -1",
          "spark.sql.codegen.wholeStage = false",
          "spark.sql.files.maxPartitionBytes = 4096",
          "spark.sql.optimizer.dynamicPartitionPruning.reuseBroadcastOnly = false",
          "spark.sql.optimizer.nestedSchemaPruning.enabled = false",
          "spark.sql.optimizer.runtime.rowLevelOperationGroupFilter.enabled = false",
          "spark.sql.parquet.columnarReaderBatchSize = 7",
          "spark.sql.shuffle.partitions = 3");

  private final Choices choices;

  Tuning(Choices choices) {
    this.choices = choices;
  }

  List<Step> generateSettings() {
    return choices.pickSubset(SETTINGS, 0, 2).stream()
        .map(
            setting ->
                Step.ofAction("SET", Action.ofStatement("SET " + setting))
                    .withReference(Action.NOTHING))
        .toList();
  }

  Step generateCompaction(String table) {
    String arguments = choices.pickValue("", ", rewrite_all => true", ", sort_by => 'id'");
    return Step.ofWrite(
            "CALL compact",
            table,
            "CALL system.compact(table => '%s'%s)".formatted(table, arguments))
        .withReference(Action.NOTHING);
  }

  Step createCache(String table) {
    return Step.ofWrite("CACHE TABLE", table, "CACHE TABLE " + table).withReference(Action.NOTHING);
  }
}
