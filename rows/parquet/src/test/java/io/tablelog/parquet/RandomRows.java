package io.tablelog.parquet;

import com.google.common.primitives.Ints;
import io.tablelog.core.schema.DecimalType;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.ListType;
import io.tablelog.core.schema.MapType;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.StructType;
import io.tablelog.core.schema.Type;
import io.tablelog.core.schema.Value;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.LocalDate;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;

/** Generates rows of any schema, with runs, nulls, few and then many distinct values. */
public final class RandomRows {
  public static final String SCHEMA =
      """
      id bigint not null, flag boolean, small int, single float, wide double, text string,
      bytes binary, day date, instant timestamp, clock timestamp_ntz, d9 decimal(9, 2),
      d18 decimal(18, 3), d38 decimal(38, 4), tags list<string>,
      matrix list<list<int not null> not null> not null, prices map<string, list<double>>,
      address struct<city string, zip int not null, lines list<struct<a bigint, b boolean>>>
      """;

  private static final double[] SPECIAL_VALUES = {0.0, -0.0, Double.NaN, Double.NEGATIVE_INFINITY};

  private final Random random;
  private int distinctCount;
  private double nullShare;

  public RandomRows(long seed) {
    random = new Random(seed);
  }

  public List<Object[]> createRows(List<Field> columns, int rowCount) {
    return TableFixture.createRows(
        rowCount,
        index -> {
          if (index % 1000 == 0) {
            distinctCount = index > 25_000 ? Integer.MAX_VALUE : 1 << random.nextInt(10);
            nullShare = index < 30_000 ? random.nextInt(4) / 3.0 : 0;
          }
          return columns.stream().map(this::createValue).toArray();
        });
  }

  private Object createValue(Field field) {
    if (field.nullable() && random.nextDouble() < nullShare) {
      return null;
    } else if (field.type() instanceof StructType struct) {
      return struct.fields().stream().map(this::createValue).toList();
    } else if (field.type() instanceof ListType list) {
      return Stream.generate(() -> createValue(list.element())).limit(random.nextInt(3)).toList();
    } else if (field.type() instanceof MapType map) {
      Map<Object, Object> entries = new LinkedHashMap<>();
      for (int count = random.nextInt(3); count > 0; count--) {
        entries.put(createValue(map.key()), createValue(map.value()));
      }
      return entries;
    }
    return createScalar(field.type(), random.nextInt(distinctCount) - distinctCount / 2);
  }

  private static Object createScalar(Type type, int number) {
    if (type instanceof DecimalType decimal) {
      BigInteger unscaled =
          BigInteger.valueOf(number).pow(5).remainder(BigInteger.TEN.pow(decimal.precision()));
      return new BigDecimal(unscaled, decimal.scale());
    }
    return switch ((PrimitiveType) type) {
      case BOOLEAN -> number % 2 == 0;
      case INT -> number;
      case FLOAT -> number / 3f;
      case DOUBLE -> number >= 0 && number < 4 ? SPECIAL_VALUES[number] : number / 7.0;
      case STRING -> number == 0 ? "" : "é".repeat(Math.abs(number % 30)) + number;
      case BINARY -> Ints.toByteArray(number);
      case DATE -> LocalDate.ofEpochDay(number % 100_000);
      case BIGINT, TIMESTAMP, TIMESTAMP_NTZ -> Value.ofLong(number * 1_000_003L).toObject(type);
    };
  }
}
