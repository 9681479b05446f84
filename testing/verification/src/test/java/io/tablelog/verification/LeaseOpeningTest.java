package io.tablelog.verification;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.CommitResponse;
import io.tablelog.core.message.Refusal;
import io.tablelog.testing.KnownBugs;
import org.junit.jupiter.api.Test;

/** The copies of one request open one lease, in both format versions. */
class LeaseOpeningTest extends ScenarioTest {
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
  void opensNoLeaseForACopyWhoseCommitterStartsAtALaterCheckpoint() throws Exception {
    long leaseId = openLease(1).getAccepted().getLeaseId();
    loop.awaitResult(openTable().table.releaseLease(leaseId));
    loop.awaitResult(startClient().getEngine().writeCheckpoint());

    CommitResponse response = openLease(1);

    KnownBugs.expectFailure(
        "stress-failover-leaks-pinning-lease", () -> assertThat(response.hasAccepted()).isFalse());
  }

  /** Sends the request to a new process. */
  private CommitResponse openLease(long requestId) {
    CommitRequest.Builder opening = CommitRequest.newBuilder().setTable(Cluster.TABLE);
    opening.getLeaseHolderBuilder().setRequestId(requestId);
    opening.getRecordBuilder().getOpenLeaseBuilder().setTimeoutMs(600_000);
    return loop.awaitResult(startClient().service().submitCommit(opening.build()));
  }
}
