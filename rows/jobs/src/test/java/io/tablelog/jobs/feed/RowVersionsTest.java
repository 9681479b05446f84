package io.tablelog.jobs.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RowVersionsTest {
  @ParameterizedTest
  @CsvSource({
    "683,1,1",
    "20000,1,1",
    "20000,2,3",
    "20000,2,1000000",
    "20000,1000000,1",
    "684,999,9"
  })
  void agreesWithAMap(int rowCount, long idSpacing, int versionCount) {
    Random random = new Random(1);
    Map<Long, Long> expected = new HashMap<>();
    RowVersions versions = new RowVersions(rowCount);
    while (expected.size() < rowCount) {
      long rowId = random.nextLong(rowCount * idSpacing);
      long version = 1 + random.nextLong(versionCount);
      if (expected.putIfAbsent(rowId, version) == null) {
        versions.putVersion(rowId, version);
      }
    }

    for (long rowId : expected.keySet()) {
      assertThat(versions.findVersion(rowId)).isEqualTo(expected.get(rowId));
      assertThat(versions.findVersion(rowId + 1))
          .isEqualTo(expected.getOrDefault(rowId + 1, RowVersions.ABSENT));
    }
    long knownId = expected.keySet().iterator().next();
    assertThatThrownBy(() -> versions.putVersion(knownId, 7)).hasMessageContaining("Two live rows");
  }
}
