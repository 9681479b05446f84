package io.tablelog.spark.write;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toSet;

import com.google.common.hash.Hashing;
import io.tablelog.spark.convert.Seqs;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.expressions.Alias;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.Cast;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.execution.streaming.runtime.StreamExecution;
import org.apache.spark.sql.streaming.OutputMode;
import org.apache.spark.sql.types.IntegralType;
import org.apache.spark.sql.types.StringType;
import scala.jdk.javaapi.CollectionConverters;

/**
 * Identifies streaming queries that can write the same rows again when they get a new checkpoint:
 * those that share a streaming source, unless they give its rows other values in the same constant
 * columns. Operators and static inputs are not compared, because their plans change with the
 * schemas and files that they read. Tables store fingerprints in writer ids, so their text must not
 * change.
 */
final class QueryFingerprints {
  private QueryFingerprints() {}

  /** The hashes of one source, and of the names and the values of its constant output columns. */
  record Fingerprint(String sourceHash, String columnHash, String valueHash) {
    String formatSourcePrefix() {
      return "source-" + sourceHash + "-";
    }

    String formatColumnPrefix() {
      return formatSourcePrefix() + columnHash + "-";
    }

    String formatText() {
      return formatColumnPrefix() + valueHash;
    }
  }

  /** Returns one fingerprint for each source that a new checkpoint reads again, in sorted order. */
  static List<Fingerprint> computeFingerprints(StreamExecution query) {
    if (!query.outputMode().equals(OutputMode.Append())) {
      return List.of();
    }
    LogicalPlan input = query.logicalPlan().children().head();
    Set<String> outputNames = Seqs.stream(input.output()).map(Attribute::name).collect(toSet());
    return listFingerprints(query, input, outputNames, Map.of())
        .distinct()
        .sorted(Comparator.comparing(Fingerprint::formatText))
        .toList();
  }

  /** {@code outerConstants} are those of the ancestors of {@code node}. */
  private static Stream<Fingerprint> listFingerprints(
      StreamExecution query,
      LogicalPlan node,
      Set<String> outputNames,
      Map<String, Object> outerConstants) {
    Map<String, Object> constants = new TreeMap<>(outerConstants);
    for (Expression expression : CollectionConverters.asJava(node.expressions())) {
      if (expression instanceof Alias alias && outputNames.contains(alias.name())) {
        findConstant(alias.child()).forEach(value -> constants.putIfAbsent(alias.name(), value));
      }
    }
    return Stream.concat(
        SourceDescriptions.describeSource(query, node)
            .map(
                source ->
                    new Fingerprint(
                        hashText(source), hashText(constants.keySet()), hashText(constants))),
        Seqs.stream(node.children())
            .flatMap(child -> listFingerprints(query, child, outputNames, constants)));
  }

  private static String hashText(Object value) {
    return Hashing.sha256().hashString(value.toString(), UTF_8).toString().substring(0, 16);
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
