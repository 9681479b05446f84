package io.tablelog.core.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileAttributes;
import io.tablelog.core.format.TableHeader;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VerificationChecksTest {
  @Test
  void keepsEverySizeWhileTheTableGrows() {
    ExpectedSizes sizes = new ExpectedSizes();
    for (int index = 0; index < 10_000; index++) {
      assertThat(sizes.addObject("file" + index, new ExpectedSizes.Size(index, index % 2 == 0)))
          .isTrue();
      assertThat(sizes.addObject("file" + index, new ExpectedSizes.Size(0, index % 2 == 0)))
          .isFalse();
    }

    assertThat(sizes.getObjectCount()).isEqualTo(10_000);
    assertThat(sizes.markSeen("other")).isEmpty();
    for (int index = 0; index < 10_000; index++) {
      assertThat(sizes.hasUnseenObjects()).isTrue();
      assertThat(sizes.markSeen("file" + index))
          .contains(new ExpectedSizes.Size(index, index % 2 == 0));
      assertThat(sizes.markSeen("file" + index)).isEmpty();
    }
    assertThat(sizes.hasUnseenObjects()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({
    "0, 10, false",
    "20, 5, false",
    "0, 11, true",
    "19, 5, true",
    "12, 2, true",
    "0, 40, true",
    "10, 10, true"
  })
  void reportsOverlappingRowIds(long firstRowId, long rowCount, boolean overlaps) {
    List<String> problems = new ArrayList<>();
    LiveFileChecker checker =
        new LiveFileChecker(TableHeader.newBuilder().setNextRowId(100).build(), problems::add);

    checker.addFile(createFile("a", 10, 10));
    checker.addFile(createFile("b", firstRowId, rowCount));
    checker.checkTotals();

    assertThat(problems.stream().anyMatch(problem -> problem.contains("overlap")))
        .isEqualTo(overlaps);
  }

  private static DataFile createFile(String path, long firstRowId, long rowCount) {
    return DataFile.builder()
        .setPath(path)
        .setRowCount(rowCount)
        .setAttributes(FileAttributes.NONE.withFirstRowId(firstRowId))
        .build();
  }
}
