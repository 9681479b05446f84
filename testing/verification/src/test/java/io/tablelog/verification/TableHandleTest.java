package io.tablelog.verification;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.client.BatchId;
import io.tablelog.client.Change;
import io.tablelog.client.CommitConflictException;
import io.tablelog.client.Committed;
import io.tablelog.client.DurableLease;
import io.tablelog.client.FilesAlreadyAddedException;
import io.tablelog.client.Snapshot;
import io.tablelog.client.TableUnavailableException;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.service.RequestContext;
import io.tablelog.core.service.TableRequest;
import io.tablelog.core.service.TableService;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a table handle guarantees about versions and timeouts. */
class TableHandleTest extends ScenarioTest {
  @Test
  void advancesUnderAHoldToItsOwnLatestCommit() {
    cluster.startServer("server");
    CheckedTable table = openTable();
    RewriteJob job = prepareRewrite(table, RewriteJob.Plan.createDeletion(RowFilter.matchTag("a")));
    job.transaction.requestHold(Duration.ofSeconds(5));
    appendRow(table, "a");
    assertFailure(job.transaction.commitWithoutBatchId(), CommitConflictException.class);
    long version = appendRow(table, "b").version();
    assertThat(job.transaction.isHolding()).isTrue();

    assertThat(loop.awaitResult(job.transaction.advanceReadVersion())).hasSize(1);
    assertThat(job.transaction.getSnapshot().getVersion()).isEqualTo(version);
  }

  @Test
  void reportsAnUndoneBatchAfterItsRestoreHasExpired() {
    CheckedTable table = openTable();
    BatchId batch = createBatchId();
    loop.awaitResult(table.appendRows(batch, createRows("a")));
    loop.awaitResult(table.table.restoreVersion(1, createBatchId()));
    appendRow(table, "b");
    loop.advanceTime(Duration.ofMinutes(1));
    runCleanup(NO_RETENTION);

    assertThat(loop.awaitResult(table.appendRows(batch, createRows("a"))))
        .isEqualTo(new Committed(2, true, true));
  }

  @Test
  void stagesAndReadsALongFileListAcrossStorageOutages() {
    cluster.startServer("server");
    CheckedTable writer = openTable();
    CheckedTable reader = openTable();
    List<Row> rows =
        IntStream.range(0, 500).mapToObj(index -> new Row(index, "t" + index, 1)).toList();
    CheckedTable.PreparedAppend append = loop.awaitResult(writer.prepareAppend(rows));

    startStorageOutage(writer.client.node());
    assertThat(loop.awaitResult(append.commitBatch(createBatchId())).version()).isEqualTo(2);
    assertThat(writer.client.node().cutOffFromStorage).isFalse();
    startStorageOutage(reader.client.node());
    assertThat(loop.awaitResult(reader.table.readChanges(1, 2, Predicates.alwaysTrue())).items())
        .flatMap(Change::addedFiles)
        .hasSize(rows.size());
  }

  @Test
  void endsAReadThatWaitsForASlowPlanWithinTheRequestTimeout() {
    Cluster.Client client = cluster.startClient("client", false, this::delayPlans);
    CheckedTable table = loop.awaitResult(CheckedTable.loadTable(cluster, client));
    CompletableFuture<?> plan = table.table.planScan(Predicates.alwaysTrue(), Duration.ZERO);
    appendForMinutes(table, 3);
    CompletableFuture<Snapshot> read = table.table.getSnapshot(Duration.ZERO);
    appendForMinutes(table, 2);

    assertThat(plan).isNotDone();
    assertThat(read).isDone();
    assertFailure(read, TableUnavailableException.class);
  }

  @Test
  void refusesFilesOfAnOpenLeaseThatWereCommittedAndThenDeleted() {
    CheckedTable table = openTable();
    try (DurableLease lease = loop.awaitResult(table.table.openLease(Duration.ofDays(1)))) {
      List<DataFile> files =
          loop.awaitResult(table.writeFiles(lease.createFileAllocator(), createRows("a")));
      loop.awaitResult(table.table.commitFiles(files, createBatchId()));
      deleteRows("a");
      loop.advanceTime(Duration.ofMinutes(1));
      runCleanup(NO_RETENTION);
      assertThat(hasObject(files.get(0))).isFalse();

      assertFailure(
          table.table.commitFiles(files, createBatchId()), FilesAlreadyAddedException.class);
    }
  }

  @Test
  void findsExpiredRestoresWithoutReadingTheEntriesBetweenThem() {
    cluster.checkpointObjectCount = 64;
    CheckedTable table = openTable();
    List<BatchId> batches = List.of(createBatchId(), createBatchId());
    batches.forEach(batch -> loop.awaitResult(table.appendRows(batch, createRows("a"))));
    for (int index = 0; index < 900; index++) {
      if (index == 300 || index == 600) {
        loop.awaitResult(table.table.restoreVersion(index / 300, createBatchId()));
      }
      loop.awaitResult(table.table.commitFiles(List.of(), createBatchId()));
    }
    loop.advanceTime(Duration.ofMinutes(1));
    runCleanup(NO_RETENTION);
    CheckedTable reader = openTable();
    storage.requestCounts.clear();

    assertThat(batches)
        .map(batch -> loop.awaitResult(reader.table.findDuplicate(batch, "append")).orElseThrow())
        .containsExactly(new Committed(2, true, false), new Committed(3, true, true));
    assertThat(storage.requestCounts.size()).isLessThan(300);
  }

  private void appendForMinutes(CheckedTable table, int minuteCount) {
    for (int index = 0; index < 6 * minuteCount; index++) {
      loop.advanceTime(Duration.ofSeconds(10));
      appendRow(table, "a");
    }
  }

  private TableService delayPlans(TableService service) {
    Node link = new Node(loop, "link");
    return new TableService() {
      @Override
      public <R> CompletableFuture<R> sendRequest(TableRequest<R> request, RequestContext context) {
        CompletableFuture<R> response = service.sendRequest(request, context);
        return request instanceof TableRequest.SnapshotRead read && read.message().hasPredicate()
            ? response.thenCombine(
                link.completeAfter(Duration.ofSeconds(50)), (page, unused) -> page)
            : response;
      }
    };
  }

  private void startStorageOutage(Node node) {
    node.cutOffFromStorage = true;
    loop.scheduleTask(Duration.ofSeconds(90), () -> node.cutOffFromStorage = false);
  }
}
