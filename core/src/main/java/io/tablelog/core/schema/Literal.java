package io.tablelog.core.schema;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.temporal.TemporalAccessor;

/**
 * The position of a Java object among the values of a type.
 *
 * @param floor the object's encoding, rounded down to the type's unit
 * @param exact whether no rounding was necessary
 * @param inRange whether {@code floor} is a value of the type, and not only of a wider one
 */
public record Literal(Value floor, boolean exact, boolean inRange) {
  /** Greater than the magnitude of any stored integer or unscaled decimal. */
  private static final BigDecimal LIMIT = BigDecimal.TEN.pow(DecimalType.MAX_PRECISION);

  /**
   * Converts {@code object}. A {@link Value} is taken as already encoded.
   *
   * @throws IllegalArgumentException if {@code object} is not comparable with {@code type}
   */
  public static Literal convertObject(Type type, Object object) {
    if (type.isNested()) {
      throw createMismatchError(type, object);
    }
    if (object instanceof Value value) {
      return new Literal(value, true, true);
    }
    try {
      if (type instanceof DecimalType decimal) {
        BigDecimal unscaled = toDecimal(type, object).scaleByPowerOfTen(decimal.scale());
        Literal literal = convertInteger(unscaled, Integer.MAX_VALUE);
        boolean fits = unscaled.abs().compareTo(BigDecimal.TEN.pow(decimal.precision())) < 0;
        return new Literal(literal.floor, literal.exact, fits);
      }
      return convertPrimitive((PrimitiveType) type, object);
    } catch (DateTimeException | NumberFormatException | ArithmeticException e) {
      IllegalArgumentException error = createMismatchError(type, object);
      error.initCause(e);
      throw error;
    }
  }

  private static Literal convertPrimitive(PrimitiveType type, Object object) {
    return switch (type) {
      case BOOLEAN -> createExact(Value.ofLong(castObject(type, object, Boolean.class) ? 1 : 0));
      case STRING ->
          createExact(Value.ofString(castObject(type, object, CharSequence.class).toString()));
      case BINARY -> createExact(Value.fromBytes(castObject(type, object, byte[].class)));
      case FLOAT, DOUBLE -> convertFloatingPoint(type, castObject(type, object, Number.class));
      case INT -> convertInteger(toDecimal(type, object), Integer.SIZE);
      case BIGINT -> convertInteger(toDecimal(type, object), Long.SIZE);
      case DATE -> convertInteger(toEpochDay(object), Integer.SIZE);
      case TIMESTAMP, TIMESTAMP_NTZ -> convertInteger(toEpochMicros(type, object), Long.SIZE);
    };
  }

  private static Literal convertFloatingPoint(Type type, Number number) {
    // As in SQL, a fixed-point literal denotes the nearest value of a floating-point column.
    boolean roundsToFloat = type == PrimitiveType.FLOAT && !(number instanceof Double);
    double value = roundsToFloat ? number.floatValue() : number.doubleValue();
    boolean inRange = type == PrimitiveType.DOUBLE || Double.compare((float) value, value) == 0;
    return new Literal(Value.ofDouble(value), true, inRange);
  }

  private static Literal convertInteger(BigDecimal number, int bitCount) {
    // Both clamps avoid arithmetic on numbers with extreme exponents.
    BigDecimal clamped = number.min(LIMIT).max(LIMIT.negate());
    BigInteger floor =
        clamped.abs().compareTo(BigDecimal.ONE) < 0
            ? BigInteger.valueOf(Math.min(0, clamped.signum()))
            : clamped.setScale(0, RoundingMode.FLOOR).toBigInteger();
    boolean exact = new BigDecimal(floor).compareTo(number) == 0;
    return new Literal(Value.ofBigInteger(floor), exact, floor.bitLength() < bitCount);
  }

  private static BigDecimal toDecimal(Type type, Object object) {
    if (object instanceof Long || object instanceof Integer) {
      return BigDecimal.valueOf(((Number) object).longValue());
    }
    Number number = castObject(type, object, Number.class);
    // The text of a float has only the digits that identify it. It is the intended value of a
    // fraction such as 0.1, but may be another number than a large integer.
    boolean isIntegralFloat =
        (number instanceof Double || number instanceof Float)
            && number.doubleValue() == Math.rint(number.doubleValue());
    return isIntegralFloat
        ? new BigDecimal(number.doubleValue())
        : new BigDecimal(number.toString());
  }

  private static BigDecimal toEpochDay(Object object) {
    Object parsed = object instanceof String text ? LocalDate.parse(text) : object;
    return parsed instanceof LocalDate date
        ? BigDecimal.valueOf(date.toEpochDay())
        : toDecimal(PrimitiveType.DATE, parsed);
  }

  private static BigDecimal toEpochMicros(Type type, Object object) {
    Object parsed = object instanceof String text ? parseTimestamp(text) : object;
    if (parsed instanceof LocalDate date) {
      parsed = date.atStartOfDay();
    }
    if (parsed instanceof LocalDateTime dateTime) {
      parsed = dateTime.toInstant(ZoneOffset.UTC);
    } else if (parsed instanceof TemporalAccessor && type == PrimitiveType.TIMESTAMP_NTZ) {
      throw createMismatchError(type, object);
    }
    if (!(parsed instanceof Instant
        || parsed instanceof OffsetDateTime
        || parsed instanceof ZonedDateTime)) {
      return toDecimal(type, parsed);
    }
    Instant instant = Instant.from((TemporalAccessor) parsed);
    return BigDecimal.valueOf(instant.getEpochSecond(), -6)
        .add(BigDecimal.valueOf(instant.getNano(), 3));
  }

  private static TemporalAccessor parseTimestamp(String text) {
    String isoText = text.replace(' ', 'T');
    return isoText.contains("T")
        ? DateTimeFormatter.ISO_DATE_TIME.parseBest(
            isoText, ZonedDateTime::from, LocalDateTime::from)
        : LocalDate.parse(isoText);
  }

  private static Literal createExact(Value value) {
    return new Literal(value, true, true);
  }

  private static <T> T castObject(Type type, Object object, Class<T> expectedClass) {
    if (!expectedClass.isInstance(object)) {
      throw createMismatchError(type, object);
    }
    return expectedClass.cast(object);
  }

  private static IllegalArgumentException createMismatchError(Type type, Object object) {
    return new IllegalArgumentException(
        "'%s' (%s) is not a value of type %s"
            .formatted(object, object.getClass().getSimpleName(), type));
  }
}
