package io.tablelog.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.google.common.collect.Iterables;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Recognizes Debezium's placeholder for an unchanged large value, in the type of any column. */
final class Placeholder {
  private static final String HEX_PREFIX = "hex:";

  private final byte[] bytes;
  private final List<String> texts;

  /** Takes the value of Debezium's {@code unavailable.value.placeholder}. */
  Placeholder(String setting) {
    bytes =
        setting.startsWith(HEX_PREFIX)
            ? HexFormat.of().parseHex(setting.substring(HEX_PREFIX.length()))
            : setting.getBytes(UTF_8);
    String text = new String(bytes, UTF_8);
    String quoted = '"' + new String(JsonStringEncoder.getInstance().quoteAsString(text)) + '"';
    texts =
        List.of(
            text,
            // Only the connector for PostgreSQL decodes the prefix.
            setting,
            // An element of a UUID array.
            UUID.nameUUIDFromBytes(bytes).toString(),
            // An hstore, with Debezium's default hstore.handling.mode.
            "{" + quoted + ":" + quoted + "}",
            // Bytes in JSON without a schema.
            Base64.getEncoder().encodeToString(bytes));
  }

  boolean matchesValue(@Nullable Object value) {
    if (value instanceof byte[] array) {
      return Arrays.equals(array, bytes);
    } else if (value instanceof ByteBuffer buffer) {
      return buffer.equals(ByteBuffer.wrap(bytes));
    } else if (value instanceof Map<?, ?> entries) {
      return entries.size() == 1 && matchesValue(Iterables.getOnlyElement(entries.keySet()));
    } else if (value instanceof List<?> elements) {
      return (elements.size() == 1 && matchesValue(elements.get(0)))
          || (elements.size() == bytes.length
              && IntStream.range(0, bytes.length)
                  .allMatch(
                      index ->
                          elements.get(index) instanceof Number number
                              && number.longValue() == bytes[index]));
    }
    return value instanceof String text && texts.contains(text);
  }
}
