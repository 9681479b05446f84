package io.tablelog.verification;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.core.format.LeaseHolder;
import io.tablelog.core.lease.HeldLease;
import io.tablelog.core.lease.LeaseManager;
import io.tablelog.core.lease.LeaseTarget;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.CommitResponse;
import io.tablelog.core.message.Refusal;
import io.tablelog.core.service.RequestContext;
import io.tablelog.core.service.TableRequest;
import io.tablelog.core.service.TableService;
import io.tablelog.testing.KnownBugs;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The copies of one request open one lease, in both format versions. */
class LeaseOpeningTest extends ScenarioTest {
  private CommitRequest lastRequest = CommitRequest.getDefaultInstance();

  /** The clock error of the next lease's holder. */
  private Duration clockOffset = Duration.ZERO;

  @Override
  Cluster.Client startCreator() {
    return cluster.startOldClient("creator", false);
  }

  @Test
  void opensNoLeaseForACopyBeforeOrAfterTheRelease() {
    cluster.checkpointObjectCount = Long.MAX_VALUE;
    for (long formatVersion = 1; formatVersion <= 2; formatVersion++) {
      long requestId = formatVersion;
      long leaseId = openLease(requestId).getAccepted().getLeaseId();
      appendAndClose("a");

      assertThat(openLease(requestId).getAccepted().getLeaseId()).isEqualTo(leaseId);
      loop.awaitResult(openTable().table.releaseLease(leaseId));
      assertThat(openLease(requestId).getRefusal().getReason())
          .isEqualTo(Refusal.Reason.LEASE_CLOSED);
      assertThat(model.protection.countOpenLeases()).isZero();

      loop.awaitResult(openTable().table.upgradeFormat());
    }
  }

  @Test
  void opensNoLeaseForACopyWhoseCommitterStartsAtALaterCheckpoint() {
    for (long formatVersion = 1; formatVersion <= 2; formatVersion++) {
      CommitRequest copy = openAndReleaseLease();
      loop.awaitResult(startClient().getEngine().writeCheckpoint());

      assertRefusal(startClient(), copy);

      loop.awaitResult(openTable().table.upgradeFormat());
    }
  }

  @Test
  void opensNoLeaseForACopyThatIsOlderThanTheSearchedObjects() {
    cluster.checkpointObjectCount = Long.MAX_VALUE;
    CommitRequest copy = openAndReleaseLease();
    Cluster.Client committer = startClient();
    LeaseTarget target = new LeaseTarget(committer.node(), committer.service(), Cluster.TABLE, 0);
    for (long requestId = 1; requestId <= 130; requestId++) {
      CommitResponse opened =
          loop.awaitResult(committer.service().submitCommit(createOpening(requestId)));
      loop.awaitResult(target.closeLease(opened.getAccepted().getLeaseId()));
    }

    assertRefusal(committer, copy);
  }

  @Test
  void opensOneLeaseForADelayedRequestWhoseClientStillWaits() {
    openLeaseAcrossCheckpoint(/* commitsFirstCopy= */ false);

    assertThat(model.protection.countOpenLeases()).isOne();
  }

  @Test
  void findsTheOpenLeaseOfALostResponseInACheckpoint() {
    loop.awaitResult(openTable().table.upgradeFormat());

    openLeaseAcrossCheckpoint(/* commitsFirstCopy= */ true);

    assertThat(model.protection.countOpenLeases()).isOne();
  }

  @Test
  void findsTheOpenLeaseOfALostResponseInACheckpointOfFormatVersion1() {
    openLeaseAcrossCheckpoint(/* commitsFirstCopy= */ true);

    assertThat(model.protection.countOpenLeases()).isOne();
  }

  @Test
  void opensNoLeaseForALateCopyOfARepetition() {
    openAndReleaseLease();
    loop.awaitResult(startClient().getEngine().writeCheckpoint());
    clockOffset = Duration.ofMinutes(-1);
    CommitRequest repetition = openAndReleaseLease();
    assertThat(repetition.hasFirstSentTimestampMs()).isFalse();
    loop.awaitResult(startClient().getEngine().writeCheckpoint());

    assertRefusal(startClient(), repetition);
  }

  @Test
  void opensNoLeaseForALateCopyFromAClientWithAFastClock() throws Exception {
    clockOffset = Duration.ofMinutes(1);
    CommitRequest copy = openAndReleaseLease();
    loop.awaitResult(startClient().getEngine().writeCheckpoint());

    loop.awaitResult(startClient().service().submitCommit(copy));

    KnownBugs.expectFailure(
        "stress-failover-leaks-pinning-lease",
        "expected: 0L? but was: 1",
        () -> assertThat(model.protection.countOpenLeases()).isZero());
  }

  private void assertRefusal(Cluster.Client committer, CommitRequest copy) {
    assertThat(loop.awaitResult(committer.service().submitCommit(copy)).getRefusal().getReason())
        .isEqualTo(Refusal.Reason.OPENING_TOO_OLD);
    assertThat(model.protection.countOpenLeases()).isZero();
  }

  /** Returns the request that opened the lease. */
  private CommitRequest openAndReleaseLease() {
    HeldLease lease = loop.awaitResult(startOpening(CompletableFuture.completedFuture(null)));
    CommitRequest opening = lastRequest;
    loop.awaitResult(lease.endLease());
    return opening;
  }

  private void openLeaseAcrossCheckpoint(boolean commitsFirstCopy) {
    openAndReleaseLease();
    CompletableFuture<Void> delivery = new CompletableFuture<>();
    CompletableFuture<HeldLease> lease = startOpening(delivery);
    if (commitsFirstCopy) {
      loop.awaitResult(startClient().service().submitCommit(lastRequest));
    }
    loop.awaitResult(startClient().getEngine().writeCheckpoint());
    delivery.complete(null);
    loop.awaitResult(lease);
  }

  /** Opens a lease from a new process, whose requests wait for {@code delivery}. */
  private CompletableFuture<HeldLease> startOpening(CompletableFuture<Void> delivery) {
    Cluster.Client client = startClient();
    Cluster.Client holder = startClient();
    holder.node().clockOffset = clockOffset;
    TableService delayed =
        new TableService() {
          @Override
          public <R> CompletableFuture<R> sendRequest(
              TableRequest<R> request, RequestContext context) {
            if (request instanceof TableRequest.Commit commit) {
              lastRequest = commit.message();
            }
            return delivery.thenCompose(unused -> client.service().sendRequest(request, context));
          }
        };
    return new LeaseManager("test", LeaseHolder.getDefaultInstance())
        .openLease(
            new LeaseTarget(holder.node(), delayed, Cluster.TABLE, 0),
            HeldLease.Kind.TRANSACTION,
            Duration.ofMinutes(10));
  }

  /** Sends the request to a new process. */
  private CommitResponse openLease(long requestId) {
    return loop.awaitResult(startClient().service().submitCommit(createOpening(requestId)));
  }

  private static CommitRequest createOpening(long requestId) {
    CommitRequest.Builder opening = CommitRequest.newBuilder().setTable(Cluster.TABLE);
    opening.getLeaseHolderBuilder().setRequestId(requestId);
    opening.getRecordBuilder().getOpenLeaseBuilder().setTimeoutMs(600_000);
    return opening.build();
  }
}
