package io.tablelog.server;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.client.Catalog;
import io.tablelog.client.Table;
import io.tablelog.core.log.LogFile;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class OldHintTest extends ServerFixture {
  @Test
  void findsTheHeadBeyondALongGapThatFollowsAValidHint() throws Exception {
    try (Catalog writer = configureClient().build()) {
      Table table = writer.createTable(TABLE, DEFINITION);
      LongStream.range(0, 80).forEach(batchNumber -> appendBatch(table, "writer", batchNumber));
      assertThat(table.writeCheckpoint()).isTrue();
    }
    store
        .deleteObjects(
            LongStream.rangeClosed(20, 70)
                .mapToObj(sequence -> TABLE + "/" + LogFile.getKey(sequence))
                .toList())
        .join();
    store.putObject(TABLE + "/log_hint", "16".getBytes(US_ASCII)).join();

    long fileCount =
        openClient(startServer(configureServer())).loadTable(TABLE).getSnapshot().getFileCount();

    assertThat(fileCount).isEqualTo(80);
  }
}
