package io.tablelog.data.sql;

import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.ListType;
import io.tablelog.core.schema.MapType;
import io.tablelog.core.schema.StructType;
import io.tablelog.core.schema.Type;
import io.tablelog.data.engine.Sql;
import io.tablelog.data.engine.ValueType;
import java.util.List;
import java.util.stream.Stream;

/** Applies each {@link TimeTextRule} to an assigned string, at any depth of the column's type. */
final class AssignedTexts {
  private AssignedTexts() {}

  /** Returns SQL that equals {@code value}, or fails if a rule refuses its text. */
  static String addTimeChecks(String value, ValueType source, Field field, String path) {
    String texts =
        field.type().isNested()
            ? "TRY_CAST(%s AS %s)"
                .formatted(value, Sql.formatType(field.type(), scalar -> "VARCHAR"))
            : source.name().equals("JSON") ? "(" + value + " ->> '$')" : value + "::VARCHAR";
    StringBuilder checks = new StringBuilder();
    for (TimeTextRule rule : TimeTextRule.values()) {
      List<String> conditions = streamConditions(rule, texts, field).toList();
      if (!conditions.isEmpty()) {
        checks.append(
            " WHEN %s THEN error(concat(%s, %s, %s))"
                .formatted(
                    String.join(" OR ", conditions),
                    Sql.quoteText("Column '" + path + "' cannot store '"),
                    value,
                    Sql.quoteText("', " + rule.getReason())));
      }
    }
    return checks.isEmpty() ? value : "CASE%s ELSE %s END".formatted(checks, value);
  }

  private static Stream<String> streamConditions(TimeTextRule rule, String texts, Field field) {
    Type type = field.type();
    if (type instanceof ListType list) {
      return streamElementConditions(rule, texts, list.element());
    }
    if (type instanceof MapType map) {
      return Stream.concat(
          streamElementConditions(rule, "map_keys(" + texts + ")", map.key()),
          streamElementConditions(rule, "map_values(" + texts + ")", map.value()));
    }
    if (type instanceof StructType) {
      return type.getChildren().stream()
          .flatMap(
              member ->
                  streamConditions(
                      rule,
                      "struct_extract(%s, %s)".formatted(texts, Sql.quoteText(member.name())),
                      member));
    }
    String typeName = Sql.formatType(type);
    return TimeTextRule.listRules(typeName).contains(rule)
        ? Stream.of(rule.formatCondition(texts, typeName))
        : Stream.empty();
  }

  private static Stream<String> streamElementConditions(
      TimeTextRule rule, String list, Field element) {
    String item = "e" + element.id();
    return streamConditions(rule, item, element)
        .map(
            condition ->
                "len(list_filter(%s, lambda %s: %s)) > 0".formatted(list, item, condition));
  }
}
