package io.tablelog.verification;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.client.BatchId;
import io.tablelog.client.CommitOutcomeUnknownException;
import io.tablelog.client.Committed;
import io.tablelog.core.file.DataFile;
import io.tablelog.verification.CheckedTable.PreparedAppend;
import io.tablelog.verification.SimulatedStorage.Request;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Lost replies, late writes and reruns: each batch has exactly one commit. */
class UnknownOutcomeTest extends ScenarioTest {
  private static final BatchId BATCH = BatchId.of("w", 5);

  @ParameterizedTest
  @EnumSource(names = {"LOST_RESPONSE", "DUPLICATED"})
  void acknowledgesAnEntryWhoseReplyIsLost(Delivery delivery) {
    CheckedTable writer = openTable();
    PreparedAppend append = loop.awaitResult(writer.prepareAppend(createRows("a")));
    interceptOnce(Request::createsLogObject, delivery, () -> {});

    assertThat(loop.awaitResult(append.commitBatch(BATCH))).isEqualTo(new Committed(2, false));
    appendRow(openTable(), "b");
    assertThat(loop.awaitResult(writer.appendRows(BATCH, createRows("a"))))
        .isEqualTo(new Committed(2, true));
    assertThat(hasObject(append.files().get(0))).isTrue();
  }

  @Test
  void reportsAnUnknownOutcomeWhileTheStoreIsUnreachable() {
    CheckedTable writer = openTable();
    PreparedAppend append = loop.awaitResult(writer.prepareAppend(createRows("a")));
    Node node = writer.client.node();
    interceptOnce(
        Request::createsLogObject, Delivery.LOST_RESPONSE, () -> node.cutOffFromStorage = true);

    assertFailure(append.append().commitBatchAsync(BATCH), CommitOutcomeUnknownException.class);
    assertThat(appendRow(openTable(), "b").version()).isEqualTo(3);
    node.cutOffFromStorage = false;
    assertThat(loop.awaitResult(append.commitBatch(BATCH)).version()).isEqualTo(2);
    assertThat(hasObject(append.files().get(0))).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void commitsOnceWhenAWriteLandsAfterItWasFoundAbsent(boolean landsBeforeRetry) {
    CheckedTable writer = openTable();
    PreparedAppend append = loop.awaitResult(writer.prepareAppend(createRows("a")));
    storage.deliveryPolicy =
        request -> request.createsLogObject() ? Delivery.HELD : Delivery.NORMAL;

    // The retries within this call read the log key and find it absent.
    assertFailure(append.append().commitBatchAsync(BATCH), CommitOutcomeUnknownException.class);
    // The engine's last attempt outlasts the call, and must not land once delivery is normal.
    loop.advanceTime(Duration.ofMinutes(1));
    assertThat(loop.awaitResult(writer.table.findBatch(BATCH))).isEmpty();
    storage.deliveryPolicy = request -> Delivery.NORMAL;
    if (landsBeforeRetry) {
      heldRequests.forEach(Runnable::run);
    }
    assertThat(loop.awaitResult(append.commitBatch(BATCH)))
        .isEqualTo(new Committed(2, landsBeforeRetry));
    heldRequests.forEach(Runnable::run);
    assertThat(model.getHead().number()).isEqualTo(2);
  }

  /** The failed call's last attempt still retries its create, and races with the next call. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void commitsOnceWhenARetryOverlapsTheLastAttemptOfAFailedCall(boolean landsBeforeRetry) {
    CheckedTable writer = openTable();
    PreparedAppend append = loop.awaitResult(writer.prepareAppend(createRows("a")));
    storage.deliveryPolicy =
        request -> request.createsLogObject() ? Delivery.HELD : Delivery.NORMAL;
    assertFailure(append.append().commitBatchAsync(BATCH), CommitOutcomeUnknownException.class);
    assertThat(loop.awaitResult(writer.table.findBatch(BATCH))).isEmpty();
    storage.deliveryPolicy = request -> Delivery.NORMAL;
    if (landsBeforeRetry) {
      heldRequests.forEach(Runnable::run);
    }

    Committed committed = loop.awaitResult(append.commitBatch(BATCH));

    assertThat(committed).isIn(new Committed(2, true), new Committed(2, landsBeforeRetry));
    heldRequests.forEach(Runnable::run);
    loop.advanceTime(Duration.ofMinutes(1));
    assertThat(model.getHead().number()).isEqualTo(2);
  }

  @ParameterizedTest
  @EnumSource(names = {"NORMAL", "HELD", "LOST_REQUEST"})
  void givesBothProcessesOfARestartedJobOneVersion(Delivery firstDelivery) {
    CheckedTable original = openTable();
    PreparedAppend first = loop.awaitResult(original.prepareAppend(createRows("a")));
    CompletableFuture<Committed> firstResult = first.commitBatch(BATCH);
    pauseAtRequest(original.client.node(), Request::createsLogObject, firstDelivery);

    PreparedAppend second = loop.awaitResult(openTable().prepareAppend(createRows("a")));
    long version = loop.awaitResult(second.commitBatch(BATCH)).version();
    loop.advanceTime(Duration.ofMinutes(20));
    runCleanup(NO_RETENTION);
    heldRequests.forEach(Runnable::run);
    original.client.node().resumeNode();

    // The request timeout passed during the pause, so the first call may end as unknown.
    Failures.ignoreExpected(loop, firstResult);
    assertThat(loop.awaitResult(first.commitBatch(BATCH)).version()).isEqualTo(version);
    DataFile winner = (firstDelivery == Delivery.NORMAL ? first : second).files().get(0);
    assertThat(model.getHead().getPaths()).containsExactly(winner.getPath());
  }

  @Test
  void returnsTheOriginalVersionAfterItsHistoryHasExpired() {
    CheckedTable writer = openTable();
    PreparedAppend append = loop.awaitResult(writer.prepareAppend(createRows("a")));
    long version = loop.awaitResult(append.commitBatch(BATCH)).version();
    loop.awaitResult(writer.client.catalog().close());
    CheckedTable other = openTable();
    for (int index = 0; index < 100; index++) {
      appendRow(other, "a");
    }
    loop.awaitResult(
        prepareRewrite(other, RewriteJob.Plan.createCompaction(RowFilter.ALL))
            .commitBatch(createBatchId(), 0));
    loop.awaitResult(other.client.getEngine().writeCheckpoint());
    assertThat(runCleanup(NO_RETENTION).oldestRetainedVersion()).isGreaterThan(version);
    assertThat(hasObject(append.files().get(0))).isFalse();

    assertThat(loop.awaitResult(openTable().appendRows(BATCH, createRows("a"))))
        .isEqualTo(new Committed(version, true));
  }
}
