package io.tablelog.core.schema;

import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A recursive-descent parser for schemas, types and field paths. It leaves every field id 0. */
final class SchemaParser {
  private static final Pattern TOKEN =
      Pattern.compile("[\\p{L}\\p{M}\\p{N}_]++|\"(?:[^\"]|\"\")*+\"|`(?:[^`]|``)*+`|\\S");

  private final String text;
  private final List<String> tokens = new ArrayList<>();
  private int tokenIndex;
  private int depth;

  SchemaParser(String text) {
    this.text = text;
    for (Matcher matcher = TOKEN.matcher(text); matcher.find(); ) {
      tokens.add(matcher.group());
    }
  }

  List<Field> parseCompleteFields() {
    return requireEnd(parseFields());
  }

  Type parseCompleteType() {
    return requireEnd(parseType());
  }

  List<String> parseCompletePath() {
    List<String> path = new ArrayList<>();
    do {
      path.add(parseName());
    } while (acceptToken("."));
    return requireEnd(path);
  }

  /** Parses {@code function([parameter,] column)}. */
  PartitionField parseCompleteTransform(Schema schema) {
    String functionName = parseName();
    requireToken("(");
    int parameter = 0;
    if (functionName.equalsIgnoreCase("bucket") || functionName.equalsIgnoreCase("truncate")) {
      parameter = Objects.requireNonNullElse(Ints.tryParse(peekToken()), 0);
      if (parameter == 0) {
        throw createError("an integer from 1 to " + Integer.MAX_VALUE);
      }
      tokenIndex++;
      requireToken(",");
    }
    String columnName = parseName();
    requireToken(")");
    return PartitionField.ofTransform(
        functionName, parameter, schema.getField(requireEnd(columnName)));
  }

  /** Splits {@code text} at the commas outside parentheses and quotes, and strips each item. */
  static List<String> splitList(String text) {
    List<String> items = new ArrayList<>();
    int start = 0;
    int openCount = 0;
    for (Matcher matcher = TOKEN.matcher(text); matcher.find(); ) {
      String token = matcher.group();
      openCount += token.equals("(") ? 1 : token.equals(")") ? -1 : 0;
      if (token.equals(",") && openCount <= 0) {
        items.add(text.substring(start, matcher.start()).strip());
        start = matcher.end();
      }
    }
    if (!text.substring(start).isBlank()) {
      items.add(text.substring(start).strip());
    }
    return items;
  }

  /** Returns {@code name} as one token. */
  static String quoteName(String name) {
    return name.matches("\\w+") ? name : '"' + name.replace("\"", "\"\"") + '"';
  }

  private List<Field> parseFields() {
    List<Field> fields = new ArrayList<>();
    do {
      String name = parseName();
      acceptToken(":");
      fields.add(parseField(name));
    } while (acceptToken(","));
    return fields;
  }

  private Field parseField(String name) {
    if (++depth > Schema.MAX_DEPTH) {
      throw createError("at most " + Schema.MAX_DEPTH + " levels of nesting");
    }
    Type type = parseType();
    depth--;
    boolean required = acceptToken("not");
    if (required) {
      requireToken("null");
    }
    return new Field(0, name, type, !required);
  }

  private String parseName() {
    String token = peekToken();
    if (token.length() > 1 && (token.startsWith("\"") || token.startsWith("`"))) {
      tokenIndex++;
      String quote = token.substring(0, 1);
      return token.substring(1, token.length() - 1).replace(quote + quote, quote);
    }
    if (token.isEmpty()
        || !(token.startsWith("_") || Character.isLetterOrDigit(token.codePointAt(0)))) {
      throw createError("a column name");
    }
    tokenIndex++;
    return token;
  }

  private Type parseType() {
    String keyword = peekToken().toLowerCase(Locale.ROOT);
    tokenIndex++;
    return switch (keyword) {
      case "boolean", "bool" -> PrimitiveType.BOOLEAN;
      case "int", "integer" -> PrimitiveType.INT;
      case "bigint", "long" -> PrimitiveType.BIGINT;
      case "float", "real" -> PrimitiveType.FLOAT;
      case "double" -> PrimitiveType.DOUBLE;
      case "string", "varchar", "text" -> PrimitiveType.STRING;
      case "binary", "blob" -> PrimitiveType.BINARY;
      case "date" -> PrimitiveType.DATE;
      case "timestamp", "timestamptz" -> PrimitiveType.TIMESTAMP;
      case "timestamp_ntz" -> PrimitiveType.TIMESTAMP_NTZ;
      case "decimal", "numeric" -> parseDecimalParameters();
      case "struct", "list", "array", "map" -> parseNestedType(keyword);
      default -> {
        tokenIndex--;
        throw createError(
            "a type: one of "
                + List.of(PrimitiveType.values())
                + ", decimal(P, S), list<T>, map<K, V> or struct<NAME T, ...>");
      }
    };
  }

  private Type parseDecimalParameters() {
    requireToken("(");
    int precision = parseInteger();
    int scale = acceptToken(",") ? parseInteger() : 0;
    requireToken(")");
    return new DecimalType(precision, scale);
  }

  private Type parseNestedType(String keyword) {
    requireToken("<");
    Type type =
        switch (keyword) {
          case "struct" -> new StructType(parseFields());
          case "map" -> {
            Field key = parseField("key");
            requireToken(",");
            yield new MapType(key, parseField("value"));
          }
          default -> new ListType(parseField("element"));
        };
    requireToken(">");
    return type;
  }

  private int parseInteger() {
    if (!peekToken().matches("[0-9]{1,9}")) {
      throw createError("an integer");
    }
    return Integer.parseInt(tokens.get(tokenIndex++));
  }

  private String peekToken() {
    return tokenIndex < tokens.size() ? tokens.get(tokenIndex) : "";
  }

  private boolean acceptToken(String expected) {
    boolean matches = peekToken().equalsIgnoreCase(expected);
    if (matches) {
      tokenIndex++;
    }
    return matches;
  }

  private void requireToken(String expected) {
    if (!acceptToken(expected)) {
      throw createError("'" + expected + "'");
    }
  }

  private <T> T requireEnd(T result) {
    if (tokenIndex < tokens.size()) {
      throw createError("the end of the text");
    }
    return result;
  }

  private IllegalArgumentException createError(String expected) {
    String actual = peekToken().isEmpty() ? "the end of the text" : "'" + peekToken() + "'";
    return new IllegalArgumentException(
        "Cannot parse '%s': found %s, expected %s".formatted(text, actual, expected));
  }
}
