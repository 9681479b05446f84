package io.tablelog.data.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.core.schema.Type;
import java.time.DateTimeException;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TextParserTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          int | +7 | 7
          int | 7.0 | 7
          int | 7.5 |
          int | 2147483648 |
          int | ٧ |
          bigint | -9223372036854775808 | -9223372036854775808
          bigint | 9223372036854775808 |
          bigint | 1e3 |
          bigint | 1_000 |
          decimal(5, 2) | 1.5E+002 | 150.00
          decimal(5, 2) | 0e-999999999 | 0.00
          decimal(5, 2) | 1e999999999 |
          decimal(5, 2) | 1e-999999999 |
          decimal(5, 2) | 1000 |
          decimal(5, 2) | . |
          double | -0.0 | -0.0
          double | -inf | -Infinity
          double | 4.9e-324 | 4.9E-324
          double | 1e-400 |
          double | 1e400 |
          double | 9007199254740993 |
          double | 123456789012345680000 | 1.2345678901234568E20
          double | 1d |
          double | 0x1p3 |
          float | 0.1 | 0.1
          float | 1e-50 |
          float | 16777217 |
          boolean | YES | true
          boolean | 2 |
          date | 2024/2/9 | 2024-02-09
          date | 2024-02-09 00:00:00 | 2024-02-09
          date | 2024-02-09 00:01 |
          date | 2023-02-29 |
          date | 24-02-09 |
          timestamp | 2024-02-09 1:02:03.5-0130 | 2024-02-09T02:32:03.500Z
          timestamp | 2024-02-09T01:02 UTC | 2024-02-09T01:02:00Z
          timestamp | 2024-02-09 01:02 PM |
          timestamp | 2024-02-09 01:02:60 |
          timestamp_ntz | 2024-02-09T01:02Z |
          binary | a\\x00\\xFFb | 6100ff62
          binary | \\x68 | 68
          binary | \\x68656c6c6f |
          binary | 0x68656c6c6f |
          binary | \\n |
          binary | é |
          """)
  void parsesTextOnlyWithoutChange(String typeName, String text, String expected) {
    Type type = Type.parseText(typeName);
    if (expected == null) {
      assertThatThrownBy(() -> TextParser.DEFAULT.parseText(type, text))
          .isInstanceOf(IllegalArgumentException.class)
          .hasMessageContaining("'" + text + "' cannot be stored as " + type);
    } else {
      Object value = TextParser.DEFAULT.parseText(type, text);
      assertThat(value instanceof byte[] bytes ? HexFormat.of().formatHex(bytes) : value)
          .hasToString(expected);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "dd/MM/yyyy",
        "%d/%m",
        "%Y %U",
        "%Y %",
        "%Y %I:%M",
        "%Y-%M-%d",
        "%Y-%M-%d %H:%M",
        "%Y-%M"
      })
  void refusesFormatThatDeterminesNoTime(String format) {
    assertThatThrownBy(() -> new StrptimeFormat(format))
        .isInstanceOf(IllegalArgumentException.class);
  }

  @ParameterizedTest
  @CsvSource({
    "float, 100000008, 100000010, 100000011",
    "float, 1099511627776, 1099511600000, 1099511628000",
    "double, 1152921504606846976, 1152921504606847000, 1152921504606846980"
  })
  void acceptsIntegerOnlyIfExactOrShortestFormOfFloat(
      String typeName, String exact, String shortest, String other) {
    Type type = Type.parseText(typeName);
    for (String text : List.of(exact, shortest)) {
      assertThat(((Number) TextParser.DEFAULT.parseText(type, text)).longValue())
          .hasToString(exact);
    }
    assertThatThrownBy(() -> TextParser.DEFAULT.parseText(type, other))
        .hasMessageContaining("it would become " + exact);
  }

  @Test
  void requiresOffsetThatFormatDeclares() {
    StrptimeFormat format = new StrptimeFormat("%F %T%z");
    assertThat(format.parseText("2024-01-01 01:00:00+0100")).hasToString("2024-01-01T00:00:00Z");
    assertThatThrownBy(() -> format.parseText("2024-01-01 01:00:00"))
        .isInstanceOf(DateTimeException.class);
  }
}
