package io.tablelog.verification;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.client.Committed;
import io.tablelog.client.DurableLease;
import io.tablelog.client.LeaseClosedException;
import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.core.cleanup.CleanupResult;
import io.tablelog.core.cleanup.ClockSkewException;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.service.RequestContext;
import io.tablelog.core.service.TableRequest;
import io.tablelog.core.service.TableService;
import io.tablelog.storage.StorageException;
import io.tablelog.verification.SimulatedStorage.Method;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A lease protects a running job, whatever one clock says. The lease timeout is 10 minutes. */
class LeaseExpiryTest extends ScenarioTest {
  private final RewriteJob.Plan merge =
      RewriteJob.Plan.createMerge(RowFilter.matchTag("a"), new Row(1, "a", 0));

  @Test
  void protectsTheOutputsAndInputsOfA40MinuteMerge() {
    DataFile unreadFile = appendAndClose("b");
    RewriteJob job = prepareRewrite(openTable(), merge);
    deleteRows("b");
    for (int minute = 0; minute < 40; minute++) {
      loop.advanceTime(Duration.ofMinutes(1));
      runCleanup(NO_RETENTION.withFullSweep(true));
    }
    assertThat(hasObject(unreadFile)).as("a file of the pinned version").isTrue();
    assertThat(loop.awaitResult(job.commitBatch(createBatchId(), 0)).duplicate()).isFalse();
  }

  @Test
  void refusesAMergeWhoseLeaseExpiredDuringAPause() {
    CheckedTable table = openTable();
    RewriteJob job = prepareRewrite(table, merge);
    table.client.node().pauseNode();
    loop.advanceTime(Duration.ofMinutes(20));

    CleanupResult result = runCleanup(CleanupOptions.DEFAULT);
    assertThat(result.expiredLeaseCount()).isEqualTo(1);
    assertThat(result.sampleKeys()).containsExactly(job.getOutputs().get(0).getPath());
    table.client.node().resumeNode();
    assertFailure(job.commitBatch(createBatchId(), 0), LeaseClosedException.class);
  }

  @Test
  void keepsALeaseThatIsRenewedDuringTheGrace() {
    CheckedTable table = openTable();
    RewriteJob job = prepareRewrite(table, merge);
    table.client.node().pauseNode();
    loop.advanceTime(Duration.ofMinutes(20));
    loop.scheduleTask(Duration.ofSeconds(15), table.client.node()::resumeNode);

    assertThat(runCleanup(NO_RETENTION).expiredLeaseCount()).isZero();
    assertThat(loop.awaitResult(job.commitBatch(createBatchId(), 0)).duplicate()).isFalse();
  }

  @Test
  void endsTheGraceOnceEveryMarkedLeaseIsRenewed() {
    CheckedTable table = openTable();
    prepareRewrite(table, merge);
    table.client.node().pauseNode();
    loop.advanceTime(Duration.ofMinutes(20));
    loop.scheduleTask(Duration.ofSeconds(3), table.client.node()::resumeNode);

    CompletableFuture<CleanupResult> pass = startClient().runCleanup(NO_RETENTION);
    loop.advanceTime(Duration.ofSeconds(12));
    assertThat(pass).isCompletedWithValueMatching(result -> result.expiredLeaseCount() == 0);
  }

  /** The outage ends at many points of the holder's retry cycle. */
  @Test
  void expiresNothingAfterAnOutageLongerThanTheTimeout() {
    RewriteJob job = prepareRewrite(openTable(), merge);
    for (int seconds = 0; seconds < 180; seconds += 7) {
      storage.unavailable = true;
      loop.advanceTime(Duration.ofMinutes(20).plusSeconds(seconds));
      storage.unavailable = false;
      assertThat(runCleanup(NO_RETENTION).expiredLeaseCount()).isZero();
      loop.advanceTime(Duration.ofMinutes(1));
    }
    assertThat(loop.awaitResult(job.commitBatch(createBatchId(), 0)).duplicate()).isFalse();
  }

  @Test
  void stopsTheGraceWhenTheStoreRefusesWrites() {
    CheckedTable table = openTable();
    prepareRewrite(table, merge);
    table.client.node().crashNode();
    loop.advanceTime(Duration.ofMinutes(20));
    CompletableFuture<CleanupResult> pass = startClient().runCleanup(CleanupOptions.DEFAULT);
    loop.advanceTime(Duration.ofSeconds(3));
    storage.deliveryPolicy =
        request -> request.method() == Method.PUT ? Delivery.LOST_REQUEST : Delivery.NORMAL;

    assertFailure(pass, StorageException.class);
    assertThat(model.protection.countOpenLeases()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(longs = {30, -30})
  void stopsWhenItsOwnClockIsWrong(long errorDays) {
    prepareRewrite(openTable(), merge);
    Cluster.Client cleaner = startClient();
    cleaner.node().clockOffset = Duration.ofDays(errorDays);
    long sequence = model.getSequence();

    assertFailure(cleaner.runCleanup(CleanupOptions.DEFAULT), ClockSkewException.class);
    assertThat(model.getSequence()).isEqualTo(sequence);
  }

  @Test
  void keepsALeaseThatTheStoreStampedInThePast() {
    storage.clockOffset = Duration.ofDays(-1);
    RewriteJob job = prepareRewrite(openTable(), merge);
    storage.clockOffset = Duration.ZERO;
    for (int minute = 0; minute < 15; minute++) {
      assertThat(runCleanup(CleanupOptions.DEFAULT).expiredLeaseCount()).isZero();
      loop.advanceTime(Duration.ofMinutes(1));
    }
    assertThat(loop.awaitResult(job.commitBatch(createBatchId(), 0)).duplicate()).isFalse();
  }

  @Test
  void expiresALeaseThatTheStoreStampedInTheFuture() {
    storage.clockOffset = Duration.ofDays(400);
    CheckedTable table = openTable();
    prepareRewrite(table, merge);
    table.client.node().crashNode();
    // The next object with a right timestamp is then close to the head.
    appendAndClose("b");
    appendAndClose("b");
    appendAndClose("b");
    storage.clockOffset = Duration.ZERO;
    appendAndClose("b");
    loop.advanceTime(Duration.ofMinutes(16));

    assertThat(runCleanup(CleanupOptions.DEFAULT).expiredLeaseCount()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 100, 200, 240, 255, 300, 440})
  void keepsTheFilesOfAWriterThatIsPausedForLessThanTheTimeout(int leaseAgeSeconds) {
    CheckedTable table = openTable();
    appendRow(table, "b");
    RewriteJob job = prepareRewrite(table, merge);
    loop.advanceTime(Duration.ofSeconds(leaseAgeSeconds));
    CheckedTable.PreparedAppend append = loop.awaitResult(table.prepareAppend(createRows("b")));

    table.client.node().pauseNode();
    loop.advanceTime(cluster.leaseTimeout.minusSeconds(1));
    assertThat(runCleanup(CleanupOptions.DEFAULT).expiredLeaseCount()).isZero();

    table.client.node().resumeNode();
    assertThat(loop.awaitResult(append.commitBatch(createBatchId())).duplicate()).isFalse();
    assertThat(loop.awaitResult(job.commitBatch(createBatchId(), 0)).duplicate()).isFalse();
  }

  @Test
  void opensOneLeaseForAllCopiesOfARequest() {
    TableService otherCommitter = startClient().engines();
    Cluster.Client client =
        cluster.startClient(
            "client",
            false,
            service ->
                new TableService() {
                  @Override
                  public <R> CompletableFuture<R> sendRequest(
                      TableRequest<R> request, RequestContext context) {
                    return CompletableFuture.allOf(
                            otherCommitter.sendRequest(request, context),
                            otherCommitter.sendRequest(request, context))
                        .thenCompose(lostResponses -> service.sendRequest(request, context));
                  }
                });

    loop.awaitResult(
        loop.awaitResult(client.catalog().loadTable(Cluster.TABLE)).beginTransaction());
    assertThat(model.protection.countOpenLeases()).isEqualTo(1);

    loop.awaitResult(client.catalog().close());
    assertThat(model.protection.countOpenLeases()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void renewsTheSharedLeaseWhileAppendsCommitFilesOfAnother(boolean isOtherLeaseClosed) {
    cluster.leaseTimeout = Duration.ofMinutes(1);
    CheckedTable table = openTable();
    CheckedTable.PreparedAppend longAppend = loop.awaitResult(table.prepareAppend(createRows("a")));
    long sharedLeaseId = longAppend.append().getFileAllocator().getLeaseId();
    DurableLease other = loop.awaitResult(table.table.openLease(Duration.ofDays(1)));
    if (isOtherLeaseClosed) {
      loop.awaitResult(table.table.releaseLease(other.getId()));
    }

    for (int index = 0; index < 4; index++) {
      CheckedTable.PreparedAppend shortAppend =
          loop.awaitResult(
              table.prepareAppend(
                  "append", createRows("b"), append -> other.createFileAllocator()));
      CompletableFuture<Committed> commit = shortAppend.commitBatch(createBatchId());
      loop.advanceTime(Duration.ofSeconds(10));
      assertThat(commit.isCompletedExceptionally()).isEqualTo(isOtherLeaseClosed);
    }

    Instant oldestRenewalTime = table.client.node().getWallTime().minusSeconds(30);
    assertThat(loop.awaitResult(table.table.getLeases()))
        .anyMatch(
            lease -> lease.id() == sharedLeaseId && lease.renewedAt().isAfter(oldestRenewalTime));
  }
}
