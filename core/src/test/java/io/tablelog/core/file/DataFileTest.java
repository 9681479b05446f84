package io.tablelog.core.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.protobuf.ByteString;
import io.tablelog.core.schema.PartitionField;
import io.tablelog.core.schema.Value;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DataFileTest {
  private static final ColumnStatistics STATISTICS =
      new ColumnStatistics(2, 3, 0, Value.ofString("a"), Value.ofString("c"));
  private static final DataFile FILE =
      DataFile.builder()
          .setPath("data/7/300/00ff.parquet")
          .addPartitionValue(1, Value.ofLong(256))
          .setByteCount(1000)
          .setRowCount(10)
          .addStatistics(STATISTICS)
          .build();

  @Test
  void encodesTheExampleOfTheFormatSpecification() {
    assertThat(HexFormat.of().formatHex(FILE.toBytes()))
        .isEqualTo("020182010201010000" + "0207ac020200ff" + "01e8070a" + "02360301610163");
    assertThat(HexFormat.of().toHexDigits(FILE.computeHash())).isEqualTo("dd4474f4b715d1e5");
  }

  @Test
  void decodesEveryValue() {
    DataFile file = DataFile.fromBytes(FILE.toBytes());
    assertThat(file.getByteCount()).isEqualTo(1000);
    assertThat(file.getRowCount()).isEqualTo(10);
    assertThat(file.hasFieldIds()).isTrue();
    assertThat(file.getPartition().getSpec().fields())
        .containsExactly(PartitionField.ofIdentity(1));
    assertThat(file.getPartition().getValue(0)).isEqualTo(Value.ofLong(256));
    assertThat(file.getStatistics()).containsExactly(STATISTICS);
    assertThat(file.findStatistics(2)).isEqualTo(STATISTICS);
    assertThat(file.findStatistics(1)).isNull();
    assertThat(file.findStatistics(3)).isNull();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "data/1/2/00ff.parquet",
        "data/1/2/0ff.parquet",
        "data/1/2/00FF.parquet",
        "data/01/2/00ff.parquet",
        "data/1/2/.parquet",
        "data/1/2/00ff",
        "data/999999999999999999/1/a.parquet.parquet",
        "metadata/1/2/00ff.parquet",
        "s3://bucket/a b/日本語.parquet"
      })
  void preservesThePath(String path) {
    assertThat(DataFile.fromBytes(FILE.toBuilder().setPath(path).build().toBytes()).getPath())
        .isEqualTo(path);
  }

  @Test
  void refusesInvalidValues() {
    ColumnStatistics inverted = new ColumnStatistics(3, 0, 0, Value.ofLong(2), Value.ofLong(1));
    ColumnStatistics oversized =
        new ColumnStatistics(3, 0, 0, Value.fromBytes(new byte[1 << 20]), null);
    for (DataFile.Builder builder :
        List.of(
            FILE.toBuilder().setPath(""),
            FILE.toBuilder().setPath("x".repeat(4097)),
            FILE.toBuilder().setPath("\ud800"),
            FILE.toBuilder().addStatistics(STATISTICS),
            FILE.toBuilder().addStatistics(inverted),
            FILE.toBuilder().addStatistics(oversized))) {
      assertThatIllegalArgumentException().isThrownBy(builder::build);
    }
    assertThatIllegalArgumentException()
        .isThrownBy(() -> FILE.toBuilder().addPartitionValue(1, null));
  }

  @Test
  void acceptsOnlyCanonicalEncodings() {
    int acceptedCount = 0;
    for (int offset = 0; offset < FILE.toBytes().length; offset++) {
      for (int value = 0; value < 256; value++) {
        byte[] bytes = FILE.toBytes();
        bytes[offset] = (byte) value;
        DataFile file;
        try {
          file = DataFile.fromBytes(bytes);
        } catch (IllegalArgumentException expected) {
          continue;
        }
        assertThat(file.toBuilder().build()).isEqualTo(file);
        acceptedCount++;
      }
    }
    assertThat(acceptedCount).isBetween(FILE.toBytes().length, 128 * FILE.toBytes().length);
  }

  @Test
  void ordersPartitionsByValueWithNullFirst() {
    List<Partition> partitions =
        Stream.of(null, "", "00", "0000", "0001", "01", "0100", "02", "ff")
            .map(hex -> hex == null ? null : Value.fromBytes(HexFormat.of().parseHex(hex)))
            .flatMap(
                value ->
                    Stream.of(-1L, 0L, 1L)
                        .map(
                            second ->
                                Partition.EMPTY
                                    .appendValue(5, value)
                                    .appendValue(1, Value.ofLong(second))))
            .toList();
    assertThat(partitions).isSorted().doesNotHaveDuplicates();
    assertThat(
            partitions.stream().map(partition -> FILE.toBuilder().setPartition(partition).build()))
        .isSorted();
  }

  @Test
  void serializesAViewWithoutItsList() throws Exception {
    FileList list = FileList.of(Collections.nCopies(1000, FILE));
    for (Object view : List.of(list.get(500), list.subList(3, 5))) {
      ByteArrayOutputStream bytes = new ByteArrayOutputStream();
      try (ObjectOutputStream output = new ObjectOutputStream(bytes)) {
        output.writeObject(view);
      }
      assertThat(bytes.size()).isLessThan(500);
      assertThat(new ObjectInputStream(new ByteArrayInputStream(bytes.toByteArray())).readObject())
          .isEqualTo(view);
    }
  }

  @Test
  void decodesAListAndRefusesATruncatedOne() {
    DataFile large = FILE.toBuilder().setPath("x".repeat(300)).build();
    FileList list = FileList.of(List.of(large, FILE, large));
    ByteString bytes = list.toBytes();
    assertThat(FileList.fromBytes(bytes)).containsExactly(large, FILE, large);
    assertThat(list.getDigest()).isEqualTo(2 * large.computeHash() + FILE.computeHash());
    assertThat(list.countFilesWithin(bytes.size() - 1)).isEqualTo(2);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> FileList.fromBytes(bytes.substring(0, bytes.size() - 1)));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> FileList.fromBytes(ByteString.copyFrom(new byte[1])));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> FileList.fromBytes(ByteString.copyFrom(new byte[] {100, -1, -1})));
  }
}
