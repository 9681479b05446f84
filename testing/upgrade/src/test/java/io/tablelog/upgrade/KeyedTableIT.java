package io.tablelog.upgrade;

import static io.tablelog.upgrade.Release.FOURTH;
import static io.tablelog.upgrade.Release.NEW;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Streams;
import io.tablelog.client.BatchId;
import io.tablelog.client.Table;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A keyed table of 0.2.0 keeps its rows, markers and batch ids with any mix of the two releases.
 */
class KeyedTableIT extends KeyedTableFixture {
  private static final int BATCHES_PER_STEP = 5;

  private final Map<String, JavaProcess> streamsByWriterId = new LinkedHashMap<>();

  @ParameterizedTest
  @CsvSource({"NEW, FOURTH", "FOURTH, NEW"})
  void continuesThroughAServerOfTheOtherRelease(Release client, Release server) throws Exception {
    long version = table.getCatalog().loadTable(USERS).getSnapshot().getVersion();
    assertTableRows(NEW, DIRECT, USERS, INITIAL_ROWS);
    assertThat(readFeedRows(NEW, version - 1))
        .hasSize(3)
        .isEqualTo(readFeedRows(FOURTH, version - 1));
    // A sequencer of 0.2.0 can leave a lease that blocks a purge, so the purge precedes the server.
    runCommand(client, DIRECT, "compact", USERS, "--all");
    runCommand(client, DIRECT, "purge", USERS, "--retention=0s");
    List<String> servers = allocateAddresses(1);
    JavaProcess serverProcess = startServer(server, servers, 0);

    upsertRows(client, servers, 3, "u,1,b,20", "d,3,,30");
    upsertRows(
        client, servers, 4, "u,1,late,19", "u,2,late,29", "u,3,late,29", "d,4,,30", "c,5,a,10");
    assertTableRows(client, servers, USERS, "1:b:1 5:a:1");
    serverProcess.process().destroy();
    serverProcess.process().waitFor();
    runCommand(client, DIRECT, "checkpoint", USERS);

    upsertRows(server, DIRECT, 5, "u,2,late,29", "u,3,c,30", "u,4,late,29");
    for (Release release : List.of(client, server)) {
      assertTableRows(release, DIRECT, USERS, "1:b:1 3:c:1 5:a:1");
      runCommand(release, DIRECT, "verify", USERS);
    }
  }

  @Test
  void commitsEveryChangeBatchOnceDuringARollingUpgrade() throws Exception {
    Table users = table.getCatalog().loadTable(USERS);
    List<String> servers = allocateAddresses(2);
    List<JavaProcess> oldServers =
        List.of(startServer(FOURTH, servers, 0), startServer(FOURTH, servers, 1));
    for (Release release : List.of(FOURTH, NEW)) {
      List<String> arguments = new ArrayList<>(List.of(getWarehouse().toString(), release.name()));
      arguments.addAll(servers);
      streamsByWriterId.put(release.name(), startProcess(release, UpsertProgram.class, arguments));
    }
    awaitProgress(users);
    for (int index = 0; index < servers.size(); index++) {
      oldServers.get(index).process().destroy();
      oldServers.get(index).process().waitFor();
      startServer(NEW, servers, index);
      awaitProgress(users);
    }

    long maxBatchNumber = 0;
    for (Map.Entry<String, JavaProcess> stream : streamsByWriterId.entrySet()) {
      stream.getValue().closeInput();
      String output = stream.getValue().awaitSuccess();
      List<Long> numbers = listBatchNumbers(users, stream.getKey());
      assertThat(output.lines()).contains(ClientProgram.BATCH_COUNT_PREFIX + numbers.size());
      assertThat(numbers).isEqualTo(LongStream.range(0, numbers.size()).boxed().toList());
      maxBatchNumber = Math.max(maxBatchNumber, numbers.size() - 1);
    }
    for (Release release : List.of(FOURTH, NEW)) {
      assertTableRows(
          release,
          servers,
          USERS,
          INITIAL_ROWS + " " + (UpsertProgram.FIRST_KEY + maxBatchNumber) + ":stream:1");
    }
    assertThat(users.verifyTable().problems()).isEmpty();
  }

  /** Returns the JSON rows of the output, which may also have log messages. */
  private List<String> readFeedRows(Release release, long afterVersion) throws Exception {
    return runCommand(
            release, DIRECT, "changes", USERS, "--rows", "--json", "--from=" + afterVersion)
        .lines()
        .filter(line -> line.startsWith("{"))
        .toList();
  }

  private void awaitProgress(Table users) throws Exception {
    for (Map.Entry<String, JavaProcess> stream : streamsByWriterId.entrySet()) {
      BatchId expected =
          BatchId.of(
              stream.getKey(),
              (long) listBatchNumbers(users, stream.getKey()).size() + BATCHES_PER_STEP);
      stream.getValue().waitUntil(() -> users.findBatch(expected).isPresent());
    }
  }

  private static List<Long> listBatchNumbers(Table users, String writerId) {
    return Streams.stream(users.readHistory(0, users.getSnapshot().getVersion()))
        .flatMap(entry -> entry.members().stream())
        .map(member -> member.batch())
        .filter(batch -> batch.writerId().equals(writerId))
        .map(BatchId::batchNumber)
        .toList();
  }
}
