package io.tablelog.client;

import static io.tablelog.client.TestFiles.appendBatch;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExtremeArgumentsTest extends DirectModeFixture {
  private static final String MAX_CHARACTER = Character.toString(Character.MAX_CODE_POINT);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void listsWriterIdsWithTheHighestCodePoint(boolean hasCheckpoint) {
    List<String> writerIds =
        List.of(
            MAX_CHARACTER.repeat(128), MAX_CHARACTER, "w" + MAX_CHARACTER + "a", "w\uffff", "w");
    writerIds.forEach(writerId -> appendBatch(table, BatchId.of(writerId, 1)));
    if (hasCheckpoint) {
      assertThat(table.writeCheckpoint()).isTrue();
    }

    assertThat(table.listWriterIds("")).isEqualTo(writerIds);
    assertThat(table.listWriterIds(MAX_CHARACTER)).isEqualTo(writerIds.subList(0, 2));
    assertThat(table.listWriterIds("w")).isEqualTo(writerIds.subList(2, 5));
  }

  @Test
  void readsTheHeadAtTheLatestInstant() {
    long version = appendBatch(table, BatchId.of("writer", 1)).version();

    assertThat(table.getSnapshotAt(Instant.MAX).getVersion()).isEqualTo(version);
  }

  @Test
  void findsNoVersionAtTheEarliestInstant() {
    assertThatThrownBy(() -> table.getSnapshotAt(Instant.MIN))
        .isInstanceOf(VersionUnavailableException.class);
  }
}
