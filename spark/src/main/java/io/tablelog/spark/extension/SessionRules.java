package io.tablelog.spark.extension;

import io.tablelog.spark.write.HideOverwriteConditions;
import org.apache.spark.sql.SparkSessionExtensions;

/** Lists the rules. Unlike {@link TablelogExtensions}, it links only on a supported Spark. */
final class SessionRules {
  private SessionRules() {}

  static void injectRules(SparkSessionExtensions extensions) {
    extensions.injectPreCBORule(session -> new HideOverwriteConditions());
    extensions.injectHintResolutionRule(session -> new RefuseStreamTimeTravel());
    extensions.injectPlannerStrategy(session -> new SkipCommittedWrites());
    extensions.injectHintResolutionRule(session -> new CheckStatements());
    extensions.injectCheckRule(session -> CheckStatements::checkProvider);
    extensions.injectHintResolutionRule(session -> new EvolveSchemas());
    extensions.injectHintResolutionRule(session -> new CheckMergeCardinality());
    extensions.injectPostHocResolutionRule(session -> new MaterializeSources());
    extensions.injectOptimizerRule(session -> new AvoidPushdownFailures());
  }
}
