package io.tablelog.core.commit;

import io.tablelog.core.batch.SourceIds;
import io.tablelog.core.format.BatchRecord;
import io.tablelog.core.format.Entry;
import io.tablelog.core.format.InboxReceipt;
import io.tablelog.core.lock.CommitDelays;
import io.tablelog.core.message.Accepted;
import io.tablelog.core.message.CommitResponse;
import io.tablelog.core.message.Refusal;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** What one round does with a request. */
sealed interface Decision {
  /** The request has no answer in this round. */
  enum Postponed implements Decision {
    /** It needs work outside the loop. */
    NEEDS_PREPARATION,
    /** It does not fit in this round's object, or can be checked only once that exists. */
    NEEDS_NEXT_ROUND,
    /** It comes from the inbox, and that copy can no longer land. */
    LEFT_TO_WRITER
  }

  /** A lock or a reservation covers the request. */
  record Delayed(CommitDelays.Delay cause) implements Decision {}

  /** The request follows attempts with these request ids, which have not been accepted. */
  record AwaitsAttempts(List<Long> requestIds) implements Decision {}

  /** An answer, which holds once the state that it rests on is durable and was the head. */
  sealed interface Answer extends Decision {
    /**
     * Completes {@code future}.
     *
     * @param version the table version after the round
     */
    void deliverAnswer(CompletableFuture<CommitResponse> future, long version);
  }

  record Response(CommitResponse response) implements Answer {
    @Override
    public void deliverAnswer(CompletableFuture<CommitResponse> future, long version) {
      future.complete(response);
    }
  }

  record AcceptedControlRecord(long leaseId) implements Answer {
    @Override
    public void deliverAnswer(CompletableFuture<CommitResponse> future, long version) {
      future.complete(wrapAccepted(Accepted.newBuilder().setVersion(version).setLeaseId(leaseId)));
    }
  }

  record Invalid(RuntimeException failure) implements Answer {
    @Override
    public void deliverAnswer(CompletableFuture<CommitResponse> future, long version) {
      future.completeExceptionally(failure);
    }
  }

  static Response acceptCommit(long version) {
    return new Response(wrapAccepted(Accepted.newBuilder().setVersion(version)));
  }

  static Response answerReceipt(InboxReceipt receipt, boolean isDuplicate) {
    return new Response(
        wrapAccepted(
            Accepted.newBuilder()
                .setVersion(receipt.getVersion())
                .setDuplicate(isDuplicate)
                .setLeaseId(receipt.getLeaseId())));
  }

  static Response refuseCommit(Refusal refusal) {
    return new Response(CommitResponse.newBuilder().setRefusal(refusal).build());
  }

  /** Answers {@code entry}, whose batch is already committed as {@code original}. */
  static Response answerRepeatedBatch(Entry entry, BatchRecord original) {
    // A creation's batch is that of its create entry, and its answer names the next entry.
    boolean isCreation = entry.hasData() && original.getKey().getIncarnation() == 0;
    Accepted.Builder duplicate =
        Accepted.newBuilder()
            .setVersion(original.getVersion() + (isCreation ? 1 : 0))
            .setDuplicate(true);
    return SourceIds.findMismatch(original, entry.getSourceId())
        .map(Decision::refuseCommit)
        .orElseGet(() -> new Response(wrapAccepted(duplicate)));
  }

  private static CommitResponse wrapAccepted(Accepted.Builder accepted) {
    return CommitResponse.newBuilder().setAccepted(accepted).build();
  }
}
