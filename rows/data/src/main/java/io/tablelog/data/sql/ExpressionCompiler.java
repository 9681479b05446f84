package io.tablelog.data.sql;

import static com.google.common.base.Preconditions.checkArgument;
import static io.tablelog.data.engine.Sql.joinItems;
import static io.tablelog.data.engine.Sql.quoteName;
import static io.tablelog.data.engine.Sql.quoteText;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.Schema;
import io.tablelog.data.engine.Session;
import io.tablelog.data.engine.Sql;
import io.tablelog.data.engine.ValueType;
import io.tablelog.data.sql.TypedSql.IntervalUnit;
import io.tablelog.data.sql.TypedSql.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Compiles a syntax tree of the standard dialect to SQL for which DuckDB returns the standard
 * result. It writes all of that SQL itself, so a construct without a rule here cannot run.
 */
final class ExpressionCompiler {
  /** A longer list of constant rows becomes a join, which prunes no files but takes linear time. */
  private static final int MAX_EXPANDED_ROW_COUNT = 64;

  private static final Map<String, String> COMPARISON_OPERATORS =
      Map.of(
          "COMPARE_EQUAL", "=",
          "COMPARE_NOTEQUAL", "<>",
          "COMPARE_LESSTHAN", "<",
          "COMPARE_LESSTHANOREQUALTO", "<=",
          "COMPARE_GREATERTHAN", ">",
          "COMPARE_GREATERTHANOREQUALTO", ">=",
          "COMPARE_DISTINCT_FROM", "IS DISTINCT FROM",
          "COMPARE_NOT_DISTINCT_FROM", "IS NOT DISTINCT FROM");
  private static final Pattern INTERVAL_UNIT =
      Pattern.compile("(?i:year|month|week|day|hour|minute|(milli|micro)?second)");
  private static final Pattern INTERVAL_TEXT =
      Pattern.compile("(?i)( *-?\\d+ *" + INTERVAL_UNIT + "s?)+");
  private static final Pattern INTERVAL_FUNCTION = Pattern.compile("to_" + INTERVAL_UNIT + "s");

  private final Session session;
  private final TypeRules types;
  private final StandardFunctions functions;

  /** {@code source} is the item of a FROM clause that provides the columns. */
  ExpressionCompiler(Session session, String source) {
    this.session = session;
    this.types = new TypeRules(session, "FROM " + source);
    this.functions = new StandardFunctions(types);
  }

  /** Throws {@link IllegalArgumentException} unless {@code tree} is in the standard dialect. */
  static TypedSql compileTree(Session session, Schema schema, JsonNode tree) {
    // The time to derive each type grows with the number of columns.
    List<Field> usedColumns = new ColumnUsage(tree).findUsedColumns(schema);
    String rows = Sql.selectNoRows(usedColumns.isEmpty() ? schema.getFields() : usedColumns);
    return new ExpressionCompiler(session, "(" + rows + ")").compileNode(tree);
  }

  static IllegalArgumentException createUnsupportedError(String construct) {
    return new IllegalArgumentException(construct + " is not in the standard dialect");
  }

  private IllegalArgumentException createUnsupportedError(JsonNode node) {
    return createUnsupportedError(
        Ascii.truncate(SqlParser.formatExpressions(session, List.of(node)), 100, "..."));
  }

  TypedSql compileNode(JsonNode node) {
    String type = node.path("type").asText();
    List<JsonNode> children = node.path("children").valueStream().toList();
    String operator = COMPARISON_OPERATORS.get(type);
    if (operator != null) {
      return compareRows(compileRow(node.path("left")), operator, compileRow(node.path("right")));
    }
    return switch (type) {
      case "VALUE_CONSTANT" -> compileLiteral(node);
      case "COLUMN_REF" ->
          types.bindSql(
              node.path("column_names")
                  .valueStream()
                  .map(name -> quoteName(name.asText()))
                  .collect(Collectors.joining(".")));
      case "CONJUNCTION_AND" -> compileJunction("AND", children);
      case "CONJUNCTION_OR" -> compileJunction("OR", children);
      case "OPERATOR_NOT" -> createBoolean("NOT " + compileBoolean(children.get(0)).sql());
      case "OPERATOR_IS_NULL" -> compileNullTest(children.get(0), " IS NULL");
      case "OPERATOR_IS_NOT_NULL" -> compileNullTest(children.get(0), " IS NOT NULL");
      case "COMPARE_BETWEEN" -> {
        List<TypedSql> input = compileRow(node.path("input"));
        yield joinConditions(
            "AND",
            Stream.of(
                compareRows(input, ">=", compileRow(node.path("lower"))),
                compareRows(input, "<=", compileRow(node.path("upper")))));
      }
      case "COMPARE_IN" -> compileIn(children.stream().map(this::compileRow).toList());
      case "CASE_EXPR" -> {
        List<JsonNode> checks = node.path("case_checks").valueStream().toList();
        yield compileCase(
            Lists.transform(checks, check -> check.path("when_expr")),
            Lists.transform(checks, check -> check.path("then_expr")),
            node.path("else_expr"));
      }
      case "OPERATOR_COALESCE" -> functions.compileCall("coalesce", compileNodes(children));
      case "ARRAY_CONSTRUCTOR" -> functions.compileCall("list_value", compileNodes(children));
      case "ARRAY_EXTRACT", "STRUCT_EXTRACT" ->
          functions.compileSubscript(compileNode(children.get(0)), compileNode(children.get(1)));
      case "OPERATOR_CAST" -> compileCast(node);
      case "FUNCTION" -> compileCall(node);
      case "SUBQUERY" -> compileSubquery(node);
      default -> throw createUnsupportedError(node);
    };
  }

  TypedSql compileBoolean(JsonNode node) {
    TypedSql condition = compileNode(node);
    condition.checkKind(List.of(Kind.BOOLEAN));
    return condition;
  }

  private List<TypedSql> compileNodes(List<JsonNode> nodes) {
    return nodes.stream().map(this::compileNode).toList();
  }

  /** Returns the elements of a row such as {@code (a, b)}, or else the one value. */
  private List<TypedSql> compileRow(JsonNode node) {
    boolean isRow =
        Ascii.equalsIgnoreCase(node.path("function_name").asText(), "row")
            && isPlainCall(node)
            && !node.path("arguments").isEmpty();
    return compileNodes(isRow ? listArguments(node) : List.of(node));
  }

  private TypedSql compileLiteral(JsonNode node) {
    String text = node.at("/literal/text").asText();
    return switch (node.at("/literal/kind").asText()) {
      case "NULL_LITERAL" -> TypedSql.NULL;
      case "BOOLEAN" -> createBoolean(text);
      case "INTEGER", "NUMERIC" -> TypeRules.parseNumber(text.replace("_", ""));
      case "STRING" -> new TypedSql(quoteText(text), "VARCHAR").withLiteralText(text);
      case "HEX" -> new TypedSql("X" + quoteText(text), "BLOB");
      default -> throw createUnsupportedError(node);
    };
  }

  private TypedSql compileJunction(String operator, List<JsonNode> operands) {
    List<TypedSql> conditions = new ArrayList<>();
    for (TypedSql operand : compileNodes(operands)) {
      // Generated SQL starts a junction with its identity element, as in "1 AND ..." or "0 OR ...".
      if (operand.sql().equals("0") || (operand.sql().equals("1") && operator.equals("AND"))) {
        conditions.add(createBoolean(Boolean.toString(operand.sql().equals("1"))));
      } else {
        operand.checkKind(List.of(Kind.BOOLEAN));
        conditions.add(operand);
      }
    }
    return joinConditions(operator, conditions.stream());
  }

  private TypedSql compileNullTest(JsonNode row, String test) {
    return joinConditions(
        "AND", compileRow(row).stream().map(value -> createBoolean(value.sql() + test)));
  }

  /** Compares element by element, because DuckDB compares the nulls in a row as values. */
  private TypedSql compareRows(List<TypedSql> left, String operator, List<TypedSql> right) {
    checkSameSize(left, right);
    int size = left.size();
    if (size == 1) {
      return compareValues(left.get(0), operator, right.get(0));
    }
    TypedSql rest = compareRows(left.subList(1, size), operator, right.subList(1, size));
    if (operator.matches("[<>]=?")) {
      TypedSql isEqual = compareValues(left.get(0), "=", right.get(0));
      return joinConditions(
          "OR",
          Stream.of(
              compareValues(left.get(0), operator.substring(0, 1), right.get(0)),
              joinConditions("AND", Stream.of(isEqual, rest))));
    }
    return joinConditions(
        operator.equals("<>") || operator.equals("IS DISTINCT FROM") ? "OR" : "AND",
        Stream.of(compareValues(left.get(0), operator, right.get(0)), rest));
  }

  private TypedSql compareValues(TypedSql left, String operator, TypedSql right) {
    boolean isUpperBound = operator.equals("<=") || operator.equals(">");
    if (isUpperBound && left.getKind() == Kind.DATETIME && right.literalText() != null) {
      // Rounding such a bound down to the type of the left operand does not change the result.
      String excess =
          left.type().name().equals("DATE")
              ? "[ T]([01]\\d|2[0-3]):[\\d:.]+$"
              : "(?<=\\.\\d{6})\\d+";
      right = right.withLiteralText(right.literalText().replaceFirst(excess, ""));
    }
    List<TypedSql> operands = functions.unifyCompared(List.of(left, right));
    return createBoolean(operands.get(0).sql() + " " + operator + " " + operands.get(1).sql());
  }

  /** Tests whether the first of {@code rows} equals one of the others. */
  private TypedSql compileIn(List<List<TypedSql>> rows) {
    List<TypedSql> input = rows.get(0);
    List<List<TypedSql>> candidates = rows.subList(1, rows.size());
    if (input.size() > 1
        && (candidates.size() <= MAX_EXPANDED_ROW_COUNT
            || candidates.stream()
                .flatMap(List::stream)
                .anyMatch(ExpressionCompiler::mayUseColumn))) {
      return joinConditions("OR", candidates.stream().map(row -> compareRows(input, "=", row)));
    }
    List<String> texts = unifyRows(rows);
    List<String> values = texts.subList(1, texts.size());
    return createBoolean(
        "(%s) IN (%s)"
            .formatted(
                texts.get(0),
                input.size() == 1
                    ? String.join(", ", values)
                    : "VALUES (" + String.join("), (", values) + ")"));
  }

  private static boolean mayUseColumn(TypedSql value) {
    return value.literalText() == null && value.sql().contains("\"");
  }

  /** Gives each column of {@code rows} one type, and returns each row's comma-separated SQL. */
  private List<String> unifyRows(List<List<TypedSql>> rows) {
    rows.forEach(row -> checkSameSize(rows.get(0), row));
    List<List<TypedSql>> columns =
        IntStream.range(0, rows.get(0).size())
            .mapToObj(
                index -> functions.unifyCompared(Lists.transform(rows, row -> row.get(index))))
            .toList();
    return IntStream.range(0, rows.size())
        .mapToObj(index -> joinItems(columns, column -> column.get(index).sql()))
        .toList();
  }

  private static void checkSameSize(List<TypedSql> left, List<TypedSql> right) {
    checkArgument(
        left.size() == right.size(),
        "A row of %s values is compared with a row of %s",
        left.size(),
        right.size());
  }

  private TypedSql compileSubquery(JsonNode node) {
    FileSubquery query = FileSubquery.compileQuery(session, node.at("/subquery/node"));
    if (node.path("subquery_type").asText().equals("SCALAR")) {
      return types
          .bindSql(query.formatSql(joinItems(query.columns(), TypedSql::sql)))
          .inheritIntervalUnits(query.columns());
    }
    if (!node.path("comparison_type").asText().equals("COMPARE_EQUAL")) {
      throw createUnsupportedError(node);
    }
    List<String> rows = unifyRows(List.of(compileRow(node.path("child")), query.columns()));
    return createBoolean("(" + rows.get(0) + ") IN " + query.formatSql(rows.get(1)));
  }

  private TypedSql compileCase(
      List<JsonNode> conditions, List<JsonNode> results, JsonNode defaultResult) {
    List<TypedSql> values =
        types.unifyOperands(
            compileNodes(Stream.concat(results.stream(), Stream.of(defaultResult)).toList()));
    StringBuilder sql = new StringBuilder("CASE");
    for (int index = 0; index < conditions.size(); index++) {
      sql.append(" WHEN ").append(compileBoolean(conditions.get(index)).sql());
      sql.append(" THEN ").append(values.get(index).sql());
    }
    return types
        .bindSql(sql + " ELSE " + values.get(results.size()).sql() + " END")
        .inheritIntervalUnits(values);
  }

  private TypedSql compileCast(JsonNode node) {
    TypedSql value = compileNode(node.path("child"));
    ValueType target = types.resolveCastType(node);
    if (Kind.classifyType(target) == Kind.INTERVAL && value.literalText() != null) {
      checkArgument(
          INTERVAL_TEXT.matcher(value.literalText()).matches(),
          "Found the interval %s, expected integers with units, as in '1 day 12 hours'",
          value.sql());
      return new TypedSql("CAST(" + value.sql() + " AS INTERVAL)", "INTERVAL")
          .withIntervalUnits(findIntervalUnits(value.literalText()));
    }
    return TypeRules.castValue(value, target, node.path("try_cast").asBoolean())
        .inheritIntervalUnits(List.of(value));
  }

  private TypedSql compileCall(JsonNode node) {
    String name = Ascii.toLowerCase(node.path("function_name").asText());
    List<JsonNode> arguments = listArguments(node);
    List<String> argumentNames =
        node.path("arguments").valueStream().map(item -> item.path("name").asText()).toList();
    boolean createsStruct = name.equals("struct_pack") || name.equals("struct_update");
    if (!isPlainCall(node) || !(createsStruct || String.join("", argumentNames).isEmpty())) {
      throw createUnsupportedError(node);
    }
    if (createsStruct) {
      List<String> members = new ArrayList<>();
      List<TypedSql> values = compileNodes(arguments);
      for (TypedSql value : values) {
        String member = argumentNames.get(members.size());
        members.add((member.isEmpty() ? "" : quoteName(member) + " := ") + value.sql());
      }
      return types
          .bindSql(name + "(" + String.join(", ", members) + ")")
          .inheritIntervalUnits(values);
    }
    // The parser writes a IN 'b' as contains('b', a), at the location of 'b'.
    if (name.equals("contains")
        && node.path("query_location").equals(node.at("/arguments/0/expression/query_location"))) {
      throw createUnsupportedError("IN without parentheses");
    }
    if (name.equals("if") && arguments.size() == 3) {
      return compileCase(arguments.subList(0, 1), arguments.subList(1, 2), arguments.get(2));
    }
    if (INTERVAL_FUNCTION.matcher(name).matches() && arguments.size() == 1) {
      return compileInterval(name, arguments.get(0));
    }
    return functions.compileCall(name, compileNodes(arguments));
  }

  /** The parser writes {@code INTERVAL n DAY} as {@code to_days(trunc(n::DOUBLE)::INTEGER)}. */
  private TypedSql compileInterval(String function, JsonNode argument) {
    JsonNode cast =
        argument.at("/child/function_name").asText().equals("trunc")
                && !argument.at("/type_expr/type_name").asText().equals("DOUBLE")
            ? argument.at("/child/arguments/0/expression")
            : argument;
    if (!cast.at("/type_expr/type_name").asText().equals("DOUBLE")) {
      throw createUnsupportedError("The function " + function);
    }
    TypedSql count =
        TypeRules.resolveLiteral(
            compileNode(cast.path("child")), new ValueType("BIGINT", Map.of()));
    count.checkKind(List.of(Kind.INTEGER));
    return new TypedSql(function + "(CAST(" + count.sql() + " AS INTEGER))", "INTERVAL")
        .withIntervalUnits(findIntervalUnits(function));
  }

  private static Set<IntervalUnit> findIntervalUnits(String text) {
    return INTERVAL_UNIT
        .matcher(text)
        .results()
        .map(match -> IntervalUnit.classifyName(match.group()))
        .collect(Collectors.toSet());
  }

  private static boolean isPlainCall(JsonNode call) {
    return call.at("/qualified_name/path").size() == 1
        && !call.hasNonNull("filter")
        && call.at("/order_bys/orders").isEmpty()
        && !call.path("distinct").asBoolean()
        && !call.path("export_state").asBoolean();
  }

  private static List<JsonNode> listArguments(JsonNode call) {
    return call.path("arguments").valueStream().map(item -> item.path("expression")).toList();
  }

  private static TypedSql joinConditions(String operator, Stream<TypedSql> conditions) {
    return createBoolean(
        conditions.map(TypedSql::sql).collect(Collectors.joining(" " + operator + " ")));
  }

  private static TypedSql createBoolean(String sql) {
    return new TypedSql("(" + sql + ")", "BOOLEAN");
  }
}
