package io.tablelog.spark.extension;

import io.tablelog.spark.checkpoint.StoreCheckpointFileManager;
import io.tablelog.spark.write.HideOverwriteConditions;
import io.tablelog.spark.write.KeepCommittedState;
import org.apache.spark.sql.SparkSessionExtensions;

/** Lists the rules. Unlike {@link TablelogExtensions}, it links only on a supported Spark. */
final class SessionRules {
  private SessionRules() {}

  static void injectRules(SparkSessionExtensions extensions) {
    // Spark builds the parser of each session, and has no other hook for a new session.
    extensions.injectParser(
        (session, parser) -> {
          StoreCheckpointFileManager.installAsDefault(session.sparkContext().hadoopConfiguration());
          return parser;
        });
    extensions.injectPreCBORule(session -> new HideOverwriteConditions());
    extensions.injectHintResolutionRule(session -> new RefuseStreamTimeTravel());
    extensions.injectPlannerStrategy(session -> new SkipCommittedWrites());
    extensions.injectHintResolutionRule(session -> new CheckStatements());
    extensions.injectCheckRule(session -> CheckStatements::checkProvider);
    extensions.injectHintResolutionRule(session -> new ResolveWriteTargets());
    // Spark 4.2 may bind the parameter of an IDENTIFIER clause after the hint rules.
    extensions.injectResolutionRule(session -> new ResolveWriteTargets());
    extensions.injectHintResolutionRule(session -> new SkipCommittedStatements());
    extensions.injectHintResolutionRule(session -> new EvolveSchemas());
    extensions.injectResolutionRule(session -> new AlignAssignments());
    extensions.injectPlanNormalizationRule(RefreshStaleCaches::new);
    extensions.injectPlanNormalizationRule(session -> new UnifyTableVersions());
    extensions.injectPlanNormalizationRule(session -> new PlanRowChanges.HideFromOptimizer());
    extensions.injectPlannerStrategy(session -> new PlanRowChanges());
    extensions.injectPlannerStrategy(session -> new PlanMultiInserts());
    extensions.injectPlannerStrategy(session -> new SerializeCacheRefreshes());
    extensions.injectPlannerStrategy(session -> new KeepCachedNaNs());
    extensions.injectOptimizerRule(session -> new AvoidPushdownFailures());
    extensions.injectColumnar(session -> new KeepCommittedState());
  }
}
