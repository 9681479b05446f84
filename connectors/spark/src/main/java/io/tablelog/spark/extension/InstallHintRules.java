package io.tablelog.spark.extension;

import io.tablelog.spark.convert.Seqs;
import io.tablelog.spark.session.ConnectorRules;
import java.util.stream.Stream;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.analysis.Analyzer;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.rules.Rule;

/**
 * Adds the connector's hint rules to the analyzer of a session with Hive support, which Spark
 * builds without those of any extension. No other kind of rule runs before Spark's resolution.
 *
 * <p>They apply from the next analysis on. So this rule covers DataFrames, which are analyzed
 * before they are written, and {@link HintRuleParser} covers SQL.
 */
final class InstallHintRules extends Rule<LogicalPlan> implements ConnectorRules.Marker {
  private final SparkSession session;

  InstallHintRules(SparkSession session) {
    this.session = session;
  }

  @Override
  public LogicalPlan apply(LogicalPlan plan) {
    installRules(session);
    return plan;
  }

  static void installRules(SparkSession session) {
    Analyzer analyzer = session.sessionState().analyzer();
    if (!hasRules(analyzer)) {
      appendRules(analyzer);
    }
  }

  private static boolean hasRules(Analyzer analyzer) {
    return analyzer.hintResolutionRules().exists(EvolveSchemas.class::isInstance);
  }

  private static synchronized void appendRules(Analyzer analyzer) {
    if (hasRules(analyzer)) {
      return;
    }
    var rules =
        Stream.concat(
            Seqs.stream(analyzer.hintResolutionRules()), SessionRules.createHintRules().stream());
    try {
      FieldUtils.writeField(analyzer, "hintResolutionRules", Seqs.collect(rules), true);
    } catch (IllegalAccessException e) {
      throw new IllegalStateException("Cannot add the connector's hint rules to the analyzer", e);
    }
  }
}
