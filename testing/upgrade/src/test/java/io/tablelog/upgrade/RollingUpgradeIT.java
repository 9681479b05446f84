package io.tablelog.upgrade;

import static io.tablelog.upgrade.ClientProgram.TABLE;
import static io.tablelog.upgrade.Release.NEW;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import com.google.common.collect.Streams;
import io.tablelog.client.BatchId;
import io.tablelog.client.HistoryEntry;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Follows the documented order of an upgrade while streams of both releases append. */
class RollingUpgradeIT extends UpgradeFixture {
  private static final int BATCHES_PER_STEP = 40;

  private final Map<String, JavaProcess> streamsByWriterId = new LinkedHashMap<>();

  @Test
  void refusesAServerThatCannotCheckTheDefinition() throws Exception {
    assumeFalse(getOldRelease().compareTo(Release.THIRD) >= 0, "Its servers check the definition");
    List<String> servers = allocateAddresses(1);
    startServer(getOldRelease(), servers, 0);
    List<String> append = List.of("append", TABLE, writeRows("1,a"), "--no-batch-id");

    assertThat(startCommand(NEW, servers, append).awaitFailure())
        .contains("upgrade all servers first");
    assertRows(NEW, servers, "0:a:1");
  }

  @Test
  void commitsEveryBatchOnceWithoutAFailedAppend() throws Exception {
    List<String> servers = allocateAddresses(3);
    List<JavaProcess> oldServers = new ArrayList<>();
    for (int index = 0; index < servers.size(); index++) {
      oldServers.add(startServer(getOldRelease(), servers, index));
    }
    streamsByWriterId.put("old-1", startClient(getOldRelease(), servers, "stream", "old-1"));
    streamsByWriterId.put("old-2", startClient(getOldRelease(), servers, "stream", "old-2"));
    awaitProgress();

    for (int index = 0; index < servers.size(); index++) {
      oldServers.get(index).process().destroy();
      oldServers.get(index).process().waitFor();
      startServer(NEW, servers, index);
      runCommand(getOldRelease(), servers, "compact", TABLE);
      awaitProgress();
    }
    streamsByWriterId.put("new", startClient(NEW, servers, "stream", "new"));
    awaitProgress();
    runCommand(NEW, servers, "upgrade", TABLE);
    awaitProgress();
    runCommand(NEW, servers, "compact", TABLE);
    runCommand(NEW, servers, "cleanup", TABLE, "--retention=0s", "--full-sweep");
    awaitProgress();

    assertRows(NEW, servers, "0:a:" + (1 + stopStreams()));
    assertThat(table.getSnapshot().getFormatVersion()).isEqualTo(2);
    assertThat(table.verifyTable().problems()).isEmpty();
  }

  private void awaitProgress() throws Exception {
    for (Map.Entry<String, JavaProcess> stream : streamsByWriterId.entrySet()) {
      BatchId expected =
          BatchId.of(
              stream.getKey(), (long) listBatchNumbers(stream.getKey()).size() + BATCHES_PER_STEP);
      stream.getValue().waitUntil(() -> table.findBatch(expected).isPresent());
    }
  }

  /** Checks that the log has exactly the acknowledged batches, and returns their number. */
  private long stopStreams() throws Exception {
    long totalCount = 0;
    for (Map.Entry<String, JavaProcess> stream : streamsByWriterId.entrySet()) {
      stream.getValue().closeInput();
      String output = stream.getValue().awaitSuccess();
      List<Long> numbers = listBatchNumbers(stream.getKey());
      assertThat(output.lines()).contains(ClientProgram.BATCH_COUNT_PREFIX + numbers.size());
      assertThat(numbers).isEqualTo(LongStream.range(0, numbers.size()).boxed().toList());
      totalCount += numbers.size();
    }
    return totalCount;
  }

  private List<Long> listBatchNumbers(String writerId) {
    return Streams.stream(table.readHistory(0, table.getSnapshot().getVersion()))
        .map(HistoryEntry::batch)
        .filter(batch -> batch.writerId().equals(writerId))
        .map(BatchId::batchNumber)
        .toList();
  }
}
