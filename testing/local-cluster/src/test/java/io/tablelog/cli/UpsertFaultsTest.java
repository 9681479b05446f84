package io.tablelog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ListMultimap;
import io.tablelog.cli.cluster.ClusterSettings;
import io.tablelog.cli.cluster.LocalCluster;
import io.tablelog.cli.cluster.NodeRole;
import io.tablelog.cli.cluster.NodeStatus;
import io.tablelog.cli.framework.Processes;
import io.tablelog.client.BatchId;
import io.tablelog.client.Catalog;
import io.tablelog.client.HistoryEntry;
import io.tablelog.client.Table;
import io.tablelog.core.routing.ServerRanking;
import io.tablelog.data.DataEngine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class UpsertFaultsTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);
  private static final int WRITER_COUNT = 3;

  private record Acknowledgement(BatchId batch, long version, boolean isDuplicate) {}

  private final Process[] writers = new Process[WRITER_COUNT];
  private final List<ProcessHandle> pausedSequencers = new ArrayList<>();
  @TempDir Path directory;
  private LocalCluster cluster;

  @BeforeEach
  void startCluster() throws Exception {
    cluster =
        LocalCluster.startCluster(
            directory.resolve("cluster"),
            new ClusterSettings(
                1,
                2,
                "s3-express",
                List.of("-Xmx384m", "-XX:TieredStopAtLevel=1"),
                List.of(
                    "--no-warm-up",
                    "--worker-java-option=-Xmx512m",
                    "--worker-java-option=-XX:TieredStopAtLevel=1",
                    "--sequencer-java-option=-Xmx384m",
                    "--sequencer-java-option=-XX:TieredStopAtLevel=1")));
  }

  @AfterEach
  void killProcesses() throws IOException {
    Arrays.stream(writers)
        .filter(Objects::nonNull)
        // After the exit, onExit() would wait for an unrelated process that reuses the id.
        .filter(Process::isAlive)
        .forEach(writer -> writer.destroyForcibly().onExit().join());
    pausedSequencers.forEach(ProcessHandle::destroyForcibly);
    cluster.close();
  }

  @Test
  void equalsASerialExecutionWhileSequencersServersAndWritersFail() throws Exception {
    try (Catalog catalog = UpsertWriter.openCatalog(cluster.getEnvironment());
        DataEngine engine = DataEngine.builder().setEnvironment(cluster.getEnvironment()).build()) {
      Table table = catalog.createTable("t", UpsertWriter.DEFINITION);
      for (int index = 0; index < WRITER_COUNT; index++) {
        startWriter(index);
      }
      injectFaults();
      for (int index = 0; index < WRITER_COUNT; index++) {
        writers[index].getOutputStream().close();
        assertThat(writers[index].waitFor()).as(Files.readString(getLogFile(index))).isZero();
      }

      List<HistoryEntry> history =
          ImmutableList.copyOf(table.readHistory(1, table.getSnapshot().getVersion()));
      checkAcknowledgements(history);
      ListMultimap<Object, List<Object>> expected = ArrayListMultimap.create();
      for (int index = 0; index < history.size(); index++) {
        HistoryEntry entry = history.get(index);
        listBatches(entry).forEach(batch -> applyBatch(batch, expected));
        if ((history.size() - 1 - index) % (history.size() / 4) == 0) {
          assertThat(
                  HashMultiset.create(
                      engine
                          .runQuery(
                              catalog,
                              "SELECT * FROM t",
                              read -> read.getSnapshotAt(entry.version()))
                          .readAllRows()))
              .as("version %d", entry.version())
              .isEqualTo(HashMultiset.create(expected.values()));
        }
      }
    }
  }

  private void injectFaults() throws Exception {
    waitForProgress();
    ProcessHandle sequencer = waitForSequencer(0);
    pausedSequencers.add(sequencer);
    pauseUntilProgress(sequencer);
    waitForSequencer(1).destroyForcibly();
    writers[0].destroyForcibly().waitFor();
    startWriter(0);
    waitForProgress();
    pauseUntilProgress(ProcessHandle.of(findServer(0).pid()).orElseThrow());
    waitForSequencer(0).destroyForcibly();
    waitForSequencer(1).destroyForcibly();
    pauseUntilProgress(writers[1].toHandle());
    String serverName = findServer(0).name();
    cluster.killNode(serverName);
    waitForProgress();
    cluster.startNode(serverName);
    cluster.killNode(findServer(1).name());
    waitForProgress();
  }

  private void checkAcknowledgements(List<HistoryEntry> history) throws IOException {
    Map<BatchId, Long> versions = new HashMap<>();
    for (HistoryEntry entry : history) {
      listBatches(entry)
          .forEach(
              batch -> assertThat(versions.put(batch, entry.version())).as("%s", batch).isNull());
    }
    assertThat(readAcknowledgements())
        .allMatch(item -> Objects.equals(versions.get(item.batch()), item.version()))
        .filteredOn(item -> !item.isDuplicate())
        .extracting(Acknowledgement::batch)
        .doesNotHaveDuplicates();
  }

  private static List<BatchId> listBatches(HistoryEntry entry) {
    return Stream.concat(
            Stream.of(entry.batch()), entry.members().stream().map(HistoryEntry.Member::batch))
        .filter(batch -> !batch.isGenerated())
        .toList();
  }

  private static void applyBatch(BatchId batch, ListMultimap<Object, List<Object>> rowsById) {
    for (List<Object> row : UpsertWriter.createRows(batch)) {
      if (!UpsertWriter.isAppend(batch)) {
        rowsById.removeAll(row.get(0));
      }
      if (row.size() > 1) {
        rowsById.put(row.get(0), row);
      }
    }
  }

  private void pauseUntilProgress(ProcessHandle process) throws Exception {
    Processes.sendSignal(process, "STOP");
    waitForProgress();
    Processes.sendSignal(process, "CONT");
  }

  /** Waits for more new commits than the streams can have had in progress. */
  private void waitForProgress() throws Exception {
    long expectedCount = countCommits() + WRITER_COUNT * UpsertWriter.STREAM_COUNT + 1;
    Processes.waitUntil(
        expectedCount + " upserts commit",
        TIMEOUT,
        () -> {
          for (int index = 0; index < WRITER_COUNT; index++) {
            assertThat(writers[index].isAlive()).as(Files.readString(getLogFile(index))).isTrue();
          }
          return countCommits() >= expectedCount;
        });
  }

  private long countCommits() throws IOException {
    return readAcknowledgements().stream()
        .filter(item -> !item.isDuplicate() && !UpsertWriter.isAppend(item.batch()))
        .count();
  }

  private List<Acknowledgement> readAcknowledgements() throws IOException {
    return Files.readAllLines(directory.resolve("acknowledgements")).stream()
        .filter(line -> line.endsWith("true") || line.endsWith("false"))
        .map(Splitter.on(' ')::splitToList)
        .map(
            fields ->
                new Acknowledgement(
                    BatchId.of(fields.get(0), Long.parseLong(fields.get(1))),
                    Long.parseLong(fields.get(2)),
                    Boolean.parseBoolean(fields.get(3))))
        .toList();
  }

  private NodeStatus findServer(int rank) throws IOException {
    String address = ServerRanking.rankServers("t", cluster.getServerAddresses()).get(rank);
    return cluster.getNodes(NodeRole.SERVER).get(cluster.getServerAddresses().indexOf(address));
  }

  private ProcessHandle waitForSequencer(int rank) throws Exception {
    ProcessHandle server = ProcessHandle.of(findServer(rank).pid()).orElseThrow();
    List<ProcessHandle> found = new ArrayList<>();
    Processes.waitUntil(
        "a sequencer runs at rank " + rank,
        TIMEOUT,
        () ->
            found.addAll(
                server
                    .children()
                    .filter(
                        child ->
                            child
                                .info()
                                .commandLine()
                                .orElse("")
                                .contains("-Dtablelog.role=sequencer"))
                    .toList()));
    return found.get(0);
  }

  private void startWriter(int index) throws IOException {
    List<String> command =
        Processes.buildJavaCommand(
            List.of(
                "-Xmx256m",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "-Djava.io.tmpdir=" + directory),
            UpsertWriter.class.getName(),
            List.of(Integer.toString(index)));
    writers[index] =
        Processes.createBuilder(command, cluster.getEnvironment())
            .redirectOutput(
                ProcessBuilder.Redirect.appendTo(directory.resolve("acknowledgements").toFile()))
            .redirectError(getLogFile(index).toFile())
            .start();
  }

  private Path getLogFile(int writerIndex) {
    return directory.resolve("writer-" + writerIndex + ".log");
  }
}
