package io.tablelog.data.input;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import com.google.common.base.Utf8;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.Type;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The one conversion from text to each scalar type. It neither truncates nor guesses. Thread-safe.
 */
public final class TextParser {
  /** The parser for strings in typed input, to which no option applies. */
  public static final TextParser DEFAULT =
      new TextParser(InputOptions.DEFAULT, NumberSyntax.ASSUMED_POINT);

  private static final Pattern HEX_LITERAL =
      Pattern.compile("(\\\\x\\p{XDigit}{2}|0x)(\\p{XDigit}{2})++");
  private static final Pattern BYTE_ESCAPE =
      Pattern.compile("\\\\x(\\p{XDigit}{2})|\\\\|\\P{ASCII}");

  private final NumberSyntax numbers;
  private final TimeParser dates;
  private final TimeParser timestamps;

  TextParser(InputOptions options, NumberSyntax numbers) {
    this.numbers = numbers;
    this.dates = new TimeParser(options.dateFormat(), "YYYY-MM-DD, unless --date-format is set");
    this.timestamps =
        new TimeParser(
            options.timestampFormat(),
            "YYYY-MM-DD hh:mm:ss[.ffffff][+hh:mm], unless --timestamp-format is set");
  }

  /**
   * Returns an object of the class that {@link io.tablelog.core.schema.Value#toObject} returns. For
   * types other than string and binary, surrounding whitespace is ignored and blank text is null.
   *
   * @throws IllegalArgumentException if {@code type} cannot hold the value, or the text is
   *     ambiguous
   */
  public @Nullable Object parseText(Type type, String text) {
    String value =
        type == PrimitiveType.STRING || type == PrimitiveType.BINARY
            ? text
            : Strings.emptyToNull(text.strip());
    try {
      return value == null ? null : parseScalar(type, value);
    } catch (IllegalArgumentException e) {
      throw InvalidValueException.createMismatch(text, type, e.getMessage());
    }
  }

  private Object parseScalar(Type type, String text) {
    if (!(type instanceof PrimitiveType primitive)) {
      return numbers.parseNumber(type, text);
    }
    return switch (primitive) {
      case INT, BIGINT, FLOAT, DOUBLE -> numbers.parseNumber(type, text);
      case STRING -> {
        // This refuses an unpaired surrogate, which the encoder would replace with '?'.
        var unused = Utf8.encodedLength(text);
        yield text;
      }
      case BOOLEAN -> parseBoolean(text);
      case BINARY -> parseBinary(text);
      case DATE -> dates.parseDate(text);
      case TIMESTAMP -> timestamps.parseInstant(text);
      case TIMESTAMP_NTZ -> timestamps.parseLocalDateTime(text);
    };
  }

  private static boolean parseBoolean(String text) {
    return switch (Ascii.toLowerCase(text)) {
      case "true", "t", "yes", "y", "1" -> true;
      case "false", "f", "no", "n", "0" -> false;
      default -> throw new IllegalArgumentException("expected true, false, yes, no, 1 or 0");
    };
  }

  private static byte[] parseBinary(String text) {
    checkArgument(
        !HEX_LITERAL.matcher(text).matches(),
        "it could be one hexadecimal literal or ASCII text, so write \\x before each byte");
    ByteArrayOutputStream bytes = new ByteArrayOutputStream(text.length());
    Matcher escape = BYTE_ESCAPE.matcher(text);
    int end = 0;
    while (escape.find()) {
      checkArgument(escape.group(1) != null, "expected ASCII text with \\xHH escapes");
      bytes.writeBytes(text.substring(end, escape.start()).getBytes(StandardCharsets.US_ASCII));
      bytes.write(HexFormat.fromHexDigits(escape.group(1)));
      end = escape.end();
    }
    bytes.writeBytes(text.substring(end).getBytes(StandardCharsets.US_ASCII));
    return bytes.toByteArray();
  }
}
