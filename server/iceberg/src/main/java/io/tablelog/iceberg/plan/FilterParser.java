package io.tablelog.iceberg.plan;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Map;
import java.util.Set;
import org.apache.iceberg.Schema;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.ExpressionParser;
import org.apache.iceberg.util.JsonUtil;

/**
 * Parses a filter whose field ids refer to {@code schema}. Iceberg's parser knows only the
 * deprecated predicates with "term", so those with "child", "left" and "right" are converted first.
 */
record FilterParser(Schema schema) {
  private static final Set<String> CONNECTIVES = Set.of("and", "or", "not");
  private static final Map<String, String> COMMUTED_TYPES =
      Map.of(
          "lt", "gt", "lt-eq", "gt-eq", "gt", "lt", "gt-eq", "lt-eq", "eq", "eq", "not-eq",
          "not-eq");

  Expression parseFilter(JsonNode filter) {
    JsonNode converted = filter.deepCopy();
    convertPredicate(converted);
    return ExpressionParser.fromJson(converted);
  }

  private void convertPredicate(JsonNode node) {
    if (!(node instanceof ObjectNode predicate)) {
      return;
    }
    String type = getType(predicate);
    if (CONNECTIVES.contains(type)) {
      predicate.forEach(this::convertPredicate);
    } else if (predicate.has("child")) {
      setTerm(predicate, predicate.get("child"));
    } else if (predicate.has("left")) {
      JsonNode left = predicate.get("left");
      JsonNode right = JsonUtil.get("right", predicate);
      if (isLiteral(right)) {
        setTerm(predicate, left);
        predicate.set("value", right);
      } else if (isLiteral(left) && COMMUTED_TYPES.containsKey(type)) {
        setTerm(predicate, right);
        predicate.put("type", COMMUTED_TYPES.get(type)).set("value", left);
      } else {
        throw createRefusal(predicate);
      }
    }
    if (getType(predicate.path("values")).equals("literals")) {
      predicate.set("values", JsonUtil.get("values", predicate.get("values")));
    }
  }

  private void setTerm(ObjectNode predicate, JsonNode operand) {
    checkArgument(!predicate.has("term"), "A predicate with 'term' cannot have 'child' or 'left'");
    if (!getType(operand).equals("reference")) {
      throw createRefusal(predicate);
    }
    String name =
        operand.has("id")
            ? schema.findColumnName(JsonUtil.getInt("id", operand))
            : JsonUtil.getString("name", operand);
    checkArgument(name != null, "The snapshot has no field with id=%s", operand.get("id"));
    predicate.put("term", name);
  }

  private static boolean isLiteral(JsonNode operand) {
    return operand.isValueNode() || getType(operand).equals("literal");
  }

  private static String getType(JsonNode node) {
    return node.path("type").asText();
  }

  private static UnsupportedPlanException createRefusal(JsonNode predicate) {
    return new UnsupportedPlanException(
        "This catalog plans a predicate of type '%s' only on a column and literals"
            .formatted(getType(predicate)));
  }
}
