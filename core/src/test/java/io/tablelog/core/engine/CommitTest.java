package io.tablelog.core.engine;

import static io.tablelog.core.engine.TestTable.bindPredicate;
import static io.tablelog.core.engine.TestTable.createRequest;
import static io.tablelog.core.engine.TestTable.scanFiles;
import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.format.CloseLease;
import io.tablelog.core.format.DataChange.Kind;
import io.tablelog.core.format.LogRecord;
import io.tablelog.core.format.RenewLease;
import io.tablelog.core.format.Reservation;
import io.tablelog.core.index.FileSets;
import io.tablelog.core.message.Accepted;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.CommitResponse;
import io.tablelog.core.message.Refusal;
import io.tablelog.core.message.Refusal.Reason;
import io.tablelog.core.part.PartWriter;
import io.tablelog.core.runtime.ManualScheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class CommitTest {
  private static final int STAGED_FILE_COUNT = 30_000;

  private final TestTable table = new TestTable();

  @Test
  void commitsEachBatchOnceAcrossCompetingWriters() {
    List<TableEngine> writers =
        List.of(table.engine, table.startEngine("a:1"), table.startEngine("b:1"));
    List<CompletableFuture<CommitResponse>> responses = new ArrayList<>();
    for (int batch = 0; batch < 300; batch++) {
      for (TableEngine writer : writers) {
        responses.add(
            writer.submitCommit(
                table.createAppend("stream", batch, table.createFiles(batch % 5, 1)).build()));
      }
    }
    for (int batch = 0; batch < 300; batch++) {
      List<Accepted> copies =
          responses.subList(3 * batch, 3 * batch + 3).stream()
              .map(response -> response.join().getAccepted())
              .toList();
      assertThat(copies).extracting(Accepted::getVersion).containsOnly(copies.get(0).getVersion());
      assertThat(copies).filteredOn(Accepted::getDuplicate).hasSize(2);
    }
    assertThat(scanFiles(table.startEngine(""), table.getVersion())).hasSize(300);
  }

  @Test
  void commitsEachDeferredLargeBatchOnce() {
    int largeFileCount = 1000;
    int batchCount = 60;
    List<CommitRequest> requests = new ArrayList<>();
    for (int batch = 0; batch < batchCount; batch++) {
      for (int copy = 0; copy < 2; copy++) {
        requests.add(
            table.createAppend("large", batch, table.createFiles(0, largeFileCount)).build());
      }
      requests.add(table.createAppend("small", batch, table.createFiles(1, 1)).build());
    }

    List<CompletableFuture<CommitResponse>> responses =
        requests.stream().map(table.engine::submitCommit).toList();

    assertThat(responses)
        .allMatch(response -> response.join().hasAccepted())
        .filteredOn(response -> response.join().getAccepted().getDuplicate())
        .hasSize(batchCount);
    assertThat(scanFiles(table.startEngine(""), table.getVersion()))
        .hasSize(batchCount * (largeFileCount + 1));
  }

  @Test
  void treatsLateBatchAsNewAndOldBatchAsDuplicateAfterFailover() {
    long expectedVersion = appendBatch("stream", 7, 0).getAccepted().getVersion();
    table.engine.writeCheckpoint().join();
    TableEngine successor = table.startEngine("");
    Accepted late =
        successor
            .submitCommit(table.createAppend("stream", 6, table.createFiles(0, 1)).build())
            .join()
            .getAccepted();
    successor.writeCheckpoint().join();
    Accepted retry =
        successor
            .submitCommit(table.createAppend("stream", 7, table.createFiles(0, 1)).build())
            .join()
            .getAccepted();

    assertThat(late).isEqualTo(Accepted.newBuilder().setVersion(expectedVersion + 1).build());
    assertThat(retry)
        .isEqualTo(Accepted.newBuilder().setVersion(expectedVersion).setDuplicate(true).build());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, STAGED_FILE_COUNT})
  void refusesOnlyTheReaderOfAChangedPartition(int fileCount) {
    long readVersion = table.getVersion();
    long changeVersion =
        table
            .commitRequest(table.createAppend("stream", 0, table.createFiles(3, fileCount)))
            .getAccepted()
            .getVersion();
    table.engine.writeCheckpoint().join();
    TableEngine successor = table.startEngine("");

    Refusal refusal =
        successor.submitCommit(createReader(0, readVersion, 3).build()).join().getRefusal();
    assertThat(refusal.getVersion()).isEqualTo(changeVersion);
    assertThat(refusal.getReason()).isEqualTo(Reason.CONFLICT);
    assertThat(successor.submitCommit(createReader(1, readVersion, 4).build()).join().hasAccepted())
        .isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, STAGED_FILE_COUNT})
  void letsOneOfTwoConcurrentCompactionsRemoveAFile(int fileCount) {
    List<DataFile> inputs = table.createFiles(3, fileCount);
    long readVersion =
        table.commitRequest(table.createAppend("stream", 0, inputs)).getAccepted().getVersion();
    List<CommitRequest> compactions = new ArrayList<>();
    for (int batch = 0; batch < 2; batch++) {
      compactions.add(
          table
              .createChange(
                  "compactor", batch, Kind.COMPACTION, table.createFiles(3, fileCount), inputs)
              .setReadVersion(readVersion)
              .build());
    }
    List<CompletableFuture<CommitResponse>> responses =
        compactions.stream().map(table.engine::submitCommit).toList();

    assertThat(responses).filteredOn(response -> response.join().hasAccepted()).hasSize(1);
    assertThat(scanFiles(table.engine, table.getVersion()))
        .hasSize(fileCount)
        .doesNotContain(inputs.get(0));
    assertThat(table.commitRequest(createReader(0, readVersion, 3)).hasAccepted()).isTrue();
  }

  @Test
  void stagesAndCommitsALargeCompactionAheadOfBackgroundTasks() {
    List<DataFile> inputs = table.createFiles(3, STAGED_FILE_COUNT);
    long readVersion =
        table.commitRequest(table.createAppend("stream", 0, inputs)).getAccepted().getVersion();
    ManualScheduler scheduler = new ManualScheduler();
    scheduler.setBackgroundDelay(Duration.ofHours(1));
    TableEngine busy =
        new EnginePool(table.store, scheduler, EngineSettings.createDefault())
            .getEngine(TestTable.NAME);
    CommitRequest.Builder request =
        table
            .createChange(
                "compactor", 0, Kind.COMPACTION, table.createFiles(3, STAGED_FILE_COUNT), List.of())
            .setReadVersion(readVersion);

    CompletableFuture<CommitResponse> response =
        FileSets.stageFiles(
                table.addLineage(inputs), new PartWriter(busy.getParts(), table.allocateUpload()))
            .thenCompose(
                removed -> {
                  request.getRecordBuilder().getEntryBuilder().getDataBuilder().setRemoved(removed);
                  return busy.submitCommit(request.build());
                });
    scheduler.runFor(Duration.ofSeconds(1));

    assertThat(response).isCompletedWithValueMatching(CommitResponse::hasAccepted);
  }

  @Test
  void refusesToAddAPathTwiceOrRemoveAnAbsentFile() {
    List<DataFile> files = table.createFiles(0, 1);
    long version =
        table.commitRequest(table.createAppend("stream", 0, files)).getAccepted().getVersion();
    CommitRequest.Builder removal =
        table
            .createChange("job", 0, Kind.WRITE, List.of(), table.createFiles(0, 1))
            .setReadVersion(version);

    assertThat(table.commitRequest(table.createAppend("stream", 1, files)).getRefusal().getReason())
        .isEqualTo(Reason.ALREADY_ADDED);
    assertThat(table.commitRequest(removal).getRefusal().getReason())
        .isEqualTo(Reason.FILE_NOT_LIVE);
  }

  @Test
  void staleServerReturnsTheOriginalVersionInsteadOfARefusal() {
    CommitRequest.Builder original = table.createAppend("stream", 0, table.createFiles(0, 1));
    CommitRequest.Builder uncommitted = table.createAppend("stream", 1, table.createFiles(0, 1));
    long closedLeaseId = table.openLease(false);
    table.commitRequest(
        createRequest(
            LogRecord.newBuilder()
                .setCloseLease(CloseLease.newBuilder().setLeaseId(closedLeaseId))));
    TableEngine stale = table.startEngine("stale:1");
    stale.confirmHead().join();
    long expectedVersion = table.commitRequest(original).getAccepted().getVersion();
    original
        .getRecordBuilder()
        .getEntryBuilder()
        .getDataBuilder()
        .setTransactionLeaseId(closedLeaseId);
    uncommitted
        .getRecordBuilder()
        .getEntryBuilder()
        .getDataBuilder()
        .setTransactionLeaseId(closedLeaseId);

    assertThat(stale.submitCommit(original.build()).join().getAccepted().getVersion())
        .isEqualTo(expectedVersion);
    assertThat(stale.submitCommit(uncommitted.build()).join().getRefusal().getReason())
        .isEqualTo(Reason.LEASE_CLOSED);
  }

  @Test
  void delaysMatchingAppendsUntilTheReservationHolderCommits() {
    long holderLeaseId = table.openLease(true);
    Reservation.Builder reservation =
        Reservation.newBuilder()
            .setPredicate(bindPredicate(Predicates.equal("day", 3L)))
            .setDurationMs(120_000);
    table.commitRequest(
        createRequest(
            LogRecord.newBuilder()
                .setRenewLease(
                    RenewLease.newBuilder()
                        .setLeaseId(holderLeaseId)
                        .setReservation(reservation))));
    CommitRequest.Builder holder = createReader(0, table.getVersion(), 3);
    holder
        .getRecordBuilder()
        .getEntryBuilder()
        .getDataBuilder()
        .setTransactionLeaseId(holderLeaseId);

    assertThat(appendBatch("stream", 0, 3).hasRetryAfterMs()).isTrue();
    assertThat(appendBatch("stream", 1, 4).hasAccepted()).isTrue();
    assertThat(table.commitRequest(holder).hasAccepted()).isTrue();
    assertThat(appendBatch("stream", 0, 3).hasAccepted()).isTrue();
  }

  private CommitResponse appendBatch(String writerId, long batchNumber, long day) {
    return table.commitRequest(
        table.createAppend(writerId, batchNumber, table.createFiles(day, 1)));
  }

  private CommitRequest.Builder createReader(long batchNumber, long readVersion, long day) {
    return table
        .createAppend("reader", batchNumber, table.createFiles(day, 1))
        .setReadVersion(readVersion)
        .addReadPredicates(bindPredicate(Predicates.equal("day", day)));
  }
}
