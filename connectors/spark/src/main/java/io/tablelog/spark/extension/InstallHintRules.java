package io.tablelog.spark.extension;

import io.tablelog.spark.convert.Seqs;
import io.tablelog.spark.write.SchemaEvolution;
import java.lang.reflect.Field;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.Stream;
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
final class InstallHintRules extends Rule<LogicalPlan> {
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
    return analyzer.hintResolutionRules().exists(SchemaEvolution.AnalyzerRule.class::isInstance);
  }

  private static synchronized void appendRules(Analyzer analyzer) {
    if (!hasRules(analyzer)) {
      setRules(
          analyzer,
          "hintResolutionRules",
          Stream.concat(
              Seqs.stream(analyzer.hintResolutionRules()),
              SessionRules.createHintRules().stream()));
    }
  }

  static void setRules(Analyzer analyzer, String fieldName, Stream<Rule<LogicalPlan>> rules) {
    Field field =
        Stream.<Class<?>>iterate(analyzer.getClass(), Objects::nonNull, Class::getSuperclass)
            .flatMap(type -> Arrays.stream(type.getDeclaredFields()))
            .filter(candidate -> candidate.getName().equals(fieldName))
            .findFirst()
            .orElseThrow();
    field.setAccessible(true);
    try {
      field.set(analyzer, Seqs.collect(rules));
    } catch (IllegalAccessException e) {
      throw new IllegalStateException("Cannot add the connector's rules to " + field, e);
    }
  }
}
