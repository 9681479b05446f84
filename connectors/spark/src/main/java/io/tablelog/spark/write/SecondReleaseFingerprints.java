package io.tablelog.spark.write;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.google.common.hash.Hashing;
import io.tablelog.spark.read.AppendStream;
import io.tablelog.spark.session.StreamingQueries;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.apache.spark.sql.catalyst.analysis.NamedRelation;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.NonSQLExpression;
import org.apache.spark.sql.catalyst.expressions.PlanExpression;
import org.apache.spark.sql.catalyst.expressions.UserDefinedExpression;
import org.apache.spark.sql.catalyst.plans.logical.Join;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.execution.datasources.v2.StreamingDataSourceV2ScanRelation;
import org.apache.spark.sql.execution.streaming.runtime.FileStreamSource;
import org.apache.spark.sql.execution.streaming.runtime.StreamExecution;
import org.apache.spark.sql.execution.streaming.runtime.StreamingExecutionRelation;
import org.apache.spark.sql.streaming.OutputMode;
import scala.jdk.javaapi.CollectionConverters;

/**
 * The fingerprint in the writer ids that the second release has generated. Tables store it, so the
 * hashed text must not change.
 */
final class SecondReleaseFingerprints {
  private SecondReleaseFingerprints() {}

  /**
   * Returns a hash of the query's name, sources and operators. It is empty unless equal hashes
   * imply repeated rows: every source starts at a fixed position, and no user code hides what the
   * query does.
   */
  static Optional<String> computeFingerprint(StreamExecution query) {
    if (!query.outputMode().equals(OutputMode.Append())) {
      return Optional.empty();
    }
    List<Optional<String>> nodes =
        StreamingQueries.listNodes(query.logicalPlan().children().head().canonicalized())
            .map(node -> node.children().isEmpty() ? describeSource(node) : describeOperator(node))
            .toList();
    if (nodes.stream().anyMatch(Optional::isEmpty)) {
      return Optional.empty();
    }
    String text =
        nodes.stream().map(Optional::orElseThrow).collect(joining("\n", query.name() + "\n", ""));
    return Optional.of(Hashing.sha256().hashString(text, UTF_8).toString().substring(0, 32));
  }

  private static Optional<String> describeSource(LogicalPlan leaf) {
    if (leaf instanceof StreamingExecutionRelation relation
        && relation.source() instanceof FileStreamSource files) {
      return Optional.of(files.toString());
    }
    if (leaf instanceof StreamingDataSourceV2ScanRelation scan) {
      if (scan.stream() instanceof AppendStream table) {
        return table.describeFixedStart();
      }
      Map<String, String> kafkaOptions = scan.relation().options();
      return "earliest".equalsIgnoreCase(kafkaOptions.get("startingOffsets"))
          ? Optional.of(new TreeMap<>(kafkaOptions).toString())
          : Optional.empty();
    }
    return leaf instanceof NamedRelation table ? Optional.of(table.name()) : Optional.empty();
  }

  private static Optional<String> describeOperator(LogicalPlan node) {
    if (node.expressions().exists(root -> root.exists(SecondReleaseFingerprints::isOpaque))) {
      return Optional.empty();
    }
    // The first form omits items of long lists, and the second one omits the columns' ordinals.
    return Optional.of(
        CollectionConverters.asJava(node.expressions()).stream()
            .map(expression -> expression + expression.sql())
            .collect(
                joining(
                    ",", node instanceof Join join ? join.joinType().sql() : node.nodeName(), "")));
  }

  private static boolean isOpaque(Expression expression) {
    return expression instanceof NonSQLExpression
        || expression instanceof UserDefinedExpression
        || expression instanceof PlanExpression;
  }
}
