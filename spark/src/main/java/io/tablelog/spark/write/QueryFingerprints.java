package io.tablelog.spark.write;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.tablelog.spark.convert.Seqs;
import io.tablelog.spark.session.StreamingQueries;
import java.util.List;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.expressions.Alias;
import org.apache.spark.sql.catalyst.expressions.Cast;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.execution.streaming.runtime.StreamExecution;
import org.apache.spark.sql.streaming.OutputMode;
import org.apache.spark.sql.types.IntegralType;
import org.apache.spark.sql.types.StringType;

/**
 * Identifies streaming queries that can write the same rows again when they get a new checkpoint:
 * those that share a streaming source and have the same constant output columns. Operators and
 * static inputs are not compared, because their plans change with the schemas and files that they
 * read. Tables store fingerprints in writer ids, so the hashed text must not change.
 */
final class QueryFingerprints {
  private QueryFingerprints() {}

  /** Returns one fingerprint for each source that a new checkpoint reads again, in sorted order. */
  static List<String> computeFingerprints(StreamExecution query) {
    if (!query.outputMode().equals(OutputMode.Append())) {
      return List.of();
    }
    LogicalPlan input = query.logicalPlan().children().head();
    List<String> constants = describeConstantColumns(input);
    return StreamingQueries.listNodes(input)
        .flatMap(node -> SourceDescriptions.describeSource(query, node))
        .map(source -> Hashing.sha256().hashString(source + "\n" + constants, UTF_8).toString())
        .map(hash -> "source-" + hash.substring(0, 32))
        .distinct()
        .sorted()
        .toList();
  }

  private static List<String> describeConstantColumns(LogicalPlan input) {
    return StreamingQueries.listNodes(input)
        .flatMap(node -> Seqs.stream(node.expressions()))
        .filter(Alias.class::isInstance)
        .map(Alias.class::cast)
        .filter(alias -> input.output().exists(column -> column.name().equals(alias.name())))
        .flatMap(alias -> findConstant(alias.child()).map(value -> alias.name() + "=" + value))
        .distinct()
        .sorted()
        .toList();
  }

  /** Omits dates, timestamps and fractions, which usually hold the time of the run. */
  private static Stream<Object> findConstant(Expression expression) {
    if (expression instanceof Cast cast) {
      return isStringOrInteger(cast) ? findConstant(cast.child()) : Stream.empty();
    }
    return expression instanceof Literal literal && isStringOrInteger(literal)
        ? Stream.ofNullable(literal.value())
        : Stream.empty();
  }

  private static boolean isStringOrInteger(Expression expression) {
    return expression.dataType() instanceof StringType
        || expression.dataType() instanceof IntegralType;
  }
}
