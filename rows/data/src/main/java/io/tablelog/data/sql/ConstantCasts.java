package io.tablelog.data.sql;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import com.google.common.collect.Streams;
import io.tablelog.data.engine.Session;
import io.tablelog.data.engine.Sql;
import io.tablelog.data.engine.ValueType;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks the casts of a job's constants that are not the operands of a comparison. */
record ConstantCasts(Session session, NameScope scope) {
  /** These return one of their arguments, so a string literal is cast to the result's type. */
  private static final Set<String> SELECTING_FUNCTIONS = Set.of("if", "greatest", "least");

  private static final Set<String> DIFFERENCE_FUNCTIONS =
      Set.of("age", "date_diff", "datediff", "date_sub", "datesub");
  private static final Set<String> LIST_FUNCTIONS =
      Set.of("list_value", "list_pack", "array_value");
  private static final Pattern NESTED_VALUE = Pattern.compile("(?s)^\\s*[\\[{].*\\d");
  private static final Pattern FRACTION_OR_TIME = Pattern.compile("[.:]\\d|\\d[eE]");

  /** Checks the direct children of {@code node}. */
  void checkNode(JsonNode node) {
    String type = node.path("type").asText();
    String function = Ascii.toLowerCase(node.path("function_name").asText());
    if (type.equals("OPERATOR_CAST")) {
      checkCast(node.path("child"), node.path("type_expr"));
    } else if (type.startsWith("CONJUNCTION_")) {
      node.path("children")
          .valueStream()
          .skip(1)
          .forEach(operand -> checkLogicalOperand(operand, type.endsWith("AND")));
    } else if (type.equals("CASE_EXPR")
        || type.equals("OPERATOR_COALESCE")
        || SELECTING_FUNCTIONS.contains(function)) {
      checkTimeTexts(listValues(node), List.of(node));
      checkTexts(
          streamCastTexts(listValues(node)).filter(NESTED_VALUE.asPredicate()).toList(),
          () ->
              scope.resolveTypes(List.of(node)).stream()
                  .map(name -> ValueType.parseName(session, name)));
    } else if (function.equals("timezone") && node.path("arguments").size() == 2) {
      TimeTextRule.checkZone(session, node.at("/arguments/0/expression/literal/text").asText());
    } else if (DIFFERENCE_FUNCTIONS.contains(function)) {
      List<JsonNode> values = listValues(node);
      checkTimeTexts(values, values.stream().filter(value -> !isStringLiteral(value)).toList());
    } else if (type.equals("EXPRESSION_LIST")) {
      checkValuesClause(node);
    } else if (isListConstructor(node)) {
      checkElements(
          listValues(node),
          () ->
              scope.resolveTypes(List.of(node)).stream()
                  .map(name -> ValueType.parseName(session, name).getChild("element")));
    }
  }

  /** Checks an explicit cast of a literal, or of a list or struct of literals. */
  private void checkCast(JsonNode value, JsonNode type) {
    if (isListConstructor(value)) {
      listValues(value).forEach(element -> checkCast(element, type.at("/children/0")));
    } else if (value.path("function_name").asText().equals("struct_pack")) {
      for (JsonNode member : value.path("arguments")) {
        for (JsonNode memberType : type.path("children")) {
          if (Ascii.equalsIgnoreCase(
              member.path("name").asText(), memberType.path("alias").asText())) {
            checkCast(member.path("expression"), memberType);
          }
        }
      }
    } else if (isStringLiteral(value)) {
      checkTextCast(value.at("/literal/text").asText(), type);
    }
  }

  private void checkTextCast(String text, JsonNode type) {
    String typeName = Ascii.toUpperCase(type.path("type_name").asText());
    if (typeName.equals("LIST") || typeName.equals("ARRAY")) {
      session
          .queryRows(
              "FROM unnest(TRY_CAST(%s AS VARCHAR[])) AS u(v) WHERE v IS NOT NULL"
                  .formatted(Sql.quoteText(text)),
              row -> row.getString(1))
          .forEach(element -> checkTextCast(element, type.at("/children/0")));
    } else {
      TimeTextRule.checkLiteral(session, text, typeName);
    }
  }

  private static boolean isListConstructor(JsonNode node) {
    return node.path("type").asText().equals("ARRAY_CONSTRUCTOR")
        || LIST_FUNCTIONS.contains(Ascii.toLowerCase(node.path("function_name").asText()));
  }

  /** DuckDB casts the 2 of {@code id = 1 OR 2} to true. */
  private static void checkLogicalOperand(JsonNode operand, boolean isConjunction) {
    String kind = operand.at("/literal/kind").asText();
    String text = operand.at("/literal/text").asText();
    // Generated SQL has these in place of false and true, and they select no additional row.
    boolean addsNoRows =
        kind.equals("INTEGER") && (text.equals("0") || (isConjunction && text.equals("1")));
    checkArgument(
        addsNoRows || kind.isEmpty() || kind.equals("BOOLEAN") || kind.equals("NULL_LITERAL"),
        "The literal '%s' follows AND or OR, expected BOOLEAN; to compare with several values, write id IN (1, 2)",
        text);
  }

  /** Checks the strings among {@code values} for a cast to the type of each of {@code targets}. */
  private void checkTimeTexts(List<JsonNode> values, List<JsonNode> targets) {
    List<String> texts = streamCastTexts(values).filter(TimeTextRule::mayRefuseText).toList();
    if (!texts.isEmpty()) {
      for (String type : scope.resolveTypes(targets)) {
        texts.forEach(text -> TimeTextRule.checkLiteral(session, text, type));
      }
    }
  }

  private void checkValuesClause(JsonNode table) {
    for (int index = 0; index < table.at("/values/0").size(); index++) {
      int columnIndex = index;
      checkElements(
          table.path("values").valueStream().map(row -> row.path(columnIndex)).toList(),
          () ->
              scope
                  .listTypes(scope.correlateQuery("SELECT * " + scope.formatFromClause(table)))
                  .stream()
                  .skip(columnIndex)
                  .limit(1)
                  .map(type -> ValueType.parseName(session, type)));
    }
  }

  /** The strings in a list follow the same rules as those of {@code IN (...)}. */
  private void checkElements(List<JsonNode> elements, Supplier<Stream<ValueType>> resolveTypes) {
    List<String> texts =
        streamCastTexts(elements)
            .filter(
                text -> FRACTION_OR_TIME.matcher(text).find() || TimeTextRule.mayRefuseText(text))
            .toList();
    checkTexts(texts, resolveTypes);
  }

  private void checkTexts(List<String> texts, Supplier<Stream<ValueType>> resolveTypes) {
    if (texts.isEmpty()) {
      return;
    }
    Operand strings =
        createOperand(
            ValueType.parseName(session, "VARCHAR"),
            "SELECT unnest([" + Sql.joinItems(texts, Sql::quoteText) + "]) AS v");
    OperandCasts casts =
        new OperandCasts(session, /* isOrdering= */ false, /* unifiesTypes= */ true);
    resolveTypes
        .get()
        .forEach(type -> casts.checkOperands(List.of(createOperand(type, null), strings)));
  }

  private static Operand createOperand(ValueType type, @Nullable String values) {
    return new Operand(
        "An element of a list",
        type,
        values,
        /* hasSubquery= */ false,
        /* isInclusiveUpperBound= */ false);
  }

  private static List<JsonNode> listValues(JsonNode node) {
    return Streams.concat(
            FunctionCalls.listArguments(node).stream(),
            node.path("children").valueStream(),
            node.path("case_checks").valueStream().map(check -> check.path("then_expr")),
            Stream.ofNullable(node.get("else_expr")))
        .toList();
  }

  /** Returns the string literals among {@code values}, unless there is no other value. */
  private static Stream<String> streamCastTexts(List<JsonNode> values) {
    return values.stream().allMatch(ConstantCasts::isStringLiteral)
        ? Stream.empty()
        : values.stream()
            .filter(ConstantCasts::isStringLiteral)
            .map(value -> value.at("/literal/text").asText());
  }

  private static boolean isStringLiteral(JsonNode node) {
    return node.at("/literal/kind").asText().equals("STRING");
  }
}
