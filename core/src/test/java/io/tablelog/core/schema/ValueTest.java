package io.tablelog.core.schema;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ValueTest {
  private final Random random = new Random(1);

  @Test
  void preservesOrderOfIntegers() {
    for (int i = 0; i < 50_000; i++) {
      long left = random.nextLong() >> random.nextInt(64);
      BigInteger right = new BigInteger(random.nextInt(127), random);
      right = random.nextBoolean() ? right : right.not();
      assertThat(Value.ofLong(left)).isEqualTo(Value.ofBigInteger(BigInteger.valueOf(left)));
      assertThat(Value.ofLong(left).toLong()).isEqualTo(left);
      assertThat(Value.ofBigInteger(right).toBigInteger()).isEqualTo(right);
      assertThat(Integer.signum(Value.ofLong(left).compareTo(Value.ofBigInteger(right))))
          .isEqualTo(BigInteger.valueOf(left).compareTo(right));
    }
  }

  @Test
  void ordersNanLastAndEquatesZeros() {
    List<Double> ascending =
        List.of(
            Double.NEGATIVE_INFINITY,
            -1.5,
            -Double.MIN_VALUE,
            0.0,
            Double.MIN_VALUE,
            2.5,
            Double.POSITIVE_INFINITY,
            Double.NaN);
    List<Value> values = ascending.stream().map(Value::ofDouble).toList();
    assertThat(values).isSorted().doesNotHaveDuplicates();
    assertThat(values.stream().map(Value::toDouble).toList()).isEqualTo(ascending);
    assertThat(Value.ofDouble(-0.0)).isEqualTo(Value.ofDouble(0.0));
    assertThat(Value.ofDouble(Double.longBitsToDouble(-1))).isEqualTo(Value.NAN);
  }

  @Test
  void keepsStoredEncodingStable() {
    assertThat(
            List.of(
                Value.ofLong(0),
                Value.ofLong(-1),
                Value.ofLong(256),
                Value.ofLong(-257),
                Value.ofDouble(1),
                Value.ofString("é")))
        .hasToString("[0x80, 0x7f, 0x820100, 0x7dfeff, 0xbff0000000000000, 0xc3a9]");
  }

  @Test
  void decodesEveryScalarType() {
    Map.<String, Object>of(
            "boolean",
            true,
            "int",
            Integer.MIN_VALUE,
            "bigint",
            Long.MAX_VALUE,
            "float",
            0.1f,
            "double",
            0.1,
            "string",
            "😀",
            "date",
            LocalDate.of(1, 1, 1),
            "timestamp",
            Instant.parse("1969-12-31T23:59:59.999999Z"),
            "timestamp_ntz",
            LocalDateTime.parse("9999-12-31T23:59:59.000001"),
            "decimal(38, 2)",
            new BigDecimal("-999999999999999999999999999999999999.99"))
        .forEach(
            (name, object) -> {
              Type type = Type.parseText(name);
              assertThat(Value.of(type, object).toObject(type)).isEqualTo(object);
            });
  }

  @Test
  void rejectsObjectsThatTypeCannotRepresent() {
    Map.<String, Object>of(
            "int",
            1L << 31,
            "bigint",
            1.5,
            "float",
            0.1,
            "string",
            1,
            "date",
            "2024-02-30",
            "timestamp",
            Instant.ofEpochSecond(0, 1),
            "timestamp_ntz",
            Instant.EPOCH,
            "decimal(3, 1)",
            100,
            "decimal(9, 1)",
            new BigDecimal("1e-999999999"),
            "decimal(9, 2)",
            new BigDecimal("1e999999999"))
        .forEach(
            (name, object) ->
                assertThatIllegalArgumentException()
                    .isThrownBy(() -> Value.of(Type.parseText(name), object)));
  }
}
