package io.tablelog.data.sql;

import static io.tablelog.data.sql.FunctionCalls.listArguments;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Streams;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.Schema;
import io.tablelog.core.schema.Type;
import io.tablelog.data.engine.Session;
import io.tablelog.data.engine.Sql;
import io.tablelog.data.engine.ValueType;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Finds the comparisons in a job's SQL and the types of their operands, for {@link OperandCasts}.
 *
 * @param columns the columns of the table that no other name can shadow in this scope
 */
record ComparisonRules(Session session, NameScope scope, List<Field> columns) {
  /** These compare their second argument with the elements or the keys of the first. */
  private static final Set<String> SEARCH_FUNCTIONS =
      Set.of(
          "contains",
          "list_contains",
          "list_has",
          "list_position",
          "list_indexof",
          "array_contains",
          "array_has",
          "array_position",
          "array_indexof",
          "map_contains",
          "map_extract",
          "map_extract_value",
          "element_at");

  /** These compare their two arguments, or the elements of both. */
  private static final Set<String> EQUALITY_FUNCTIONS =
      Set.of(
          "nullif",
          "list_has_any",
          "list_has_all",
          "list_intersect",
          "array_has_any",
          "array_has_all",
          "array_intersect",
          "&&",
          "@>",
          "<@");

  private static final Map<Type, String> LITERAL_KINDS =
      Map.of(
          PrimitiveType.INT,
          "INTEGER",
          PrimitiveType.BIGINT,
          "INTEGER",
          PrimitiveType.STRING,
          "STRING");

  /** An operand before its type is known. See {@link Operand#isInclusiveUpperBound}. */
  private record Expression(JsonNode node, boolean isInclusiveUpperBound) {}

  /** Expressions with equal keys form one {@link Operand}. */
  private record OperandKey(String type, boolean dependsOnRow, boolean isInclusiveUpperBound) {}

  /** Checks {@code expression}, which binds to {@code schema}. */
  static void checkExpression(Session session, Schema schema, JsonNode expression) {
    List<Field> columns = new ColumnUsage(expression).findUsedColumns(schema);
    String fromClause = columns.isEmpty() ? "" : "FROM (" + Sql.selectNoRows(columns) + ")";
    new ComparisonRules(session, NameScope.createRoot(session, fromClause), columns)
        .checkTree(expression);
  }

  private void checkTree(JsonNode node) {
    if (node.has("cte_map")) {
      checkQuery(node);
      return;
    }
    if (node.path("type").asText().equals("JOIN")) {
      checkJoin(node);
      return;
    }
    if (node.path("type").asText().equals("PIVOT")) {
      NameScope source = scope.enterTable(node.path("source"));
      checkChildren(node, Set.of("source"), scope, source);
      node.path("pivots").forEach(enterScope(source)::checkPivotValues);
      return;
    }
    if (node.path("class").asText().equals("STAR")) {
      // The expression of COLUMNS(...) compares column names, and no values.
      checkTree(node.path("replace_list"));
      return;
    }
    new ConstantCasts(session, scope).checkNode(node);
    String function = Ascii.toLowerCase(node.path("function_name").asText());
    List<JsonNode> arguments = listArguments(node);
    if (arguments.size() > 1
        && arguments.get(1).path("syntax_type").asText().equals("LAMBDA_KEYWORD")) {
      for (int index = 0; index < arguments.size(); index++) {
        (index == 1 ? enterLambda(node, function, arguments) : this)
            .checkTree(arguments.get(index));
      }
      return;
    }
    if (node.path("subquery_type").asText().equals("ANY")) {
      checkSubquery(node);
    } else if (node.path("type").asText().startsWith("COMPARE_")) {
      checkExpressions(listCompared(node), isOrdering(node.path("type")), /* areElements= */ false);
    } else if (node.path("type").asText().equals("ARRAY_EXTRACT")) {
      checkSearch(node.at("/children/0"), Set.of("key"), node.at("/children/1"));
    } else if (arguments.size() >= 2) {
      checkFunction(function, arguments);
    }
    node.forEach(this::checkTree);
  }

  private ComparisonRules enterScope(NameScope inner) {
    return new ComparisonRules(session, inner, List.of());
  }

  private void checkQuery(JsonNode query) {
    // The body of a CTE sees the earlier CTEs, and itself only if it is recursive.
    ObjectNode partialQuery = JsonNodeFactory.instance.objectNode();
    ArrayNode visibleCtes = partialQuery.putObject("cte_map").putArray("map");
    NameScope ctes = scope.enterCtes(partialQuery);
    for (JsonNode cte : query.at("/cte_map/map")) {
      NameScope earlierCtes = ctes;
      visibleCtes.add(cte);
      ctes = scope.enterCtes(partialQuery);
      boolean isRecursive = cte.at("/value/query_node/type").asText().equals("RECURSIVE_CTE_NODE");
      enterScope(isRecursive ? ctes : earlierCtes).checkTree(cte);
    }
    checkChildren(
        query.<ObjectNode>deepCopy().without("cte_map"),
        Set.of("from_table", "left", "right", "children"),
        ctes,
        ctes.enterClauses(query));
  }

  /** Checks the properties {@code inputNames} in {@code inputScope}, and the rest in the other. */
  private void checkChildren(
      JsonNode node, Set<String> inputNames, NameScope inputScope, NameScope clauseScope) {
    node.forEachEntry(
        (name, child) -> {
          NameScope childScope = inputNames.contains(name) ? inputScope : clauseScope;
          enterScope(childScope)
              .checkTree(name.equals("having") ? childScope.qualifyAliases(node) : child);
        });
  }

  private void checkPivotValues(JsonNode pivot) {
    for (JsonNode entry : pivot.path("entries")) {
      if (entry.path("star_expr") instanceof ObjectNode aliased) {
        JsonNode value = aliased.deepCopy().put("alias", "");
        Streams.forEachPair(
            pivot.path("pivot_expressions").valueStream(),
            (isRow(value) ? listArguments(value) : List.of(value)).stream(),
            (key, item) ->
                checkExpressions(
                    wrapNodes(List.of(key, item)),
                    /* isOrdering= */ false,
                    /* areElements= */ false));
      }
    }
  }

  private void checkJoin(JsonNode join) {
    ComparisonRules lateral = enterScope(scope.enterTable(join.path("left")));
    checkTree(join.path("left"));
    lateral.checkTree(join.path("right"));
    if (join.hasNonNull("condition")) {
      // The result of a semi join or an anti join lacks the columns of its right side.
      ObjectNode bothSides = join.<ObjectNode>deepCopy().put("join_type", "INNER").put("alias", "");
      enterScope(scope.enterTable(bothSides)).checkTree(join.path("condition"));
      return;
    }
    boolean isNatural = join.path("ref_type").asText().equals("NATURAL");
    Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    join.path("using_columns").forEach(name -> names.add(name.asText()));
    if (!isNatural && names.isEmpty()) {
      return;
    }
    Map<String, Operand> left = bindColumns(join.path("left"));
    Map<String, Operand> right = lateral.bindColumns(join.path("right"));
    OperandCasts casts =
        new OperandCasts(session, /* isOrdering= */ false, /* unifiesTypes= */ false);
    left.forEach(
        (name, first) -> {
          Operand second = right.get(name);
          if (second != null && (isNatural || names.contains(name))) {
            casts.checkOperands(List.of(first.withoutValues(), second));
            casts.checkOperands(List.of(second.withoutValues(), first));
          }
        });
  }

  /** Returns the columns of one side of a join by name. */
  private Map<String, Operand> bindColumns(JsonNode table) {
    String select = "SELECT * " + scope.formatFromClause(table);
    String query = scope.addCtes().apply(select);
    boolean isCorrelated = scope.listTypes(query).isEmpty();
    Map<String, Operand> operands = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    session
        .describeQuery(isCorrelated ? scope.correlateQuery(select) : query)
        .forEach(
            (name, type) ->
                operands.put(
                    name,
                    new Operand(
                        name,
                        ValueType.parseName(session, type),
                        isCorrelated
                            ? null
                            : "SELECT %s AS v FROM (%s)".formatted(Sql.quoteName(name), query),
                        /* hasSubquery= */ true,
                        /* isInclusiveUpperBound= */ false)));
    return operands;
  }

  /** The parameters are the accumulator of a reduction, an element of the list, and its index. */
  private ComparisonRules enterLambda(JsonNode call, String function, List<JsonNode> arguments) {
    String element = "unnest(" + formatTypedNull(arguments.get(0)) + ")";
    List<String> values = new ArrayList<>(List.of(element, "1::BIGINT"));
    if (function.endsWith("reduce")) {
      // The accumulator has the result's type, which an initial NULL does not show.
      values.add(0, formatTypedNull(call));
    }
    List<String> selectList = new ArrayList<>();
    Streams.forEachPair(
        values.stream(),
        arguments.get(1).path("lhs").findValues("column_names").stream(),
        (value, names) -> selectList.add(value + " AS " + Sql.quoteName(names.path(0).asText())));
    return enterScope(scope.enterFromClause("FROM (SELECT " + String.join(", ", selectList) + ")"));
  }

  private String formatTypedNull(JsonNode expression) {
    return "CAST(NULL AS " + scope.resolveTypes(List.of(expression)).get(0) + ")";
  }

  private static boolean isOrdering(JsonNode comparison) {
    return comparison.asText().matches(".*(THAN|BETWEEN).*");
  }

  private static List<Expression> listCompared(JsonNode comparison) {
    String upperBound =
        switch (comparison.path("type").asText()) {
          case "COMPARE_LESSTHANOREQUALTO", "COMPARE_GREATERTHAN" -> "right";
          case "COMPARE_GREATERTHANOREQUALTO", "COMPARE_LESSTHAN" -> "left";
          default -> "upper";
        };
    if (comparison.has("children")) {
      return wrapNodes(comparison.path("children").valueStream().toList());
    }
    return comparison
        .propertyStream()
        .filter(child -> child.getValue().has("class"))
        .map(child -> new Expression(child.getValue(), child.getKey().equals(upperBound)))
        .toList();
  }

  private static List<Expression> wrapNodes(List<JsonNode> nodes) {
    return nodes.stream().map(node -> new Expression(node, false)).toList();
  }

  private void checkExpressions(
      List<Expression> expressions, boolean isOrdering, boolean areElements) {
    if (needsNoCast(expressions)) {
      return;
    }
    if (!expressions.stream().allMatch(expression -> isRow(expression.node()))) {
      new OperandCasts(session, isOrdering, areElements).checkOperands(bindOperands(expressions));
      return;
    }
    // A row can have both constants and columns.
    ListMultimap<Integer, JsonNode> elementsByIndex = ArrayListMultimap.create();
    for (Expression row : expressions) {
      int index = 0;
      for (JsonNode element : listArguments(row.node())) {
        elementsByIndex.put(index++, element);
      }
    }
    for (List<JsonNode> elements : Multimaps.asMap(elementsByIndex).values()) {
      checkExpressions(wrapNodes(elements), isOrdering, /* areElements= */ true);
    }
  }

  /** Spares a generated condition with thousands of terms the statements that find their types. */
  private boolean needsNoCast(List<Expression> expressions) {
    Set<String> kinds = new HashSet<>();
    for (Expression expression : expressions) {
      JsonNode names = expression.node().path("column_names");
      kinds.add(
          columns.stream()
              .filter(column -> names.size() == 1 && column.name().equals(names.get(0).asText()))
              .map(column -> LITERAL_KINDS.getOrDefault(column.type(), ""))
              .findFirst()
              .orElseGet(() -> getLiteralKind(expression.node())));
    }
    return kinds.size() == 1 && LITERAL_KINDS.containsValue(kinds.iterator().next());
  }

  /** DuckDB may read a longer integer as a double. */
  private static String getLiteralKind(JsonNode node) {
    String kind = node.at("/literal/kind").asText();
    return kind.equals("INTEGER") && node.at("/literal/text").asText().length() > 20 ? "" : kind;
  }

  private void checkFunction(String name, List<JsonNode> arguments) {
    if (EQUALITY_FUNCTIONS.contains(name)) {
      checkExpressions(wrapNodes(arguments), /* isOrdering= */ false, /* areElements= */ true);
    } else if (SEARCH_FUNCTIONS.contains(name) || name.equals("map_contains_entry")) {
      checkSearch(arguments.get(0), Set.of("element", "key"), arguments.get(1));
    }
    if (name.equals("map_contains_value") || name.equals("map_contains_entry")) {
      checkSearch(arguments.get(0), Set.of("value"), arguments.get(arguments.size() - 1));
    }
  }

  /** Compares {@code value} with the child of a list or map that has one of {@code childNames}. */
  private void checkSearch(JsonNode collection, Set<String> childNames, JsonNode value) {
    List<Operand> operands = new ArrayList<>();
    for (Operand parent : bindOperands(wrapNodes(List.of(collection)))) {
      if (!parent.getTypeName().equals(ValueType.STRUCT)) {
        operands.addAll(Maps.filterKeys(parent.listChildren(), childNames::contains).values());
      }
    }
    if (!operands.isEmpty()) {
      operands.addAll(bindOperands(wrapNodes(List.of(value))));
      new OperandCasts(session, /* isOrdering= */ false, /* unifiesTypes= */ true)
          .checkOperands(operands);
    }
  }

  private void checkSubquery(JsonNode node) {
    String select = SqlParser.formatQuery(session, node.at("/subquery/node"));
    String query = scope.addCtes().apply(select);
    List<String> types = scope.listTypes(query);
    boolean isCorrelated = types.isEmpty();
    if (isCorrelated) {
      types = scope.listTypes(scope.correlateQuery(select));
    }
    JsonNode child = node.path("child");
    List<JsonNode> elements =
        isRow(child) && types.size() > 1 ? listArguments(child) : List.of(child);
    if (elements.size() != types.size()) {
      throw NameScope.createUnknownTypeError(select);
    }
    for (int index = 0; index < types.size(); index++) {
      List<Operand> operands =
          new ArrayList<>(bindOperands(wrapNodes(List.of(elements.get(index)))));
      String values =
          "SELECT c%s AS v FROM (%s) AS q(%s)"
              .formatted(index, query, Sql.formatPositionalNames(types.size()));
      operands.add(
          new Operand(
              "a subquery",
              ValueType.parseName(session, types.get(index)),
              isCorrelated ? null : values,
              /* hasSubquery= */ true,
              /* isInclusiveUpperBound= */ false));
      new OperandCasts(session, isOrdering(node.path("comparison_type")), /* unifiesTypes= */ true)
          .checkOperands(operands);
    }
  }

  private List<Operand> bindOperands(List<Expression> expressions) {
    List<String> types = scope.resolveTypes(expressions.stream().map(Expression::node).toList());
    if (types.size() != expressions.size()) {
      // COLUMNS(...) expands to several operands.
      return expressions.size() > 1
          ? expressions.stream().flatMap(item -> bindOperands(List.of(item)).stream()).toList()
          : types.stream()
              .distinct()
              .map(
                  type ->
                      createOperand(
                          new OperandKey(type, true, false), List.of(expressions.get(0).node())))
              .toList();
    }
    Map<OperandKey, List<JsonNode>> groups = new LinkedHashMap<>();
    for (int index = 0; index < types.size(); index++) {
      Expression expression = expressions.get(index);
      OperandKey key =
          new OperandKey(
              types.get(index),
              dependsOnRow(expression.node()),
              expression.isInclusiveUpperBound());
      groups.computeIfAbsent(key, unused -> new ArrayList<>()).add(expression.node());
    }
    return groups.entrySet().stream()
        .map(group -> createOperand(group.getKey(), group.getValue()))
        .toList();
  }

  private Operand createOperand(OperandKey key, List<JsonNode> nodes) {
    String values =
        key.dependsOnRow()
            ? null
            : scope.addCtes().apply("SELECT unnest([" + formatNodes(nodes) + "]) AS v");
    boolean areLiterals = nodes.stream().allMatch(node -> node.has("literal"));
    return new Operand(
        Ascii.truncate(formatNodes(nodes.subList(0, 1)), 100, "..."),
        ValueType.parseName(session, key.type()),
        values != null && (areLiterals || !scope.listTypes(values).isEmpty()) ? values : null,
        nodes.stream().anyMatch(node -> node.findValue("subquery_type") != null),
        key.isInclusiveUpperBound());
  }

  private static boolean dependsOnRow(JsonNode node) {
    if (node.has("column_names")) {
      return !ConstantEvaluator.isClockKeyword(node.at("/column_names/0").asText());
    }
    return !node.has("cte_map") && node.valueStream().anyMatch(ComparisonRules::dependsOnRow);
  }

  private static boolean isRow(JsonNode node) {
    return node.path("function_name").asText().equals("row");
  }

  private String formatNodes(List<JsonNode> nodes) {
    return SqlParser.formatExpressions(session, nodes);
  }
}
