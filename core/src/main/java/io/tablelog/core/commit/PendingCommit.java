package io.tablelog.core.commit;

import io.tablelog.core.format.BatchKey;
import io.tablelog.core.format.TableHeader;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.CommitResponse;
import io.tablelog.core.service.RequestContext;
import io.tablelog.core.state.BatchScopes;
import java.util.List;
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
  List<BatchTracker.StoredLookup> batchLookups = List.of();
  HistoryChecker.@Nullable Result historyCheck;

  /** Whether the head has been confirmed since the request arrived. */
  boolean headConfirmed;

  Wait wait = Wait.NOT_STARTED;

  PendingCommit(CommitRequest request, RequestContext context) {

    this.request = request;
    this.context = context;
  }

  /**
   * Returns the keys that the request would add to the batch map of a table with {@code header}.
   */
  List<BatchKey> listBatchKeys(TableHeader header) {
    if (!request.getRecord().hasEntry()) {
      return List.of();
    }
    BatchKey key = request.getRecord().getEntry().getBatch();
    long replacedIncarnation = request.getCreation().getReplacedIncarnation();
    return replacedIncarnation == 0
        ? List.of(BatchScopes.resolveKey(key, header))
        : List.of(
            key,
            BatchScopes.resolveKey(
                key.toBuilder().setIncarnation(replacedIncarnation).build(), header));
  }
}
