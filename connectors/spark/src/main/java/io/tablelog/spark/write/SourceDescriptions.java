package io.tablelog.spark.write;

import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import io.tablelog.spark.read.AppendStream;
import io.tablelog.spark.session.StreamingQueries;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.execution.datasources.v2.StreamingDataSourceV2ScanRelation;
import org.apache.spark.sql.execution.streaming.runtime.FileStreamSource;
import org.apache.spark.sql.execution.streaming.runtime.StreamExecution;
import org.apache.spark.sql.execution.streaming.runtime.StreamingExecutionRelation;
import org.apache.spark.sql.execution.streaming.runtime.StreamingRelation;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;
import scala.jdk.javaapi.CollectionConverters;

/** Names the stored input of a streaming source for {@link QueryFingerprints}. */
final class SourceDescriptions {
  /** The package of the rate, socket and memory sources, which have no stored input. */
  private static final String GENERATOR_PACKAGE = "org.apache.spark.sql.execution.streaming.";

  private static final String KAFKA_PACKAGE = "org.apache.spark.sql.kafka010.";

  /** The options of other connectors that set a start, a rate or a credential. */
  private static final Pattern UNCOMPARED_OPTION =
      Pattern.compile("start|trigger|batch|timeout|password|secret|token|access.?key");

  private SourceDescriptions() {}

  /** Returns nothing unless {@code node} is a source that a new checkpoint reads again. */
  static Stream<String> describeSource(StreamExecution query, LogicalPlan node) {
    if (node instanceof StreamingExecutionRelation relation) {
      String className = relation.source().getClass().getName();
      List<CaseInsensitiveStringMap> candidates = listV1Options(query);
      return relation.source() instanceof FileStreamSource
              || candidates.isEmpty()
              || candidates.stream().anyMatch(options -> repeatsInput(className, options))
          // The default text of an object ends with its identity hash code.
          ? Stream.of(relation.source().toString().replaceFirst("@\\p{XDigit}+$", ""))
          : Stream.empty();
    }
    if (!(node instanceof StreamingDataSourceV2ScanRelation scan)) {
      return Stream.empty();
    }
    if (scan.stream() instanceof AppendStream table) {
      return table.describeFixedStart().stream().map(unused -> table.getTableId());
    }
    return describeConnector(
        scan.stream().getClass().getName(),
        scan.relation().table().name(),
        scan.relation().options());
  }

  /** A Kafka source is named by each of its topics, because the list of brokers can change. */
  static Stream<String> describeConnector(
      String className, String tableName, CaseInsensitiveStringMap options) {
    if (!repeatsInput(className, options)) {
      return Stream.empty();
    } else if (!className.startsWith(KAFKA_PACKAGE)) {
      return Stream.of(
          tableName
              + new TreeMap<>(
                  Maps.filterKeys(options, key -> !UNCOMPARED_OPTION.matcher(key).find())));
    }
    return (options.containsKey("subscribe")
            ? Splitter.on(',')
                .trimResults()
                .omitEmptyStrings()
                .splitToStream(options.get("subscribe"))
            : Stream.of(options.getOrDefault("subscribePattern", options.get("assign"))))
        .map("kafka:"::concat);
  }

  /** A source of Spark's first connector API does not expose its own options. */
  private static List<CaseInsensitiveStringMap> listV1Options(StreamExecution query) {
    return StreamingQueries.listNodes(query.analyzedPlan())
        .filter(StreamingRelation.class::isInstance)
        .map(node -> CollectionConverters.asJava(((StreamingRelation) node).dataSource().options()))
        .map(CaseInsensitiveStringMap::new)
        .toList();
  }

  /** Assumes a fixed start for an unknown source, because the opposite could repeat rows. */
  private static boolean repeatsInput(String className, Map<String, String> options) {
    List<String> startValues =
        options.keySet().stream().filter(key -> key.contains("start")).map(options::get).toList();
    return !className.startsWith(GENERATOR_PACKAGE)
        && !(className.startsWith(KAFKA_PACKAGE) && startValues.isEmpty())
        && startValues.stream().noneMatch("latest"::equalsIgnoreCase);
  }
}
