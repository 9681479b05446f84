package io.tablelog.core.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Random;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class ScanResultTest {
  private final Random random = new Random(1);
  private final RandomFiles generator = new RandomFiles(random);

  @Test
  void hasTheSameFilesAsASetWhileBlocksSplitAndEmpty() {
    NavigableSet<DataFile> expected = new TreeSet<>();
    ScanResult actual = ScanResult.fromPage(FileList.EMPTY);
    for (int step = 0; step < 60; step++) {
      int maxCount = step % 4 == 0 ? 2000 : 4;
      NavigableSet<DataFile> added = new TreeSet<>(generator.drawFiles(random.nextInt(maxCount)));
      NavigableSet<DataFile> removed = new TreeSet<>(generator.drawFiles(random.nextInt(3)));
      expected.stream()
          .skip(random.nextInt(expected.size() + 1))
          .limit(random.nextInt(maxCount))
          .forEach(removed::add);
      ScanResult previous = actual;

      actual = previous.applyDelta(new FileDelta(FileList.of(added), FileList.of(removed)));

      assertThat(previous).isEqualTo(List.copyOf(expected));
      expected.removeAll(removed);
      expected.addAll(added);
      assertThat(actual).isEqualTo(List.copyOf(expected));
    }
  }
}
