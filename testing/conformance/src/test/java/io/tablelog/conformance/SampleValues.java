package io.tablelog.conformance;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Streams;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.ListType;
import io.tablelog.core.schema.MapType;
import io.tablelog.core.schema.StructType;
import io.tablelog.core.schema.Type;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The extreme and otherwise difficult values of each scalar type. */
final class SampleValues {
  /** Values that every writer must accept, by type. */
  static final Map<String, List<Object>> SCALARS =
      ImmutableMap.<String, List<Object>>builder()
          .put("boolean", List.of(false, true))
          .put("int", List.of(Integer.MIN_VALUE, -1, 0, Integer.MAX_VALUE))
          .put("bigint", List.of(Long.MIN_VALUE, 0L, (1L << 53) + 1, Long.MAX_VALUE))
          .put(
              "float",
              List.of(
                  Float.NEGATIVE_INFINITY,
                  -Float.MAX_VALUE,
                  -0.0f,
                  0.0f,
                  Float.MIN_VALUE,
                  0.1f,
                  Float.MAX_VALUE,
                  Float.POSITIVE_INFINITY,
                  Float.NaN))
          .put(
              "double",
              List.of(
                  Double.NEGATIVE_INFINITY,
                  -Double.MAX_VALUE,
                  -0.0,
                  0.0,
                  Double.MIN_VALUE,
                  0.1,
                  2.5,
                  Double.MAX_VALUE,
                  Double.POSITIVE_INFINITY,
                  Double.NaN))
          .put("decimal(9, 2)", listDecimals(9, 2))
          .put("decimal(18, 18)", listDecimals(18, 18))
          .put("decimal(19, 0)", listDecimals(19, 0))
          .put("decimal(38, 10)", listDecimals(38, 10))
          .put(
              "string",
              List.of(
                  "",
                  " a ",
                  "NULL",
                  "__HIVE_DEFAULT_PARTITION__",
                  "a/b=c%20'\"\\",
                  "a\0b\r\n",
                  "z".repeat(300) + "a",
                  "z".repeat(300) + "b",
                  "é".repeat(70),
                  Character.toString(0xFFFF),
                  Character.toString(Character.MAX_CODE_POINT).repeat(20)))
          .put(
              "binary",
              List.of(
                  new byte[0],
                  new byte[] {0},
                  new byte[] {'\\', 'x'},
                  new byte[] {-128},
                  HexFormat.of().parseHex("61".repeat(300)),
                  HexFormat.of().parseHex("ff".repeat(70))))
          .put(
              "date",
              parseTexts(
                  LocalDate::parse,
                  "0001-01-01",
                  "1582-10-10",
                  "1969-12-31",
                  "1970-01-01",
                  "9999-12-31"))
          .put(
              "timestamp",
              parseTexts(
                  Instant::parse,
                  "0001-01-01T00:00:00Z",
                  "1582-10-10T12:00:00Z",
                  "1969-12-31T23:59:59.999999Z",
                  "1970-01-01T00:00:00Z",
                  "9999-12-31T23:59:59.999999Z"))
          .put(
              "timestamp_ntz",
              parseTexts(
                  LocalDateTime::parse,
                  "0001-01-01T00:00",
                  "1969-12-31T23:59:59.999999",
                  "2024-03-10T02:30",
                  "9999-12-31T23:59:59.999999"))
          .buildOrThrow();

  private SampleValues() {}

  private static List<Object> parseTexts(Function<String, Object> parser, String... texts) {
    return Stream.of(texts).map(parser).toList();
  }

  private static List<Object> listDecimals(int precision, int scale) {
    BigInteger maximum = BigInteger.TEN.pow(precision).subtract(BigInteger.ONE);
    return Stream.of(
            maximum.negate(), BigInteger.ZERO, BigInteger.ONE, BigInteger.valueOf(128), maximum)
        .<Object>map(unscaled -> new BigDecimal(unscaled, scale))
        .toList();
  }

  /** Returns the schema text of columns c0, c1, ... with {@code types}. */
  static String formatColumns(Collection<String> types) {
    return Streams.mapWithIndex(types.stream(), (type, index) -> "c" + index + " " + type)
        .collect(Collectors.joining(", "));
  }

  /** Returns null, and values that together hold every sample of every scalar in {@code type}. */
  static List<Object> listValues(Type type) {
    List<Object> values = new ArrayList<>();
    values.add(null);
    if (type instanceof ListType list) {
      values.add(List.of());
      values.add(listValues(list.element().type()));
    } else if (type instanceof MapType) {
      for (List<Object> entry : listRows(type.getChildren())) {
        values.add(
            entry.get(0) == null ? Map.of() : Collections.singletonMap(entry.get(0), entry.get(1)));
      }
    } else if (type instanceof StructType struct) {
      listRows(struct.fields()).forEach(row -> values.add(Rows.createStruct(struct.fields(), row)));
    } else {
      values.addAll(SCALARS.get(type.toString()));
    }
    return values;
  }

  /** Returns rows that together hold every value of {@link #listValues} in every column. */
  static List<List<Object>> listRows(List<Field> fields) {
    List<List<Object>> columns = fields.stream().map(field -> listValues(field.type())).toList();
    return IntStream.range(0, columns.stream().mapToInt(List::size).max().orElseThrow())
        .mapToObj(
            index -> columns.stream().map(values -> values.get(index % values.size())).toList())
        .toList();
  }
}
