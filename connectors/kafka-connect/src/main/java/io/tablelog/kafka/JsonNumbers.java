package io.tablelog.kafka;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonStreamContext;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;

/**
 * Finds the numbers that JsonConverter has changed, by comparing a row with its serialized record.
 * It keeps the low 64 bits of an integer, and reads the text of NaN or an infinity as 0.0.
 */
final class JsonNumbers {
  private static final JsonFactory JSON =
      JsonFactory.builder()
          .streamReadConstraints(
              StreamReadConstraints.builder().maxStringLength(Integer.MAX_VALUE).build())
          .build();
  private static final Set<String> NON_FINITE_TEXTS = Set.of("NaN", "Infinity", "-Infinity");
  private static final List<byte[]> NON_FINITE_ENDS =
      List.of("NaN\"".getBytes(UTF_8), "Infinity\"".getBytes(UTF_8));
  private static final int MAX_LONG_DIGIT_COUNT = 19;

  private final Set<Long> wrappedIntegers = new HashSet<>();
  private final Set<String> nonFiniteNames = new HashSet<>();
  private final Set<String> names = new HashSet<>();

  private JsonNumbers() {}

  /** Throws {@link IllegalArgumentException} if {@code row} has a changed number. */
  static void checkRow(SinkRecord record, @Nullable Object row) {
    JsonNumbers numbers = new JsonNumbers();
    // A transform can move a field between the key and the value.
    for (byte[] serialized : OriginalRecords.listSerializedParts(record)) {
      if (mayHaveChangedNumber(serialized)) {
        numbers.readTokens(serialized);
      }
    }
    if (!numbers.wrappedIntegers.isEmpty() || !numbers.nonFiniteNames.isEmpty()) {
      numbers.checkValue("", row);
    }
  }

  private static boolean mayHaveChangedNumber(byte[] serialized) {
    int digitCount = 0;
    for (int index = 0; index < serialized.length; index++) {
      digitCount = serialized[index] >= '0' && serialized[index] <= '9' ? digitCount + 1 : 0;
      if (digitCount > MAX_LONG_DIGIT_COUNT
          || (digitCount == MAX_LONG_DIGIT_COUNT && serialized[index + 1 - digitCount] == '9')) {
        return true;
      }
    }
    return NON_FINITE_ENDS.stream().anyMatch(text -> Bytes.indexOf(serialized, text) >= 0);
  }

  private void readTokens(byte[] serialized) {
    try (JsonParser parser = JSON.createParser(serialized)) {
      for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
        if (token == JsonToken.FIELD_NAME) {
          names.add(parser.currentName());
        } else if (token == JsonToken.VALUE_NUMBER_INT
            && parser.getNumberType() == JsonParser.NumberType.BIG_INTEGER) {
          wrappedIntegers.add(parser.getBigIntegerValue().longValue());
        } else if (token == JsonToken.VALUE_STRING && NON_FINITE_TEXTS.contains(parser.getText())) {
          addNonFiniteName(parser.getParsingContext());
        }
      }
    } catch (IOException otherFormat) {
      // Another converter has read this part.
    }
  }

  /** The old image of a Debezium event is not stored. */
  private void addNonFiniteName(JsonStreamContext context) {
    String name = null;
    for (JsonStreamContext outer = context; outer != null; outer = outer.getParent()) {
      if (name == null) {
        name = outer.getCurrentName();
      } else if ("before".equals(outer.getCurrentName())
          && "payload".equals(outer.getParent().getCurrentName())) {
        return;
      }
    }
    if (name != null) {
      nonFiniteNames.add(name);
    }
  }

  private void checkValue(String name, @Nullable Object value) {
    if (value instanceof Struct || value instanceof Map) {
      ConnectValues.listMembers(value).forEach(this::checkValue);
    } else if (value instanceof List<?> elements) {
      elements.forEach(element -> checkValue(name, element));
    } else if (value instanceof Long integer) {
      checkArgument(
          !wrappedIntegers.contains(integer),
          "Field '%s' has an integer of over 64 bits, which JsonConverter has wrapped; send it as a string",
          name);
    } else if ((value instanceof Double || value instanceof Float)
        && ((Number) value).doubleValue() == 0) {
      // A name that the serialized record lacks comes from a transform.
      checkArgument(
          !nonFiniteNames.contains(name) && (nonFiniteNames.isEmpty() || names.contains(name)),
          "Field '%s' has NaN or an infinity, which JsonConverter has read as 0.0; use another converter",
          name);
    }
  }
}
