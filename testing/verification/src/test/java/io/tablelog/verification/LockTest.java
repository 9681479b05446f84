package io.tablelog.verification;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tablelog.client.AsyncTransaction;
import io.tablelog.client.CommitConflictException;
import io.tablelog.client.Committed;
import io.tablelog.client.GroupedBatch;
import io.tablelog.core.driver.CommitPolicy.Size;
import io.tablelog.core.driver.PredicateLock;
import io.tablelog.core.engine.EngineSettings;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.expression.PredicateCodec;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.format.BatchKey;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.CommitResponse;
import io.tablelog.core.message.HoldRequest;
import io.tablelog.core.message.HoldResponse;
import io.tablelog.core.message.LockResponse;
import io.tablelog.core.message.LockResponse.State;
import io.tablelog.core.runtime.Futures;
import io.tablelog.verification.LockWorkload.JobShape;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Locks let a transaction finish beside other writers, and delay those only briefly. */
class LockTest extends ScenarioTest {
  private static final RowFilter READ_ROWS = RowFilter.matchTag("a");
  private static final Duration MAX_HOLD = Duration.ofSeconds(10);
  private static final Row UPSERTED_ROW = new Row(1, "a", 0);

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void delaysOnlyConflictingAppendsUntilTheHolderCommits(boolean usesServer) {
    if (usesServer) {
      cluster.startServer("server");
    }
    CheckedTable.PreparedAppend conflicting = prepareAppend("a");
    CheckedTable.PreparedAppend other = prepareAppend("b");
    AsyncTransaction holder = refuseCommit(beginReader(), 1);
    assertThat(holder.isHolding()).isTrue();

    CompletableFuture<Committed> delayed = conflicting.commitBatch(createBatchId());
    long otherVersion = loop.awaitResult(other.commitBatch(createBatchId())).version();
    assertThat(loop.awaitResult(holder.advanceReadVersion())).hasSize(1);

    assertThat(loop.awaitResult(holder.commitWithoutBatchId()).version())
        .isEqualTo(otherVersion + 1);
    assertThat(loop.awaitResult(delayed).version()).isEqualTo(otherVersion + 2);
  }

  @Test
  void advancesWithoutIoAndSharesOneLogObjectWithTheDelayedAppend() {
    cluster.checkpointObjectCount = Long.MAX_VALUE;
    cluster.startServer("server");
    CheckedTable.PreparedAppend append = prepareAppend("a");
    AsyncTransaction holder = beginReader();
    appendRow(openTable(), "a");
    long sequence = model.getSequence();
    refuseCommit(holder, 0);
    CompletableFuture<Committed> delayed = append.commitBatch(createBatchId());
    loop.advanceTime(Duration.ofMillis(100));

    assertThat(holder.advanceReadVersion()).isCompleted();
    loop.awaitResult(CompletableFuture.allOf(holder.commitWithoutBatchId(), delayed));

    assertThat(model.getSequence()).isEqualTo(sequence + 1);
  }

  @Test
  void previewsCommittedAndUpcomingFilesBeforeTheHoldStarts() {
    cluster.startServer("server");
    AsyncTransaction holder = beginReader();
    List<DataFile> previewed = new ArrayList<>();
    holder.setPreviewListener(previewed::addAll);
    CheckedTable.PreparedAppend committed = prepareAppend("a");
    CheckedTable.PreparedAppend upcoming =
        loop.awaitResult(
            openTable().prepareAppend(List.of(new Row(1, "a", 1), new Row(1, "b", 1))));
    CheckedTable.PreparedAppend unrelated = prepareAppend("b");
    loop.awaitResult(committed.commitBatch(createBatchId()));

    loop.awaitResult(unrelated.commitBatch(createBatchId()));
    CompletableFuture<Committed> appends = upcoming.commitBatch(createBatchId());
    loop.advanceTime(Duration.ofMillis(3));
    holder.updateLockPredicate();
    loop.awaitResult(
        holder.getLock().tryAcquireExclusive(MAX_HOLD, holder.getSnapshot().getVersion()));

    assertThat(holder.isHolding()).isTrue();
    assertThat(previewed)
        .containsExactlyInAnyOrder(committed.files().get(0), upcoming.files().get(0));
    loop.awaitResult(appends);
  }

  @Test
  void endsAHoldWhenItIsReleased() {
    cluster.startServer("server");
    CheckedTable writer = openTable();
    AsyncTransaction holder = refuseCommit(beginReader(), 1);
    CompletableFuture<Committed> delayed = writer.appendRows(createBatchId(), createRows("a"));
    loop.advanceTime(Duration.ofSeconds(5));
    assertThat(delayed).isNotDone();

    loop.awaitResult(holder.releaseHold());
    loop.advanceTime(Duration.ofMillis(400));

    assertThat(delayed).isCompleted();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void endsAHoldAtItsMaximumDuration(boolean usesServer) {
    if (usesServer) {
      cluster.startServer("server");
    }
    CheckedTable writer = openTable();
    AsyncTransaction holder = refuseCommit(beginReader(), 1);
    CompletableFuture<Committed> delayed = writer.appendRows(createBatchId(), createRows("a"));

    loop.advanceTime(MAX_HOLD.minusSeconds(1));
    assertThat(delayed).isNotDone();
    loop.advanceTime(Duration.ofMillis(1500));

    assertThat(delayed).isCompleted();
    assertThat(holder.isHolding()).isFalse();
  }

  @Test
  void endsTheHoldOfAKilledProcessWithinASecond() {
    cluster.startServer("server");
    CheckedTable writer = openTable();
    CheckedTable killed = openTable();
    refuseCommit(beginReader(killed, READ_ROWS), 1);
    killed.client.node().crashNode();

    CompletableFuture<Committed> delayed = writer.appendRows(createBatchId(), createRows("a"));
    loop.advanceTime(Duration.ofMillis(500));
    assertThat(delayed).isNotDone();
    loop.advanceTime(Duration.ofMillis(500));

    assertThat(delayed).isCompleted();
  }

  @ParameterizedTest
  @ValueSource(ints = {256, 1 << 20})
  void grantsAHoldAgainstAGroupThatChangesManyVectors(int partByteCount) {
    cluster.partByteCount = partByteCount;
    cluster.startServer("server");
    CheckedTable sequencer = openTable();
    for (int count = 0; count < 70; count++) {
      loop.awaitResult(
          sequencer.appendRows(createBatchId(), List.of(UPSERTED_ROW, new Row(2, "a", 0))));
    }
    AsyncTransaction holder = beginReader();
    loop.awaitResult(upsertRow(sequencer));

    assertThat(refuseCommit(holder, 0).isHolding()).isTrue();
    assertDelaysUpsert(holder, sequencer);
  }

  @Test
  void grantsLocksOnDisjointPartitionsAtOnce() {
    cluster.startServer("server");

    assertThat(requestLock(beginReader(openTable(), READ_ROWS))).isCompleted();
    assertThat(requestLock(beginReader(openTable(), RowFilter.matchTag("b")))).isCompleted();
    // Other keys of a locked partition may be in the same files.
    assertThat(requestLock(beginReader(openTable(), RowFilter.matchIds(7, 7)))).isNotDone();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void servesBulkPhasesInOrderLongAfterTheirTimeout(boolean usesServer) {
    if (usesServer) {
      cluster.startServer("server");
    }
    List<AsyncTransaction> queue = Stream.generate(this::beginReader).limit(4).toList();
    // The transaction that began last is first.
    List<CompletableFuture<Void>> grants =
        Lists.reverse(queue).stream().map(waiter -> requestBulkPhase(waiter, 60)).toList();
    loop.advanceTime(Duration.ofSeconds(50));

    assertThat(Lists.transform(grants, CompletableFuture::isDone))
        .containsExactly(true, false, false, false);
    loop.awaitResult(queue.get(3).close());
    loop.advanceTime(Duration.ofSeconds(1));
    assertThat(Lists.transform(grants, CompletableFuture::isDone))
        .containsExactly(true, true, false, false);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void endsABulkPhaseAfterTwoMinutesOrSoonAfterItsProcess(boolean crashes) {
    cluster.startServer("server");
    CheckedTable holder = openTable();
    assertThat(requestBulkPhase(beginReader(holder, READ_ROWS), 60)).isCompleted();
    CompletableFuture<Void> waiter = requestBulkPhase(beginReader(), 60);
    loop.advanceTime(Duration.ofSeconds(crashes ? 10 : 116));
    assertThat(waiter).isNotDone();

    if (crashes) {
      holder.client.node().crashNode();
    }
    loop.advanceTime(Duration.ofMillis(3500));

    assertThat(waiter).isCompleted();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void delaysOnlyLargeCommitsInABulkPhase(boolean usesServer) {
    if (usesServer) {
      cluster.startServer("server");
    }
    CheckedTable writer = openTable();
    for (int count = 0; count < 257; count++) {
      loop.awaitResult(writer.appendRows(createBatchId(), List.of(new Row(5, "a", 0))));
    }
    AsyncTransaction holder = beginReader(openTable(), RowFilter.ALL);
    assertThat(requestBulkPhase(holder, 60)).isCompleted();

    CompletableFuture<Committed> large =
        prepareRewrite(openTable(), RewriteJob.Plan.createDeletion(READ_ROWS))
            .commitBatch(createBatchId(), 0);
    appendRow(writer, "b");
    deleteRows("b");
    assertThat(requestLock(beginReader(openTable(), RowFilter.matchTag("b")))).isCompleted();
    loop.advanceTime(Duration.ofSeconds(20));
    assertThat(large).isNotDone();

    // Only a server knows the delayed commit, and lets it precede the next bulk phase.
    CompletableFuture<Void> nextGrant =
        usesServer ? requestBulkPhase(beginReader(), 60) : CompletableFuture.completedFuture(null);
    loop.awaitResult(holder.close());
    loop.advanceTime(Duration.ofSeconds(2));
    assertThat(large).isCompleted();
    assertThat(nextGrant).isCompleted();
  }

  @Test
  void letsTwoShortJobsPassALongOne() {
    cluster.startServer("server");
    List<AsyncTransaction> jobs = Stream.generate(this::beginReader).limit(6).toList();
    List<Integer> grantOrder = new ArrayList<>();
    for (int index = 0; index < jobs.size(); index++) {
      int jobIndex = index;
      var unused =
          requestBulkPhase(jobs.get(index), index <= 2 ? 600 : 60)
              .thenRun(() -> grantOrder.add(jobIndex));
    }

    for (int count = 0; count < jobs.size(); count++) {
      loop.awaitResult(jobs.get(grantOrder.get(count)).close());
      loop.advanceTime(Duration.ofSeconds(1));
    }

    assertThat(grantOrder).containsExactly(0, 3, 4, 1, 5, 2);
  }

  /** The next lock is disjoint from the first, but covers the delayed request too. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void keepsTheNextLockWaitingForARedoWhileItsHeartbeatsArrive(boolean crashes) {
    cluster.startServer("server");
    CheckedTable writer = openTable();
    AsyncTransaction delayed = beginReader(writer, RowFilter.ALL);
    delayed.requestHold(Duration.ZERO);
    delayed.addFiles(
        loop.awaitResult(
            writer.writeFiles(
                delayed.getFileAllocator(), List.of(new Row(1, "a", 0), new Row(1, "b", 0)))));
    AsyncTransaction first = beginReader();
    first.addFiles(
        loop.awaitResult(openTable().writeFiles(first.getFileAllocator(), createRows("a"))));
    assertThat(requestLock(first)).isCompleted();
    CompletableFuture<Committed> attempt = delayed.commitWithoutBatchId();
    CompletableFuture<?> next = requestLock(beginReader(openTable(), RowFilter.matchTag("b")));
    loop.awaitResult(first.commitWithoutBatchId());
    assertFailure(attempt, CommitConflictException.class);

    delayed.getLock().keepRedoRight();
    loop.advanceTime(Duration.ofSeconds(3));
    assertThat(next).isNotDone();
    if (crashes) {
      writer.client.node().crashNode();
    } else {
      loop.awaitResult(delayed.advanceReadVersion());
      loop.awaitResult(delayed.commitWithoutBatchId());
    }
    loop.advanceTime(Duration.ofSeconds(1));

    assertThat(next).isCompleted();
  }

  /** One of the two locks is always exclusive, unless the next phase waits for the append. */
  @Test
  void commitsAScatteredAppendWhileDisjointLocksFollowEachOther() {
    cluster.startServer("server");
    CheckedTable writer = openTable();
    List<Node> nodes = new ArrayList<>();
    for (String tag : List.of("a", "b")) {
      CheckedTable table = openTable();
      nodes.add(table.client.node());
      AsyncTransaction holder = beginReader(table, RowFilter.matchTag(tag));
      holder.updateLockPredicate();
      PredicateLock lock = holder.getLock();
      var unusedLoop =
          Futures.repeatStep(
              () ->
                  lock.acquireExclusive(MAX_HOLD)
                      .thenCompose(
                          unused -> table.client.node().completeAfter(Duration.ofSeconds(1)))
                      .thenCompose(unused -> lock.releaseLock())
                      .thenApply(unused -> true));
      loop.advanceTime(Duration.ofMillis(300));
    }

    CompletableFuture<Committed> append =
        writer.appendRows(createBatchId(), List.of(new Row(1, "a", 0), new Row(1, "b", 0)));
    loop.advanceTime(Duration.ofSeconds(2));

    assertThat(append).isCompleted();
    nodes.forEach(Node::crashNode);
  }

  @Test
  void enqueuesAgainAfterAFailover() {
    cluster.startServer("server");
    assertThat(requestLock(beginReader())).isCompleted();
    CompletableFuture<LockResponse> waiter = requestLock(beginReader());

    cluster.resetsConnectionsOnCrash = true;
    cluster.servers.get("server").node().crashNode();
    cluster.startServer("server");
    loop.advanceTime(Duration.ofSeconds(3));

    assertThat(waiter).isCompletedWithValueMatching(lock -> lock.getState() == State.EXCLUSIVE);
  }

  @Test
  void servesTheHoldOfAnEarlierRelease() {
    cluster.startServer("server");
    CheckedTable writer = openTable();
    AsyncTransaction holder = beginReader();
    appendRow(writer, "a");
    CommitRequest.Builder request =
        CommitRequest.newBuilder()
            .setTable(Cluster.TABLE)
            .setReadVersion(holder.getSnapshot().getVersion())
            .addReadPredicates(PredicateCodec.encodePredicate(BoundPredicate.ALWAYS_TRUE))
            .setHold(HoldRequest.newBuilder().setDurationMs(600));
    request
        .getRecordBuilder()
        .getEntryBuilder()
        .setBatch(BatchKey.newBuilder().setIncarnation(writer.incarnation).setWriterId("old"))
        .getDataBuilder()
        .setTransactionLeaseId(holder.getFileAllocator().getLeaseId());

    CommitResponse response =
        loop.awaitResult(writer.client.service().submitCommit(request.build()));

    assertThat(response.getRefusal().getHold().getOutcome())
        .isEqualTo(HoldResponse.Outcome.GRANTED);
    CompletableFuture<Committed> delayed = writer.appendRows(createBatchId(), createRows("a"));
    loop.advanceTime(Duration.ofMillis(500));
    assertThat(delayed).isNotDone();
    loop.advanceTime(Duration.ofMillis(500));
    assertThat(delayed).isCompleted();
  }

  @Test
  void letsAReservationThatDelaysAppendsPassARewriteReservation() {
    cluster.startServer("server");
    appendAndClose("a");
    AsyncTransaction earlier = beginReader();
    loop.awaitResult(earlier.reserveRewrites(READ_ROWS.predicate(), Duration.ofMinutes(1)));
    RewriteJob job = prepareRewrite(openTable(), RewriteJob.Plan.createDeletion(READ_ROWS));
    loop.awaitResult(job.transaction.reserveRows(READ_ROWS.predicate(), Duration.ofSeconds(10)));

    CompletableFuture<Committed> deletion = job.commitBatch(createBatchId(), 0);
    loop.advanceTime(Duration.ofSeconds(5));

    assertThat(deletion).isCompleted();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void queuesALockBetweenOverlappingReservations(boolean usesServer) {
    if (usesServer) {
      cluster.startServer("server");
    }
    appendAndClose("a");
    RewriteJob deletion = prepareRewrite(openTable(), RewriteJob.Plan.createDeletion(READ_ROWS));
    AsyncTransaction earlier = beginReader();
    loop.awaitResult(earlier.reserveRows(READ_ROWS.predicate(), Duration.ofMinutes(1)));
    CompletableFuture<?> grant = requestLock(deletion.transaction);
    loop.awaitResult(beginReader().reserveRows(READ_ROWS.predicate(), Duration.ofMinutes(1)));
    loop.advanceTime(Duration.ofSeconds(20));
    assertThat(grant).isNotDone();

    loop.awaitResult(earlier.close());
    loop.advanceTime(Duration.ofSeconds(1));
    assertThat(grant).isCompleted();
    CompletableFuture<Committed> commit = deletion.commitBatch(createBatchId(), 0);
    loop.advanceTime(Duration.ofSeconds(1));
    assertThat(commit).isCompleted();
  }

  @Test
  void leavesTheAppendsOfOtherProcessesAsMuchTimeAsALoggedPhaseTook() {
    AsyncTransaction first = beginReader();
    assertThat(requestLock(first)).isCompleted();
    CompletableFuture<?> next = requestLock(beginReader());
    loop.advanceTime(Duration.ofSeconds(5));
    loop.awaitResult(first.close());

    loop.advanceTime(Duration.ofSeconds(5));
    assertThat(next).isNotDone();
    loop.advanceTime(Duration.ofSeconds(3));
    assertThat(next).isCompleted();
  }

  @Test
  void holdsTheNamedPartitionsForACompaction() {
    cluster.startServer("server");
    CheckedTable sequencer = openTable();
    loop.awaitResult(upsertRow(sequencer));
    RewriteJob compaction =
        prepareRewrite(openTable(), RewriteJob.Plan.createCompaction(READ_ROWS));
    AsyncTransaction holder = compaction.transaction;
    holder.requestHold(Duration.ofSeconds(10));
    holder.setLockPredicate(READ_ROWS.predicate());
    loop.awaitResult(upsertRow(sequencer));

    assertThat(refuseCommit(holder, 0).isHolding()).isTrue();
    holder.cancelRemovals(compaction.inputs);
    holder.cancelAdditions(compaction.outputs);
    assertDelaysUpsert(holder, sequencer);
  }

  @Test
  void logsTheHoldAfterALostOneSoThatADirectWriterHonoursIt() {
    cluster.startServer("server");
    CheckedTable direct =
        loop.awaitResult(CheckedTable.loadTable(cluster, cluster.startClient("direct", false)));
    AsyncTransaction holder = beginReader();
    refuseCommit(holder, 1);
    loop.awaitResult(holder.advanceReadVersion());
    appendRow(direct, "a");
    refuseCommit(holder, 0);
    loop.awaitResult(holder.advanceReadVersion());
    assertThat(holder.getLostHoldCount()).isOne();

    CompletableFuture<Committed> delayed = direct.appendRows(createBatchId(), createRows("a"));
    loop.advanceTime(Duration.ofMillis(900));

    assertThat(loop.awaitResult(holder.commitWithoutBatchId()).version())
        .isLessThan(loop.awaitResult(delayed).version());
  }

  @Test
  void grantsADirectWriterAHoldBesideABusyServer() {
    cluster.startServer("server");
    CheckedTable direct =
        loop.awaitResult(CheckedTable.loadTable(cluster, cluster.startClient("direct", false)));
    AsyncTransaction waiter = loop.awaitResult(direct.table.beginTransaction());
    waiter.recordRead(READ_ROWS.predicate());
    waiter.requestHold(Duration.ofSeconds(10));
    LockWorkload workload = new LockWorkload(cluster);
    workload.startAppends(List.of("a"), 100);
    // The direct writer now loses every race for the log.
    cluster.storage.extraLatency =
        request -> Duration.ofMillis(request.node().name.equals("direct") ? 100 : 0);
    loop.advanceTime(Duration.ofSeconds(2));

    CompletableFuture<Committed> commit = waiter.commitWithoutBatchId();
    loop.advanceTime(Duration.ofSeconds(10));

    assertThat(commit).isDone();
    assertFailure(commit, CommitConflictException.class);
    assertThat(waiter.isHolding()).isTrue();
    loop.awaitResult(waiter.advanceReadVersion());
    assertThat(loop.awaitResult(waiter.commitWithoutBatchId()).duplicate()).isFalse();
    workload.stopStreams();
  }

  @Test
  void delaysADeletionButNoAppendForARewriteReservation() {
    appendAndClose("a");
    AsyncTransaction holder = beginReader();
    loop.awaitResult(holder.reserveRewrites(READ_ROWS.predicate(), Duration.ofMinutes(1)));

    CompletableFuture<Committed> append = openTable().appendRows(createBatchId(), createRows("a"));
    loop.advanceTime(Duration.ofSeconds(5));
    CompletableFuture<Committed> deletion =
        prepareRewrite(openTable(), RewriteJob.Plan.createDeletion(READ_ROWS))
            .commitBatch(createBatchId(), 0);
    loop.advanceTime(Duration.ofSeconds(5));
    assertThat(append).isCompleted();
    assertThat(deletion).isNotDone();

    loop.awaitResult(holder.close());
    loop.advanceTime(Duration.ofSeconds(1));
    assertThat(deletion).isCompleted();
  }

  @ParameterizedTest
  @EnumSource(names = {"SMALL", "LARGE"})
  void delaysNoAppendForMoreThanOneOfTwentyStatements(Size size) {
    cluster.startServer("server");

    LockWorkload workload = runWorkload(20, size, Duration.ofMillis(300), 30);

    assertThat(workload.exclusiveTimes).hasSizeGreaterThan(10);
    assertThat(workload.lostPhaseCount).isZero();
    assertThat(workload.appendTimes.values()).allMatch(time -> time.toMillis() < 1000);
  }

  @Test
  void finishesTwentyDirectStatementsBesideAppends() {
    LockWorkload workload = runWorkload(20, Size.LARGE, Duration.ofMillis(100), 3);

    assertThat(workload.appendTimes.values()).allMatch(time -> time.toMillis() < 3000);
  }

  @Test
  void finishesAStatementWithLongRoundsInItsFirstExclusivePhase() {
    cluster.startServer("server");

    LockWorkload workload = runWorkload(1, Size.SMALL, Duration.ofSeconds(4), 30);

    assertThat(workload.exclusiveTimes).hasSize(1);
    assertThat(workload.lostPhaseCount).isZero();
  }

  @Test
  void failsAStatementWhoseRoundsCannotFitWithoutDelayingAnAppend() {
    cluster.startServer("server");
    LockWorkload workload = new LockWorkload(cluster);
    workload.startAppends(List.of("a"), 1);
    Duration roundTime = Duration.ofSeconds(16);

    assertFailure(
        workload.runJob(openTable(), new JobShape(List.of("a"), Size.SMALL, roundTime, roundTime)),
        CommitConflictException.class);

    workload.stopStreams();
    assertThat(workload.appendTimes.values()).allMatch(time -> time.toMillis() < 1000);
  }

  /** Asks for an exclusive phase, and gives the committer time to grant it. */
  private CompletableFuture<LockResponse> requestLock(AsyncTransaction transaction) {
    transaction.updateLockPredicate();
    CompletableFuture<LockResponse> grant = transaction.getLock().acquireExclusive(MAX_HOLD);
    loop.advanceTime(Duration.ofSeconds(1));
    return grant;
  }

  /** A rerun that is longer than the allowed exclusive phase gets only the bulk phase. */
  private CompletableFuture<Void> requestBulkPhase(AsyncTransaction transaction, int workSeconds) {
    transaction.updateLockPredicate();
    CompletableFuture<Void> grant =
        transaction
            .getLock()
            .acquireForRerun(Duration.ofSeconds(workSeconds), MAX_HOLD, /* admitsAppends= */ true);
    loop.advanceTime(Duration.ofSeconds(1));
    return grant;
  }

  private void assertDelaysUpsert(AsyncTransaction holder, CheckedTable sequencer) {
    loop.awaitResult(holder.advanceReadVersion());
    CompletableFuture<Committed> delayed = upsertRow(sequencer);
    loop.advanceTime(Duration.ofMillis(500));

    assertThat(loop.awaitResult(holder.commitWithoutBatchId()).version())
        .isLessThan(loop.awaitResult(delayed).version());
  }

  private CompletableFuture<Committed> upsertRow(CheckedTable sequencer) {
    List<Row> rows = List.of(UPSERTED_ROW);
    ReferenceModel.Intent intent = model.createIntent("upsert", UpsertStream.createUpsert(rows));
    model.groups.registerConditions(
        intent,
        new GroupModel.Conditions("", null, /* hasIncreasingNumber= */ false, 0, List.of()));
    StreamBatch batch =
        new StreamBatch(
            sequencer.incarnation,
            GroupedBatch.of(createBatchId(), intent.label),
            intent,
            rows,
            new CompletableFuture<>());
    return new GroupCommit(cluster, HashMultiset.create(), sequencer, List.of(batch))
        .commitUpserts(Duration.ZERO)
        .thenCompose(unused -> batch.outcome());
  }

  private LockWorkload runWorkload(int jobCount, Size size, Duration redoTime, int appendRate) {
    cluster.checkpointObjectCount = EngineSettings.createDefault().checkpointObjectCount();
    LockWorkload workload = new LockWorkload(cluster);
    workload.startAppends(List.of("a"), appendRate);
    workload.runJobs(
        Collections.nCopies(
            jobCount, new JobShape(List.of("a"), size, Duration.ofSeconds(1), redoTime)));
    workload.stopStreams();
    return workload;
  }

  private CheckedTable.PreparedAppend prepareAppend(String tag) {
    return loop.awaitResult(openTable().prepareAppend(createRows(tag)));
  }

  private AsyncTransaction beginReader() {
    return beginReader(openTable(), READ_ROWS);
  }

  private AsyncTransaction beginReader(CheckedTable table, RowFilter rows) {
    AsyncTransaction transaction = loop.awaitResult(table.table.beginTransaction());
    transaction.recordRead(rows.predicate());
    transaction.requestHold(MAX_HOLD);
    return transaction;
  }

  /** Commits {@code appendCount} conflicting appends, and then has {@code transaction} refused. */
  @CanIgnoreReturnValue
  private AsyncTransaction refuseCommit(AsyncTransaction transaction, int appendCount) {
    CheckedTable writer = openTable();
    for (int count = 0; count < appendCount; count++) {
      appendRow(writer, "a");
    }
    assertFailure(transaction.commitWithoutBatchId(), CommitConflictException.class);
    return transaction;
  }
}
