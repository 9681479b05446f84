package io.tablelog.core.index;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileList;
import io.tablelog.core.schema.Value;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SortedFilesTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void findsTheSameIndexAsALinearSearch() {
    for (int fileCount : new int[] {0, 1, 2, 31, 32, 33, 64, 65, 700}) {
      for (long valueLimit : new long[] {1, 3, 300, Long.MAX_VALUE}) {
        List<DataFile> files =
            Stream.generate(() -> drawFile(valueLimit)).limit(fileCount).sorted().toList();
        SortedFiles sorted =
            new SortedFiles(Lists.transform(Lists.partition(files, 50), FileList::of));
        for (int attempt = 0; attempt < 500; attempt++) {
          DataFile source =
              fileCount > 0 && random.nextBoolean()
                  ? files.get(random.nextInt(fileCount))
                  : drawFile(valueLimit);
          byte[] bytes = source.toBytes();
          byte[] prefix = Arrays.copyOf(bytes, random.nextInt(bytes.length + 3));
          byte[] key = random.nextBoolean() ? prefix : KeyRange.coverPrefixes(prefix, prefix).end();
          assertThat(sorted.findIndex(key))
              .as("fileCount=%s, key=%s", fileCount, Arrays.toString(key))
              .isEqualTo(files.stream().filter(file -> file.compareToKey(key) < 0).count());
        }
      }
    }
  }

  /** The long common part of the paths makes many samples equal. */
  private DataFile drawFile(long valueLimit) {
    return DataFile.builder()
        .addPartitionValue(1, Value.ofLong(random.nextLong(valueLimit)))
        .setPath("/imported/directory/" + random.nextLong(valueLimit))
        .build();
  }
}
