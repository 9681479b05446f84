package io.tablelog.kafka;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A record's serialized key or value as maps, lists and strings, with null for any other scalar.
 *
 * @param schema present if the JSON is JsonConverter's envelope of a schema and a payload
 * @param wrappedIntegers the low 64 bits of each larger integer
 */
record JsonPart(@Nullable Object schema, @Nullable Object payload, Set<Long> wrappedIntegers) {
  private static final JsonFactory JSON =
      JsonFactory.builder()
          .streamReadConstraints(
              StreamReadConstraints.builder().maxStringLength(Integer.MAX_VALUE).build())
          .build();

  /** Returns nothing if {@code serialized} has another format. */
  static Optional<JsonPart> parseBytes(byte[] serialized) {
    try (JsonParser parser = JSON.createParser(serialized)) {
      parser.nextToken();
      Set<Long> wrappedIntegers = new HashSet<>();
      Object document = readValue(parser, wrappedIntegers);
      Object schema = ConnectValues.findMember(document, "schema");
      Object payload = ConnectValues.findMember(document, "payload");
      return Optional.of(
          ConnectValues.findMember(schema, "type") != null && payload != null
              ? new JsonPart(schema, payload, wrappedIntegers)
              : new JsonPart(null, document, wrappedIntegers));
    } catch (IOException otherFormat) {
      return Optional.empty();
    }
  }

  private static @Nullable Object readValue(JsonParser parser, Set<Long> wrappedIntegers)
      throws IOException {
    JsonToken token = parser.currentToken();
    if (token == JsonToken.START_OBJECT) {
      Map<String, @Nullable Object> members = new HashMap<>();
      for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
        parser.nextToken();
        members.put(name, readValue(parser, wrappedIntegers));
      }
      return members;
    } else if (token == JsonToken.START_ARRAY) {
      List<@Nullable Object> elements = new ArrayList<>();
      while (parser.nextToken() != JsonToken.END_ARRAY) {
        elements.add(readValue(parser, wrappedIntegers));
      }
      return elements;
    } else if (token == JsonToken.VALUE_NUMBER_INT
        && parser.getNumberType() == JsonParser.NumberType.BIG_INTEGER) {
      wrappedIntegers.add(parser.getBigIntegerValue().longValue());
    }
    return token == JsonToken.VALUE_STRING ? parser.getText() : null;
  }
}
