package io.tablelog.core.engine;

import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.expression.PredicateCodec;
import io.tablelog.core.expression.PredicateWidening;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.CommitResponse;
import io.tablelog.core.message.HoldRequest;
import io.tablelog.core.message.HoldResponse;
import io.tablelog.core.message.LockRequest;
import io.tablelog.core.message.LockResponse;
import io.tablelog.core.message.Refusal;

/**
 * Serves the holds of release 0.2 from the lock queue, so that its statements still finish after
 * their servers are upgraded. Such a client sends no heartbeat, and names a duration instead.
 */
final class HoldRequests {
  private HoldRequests() {}

  static boolean needsLock(CommitRequest request, Refusal refusal) {
    return request.getHold().getDurationMs() > 0
        && refusal.getReason() == Refusal.Reason.CONFLICT
        && request.getRecord().getEntry().getData().getTransactionLeaseId() != 0;
  }

  static CommitRequest createLockRequest(CommitRequest refused) {
    HoldRequest hold = refused.getHold();
    CommitRequest.Builder request = CommitRequest.newBuilder().setTable(refused.getTable());
    if (refused.hasLeaseRestriction()) {
      request.setLeaseRestriction(refused.getLeaseRestriction());
    }
    request
        .getRecordBuilder()
        .getRenewLeaseBuilder()
        .setLeaseId(refused.getRecord().getEntry().getData().getTransactionLeaseId());
    request
        .getLockBuilder()
        .setAction(LockRequest.Action.EXCLUDE)
        .setIsCaughtUp(true)
        .setIsLogged(hold.getIsLogged())
        .setMaxExclusiveMs(hold.getDurationMs())
        .setTimeoutMs(hold.getDurationMs())
        .setReadVersion(refused.getReadVersion())
        .setPredicate(
            hold.hasPredicate()
                ? hold.getPredicate()
                : PredicateWidening.encodeCover(
                    BoundPredicate.coverPredicates(
                        refused.getReadPredicatesList().stream()
                            .map(PredicateCodec::decodePredicate)
                            .toList())));
    return request.build();
  }

  static Refusal addGrant(Refusal refusal, CommitResponse response) {
    LockResponse lock = response.getLock();
    return lock.getState() != LockResponse.State.EXCLUSIVE
        ? refusal
        : refusal.toBuilder()
            .setHold(
                HoldResponse.newBuilder()
                    .setOutcome(HoldResponse.Outcome.GRANTED)
                    .setDurationMs(lock.getRemainingMs()))
            .build();
  }
}
