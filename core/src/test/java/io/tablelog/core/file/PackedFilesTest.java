package io.tablelog.core.file;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.core.schema.Value;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PackedFilesTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 20, 50})
  void returnsTheEncodingsOfEveryRangeFromLessMemory(int hashedFileCount) {
    FileList files =
        FileList.of(
            IntStream.range(0, 50)
                .mapToObj(index -> createFile(index, index < hashedFileCount))
                .sorted()
                .toList());

    PackedFiles packed = new PackedFiles(files);

    for (int from = 0; from < files.size(); from++) {
      assertThat(packed.get(from).toBytes()).isEqualTo(files.get(from).toBytes());
      for (int to = from; to <= files.size(); to++) {
        assertThat(packed.subList(from, to).toBytes()).isEqualTo(files.subList(from, to).toBytes());
      }
    }

    assertThat(packed.getMemoryByteCount()).isLessThan(files.getMemoryByteCount() / 2);
  }

  /** Pairs of files are equal, and both the shared and the other bytes may exceed 127. */
  private static DataFile createFile(int index, boolean hasHash) {
    DataFile.Builder file =
        DataFile.builder()
            .addPartitionValue(1, Value.ofString("p".repeat(100 * (index / 14))))
            .setPath("imported/" + index / 2);
    if (hasHash) {
      file.addStatistics(new ColumnStatistics(2, 0, 0, null, null));
    }
    return file.build().omitStatistics();
  }
}
