package io.tablelog.parquet.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.core.file.ColumnStatistics;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.Value;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.function.Function;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.ColumnOrder;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.TypeDefinedOrder;
import org.junit.jupiter.api.Test;

/** Uses footers such as old and foreign writers produce. */
class FooterStatisticsTest {
  private static ColumnStatistics computeStatistics(
      Type type, ConvertedType annotation, Statistics... rowGroups) {
    return computeStatistics("parquet-mr version 1.16.0", type, annotation, rowGroups);
  }

  private static ColumnStatistics computeStatistics(
      String writer, Type type, ConvertedType annotation, Statistics... rowGroups) {
    SchemaElement element =
        new SchemaElement("c")
            .setPrecision(4)
            .setType(type)
            .setConverted_type(annotation)
            .setRepetition_type(FieldRepetitionType.OPTIONAL);
    FileMetaData metadata =
        new FileMetaData()
            .setCreated_by(writer)
            .setColumn_orders(List.of(ColumnOrder.TYPE_ORDER(new TypeDefinedOrder())));
    for (Statistics statistics : rowGroups) {
      metadata.addToRow_groups(
          new RowGroup(
              List.of(
                  new ColumnChunk().setMeta_data(new ColumnMetaData().setStatistics(statistics))),
              0,
              3));
    }
    ParquetField root =
        ParquetField.parseSchema(List.of(new SchemaElement("root").setNum_children(1), element));
    return new FooterStatistics(metadata, new WriterProfile(metadata), root.children().get(0))
        .computeStatistics(1);
  }

  private static byte[] encodeLong(long value) {
    return ByteBuffer.allocate(8).order(ByteOrder.LITTLE_ENDIAN).putLong(value).array();
  }

  private static Statistics createBounds(long minimumBits, long maximumBits) {
    return new Statistics()
        .setNull_count(0)
        .setMin_value(encodeLong(minimumBits))
        .setMax_value(encodeLong(maximumBits));
  }

  @Test
  void combinesRowGroupsAndConvertsMilliseconds() {
    assertThat(
            computeStatistics(
                Type.INT64,
                ConvertedType.TIMESTAMP_MILLIS,
                createBounds(5, 250),
                new Statistics().setNull_count(3),
                createBounds(-1, 7)))
        .isEqualTo(new ColumnStatistics(1, 3, 0, Value.ofLong(-1000), Value.ofLong(250_000)));
  }

  @Test
  void hasNoBoundsIfOneRowGroupLacksThem() {
    assertThat(computeStatistics(Type.INT64, null, createBounds(1, 2), new Statistics()))
        .isEqualTo(new ColumnStatistics(1, -1, 0, null, null));
  }

  @Test
  void assumesNanUnlessItIsCounted() {
    long bits = Double.doubleToLongBits(2.5);
    assertThat(computeStatistics(Type.DOUBLE, null, createBounds(bits, bits)).nanCount())
        .isEqualTo(-1);
    assertThat(
            computeStatistics(Type.DOUBLE, null, createBounds(bits, bits).setNan_count(1))
                .nanCount())
        .isEqualTo(1);
    assertThat(
            computeStatistics(
                    Type.DOUBLE, null, createBounds(bits, Double.doubleToLongBits(Double.NaN)))
                .lowerBound())
        .isNull();
  }

  @Test
  void ignoresStringBoundsInSignedOrder() {
    Statistics legacy = new Statistics().setMin("a".getBytes(UTF_8)).setMax("z".getBytes(UTF_8));
    assertThat(computeStatistics(Type.BYTE_ARRAY, ConvertedType.UTF8, legacy).upperBound())
        .isNull();
  }

  @Test
  void ignoresDecimalBoundsOfWritersThatCompareBytes() {
    // As signed bytes, 200 (0x00C8) sorts before 1 and 300 (0x012C), so the minimum misses the 1.
    Statistics bounds =
        new Statistics()
            .setMin_value(new byte[] {0, (byte) 0xC8})
            .setMax_value(new byte[] {1, 0x2C});
    Function<String, ColumnStatistics> computeForWriter =
        writer ->
            computeStatistics(writer, Type.FIXED_LEN_BYTE_ARRAY, ConvertedType.DECIMAL, bounds);
    assertThat(computeForWriter.apply("parquet-cpp version 1.5.1-SNAPSHOT").lowerBound()).isNull();
    assertThat(computeForWriter.apply("parquet-cpp-arrow version 4.0.0").lowerBound())
        .isEqualTo(Value.ofLong(200));
  }

  @Test
  void truncatedBoundsEncloseAnyBytes() {
    Random random = new Random(1);
    for (int i = 0; i < 20_000; i++) {
      byte[] bytes = new byte[random.nextInt(50)];
      Arrays.fill(bytes, (byte) (random.nextBoolean() ? 'a' : 0xFF));
      for (int index = random.nextInt(50); index < bytes.length; index++) {
        bytes[index] = (byte) random.nextInt();
      }
      Value value = Value.fromBytes(bytes);
      ColumnStatistics truncated =
          Bounds.truncateBounds(
              new ColumnStatistics(1, 0, 0, value, value),
              i % 2 == 0 ? PrimitiveType.STRING : PrimitiveType.BINARY);
      assertThat(truncated.lowerBound()).isLessThanOrEqualTo(value);
      assertThat(Objects.requireNonNullElse(truncated.upperBound(), value))
          .isGreaterThanOrEqualTo(value);
    }
  }
}
