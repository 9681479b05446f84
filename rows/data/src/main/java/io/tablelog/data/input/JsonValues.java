package io.tablelog.data.input;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.Type;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Parses JSON without rounding its numbers, and converts its scalars. Thread-safe. */
final class JsonValues implements RowConverter.ScalarConverter {
  /** Python writes NaN and Infinity without quotes. */
  private static final JsonFactory JSON =
      JsonFactory.builder().enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS).build();

  private final TextParser strings;
  private final TextParser literals;

  /** A number or a boolean, as it was written. */
  private record UnquotedLiteral(String text) {
    @Override
    public String toString() {
      return text;
    }
  }

  JsonValues(InputOptions options) {
    strings = new TextParser(options, NumberSyntax.ASSUMED_POINT);
    literals = new TextParser(options, NumberSyntax.JSON);
  }

  /**
   * Returns a {@link Map}, a {@link List}, a value for {@link #convertScalar}, or null, also for
   * blank text.
   */
  static @Nullable Object parseJson(String text) {
    try (JsonParser parser = JSON.createParser(text)) {
      Object value = parser.nextToken() == null ? null : readValue(parser, new ValueBudget());
      checkArgument(parser.nextToken() == null, "a second JSON value follows the first");
      return value;
    } catch (JsonProcessingException e) {
      // The rest of Jackson's message is advice about settings that the caller does not have.
      String reason =
          e.getOriginalMessage()
              .replaceFirst("(?s)( \\((for|start marker|not recognized) |: enable `).*", "");
      throw new IllegalArgumentException(
          "malformed JSON%s: %s. Each line must hold one whole value"
              .formatted(
                  e.getLocation() == null ? "" : " at character " + e.getLocation().getColumnNr(),
                  reason),
          e);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static @Nullable Object readValue(JsonParser parser, ValueBudget budget)
      throws IOException {
    budget.addValues(1);
    return switch (parser.currentToken()) {
      case START_OBJECT -> {
        Map<String, @Nullable Object> members = new LinkedHashMap<>();
        for (String key = parser.nextFieldName(); key != null; key = parser.nextFieldName()) {
          checkArgument(!members.containsKey(key), "the key '%s' occurs twice", key);
          parser.nextToken();
          members.put(key, readValue(parser, budget));
        }
        yield members;
      }
      case START_ARRAY -> {
        List<@Nullable Object> elements = new ArrayList<>();
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          elements.add(readValue(parser, budget));
        }
        yield elements;
      }
      case VALUE_NULL -> null;
      case VALUE_STRING -> parser.getText();
      default -> new UnquotedLiteral(parser.getText());
    };
  }

  @Override
  public @Nullable Object convertScalar(Type type, Object value) {
    if (value instanceof String text) {
      Object parsed = strings.parseText(type, text);
      if (parsed == null) {
        throw InvalidValueException.createMismatch(text, type, "it is blank, so write null");
      }
      return parsed;
    }
    boolean needsString = type == PrimitiveType.STRING || type == PrimitiveType.BINARY;
    if (value instanceof UnquotedLiteral literal && !needsString) {
      return literals.parseText(type, literal.text());
    }
    throw InvalidValueException.createMismatch(
        value, type, needsString ? "expected a JSON string" : "expected a scalar");
  }
}
