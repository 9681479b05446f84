package io.tablelog.verification;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.core.format.LogObject;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Uses a state that was built, without a checkpoint, on a baseline that cleanup has deleted. */
class OutdatedBaselineTest extends ScenarioTest {
  private static final int FILE_COUNT = 20;

  @Test
  void rebuildsAStateWhosePrivateCheckpointIsNewerThanTheNextBaseline() {
    cluster.partByteCount = 128;
    cluster.cacheByteCount = 1;
    appendFiles("a");
    appendAndClose("b");
    appendAndClose("c");
    deleteRows("b");
    runCleanup(NO_RETENTION.withErasesNow(true));
    deleteRows("c");
    loop.advanceTime(Duration.ofDays(20));
    appendFiles("d");
    loop.awaitResult(startClient().getEngine().writeCheckpoint());
    deleteCheckpoints();
    long oldSequence = readHead().getBaseline().getSequence();
    CheckedTable reader = openTable();
    long privateSequence =
        loop.awaitResult(reader.client.getEngine().confirmHead()).base().getSequence();

    runCleanup(CleanupOptions.DEFAULT);
    deleteCheckpoints();

    assertThat(readHead().getBaseline().getSequence())
        .isStrictlyBetween(oldSequence, privateSequence);
    assertThat(loop.awaitResult(reader.planScan(RowFilter.ALL, Duration.ZERO)).files())
        .hasSize(2 * FILE_COUNT);
    assertThat(loop.awaitResult(reader.client.getEngine().writeCheckpoint())).isTrue();
  }

  private void appendFiles(String tag) {
    for (int index = 0; index < FILE_COUNT; index++) {
      appendAndClose(tag);
    }
  }

  private LogObject readHead() {
    long sequence = loop.awaitResult(startClient().getEngine().confirmHead()).getSequence();
    return new StoredTable(storage).readLogObject(sequence).body();
  }

  private void deleteCheckpoints() {
    StoredTable stored = new StoredTable(storage);
    List<String> keys =
        LongStream.rangeClosed(1, readHead().getSequence())
            .mapToObj(sequence -> stored.readLogObject(sequence).body().getCheckpoint())
            .filter(checkpoint -> checkpoint.hasManifest())
            .map(checkpoint -> StoredTable.PREFIX + checkpoint.getManifest().getKey())
            .distinct()
            .toList();
    storage.objects.deleteObjects(keys).join();
  }
}
