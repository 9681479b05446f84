package io.tablelog.verification;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.client.Append;
import io.tablelog.client.BatchId;
import io.tablelog.client.CommitConflictException;
import io.tablelog.client.Committed;
import io.tablelog.core.engine.EngineSettings;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.runtime.Futures;
import io.tablelog.verification.CheckedTable.PreparedAppend;
import io.tablelog.verification.SimulatedStorage.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Competing writers: no commit is lost, and none starves. */
@Tag("slow")
class ContentionTest extends ScenarioTest {
  @Test
  void commitsAPausedWriterAboveTheEntriesThatTookItsSequence() {
    CheckedTable paused = openTable();
    CheckedTable staleReader = openTable();
    CompletableFuture<Committed> result =
        loop.awaitResult(paused.prepareAppend(createRows("a")))
            .commitBatch(BatchId.of("paused", 0));
    pauseAtRequest(paused.client.node(), Request::createsLogObject, Delivery.HELD);
    CheckedTable other = openTable();
    while (model.getHead().number() < 500) {
      appendRow(other, "b");
    }
    assertThat(runCleanup(NO_RETENTION.withFullSweep(true)).oldestRetainedVersion()).isEqualTo(500);

    heldRequests.forEach(Runnable::run);
    paused.client.node().resumeNode();
    assertThat(loop.awaitResult(result)).isEqualTo(new Committed(501, false));
    for (CheckedTable reader : List.of(staleReader, openTable())) {
      assertThat(loop.awaitResult(reader.planScan(RowFilter.matchTag("a"), Duration.ZERO)).files())
          .hasSize(1);
    }
  }

  @Test
  void keepsBothOfTwoSimultaneousAppends() {
    List<CheckedTable> writers = List.of(openTable(), openTable());
    for (int round = 0; round < 50; round++) {
      PreparedAppend first = loop.awaitResult(writers.get(0).prepareAppend(createRows("a")));
      PreparedAppend second = loop.awaitResult(writers.get(1).prepareAppend(createRows("b")));
      assertThat(
              loop.awaitResult(
                  Futures.collectResults(
                      List.of(
                          first.commitBatch(createBatchId()),
                          second.commitBatch(createBatchId())))))
          .extracting(Committed::version)
          .containsExactlyInAnyOrder(2L * round + 2, 2L * round + 3);
    }
    assertThat(model.getHead().rows()).hasSize(100);
  }

  @Test
  void refusesToWriteToAStoreThatIgnoresTheCreateCondition() {
    storage.ignoresCreateCondition = true;
    long sequence = model.getSequence();
    assertThatThrownBy(() -> appendRow(openTable(), "a")).hasMessageContaining("create-if-absent");
    assertThat(model.getSequence()).isEqualTo(sequence);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void commitsALargeCompactionBetweenContinuousAppends(boolean usesServer) {
    cluster.partByteCount = 16 << 10;
    if (usesServer) {
      cluster.startServer("server");
    }
    CheckedTable rewriter = openTable();
    appendFiles(rewriter, 50_000);
    RowFilter partition = RowFilter.matchTag("p");
    RewriteJob compaction = prepareRewrite(rewriter, RewriteJob.Plan.createCompaction(partition));
    RewriteJob merge =
        prepareRewrite(openTable(), RewriteJob.Plan.createSummary(partition, 0, "q"));
    CheckedTable stream = openTable();
    appendRow(stream, "p");

    CompletableFuture<Committed> result = compaction.commitBatch(BatchId.of("compaction", 0), 0);
    int appendCount = 1;
    while (!result.isDone()) {
      assertThat(appendRow(stream, appendCount++ % 2 == 0 ? "p" : "other").version())
          .isLessThan(200);
    }
    assertThat(loop.awaitResult(result).duplicate()).isFalse();
    assertThat(appendCount).isGreaterThan(2);
    assertThat(model.getHead().getPaths()).hasSize(appendCount + 1);
    assertFailure(merge.commitBatch(BatchId.of("merge", 0), 0), CommitConflictException.class);
  }

  @ParameterizedTest
  @CsvSource({"2, 300", "0, 30", "0, 300"})
  void commitsEveryAlignedAppendWithinItsInterval(int serverCount, int writerCount) {
    cluster.checkpointObjectCount = EngineSettings.createDefault().checkpointObjectCount();
    for (int index = 0; index < serverCount; index++) {
      cluster.startServer("server-" + index);
    }
    List<CheckedTable> writers = Stream.generate(this::openTable).limit(writerCount).toList();
    loop.awaitResult(appendFromAll(writers, 0));
    for (int batch = 1; batch <= 3; batch++) {
      CompletableFuture<List<Committed>> round = appendFromAll(writers, batch);
      loop.advanceTime(Duration.ofSeconds(10));
      assertThat(round).isCompleted();
    }
    assertThat(model.getHead().rows()).hasSize(4 * writerCount);
  }

  @Test
  void commitsABurstOf300DirectWriters() {
    cluster.checkpointObjectCount = EngineSettings.createDefault().checkpointObjectCount();
    List<CheckedTable> writers = Stream.generate(this::openTable).limit(300).toList();
    assertThat(loop.awaitResult(appendFromAll(writers, 0))).hasSize(300).doesNotHaveDuplicates();
  }

  private CompletableFuture<List<Committed>> appendFromAll(List<CheckedTable> writers, int batch) {
    List<CompletableFuture<Committed>> results = new ArrayList<>();
    for (CheckedTable writer : writers) {
      results.add(writer.appendRows(BatchId.of("w" + results.size(), batch), createRows("a")));
    }
    return Futures.collectResults(results);
  }

  private void appendFiles(CheckedTable table, int fileCount) {
    Append append = loop.awaitResult(table.table.beginAppend());
    List<CompletableFuture<List<DataFile>>> writes =
        Stream.generate(() -> table.writeFiles(append.getFileAllocator(), createRows("p")))
            .limit(fileCount)
            .toList();
    loop.awaitResult(Futures.collectResults(writes)).forEach(append::addFiles);
    loop.awaitResult(append.commitBatchAsync(createBatchId()));
  }
}
