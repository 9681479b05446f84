package io.tablelog.spark.extension;

import io.tablelog.spark.convert.Seqs;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.analysis.Analyzer;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.rules.Rule;

/**
 * The analyzer rules that the catalog adds to a session without the extension. They apply from the
 * next analysis on, because the running one has listed its rules already.
 */
final class AddJarRules {
  private AddJarRules() {}

  static synchronized void installRules(Analyzer analyzer) {
    if (analyzer.hintResolutionRules().exists(SkipReruns.class::isInstance)) {
      return;
    }
    InstallHintRules.setRules(
        analyzer,
        "hintResolutionRules",
        Stream.concat(
            Seqs.stream(analyzer.hintResolutionRules()),
            Stream.of(new CheckStatements(), new SkipReruns())));
    InstallHintRules.setRules(
        analyzer,
        "extendedResolutionRules",
        Stream.concat(
            Seqs.stream(analyzer.extendedResolutionRules()),
            Stream.of(new AlignUnresolvedAssignments())));
  }

  /** Leaves the target of every statement but a rerun to Spark's own resolution. */
  private static final class SkipReruns extends Rule<LogicalPlan> {
    @Override
    public LogicalPlan apply(LogicalPlan plan) {
      LogicalPlan result =
          new SkipCommittedStatements().apply(new ResolveWriteTargets().apply(plan));
      // This check needs the resolved target too.
      var unused = new CheckOverwriteSchema().apply(result);
      return result.exists(CommittedStatement.class::isInstance) ? result : plan;
    }
  }

  /** {@link PlanRowChanges} aligns the assignments whose positional casts Spark accepts. */
  private static final class AlignUnresolvedAssignments extends Rule<LogicalPlan> {
    @Override
    public LogicalPlan apply(LogicalPlan plan) {
      return plan.resolved() ? plan : new AlignAssignments().apply(plan);
    }
  }
}
