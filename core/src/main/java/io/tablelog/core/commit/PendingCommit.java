package io.tablelog.core.commit;

import io.tablelog.core.format.BatchKey;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.CommitResponse;
import io.tablelog.core.service.RequestContext;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A request in the commit loop, with the results of the work done for it outside the loop. */
final class PendingCommit {
  /** The progress of a request's one wait in {@link DelayedCommits}. */
  enum Wait {
    NOT_STARTED,
    STARTED,
    ENDED
  }

  final CommitRequest request;
  final RequestContext context;
  final CompletableFuture<CommitResponse> response = new CompletableFuture<>();

  @Nullable LoadedCommit loaded;
  BatchTracker.@Nullable StoredLookup batchLookup;
  HistoryChecker.@Nullable Result historyCheck;

  /** Whether the head has been confirmed since the request arrived. */
  boolean headConfirmed;

  Wait wait = Wait.NOT_STARTED;

  PendingCommit(CommitRequest request, RequestContext context) {

    this.request = request;
    this.context = context;
  }

  boolean hasBatch() {
    return request.getRecord().hasEntry();
  }

  BatchKey getBatch() {
    return request.getRecord().getEntry().getBatch();
  }
}
