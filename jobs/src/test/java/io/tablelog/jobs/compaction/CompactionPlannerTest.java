package io.tablelog.jobs.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.Value;
import io.tablelog.jobs.FileGroups;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CompactionPlannerTest {
  private static final long MIB = 1 << 20;

  private int fileCount;

  private DataFile createFile(int partition, long byteCount) {
    return DataFile.builder()
        .setPath("data/1/1/f" + fileCount++ + ".parquet")
        .addPartitionValue(1, Value.ofLong(partition))
        .setByteCount(byteCount)
        .build();
  }

  @Test
  void groupsOnlySmallFilesOfOnePartition() {
    List<DataFile> small = List.of(createFile(1, 100), createFile(1, MIB));
    List<DataFile> files = new ArrayList<>(small);
    files.addAll(List.of(createFile(1, 50 * MIB), createFile(1, 100 * MIB), createFile(2, 100)));
    assertThat(CompactionPlanner.planGroups(files, CompactionOptions.DEFAULT))
        .containsExactly(small);
  }

  @Test
  void boundsRewrittenBytesAndFileCountOfStream() {
    List<DataFile> files = new ArrayList<>();
    long rewrittenByteCount = 0;
    for (int i = 0; i < 2000; i++) {
      files.add(createFile(1, MIB / 2));
      for (List<DataFile> group : CompactionPlanner.planGroups(files, CompactionOptions.DEFAULT)) {
        files.removeAll(group);
        files.add(createFile(1, FileGroups.sumByteCounts(group)));
        rewrittenByteCount += FileGroups.sumByteCounts(group);
      }
      assertThat(files.stream().filter(file -> file.getByteCount() <= 64 * MIB)).hasSizeLessThan(8);
    }
    // Growing by half each time, a file reaches 128 times its size in 12 rewrites.
    assertThat(rewrittenByteCount).isLessThan(12 * FileGroups.sumByteCounts(files));
  }
}
