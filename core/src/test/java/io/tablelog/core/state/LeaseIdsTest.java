package io.tablelog.core.state;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.core.format.TableHeader;
import io.tablelog.core.log.TableFormats;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LeaseIdsTest {
  @ParameterizedTest
  @ValueSource(longs = {0, 5, 5000})
  void recognizesExactlyTheOpenedIds(long consecutiveCount) {
    List<Long> scatteredIds = listIds(consecutiveCount, 700);
    Set<Long> expectedIds = new TreeSet<>(scatteredIds);
    LongStream.rangeClosed(1, consecutiveCount).forEach(expectedIds::add);
    TableHeader header = createHeader(consecutiveCount, consecutiveCount + 700);

    assertThat(expectedIds).hasSize((int) consecutiveCount + 700);
    assertThat(
            LongStream.range(-1, 7_200_000)
                .filter(id -> LeaseIds.wasOpened(header, id))
                .boxed()
                .toList())
        .isEqualTo(List.copyOf(expectedIds));
  }

  @Test
  void spreadsTwentyConsecutiveLeasesOverTheFirstDigit() {
    for (long start = 1_000_000; start < 1_000_610; start++) {
      Map<Character, Long> counts =
          listIds(start, 20).stream()
              .collect(groupingBy(id -> id.toString().charAt(0), counting()));
      assertThat(Collections.max(counts.values())).isLessThanOrEqualTo(4);
    }
  }

  private static List<Long> listIds(long consecutiveCount, int count) {
    return LongStream.rangeClosed(consecutiveCount + 1, consecutiveCount + count)
        .mapToObj(ordinal -> LeaseIds.getLastId(createHeader(consecutiveCount, ordinal)))
        .toList();
  }

  private static TableHeader createHeader(long consecutiveCount, long openedCount) {
    return TableHeader.newBuilder()
        .setFormat(TableFormats.CURRENT)
        .setConsecutiveLeaseCount(consecutiveCount)
        .setOpenedLeaseCount(openedCount)
        .build();
  }
}
