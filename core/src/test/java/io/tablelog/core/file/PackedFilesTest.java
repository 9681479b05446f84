package io.tablelog.core.file;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.core.schema.Value;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PackedFilesTest {
  private final FileList files =
      FileList.of(IntStream.range(0, 50).mapToObj(PackedFilesTest::createFile).sorted().toList());
  private final PackedFiles packed = new PackedFiles(files);

  @Test
  void returnsTheEncodingsOfEveryRange() {
    for (int from = 0; from < files.size(); from++) {
      assertThat(packed.get(from).toBytes()).isEqualTo(files.get(from).toBytes());
      for (int to = from; to <= files.size(); to++) {
        assertThat(packed.subList(from, to).toBytes()).isEqualTo(files.subList(from, to).toBytes());
      }
    }
  }

  @Test
  void storesACommonPrefixOnce() {
    assertThat(packed.getMemoryByteCount()).isLessThan(files.getMemoryByteCount() / 2);
  }

  /** Pairs of files are equal, and both the shared and the other bytes may exceed 127. */
  private static DataFile createFile(int index) {
    return DataFile.builder()
        .addPartitionValue(1, Value.ofString("p".repeat(100 * (index / 14))))
        .setPath("imported/" + index / 2)
        .build();
  }
}
