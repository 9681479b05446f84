package io.tablelog.client;

import static io.tablelog.client.TestFiles.appendFiles;
import static io.tablelog.client.TestFiles.listFiles;
import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.core.log.LogFile;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LogGapTest extends DirectModeFixture {
  @ParameterizedTest
  @ValueSource(strings = {"", "32"})
  void findsTheHeadBeyondALongGapWithoutAUsableHint(String hint) {
    for (int index = 0; index < 80; index++) {
      appendFiles(table, "a", 1);
    }
    assertThat(table.writeCheckpoint()).isTrue();
    catalog.close();
    for (int sequence = 10; sequence <= 70; sequence++) {
      store.deleteObjects(List.of("tags/" + LogFile.getKey(sequence))).join();
    }
    store.putObject("tags/log_hint", hint.getBytes(StandardCharsets.US_ASCII)).join();

    try (Catalog other = Catalog.builder().setObjectStore(store).build()) {
      Table reopened = other.loadTable("tags");
      appendFiles(reopened, "a", 1);
      assertThat(listFiles(reopened)).hasSize(81);
    }
    assertThat(store.headObject("tags/" + LogFile.getKey(10)).join()).isEmpty();
  }
}
