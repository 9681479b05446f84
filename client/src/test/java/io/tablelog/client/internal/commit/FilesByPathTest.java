package io.tablelog.client.internal.commit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.tablelog.core.file.DataFile;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class FilesByPathTest {
  private final FilesByPath files = new FilesByPath();

  @Test
  void matchesALinkedHashMap() {
    Random random = new Random(1);
    Map<String, DataFile> expected = new LinkedHashMap<>();
    for (int round = 0; round < 200; round++) {
      List<DataFile> batch =
          random
              .ints(random.nextInt(1 + round * 15), 0, 10_000)
              .mapToObj(index -> createFile(index, 1))
              .toList();
      if (round % 3 == 0) {
        files.removeFiles(batch);
        batch.forEach(file -> expected.remove(file.getPath()));
      } else {
        files.addFiles(batch);
        batch.forEach(file -> expected.putIfAbsent(file.getPath(), file));
      }
      assertThat(files.listFiles()).isEqualTo(List.copyOf(expected.values()));
    }
  }

  @Test
  void refusesAPathWithOtherMetadataUntilItIsRemoved() {
    files.addFiles(List.of(createFile(1, 1)));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> files.addFiles(List.of(createFile(1, 2), createFile(2, 1))))
        .withMessageContaining("data/1/1/1.parquet");
    assertThat(files.listFiles()).containsExactly(createFile(1, 1));

    files.removeFiles(List.of(createFile(1, 3)));
    files.addFiles(List.of(createFile(1, 2)));
    assertThat(files.listFiles()).containsExactly(createFile(1, 2));
  }

  private static DataFile createFile(int index, long rowCount) {
    return DataFile.builder()
        .setPath("data/1/1/" + index + ".parquet")
        .setRowCount(rowCount)
        .setByteCount(1)
        .build();
  }
}
