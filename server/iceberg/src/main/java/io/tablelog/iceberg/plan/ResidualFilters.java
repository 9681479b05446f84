package io.tablelog.iceberg.plan;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tablelog.core.file.DataFile;
import io.tablelog.parquet.format.ExactFileNames;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.ExpressionParser;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.JsonUtil;

/**
 * The residual filters of one partition specification as JSON, both equivalent to the plan's
 * filter. Iceberg's reader wrongly skips a row group whose bounds are in milliseconds or ignore
 * NaN, or whose dictionary has only the other zero. It skips none for a transformed column, so such
 * terms get the identity transform.
 */
record ResidualFilters(String nativeFilter, String importedFilter) {
  static ResidualFilters createFilters(
      Expression filter, ScanColumns columns, Set<Integer> partitionFieldIds) {
    String json = ExpressionParser.toJson(filter);
    TermRewriter nativeTerms =
        new TermRewriter(
            columns,
            partitionFieldIds,
            (type, predicate) -> FloatLiterals.isFloatingPoint(type) && hasZero(predicate));
    TermRewriter importedTerms =
        new TermRewriter(
            columns,
            partitionFieldIds,
            (type, predicate) ->
                FloatLiterals.isFloatingPoint(type) || type.typeId() == Type.TypeID.TIMESTAMP);
    return new ResidualFilters(nativeTerms.rewriteJson(json), importedTerms.rewriteJson(json));
  }

  String getFilter(DataFile file) {
    return ExactFileNames.isExact(file) ? nativeFilter : importedFilter;
  }

  private static boolean hasZero(JsonNode predicate) {
    return Stream.concat(Stream.of(predicate.path("value")), predicate.path("values").valueStream())
        .anyMatch(value -> value.isNumber() && value.doubleValue() == 0);
  }

  /** Leaves partition columns unchanged, whose terms the reader evaluates once for each file. */
  private record TermRewriter(
      ScanColumns columns,
      Set<Integer> partitionFieldIds,
      BiPredicate<Type, JsonNode> needsTransform) {
    String rewriteJson(String json) {
      JsonNode filter = JsonUtil.parse(json, node -> node);
      rewriteTerms(filter);
      return filter.toString();
    }

    private void rewriteTerms(JsonNode node) {
      if (!node.path("term").isTextual() || !(node.has("value") || node.has("values"))) {
        node.forEach(this::rewriteTerms);
        return;
      }
      String name = node.path("term").asText();
      Types.NestedField column = columns.resolveName(name);
      if (!partitionFieldIds.contains(column.fieldId())
          && needsTransform.test(column.type(), node)) {
        ((ObjectNode) node)
            .putObject("term")
            .put("type", "transform")
            .put("transform", "identity")
            .put("term", name);
      }
    }
  }
}
