package io.tablelog.verification;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Throwables;
import io.tablelog.core.format.LogObject;
import io.tablelog.core.log.CorruptLogException;
import io.tablelog.core.log.LogFile;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Killed checkpoint writers and damaged log objects. */
class RecoveryTest extends ScenarioTest {
  @Test
  void worksAfterTheCheckpointWriterIsKilledAtEachOfItsWrites() {
    cluster.checkpointObjectCount = Long.MAX_VALUE;
    cluster.partByteCount = 128;
    int killCount = 0;
    boolean finished = false;
    while (!finished) {
      CheckedTable writer = openTable();
      List.of("a", "b", "c", "d").forEach(tag -> appendRow(writer, tag));
      Node node = writer.client.node();
      int[] remainingWriteCount = {killCount++};
      interceptOnce(
          request -> request.method().isWrite() && remainingWriteCount[0]-- == 0,
          Delivery.NORMAL,
          () -> {
            node.crashNode();
            storage.deliveryPolicy =
                request -> request.node().equals(node) ? Delivery.LOST_REQUEST : Delivery.NORMAL;
          });
      CompletableFuture<Boolean> checkpoint = writer.client.getEngine().writeCheckpoint();
      loop.advanceTime(Duration.ofSeconds(10));
      finished = checkpoint.isDone();
      storage.deliveryPolicy = request -> Delivery.NORMAL;

      CheckedTable successor = openTable();
      appendRow(successor, "a");
      assertThat(loop.awaitResult(successor.client.getEngine().writeCheckpoint())).isTrue();
      loop.awaitResult(openTable().planScan(RowFilter.ALL, Duration.ZERO));
    }
    // The lease, a file part, a batch run, the manifest, the publication and the hint.
    assertThat(killCount).isGreaterThan(6);
  }

  @Test
  void reportsEveryTruncationAndCorruptByteOfALogObject() {
    appendAndClose("a");
    for (long sequence : List.of(3L, model.getSequence())) {
      byte[] original = readLogBytes(sequence);
      for (int index = 0; index < original.length; index++) {
        byte[] corrupt = original.clone();
        corrupt[index] ^= (byte) (1 << loop.random.nextInt(8));
        assertCorruptionIsReported(sequence, corrupt);
        assertCorruptionIsReported(sequence, Arrays.copyOf(original, index));
      }
      assertCorruptionIsReported(sequence, Arrays.copyOf(original, original.length + 1));
    }
  }

  @Test
  void reportsAWellFormedLogObjectThatDoesNotBelong() {
    appendAndClose("a");
    assertCorruptionIsReported(3, readLogBytes(2));
    List<UnaryOperator<LogObject.Builder>> edits =
        List.of(
            LogObject.Builder::clearRecords,
            object -> object.addRecords(object.getRecords(0)),
            object -> object.setPreviousChecksum(1),
            object -> object.setAttemptId("another history"),
            object -> object.addReaderFeatures("future-feature"));
    for (UnaryOperator<LogObject.Builder> edit : edits) {
      LogObject body = LogFile.decodeBytes(3, readLogBytes(3)).body();
      assertCorruptionIsReported(3, LogFile.encodeBody(edit.apply(body.toBuilder()).build()));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 40})
  void writesNothingIntoAGapThatFollowsTheStateOfAnOpenProcess(int lostCount) {
    cluster.checkpointObjectCount = Long.MAX_VALUE;
    CheckedTable paused = openTable();
    CheckedTable.PreparedAppend append = loop.awaitResult(paused.prepareAppend(createRows("a")));
    paused.client.node().pauseNode();
    long firstLost = model.getSequence() + 1;
    CheckedTable other = openTable();
    for (int index = 0; index < lostCount + 20; index++) {
      appendRow(other, "b");
    }
    loop.advanceTime(Duration.ofMinutes(1));
    Map<String, byte[]> lostObjects = new HashMap<>();
    for (long sequence = firstLost; sequence < firstLost + lostCount; sequence++) {
      lostObjects.put(StoredTable.PREFIX + LogFile.getKey(sequence), readLogBytes(sequence));
    }
    storage.objects.deleteObjects(List.copyOf(lostObjects.keySet())).join();
    paused.client.node().resumeNode();

    assertThatThrownBy(() -> loop.awaitResult(append.append().commitBatchAsync(createBatchId())))
        .hasStackTraceContaining(LogFile.getKey(firstLost));
    assertThat(storage.listKeys(StoredTable.PREFIX))
        .doesNotContainAnyElementsOf(lostObjects.keySet());
    lostObjects.forEach((key, bytes) -> storage.objects.putObject(key, bytes).join());
  }

  private void assertCorruptionIsReported(long sequence, byte[] replacement) {
    byte[] original = readLogBytes(sequence);
    String key = StoredTable.PREFIX + LogFile.getKey(sequence);
    storage.objects.putObject(key, replacement).join();
    assertThatThrownBy(this::openTable)
        .hasMessageContaining("log/0000")
        .satisfies(
            failure ->
                assertThat(Throwables.getRootCause(failure))
                    .isInstanceOf(CorruptLogException.class));
    storage.objects.putObject(key, original).join();
  }

  private byte[] readLogBytes(long sequence) {
    return storage
        .objects
        .getObject(StoredTable.PREFIX + LogFile.getKey(sequence))
        .join()
        .orElseThrow()
        .bytes();
  }
}
