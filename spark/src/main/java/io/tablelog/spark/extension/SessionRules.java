package io.tablelog.spark.extension;

import org.apache.spark.sql.SparkSessionExtensions;

/** Lists the rules. Unlike {@link TablelogExtensions}, it links only on a supported Spark. */
final class SessionRules {
  private SessionRules() {}

  static void injectRules(SparkSessionExtensions extensions) {
    extensions.injectHintResolutionRule(session -> new RefuseStreamTimeTravel());
    extensions.injectPlannerStrategy(session -> new SkipCommittedWrites());
  }
}
