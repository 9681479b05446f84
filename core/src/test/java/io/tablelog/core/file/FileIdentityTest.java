package io.tablelog.core.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.core.schema.Value;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FileIdentityTest {
  private static final ColumnStatistics NAMES =
      new ColumnStatistics(2, 3, 0, Value.ofString("a"), Value.ofString("c"));
  private static final ColumnStatistics IDS =
      new ColumnStatistics(3, 0, 0, Value.ofLong(1), Value.ofLong(9));
  private static final DataFile FILE = describeFile().addStatistics(NAMES).build();
  private static final DeletionVector VECTOR =
      new DeletionVector("data/8/1/ab.puffin", 4, 40, 2, 1000);
  private static final FileAttributes ATTRIBUTES =
      FileAttributes.NONE
          .withPartitionSpecId(1)
          .withFirstRowId(0)
          .withAddedVersion(5)
          .withDeletionVector(VECTOR);

  @Test
  void encodesTheExampleOfTheFormatSpecification() {
    DataFile file = FILE.withAttributes(ATTRIBUTES).retainStatistics(fieldId -> false);

    assertThat(HexFormat.of().formatHex(file.toBytes()))
        .isEqualTo(
            "020182010201010000"
                + "0207ac020200ff"
                + "1fe8070a"
                + "010005"
                + "02080101ab"
                + "042802e807"
                + "0040dd4474f4b715d1e5");
    assertThat(HexFormat.of().toHexDigits(file.computeHash())).isEqualTo("2e5694fae53fddfc");
    assertThat(DataFile.fromBytes(file.toBytes()).getAttributes()).isEqualTo(ATTRIBUTES);
  }

  @Test
  void keepsIdentityAndHashWithoutStatistics() {
    for (FileAttributes attributes : List.of(FileAttributes.NONE, ATTRIBUTES)) {
      DataFile complete = FILE.toBuilder().addStatistics(IDS).setAttributes(attributes).build();
      DataFile partial = DataFile.fromBytes(complete.retainStatistics(id -> id == 3).toBytes());
      DataFile bare = DataFile.fromBytes(partial.retainStatistics(id -> false).toBytes());

      assertThat(partial.getStatistics()).containsExactly(IDS);
      assertThat(bare.getStatistics()).isEmpty();
      assertThat(complete.retainStatistics(id -> true).omitsStatistics()).isFalse();
      for (DataFile copy : List.of(partial, bare)) {
        assertThat(copy)
            .isEqualTo(complete)
            .hasSameHashCodeAs(complete)
            .isEqualByComparingTo(complete);
        assertThat(copy.computeHash()).isEqualTo(complete.computeHash());
        assertThat(copy.omitsStatistics()).isTrue();
        assertThat(copy.isCopyOf(complete)).isTrue();
      }
    }
  }

  @Test
  void changesIdentityAndHashWithEachAttribute() {
    List<DataFile> files =
        Stream.of(
                FileAttributes.NONE,
                FileAttributes.NONE.withPartitionSpecId(1),
                FileAttributes.NONE.withFirstRowId(0),
                FileAttributes.NONE.withAddedVersion(0),
                FileAttributes.NONE.withDeletionVector(VECTOR))
            .map(FILE::withAttributes)
            .toList();

    assertThat(files)
        .usingElementComparator(DataFile::compareTo)
        .doesNotHaveDuplicates()
        .isSorted();
    assertThat(files).extracting(DataFile::computeHash).doesNotHaveDuplicates();
    assertThat(files)
        .allSatisfy(file -> assertThat(file.getSortKey()).isEqualTo(FILE.getSortKey()));
    assertThat(files)
        .allSatisfy(
            file -> assertThat(file.toBuilder().build().toBytes()).isEqualTo(file.toBytes()));
  }

  @Test
  void hasAHashThatIsLinearInTheFirstRowId() {
    long step = hashWithFirstRowId(1) - hashWithFirstRowId(0);

    assertThat(hashWithFirstRowId(1L << 40)).isEqualTo(hashWithFirstRowId(0) + (step << 40));
  }

  @Test
  void detectsACopyWithOtherStatistics() {
    byte[] altered =
        FILE.toBuilder().addStatistics(IDS).build().retainStatistics(id -> id == 2).toBytes();
    altered[altered.length - 1] = 'b';

    assertThat(describeFile().build().isCopyOf(FILE)).isFalse();
    assertThat(DataFile.fromBytes(altered).isCopyOf(FILE.toBuilder().addStatistics(IDS).build()))
        .isFalse();
  }

  @Test
  void refusesMalformedAttributes() {
    assertThatThrownBy(describeFile().setRowCount(1).setAttributes(ATTRIBUTES)::build)
        .hasMessageContaining("cardinality=2");
    byte[] explicitDefault =
        describeFile().setAttributes(FileAttributes.NONE.withPartitionSpecId(1)).build().toBytes();
    explicitDefault[explicitDefault.length - 1] = 0;
    assertThatThrownBy(() -> DataFile.fromBytes(explicitDefault)).hasMessageContaining("canonical");
    byte[] bare = FILE.retainStatistics(id -> false).toBytes();
    assertThatThrownBy(() -> DataFile.fromBytes(Arrays.copyOf(bare, bare.length - 1)))
        .hasMessageContaining("truncated");
  }

  private static long hashWithFirstRowId(long firstRowId) {
    return FILE.withAttributes(ATTRIBUTES.withFirstRowId(firstRowId)).computeHash();
  }

  private static DataFile.Builder describeFile() {
    return DataFile.builder()
        .setPath("data/7/300/00ff.parquet")
        .addPartitionValue(1, Value.ofLong(256))
        .setByteCount(1000)
        .setRowCount(10);
  }
}
