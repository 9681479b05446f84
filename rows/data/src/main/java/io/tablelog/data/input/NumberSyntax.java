package io.tablelog.data.input;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.core.io.NumberInput;
import com.google.common.base.Ascii;
import com.google.common.primitives.Longs;
import io.tablelog.core.schema.DecimalType;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.Type;
import io.tablelog.parquet.format.ValueRules;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.regex.Pattern;

/** What is known about how an input writes numbers, and the parser for them. */
enum NumberSyntax {
  /**
   * The only syntax in which an integer may have an exponent: a spreadsheet's 1.23457E+11 has lost
   * digits.
   */
  JSON,
  DECLARED_POINT,
  DECLARED_COMMA,

  /** 25.000 is 25 in a column with fractions, and is ambiguous in an integer column. */
  ASSUMED_POINT,

  /**
   * 25.000 is ambiguous in any column, because locales that delimit with ';' group digits with '.'.
   */
  UNKNOWN;

  private static final Pattern GROUPED_THOUSANDS =
      Pattern.compile("[-+]?[1-9][0-9]{0,2}\\.[0-9]{3}");
  private static final int GROUP_LENGTH = ".000".length();
  private static final DecimalType WIDEST_INTEGER = new DecimalType(19, 0);
  private static final String OUT_OF_RANGE = "it is out of range";

  /** Bounds the quadratic cost of parsing. The exact expansion of any double is shorter. */
  private static final int MAX_LENGTH = 1100;

  /** Parses non-empty {@code text}, or throws {@link IllegalArgumentException} with the reason. */
  Object parseNumber(Type type, String text) {
    checkArgument(text.length() <= MAX_LENGTH, "it has over %s characters", MAX_LENGTH);
    try {
      if (type instanceof DecimalType decimal) {
        BigDecimal value = parseDecimal(decimal, normalizeNumber(text, this == UNKNOWN));
        if (decimal.scale() == 0) {
          checkIntegerDigits(text);
        }
        return value;
      }
      if (type.isFloatingPoint()) {
        double value = parseFloatingPoint(type, text);
        return type == PrimitiveType.FLOAT ? (Object) (float) value : (Object) value;
      }
      long value = parseInteger(text);
      return type == PrimitiveType.INT ? (Object) Math.toIntExact(value) : (Object) value;
    } catch (ArithmeticException e) {
      throw new IllegalArgumentException(OUT_OF_RANGE, e);
    } catch (NumberFormatException e) {
      throw new IllegalArgumentException(
          "expected a number without digit grouping, with "
              + (this == DECLARED_COMMA
                  ? "a decimal comma"
                  : "a decimal point unless --decimal-comma is set"),
          e);
    }
  }

  /**
   * Returns {@code text} with a decimal point. Java's parsers would also accept forms such as "1d"
   * and "0x1p3".
   */
  private String normalizeNumber(String text, boolean mayBeGrouped) {
    char separator = this == DECLARED_COMMA ? ',' : '.';
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if ((character < '0' || character > '9')
          && character != separator
          && "-+eE".indexOf(character) < 0) {
        throw new NumberFormatException(text);
      }
    }
    checkArgument(
        !(mayBeGrouped
            && text.startsWith(".", text.length() - GROUP_LENGTH)
            && GROUPED_THOUSANDS.matcher(text).matches()),
        "its point may be a thousands separator, so remove digit grouping or set --decimal-point");
    return text.replace(separator, '.');
  }

  private long parseInteger(String text) {
    Long plain = Longs.tryParse(text);
    if (plain != null) {
      return plain;
    }
    String number = normalizeNumber(text, this == UNKNOWN || this == ASSUMED_POINT);
    BigDecimal value = parseDecimal(WIDEST_INTEGER, number);
    checkIntegerDigits(number);
    return value.longValueExact();
  }

  private void checkIntegerDigits(String number) {
    checkArgument(
        this == JSON || !hasExponent(number), "an integer with an exponent may have lost digits");
  }

  private static BigDecimal parseDecimal(DecimalType type, String number) {
    BigDecimal value = new BigDecimal(number);
    // Both checks precede setScale, which would expand an extreme exponent.
    checkArgument(
        value.signum() == 0
            || (long) value.precision() - value.scale() <= type.precision() - type.scale(),
        OUT_OF_RANGE);
    checkArgument(
        value.scale() <= type.scale() || value.stripTrailingZeros().scale() <= type.scale(),
        "it has more than %s fractional digits",
        type.scale());
    return value.setScale(type.scale(), RoundingMode.UNNECESSARY);
  }

  private double parseFloatingPoint(Type type, String text) {
    if (Character.isLetter(text.charAt(text.length() - 1))) {
      return switch (Ascii.toLowerCase(text)) {
        case "nan", "+nan", "-nan" -> Double.NaN;
        case "inf", "+inf", "infinity", "+infinity" -> Double.POSITIVE_INFINITY;
        case "-inf", "-infinity" -> Double.NEGATIVE_INFINITY;
        default -> throw new NumberFormatException(text);
      };
    }
    String number = normalizeNumber(text, this == UNKNOWN);
    double value =
        type == PrimitiveType.FLOAT
            ? NumberInput.parseFloat(number, /* useFastParser= */ true)
            : NumberInput.parseDouble(number, /* useFastParser= */ true);
    ValueRules.checkRounding(type, number, value);
    return value;
  }

  private static boolean hasExponent(String number) {
    return number.indexOf('e') >= 0 || number.indexOf('E') >= 0;
  }
}
