package io.tablelog.data.input;

import static io.tablelog.data.engine.Sql.quoteText;

import io.tablelog.core.schema.DecimalType;
import io.tablelog.core.schema.Field;
import io.tablelog.data.engine.Sql;
import io.tablelog.data.engine.ValueType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The SQL that splits JSON text into values. */
final class JsonSyntax {
  static final String READER_OPTIONS = ", format = 'newline_delimited', hive_partitioning = false)";

  private JsonSyntax() {}

  /** Reads {@code keys} from each {@code line}. Keys that differ only in case form one column. */
  static InputFile.Layout createLayout(List<String> keys, String line, InputOptions options) {
    Map<String, List<String>> spellings = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    for (int index = 0; index < keys.size(); index++) {
      spellings
          .computeIfAbsent(keys.get(index), unused -> new ArrayList<>())
          .add("members[" + (index + 1) + "]");
    }
    List<InputFile.Column> columns = new ArrayList<>();
    spellings.forEach(
        (key, members) ->
            columns.add(
                new InputFile.Column(
                    key, "coalesce(" + String.join(", ", members) + ")", ValueType.JSON)));
    String pointers =
        Sql.joinItems(keys, key -> quoteText("/" + key.replace("~", "~0").replace("/", "~1")));
    return new InputFile.Layout(
        "SELECT json_extract(%s, [%s]) AS members FROM read_json_objects("
            .formatted(line, pointers),
        READER_OPTIONS,
        columns,
        "true",
        options);
  }

  /**
   * DuckDB parses JSON fractions as doubles, which are exact up to 15 digits. If one of {@code
   * fields} holds a decimal, this turns longer numbers into strings first. A control character
   * marks them, because it cannot occur in valid JSON.
   */
  static String quoteLongNumbers(String json, List<Field> fields) {
    if (!containsDecimal(fields)) {
      return json;
    }
    return """
        CASE WHEN regexp_matches(%1$s, '[0-9.]{16}') THEN replace(replace(regexp_replace(%1$s,
          '("(?:[^"\\\\]|\\\\.)*")|(-?[0-9.]{16,}(?:[eE][-+]?[0-9]+)?)', '\\1\u0001\\2\u0001', 'g'),
          '\u0001\u0001', ''), '\u0001', '"') ELSE CAST(%1$s AS VARCHAR) END
        """
        .formatted(json);
  }

  private static boolean containsDecimal(List<Field> fields) {
    return fields.stream()
        .anyMatch(
            field ->
                field.type() instanceof DecimalType || containsDecimal(field.type().getChildren()));
  }
}
