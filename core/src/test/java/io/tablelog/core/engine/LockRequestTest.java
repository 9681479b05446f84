package io.tablelog.core.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileList;
import io.tablelog.core.format.LogRecord;
import io.tablelog.core.format.RenewLease;
import io.tablelog.core.lock.LockDescription;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.LeaseRestriction;
import io.tablelog.core.message.LockRequest;
import io.tablelog.core.message.LockRequest.Action;
import io.tablelog.core.message.LockResponse.State;
import io.tablelog.core.message.Refusal;
import io.tablelog.core.runtime.Futures;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** The committer's checks of lock requests, and the locks of a lease that outlives its commits. */
class LockRequestTest {
  private static final long MAX_DURATION_MS = 120_000;

  private final TestTable table = new TestTable();

  @Test
  void keepsALockForSeveralEntriesAndReleasesItsLoggedFormAfterTheLast() {
    long leaseId = table.openLease(false);
    assertThat(table.commitRequest(createExclusion(leaseId)).getLock().getState())
        .isEqualTo(State.EXCLUSIVE);

    assertThat(
            table
                .commitRequest(createAppend(0).setLockLeaseId(leaseId).setKeepsLock(true))
                .hasAccepted())
        .isTrue();
    assertThat(table.engine.describeLocks().join())
        .singleElement()
        .returns(leaseId, LockDescription::leaseId)
        .returns(State.EXCLUSIVE, LockDescription::state);
    assertThat(table.commitRequest(createAppend(1)).hasRetryAfterMs()).isTrue();
    assertThat(table.commitRequest(createAppend(2).setLockLeaseId(leaseId)).hasAccepted()).isTrue();
    assertThat(table.engine.describeLocks().join()).isEmpty();
    table.commitRequest(createRelease(leaseId));

    assertThat(table.commitRequest(createAppend(1)).hasAccepted()).isTrue();
  }

  /** If the short job passed in its process only, the three waiters would form a cycle. */
  @Test
  void grantsTheLocksOfSeveralProcessesInTheirLoggedOrder() throws Exception {
    TableEngine firstProcess = table.startEngine("");
    TableEngine secondProcess = table.startEngine("");
    long holderLeaseId = table.openLease(false);
    table.commitRequest(createExclusion(holderLeaseId));
    CompletableFuture<Void> longJob = runLockingJob(firstProcess, /* workMs= */ 1000);
    CompletableFuture<Void> otherJob = runLockingJob(secondProcess, /* workMs= */ 1000);
    CompletableFuture<Void> shortJob = runLockingJob(firstProcess, /* workMs= */ 1);

    table.commitRequest(createRelease(holderLeaseId));

    CompletableFuture.allOf(longJob, otherJob, shortJob).get(60, TimeUnit.SECONDS);
    assertThat(firstProcess.describeLocks().join()).isEmpty();
  }

  @Test
  void announcesTheOwnFilesOfAJobInTheSequencersPartitions() {
    table.commitRequest(createGroup(0));
    DataFile expected = table.createFiles(3, 1).get(0);
    CommitRequest.Builder request = createExclusion(table.leaseId);
    request
        .getLockBuilder()
        .setAction(Action.ENQUEUE)
        .setAnnouncedFiles(
            FileList.of(
                    List.of(
                        expected,
                        table.createFiles(4, 1).get(0),
                        expected.toBuilder().setPath("/elsewhere/file.parquet").build()))
                .toBytes());

    table.commitRequest(request);

    assertThat(table.commitRequest(createGroup(1)).getAnnouncementsList())
        .flatExtracting(announcement -> FileList.fromBytes(announcement.getFiles()))
        .containsExactly(expected);
  }

  @Test
  void answersThatALockWithoutAPredicateIsAbsent() {
    CommitRequest.Builder request = createExclusion(table.leaseId);
    request.getLockBuilder().clearPredicate();

    assertThat(table.commitRequest(request).getLock().getState()).isEqualTo(State.ABSENT);
  }

  @Test
  void refusesTheLockOfAClosedLease() {
    assertThat(table.commitRequest(createExclusion(1 << 30)).getRefusal().getReason())
        .isEqualTo(Refusal.Reason.LEASE_CLOSED);
  }

  @Test
  void deniesTheLockOfAnotherPrincipal() {
    LeaseRestriction other = LeaseRestriction.newBuilder().setPrincipal("other").build();
    CommitRequest.Builder entry =
        table.createAppend("writer", 0, List.of()).setLockLeaseId(table.leaseId);

    assertThatThrownBy(
            () -> table.commitRequest(createExclusion(table.leaseId).setLeaseRestriction(other)))
        .hasMessageContaining("belongs to");
    assertThatThrownBy(() -> table.commitRequest(entry.setLeaseRestriction(other)))
        .hasMessageContaining("belongs to");
  }

  @Test
  void rejectsAMalformedRequest() {
    assertRejected(
        request -> request.getLockBuilder().setMaxExclusiveMs(MAX_DURATION_MS + 1), "120 s");
    assertRejected(request -> request.getLockBuilder().setTimeoutMs(-1), "120 s");
    assertRejected(request -> request.getLockBuilder().setActionValue(9), "action=9");
    assertRejected(request -> request.setRecord(createAppend(0).getRecord()), "only a lease_id");
    assertRejected(
        request -> request.getRecordBuilder().getRenewLeaseBuilder().setEarlierPinnedVersion(1),
        "only a lease_id");
  }

  /** Returns once the job waits. The future completes after it has had its exclusive phase. */
  private CompletableFuture<Void> runLockingJob(TableEngine engine, long workMs) {
    long leaseId = table.openLease(false);
    engine.confirmHead().join();
    CommitRequest.Builder request = createExclusion(leaseId);
    request.getLockBuilder().setWorkMs(workMs);
    assertThat(engine.submitCommit(request.build()).join().getLock().getState())
        .isEqualTo(State.ACTIVE);
    return Futures.repeatStep(
            () ->
                engine
                    .submitCommit(request.build())
                    .thenApply(response -> response.getLock().getState() != State.EXCLUSIVE))
        .thenCompose(unused -> engine.submitCommit(createRelease(leaseId).build()))
        .thenAccept(unused -> {});
  }

  private static CommitRequest.Builder createRelease(long leaseId) {
    return createRequest(leaseId)
        .setLock(LockRequest.newBuilder().setAction(Action.RELEASE).setIsLogged(true));
  }

  private void assertRejected(Consumer<CommitRequest.Builder> edit, String expectedText) {
    CommitRequest.Builder request = createExclusion(table.leaseId);
    edit.accept(request);
    assertThatThrownBy(() -> table.commitRequest(request)).hasMessageContaining(expectedText);
  }

  private CommitRequest.Builder createAppend(long batchNumber) {
    return table.createAppend("writer", batchNumber, table.createFiles(3, 1));
  }

  private CommitRequest.Builder createGroup(long batchNumber) {
    CommitRequest.Builder request =
        createAppend(batchNumber)
            .setReadVersion(table.getVersion())
            .addReadPredicates(TestTable.bindPredicate(Predicates.equal("day", 3)));
    request.getSequencingBuilder();
    request.getRecordBuilder().getEntryBuilder().setRequestId(1 + batchNumber);
    return request;
  }

  private static CommitRequest.Builder createExclusion(long leaseId) {
    return createRequest(leaseId)
        .setLock(
            LockRequest.newBuilder()
                .setAction(Action.EXCLUDE)
                .setPredicate(TestTable.bindPredicate(Predicates.equal("day", 3)))
                .setIsCaughtUp(true)
                .setMaxExclusiveMs(MAX_DURATION_MS)
                .setTimeoutMs(MAX_DURATION_MS));
  }

  private static CommitRequest.Builder createRequest(long leaseId) {
    return TestTable.createRequest(
        LogRecord.newBuilder().setRenewLease(RenewLease.newBuilder().setLeaseId(leaseId)));
  }
}
