package io.tablelog.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class PartitionLimitTest extends SinkFixture {
  @Test
  void splitsABacklogThatExceedsThePartitionsOfOneChangeBatch() {
    createTable("upsert", "id bigint", "id");
    for (int id = 0; id <= 10_000; id++) {
      produceValue(Map.of("id", id));
    }

    startWorker().drainRecords();

    assertThat(List.of(0, 4999, 5000, 9999, 10_000))
        .allSatisfy(id -> assertThat(lookUpRows(id)).hasSize(1));
  }
}
