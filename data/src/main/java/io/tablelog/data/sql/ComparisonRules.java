package io.tablelog.data.sql;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Streams;
import com.google.common.primitives.Doubles;
import io.tablelog.core.schema.DecimalType;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.Literal;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.Schema;
import io.tablelog.core.schema.StructType;
import io.tablelog.data.engine.Session;
import io.tablelog.data.engine.Sql;
import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;

/**
 * Refuses the comparisons of a column or nested field for which DuckDB's implicit cast changes an
 * operand, so that a job would change rows that its condition does not name.
 */
record ComparisonRules(Session session, Schema schema) {
  void checkTree(JsonNode node) {
    if (node.has("cte_map") || node.path("class").asText().equals("LAMBDA")) {
      // A name in another scope need not be a column of the table.
      return;
    }
    if (node.path("subquery_type").asText().equals("ANY")) {
      checkSubquery(node);
    } else if (node.path("type").asText().startsWith("COMPARE_")) {
      checkOperands(
          (node.has("children") ? node.path("children") : node)
              .valueStream()
              .filter(operand -> operand.has("class"))
              .toList(),
          isOrdering(node.path("type")));
    }
    node.forEach(this::checkTree);
  }

  private static boolean isOrdering(JsonNode comparison) {
    return comparison.asText().matches(".*(THAN|BETWEEN).*");
  }

  private void checkOperands(List<JsonNode> operands, boolean isOrdering) {
    for (JsonNode operand : operands) {
      findColumn(operand)
          .ifPresent(column -> operands.forEach(other -> checkOperand(column, other, isOrdering)));
    }
    ListMultimap<Integer, JsonNode> elementsByIndex = ArrayListMultimap.create();
    for (JsonNode operand : operands) {
      int index = 0;
      for (JsonNode element : listRowElements(operand)) {
        elementsByIndex.put(index++, element);
      }
    }
    Multimaps.asMap(elementsByIndex)
        .values()
        .forEach(elements -> checkOperands(elements, isOrdering));
  }

  private void checkOperand(Field column, JsonNode operand, boolean isOrdering) {
    if (operand.path("subquery_type").asText().equals("SCALAR")) {
      checkSubqueryColumn(column, operand, 0, isOrdering);
    } else if (operand.at("/literal/kind").asText().equals("STRING")) {
      checkText(column, operand.at("/literal/text").asText());
    } else if (column.type() == PrimitiveType.STRING
        && !findColumn(operand).equals(Optional.of(column))) {
      String sql = SqlParser.formatExpressions(session, List.of(operand));
      String type =
          listTypes("SELECT %s FROM (%s)".formatted(sql, Sql.selectNoRows(schema))).get(0);
      checkArgument(
          !Sql.isExactNumber(type) && !Sql.isFloatingPoint(type),
          "Column '%s' is compared with the number %s, which other strings would also equal; quote the number, or cast the column",
          column,
          sql);
    }
  }

  /** DuckDB casts {@code text} to the column's type, and discards what that type cannot hold. */
  private void checkText(Field column, String text) {
    String number = text.strip().replace("_", "");
    if (column.type() == PrimitiveType.DATE) {
      checkArgument(
          !text.contains(":") || areCastsEqual(text, "DATE", "TIMESTAMP"),
          "Column '%s' is compared with the string '%s', whose time of day would be dropped; remove the time, or cast the string to TIMESTAMP",
          column,
          text);
    } else if (column.type() == PrimitiveType.TIMESTAMP_NTZ) {
      checkArgument(
          !text.matches(".*:.*[-+A-Za-z].*") || areCastsEqual(text, "TIMESTAMP", "TIMESTAMPTZ"),
          "Column '%s' is compared with the string '%s', whose offset would be dropped; remove the offset, or cast the string to TIMESTAMPTZ",
          column,
          text);
    } else if (Sql.isExactNumber(Sql.formatType(column.type()))
        && Doubles.tryParse(number) != null) {
      checkArgument(
          Literal.convertObject(column.type(), new BigDecimal(number)).exact(),
          "Column '%s' is compared with the string '%s', which would be rounded; remove the quotes, or cast it to a wider DECIMAL",
          column,
          text);
    }
  }

  private boolean areCastsEqual(String text, String firstType, String secondType) {
    return session
        .queryTexts(
            "SELECT 'different' WHERE TRY_CAST(%1$s AS %2$s) <> TRY_CAST(%1$s AS %3$s)"
                .formatted(Sql.quoteText(text), firstType, secondType))
        .isEmpty();
  }

  private void checkSubquery(JsonNode node) {
    List<JsonNode> elements = listRowElements(node.path("child"));
    List<JsonNode> operands = elements.isEmpty() ? List.of(node.path("child")) : elements;
    for (int index = 0; index < operands.size(); index++) {
      Optional<Field> column = findColumn(operands.get(index));
      if (column.isPresent()) {
        checkSubqueryColumn(column.get(), node, index, isOrdering(node.path("comparison_type")));
      }
    }
  }

  /** Returns the elements of a row such as {@code (a, b)}, and none for any other expression. */
  private static List<JsonNode> listRowElements(JsonNode node) {
    return node.path("function_name").asText().equals("row")
        ? node.path("arguments").valueStream().map(argument -> argument.path("expression")).toList()
        : List.of();
  }

  private void checkSubqueryColumn(Field column, JsonNode subquery, int index, boolean isOrdering) {
    String query = SqlParser.formatQuery(session, subquery.at("/subquery/node"));
    List<String> types = listTypes(query);
    if (index >= types.size() || types.get(index).equals(Sql.formatType(column.type()))) {
      return;
    }
    String type = types.get(index);
    String values =
        "SELECT DISTINCT v FROM (SELECT c%s AS v FROM (%s) AS q(%s)) WHERE v IS NOT NULL"
            .formatted(index, query, Sql.formatPositionalNames(types.size()));
    checkArgument(
        column.type() != PrimitiveType.STRING || session.queryTexts(values + " LIMIT 1").isEmpty(),
        "Column '%s' is compared with a subquery of type %s, which other strings would also equal; cast it, as in SELECT v::VARCHAR",
        column,
        type);
    // The float 0.1 differs from the double 0.1, which is the type of a fraction in a CSV file.
    checkArgument(
        column.type() != PrimitiveType.FLOAT || !type.equals("DOUBLE"),
        "Column '%s' is compared with a subquery of doubles, which equal few floats; cast them, as in SELECT v::FLOAT",
        column);
    if (type.equals("VARCHAR")) {
      session.queryTexts(values).forEach(text -> checkText(column, text));
    } else if (Sql.isFloatingPoint(type) && Sql.isExactNumber(Sql.formatType(column.type()))) {
      // A bound such as an average is approximate, so only an equality must resolve every decimal
      // place.
      int scale = !isOrdering && column.type() instanceof DecimalType decimal ? decimal.scale() : 0;
      double limit = (type.equals("FLOAT") ? 0x1p24 : 0x1p53) / Math.pow(10, scale);
      List<String> ambiguous =
          session.queryTexts(values + " AND isfinite(v) AND abs(v) >= " + limit + " LIMIT 1");
      checkArgument(
          ambiguous.isEmpty(),
          "Column '%s' is compared with the floating-point number %s, which several of its values would equal; cast it, as in SELECT v::%s",
          column,
          String.join("", ambiguous),
          Sql.formatType(column.type()));
    }
  }

  private List<String> listTypes(String query) {
    return session.queryRows("DESCRIBE " + query, row -> row.getString("column_type"));
  }

  /** Resolves a column, or a struct member, list element or map value inside one. */
  private Optional<Field> findColumn(JsonNode node) {
    String type = node.path("type").asText();
    if (type.equals("STRUCT_EXTRACT") || type.equals("ARRAY_EXTRACT")) {
      return findColumn(node.at("/children/0"))
          .flatMap(parent -> findChild(parent, node.at("/children/1/literal/text").asText()));
    }
    List<String> names = node.path("column_names").valueStream().map(JsonNode::asText).toList();
    if (names.isEmpty()) {
      return Optional.empty();
    }
    Optional<Field> field =
        ConditionTranslator.resolveColumn(schema, "", true, names.subList(0, 1));
    for (String name : names.subList(1, names.size())) {
      field = field.flatMap(parent -> findChild(parent, name));
    }
    return field;
  }

  /** Any subscript of a list or map selects its last child, which is the element or the value. */
  private static Optional<Field> findChild(Field parent, String name) {
    List<Field> children = parent.type().getChildren();
    return parent.type() instanceof StructType
        ? Field.findByName(children, name)
        : Streams.findLast(children.stream());
  }
}
