package io.tablelog.spark.extension;

import io.tablelog.spark.checkpoint.StoreCheckpointFileManager;
import io.tablelog.spark.read.DriverRows;
import io.tablelog.spark.read.RddReads;
import io.tablelog.spark.read.ReusedScan;
import io.tablelog.spark.read.TraceScans;
import io.tablelog.spark.write.HideOverwriteConditions;
import io.tablelog.spark.write.KeepCommittedState;
import io.tablelog.spark.write.PinFunctionReads;
import io.tablelog.spark.write.PinReplayReads;
import java.util.List;
import org.apache.spark.sql.SparkSessionExtensions;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.rules.Rule;

/** Lists the rules. Unlike {@link TablelogExtensions}, it links only on a supported Spark. */
final class SessionRules {
  private SessionRules() {}

  /** Returns the stateless rules that run before Spark resolves a plan. */
  static List<Rule<LogicalPlan>> createHintRules() {
    return List.of(
        new RefuseStreamTimeTravel(),
        new ResolveChangeFeeds(),
        new ResolveStreams(),
        new CheckStatements(),
        new ResolveWriteTargets(),
        new KeepUpsertColumns(),
        new SkipCommittedStatements(),
        new RestoreSourceCtes(),
        new EvolveSchemas(),
        new CheckOverwriteSchema(),
        new FillAbsentMembers());
  }

  static void injectRules(SparkSessionExtensions extensions) {
    // Spark builds the parser of each session, and has no other hook for a new session.
    extensions.injectParser(
        (session, parser) -> {
          StoreCheckpointFileManager.installAsDefault(session.sparkContext().hadoopConfiguration());
          return new HintRuleParser(session, parser);
        });
    createHintRules().forEach(rule -> extensions.injectHintResolutionRule(session -> rule));
    extensions.injectResolutionRule(InstallHintRules::new);
    extensions.injectPreCBORule(session -> new HideOverwriteConditions());
    extensions.injectPreCBORule(session -> new PinFunctionReads.PinNormalizedQueries());
    extensions.injectPlannerStrategy(session -> new PinFunctionReads.RecordCachedQueries());
    extensions.injectPlannerStrategy(session -> new SkipCommittedWrites());
    extensions.injectCheckRule(session -> CheckStatements::checkProvider);
    extensions.injectCheckRule(session -> RddReads::recordOrigin);
    extensions.injectCheckRule(session -> PinFunctionReads::recordCheckpoint);
    extensions.injectCheckRule(session -> plan -> DriverRows.recordOrigins(session, plan));
    // Spark 4.2 may bind the parameter of an IDENTIFIER clause after the hint rules.
    extensions.injectResolutionRule(session -> new ResolveWriteTargets());
    extensions.injectResolutionRule(session -> new ResolveChangeFeeds());
    extensions.injectResolutionRule(session -> new KeepUpsertColumns());
    extensions.injectResolutionRule(session -> new AlignAssignments());
    extensions.injectPlanNormalizationRule(RefreshStaleCaches::new);
    extensions.injectPlanNormalizationRule(session -> new UnifyTableVersions());
    extensions.injectPlanNormalizationRule(session -> new PinReplayReads());
    extensions.injectPlanNormalizationRule(session -> new PinFunctionReads());
    extensions.injectPlanNormalizationRule(session -> new PlanRowChanges.HideFromOptimizer());
    extensions.injectPlannerStrategy(session -> new PlanRowChanges());
    extensions.injectPlannerStrategy(session -> new PlanMultiInserts());
    extensions.injectPlannerStrategy(session -> new SerializeCacheRefreshes());
    extensions.injectPlannerStrategy(session -> new KeepCachedNaNs());
    extensions.injectOptimizerRule(session -> new AvoidPushdownFailures());
    extensions.injectColumnar(session -> new TraceScans());
    ReusedScan.setCollectionListener(PinFunctionReads::recordRepeatedCollection);
    extensions.injectColumnar(session -> new KeepCommittedState());
  }
}
