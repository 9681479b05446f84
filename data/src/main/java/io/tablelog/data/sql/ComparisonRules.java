package io.tablelog.data.sql;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Streams;
import com.google.common.primitives.Doubles;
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
      List<JsonNode> operands =
          (node.has("children") ? node.path("children") : node).valueStream().toList();
      for (JsonNode operand : operands) {
        findColumn(operand)
            .ifPresent(column -> operands.forEach(other -> checkOperand(column, other)));
      }
    }
    node.forEach(this::checkTree);
  }

  private void checkOperand(Field column, JsonNode operand) {
    if (operand.path("subquery_type").asText().equals("SCALAR")) {
      checkSubqueryColumn(column, operand, 0);
    } else if (column.type() == PrimitiveType.DATE) {
      checkDateLiteral(column, operand.at("/literal/text").asText());
    } else {
      checkLiteral(column, operand.path("literal"));
    }
  }

  private void checkDateLiteral(Field column, String text) {
    String query =
        "SELECT 'truncated' WHERE TRY_CAST(%1$s AS TIMESTAMP) <> TRY_CAST(%1$s AS DATE)"
            .formatted(Sql.quoteText(text));
    checkArgument(
        !text.contains(":") || session.queryTexts(query).isEmpty(),
        "Column '%s' is compared with the string '%s', whose time of day would be dropped; remove the time, or write TIMESTAMP before the string",
        column,
        text);
  }

  private static void checkLiteral(Field column, JsonNode literal) {
    String text = literal.path("text").asText();
    if (Doubles.tryParse(text.strip()) == null) {
      return;
    }
    if (!literal.path("kind").asText().equals("STRING")) {
      checkArgument(
          column.type() != PrimitiveType.STRING,
          "Column '%s' is compared with the number %s, which other strings would also equal; quote the number, or cast the column",
          column,
          text);
    } else if (Sql.isExactNumber(Sql.formatType(column.type()))) {
      checkArgument(
          Literal.convertObject(column.type(), new BigDecimal(text.strip())).exact(),
          "Column '%s' is compared with the string '%s', which would be rounded; remove the quotes",
          column,
          text);
    }
  }

  private void checkSubquery(JsonNode node) {
    JsonNode child = node.path("child");
    List<JsonNode> operands =
        child.path("function_name").asText().equals("row")
            ? child
                .path("arguments")
                .valueStream()
                .map(argument -> argument.path("expression"))
                .toList()
            : List.of(child);
    for (int index = 0; index < operands.size(); index++) {
      Optional<Field> column = findColumn(operands.get(index));
      if (column.isPresent()) {
        checkSubqueryColumn(column.get(), node, index);
      }
    }
  }

  /** The float 0.1 differs from the double 0.1, which is the type of a fraction in a CSV file. */
  private void checkSubqueryColumn(Field column, JsonNode subquery, int index) {
    if (column.type() != PrimitiveType.FLOAT) {
      return;
    }
    List<String> types =
        session.queryRows(
            "DESCRIBE " + SqlParser.formatQuery(session, subquery.at("/subquery/node")),
            row -> row.getString("column_type"));
    checkArgument(
        index >= types.size() || !types.get(index).equals("DOUBLE"),
        "Column '%s' is compared with a subquery of doubles, which equal few floats; cast them, as in SELECT v::FLOAT",
        column);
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
