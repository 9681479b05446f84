package io.tablelog.core.service;

import io.tablelog.core.message.ChangesRequest;
import io.tablelog.core.message.ChangesResponse;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.CommitResponse;
import io.tablelog.core.message.ConflictResponse;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.message.ReadResponse;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * The operations on tables. Implementations are thread-safe and never block. Futures fail with
 * {@link ServiceException}. Every request may be sent again, to any implementation.
 */
public interface TableService {
  /** The longest time for which one reservation may delay other writers. */
  Duration MAX_RESERVATION = Duration.ofMinutes(2);

  /** Serves any request. The other methods call this one without a deadline of their own. */
  <R> CompletableFuture<R> sendRequest(TableRequest<R> request, RequestContext context);

  /** Appends the request's record to the log, unless it is a duplicate or must be refused. */
  default CompletableFuture<CommitResponse> submitCommit(CommitRequest request) {
    return sendRequest(new TableRequest.Commit(request), RequestContext.NONE);
  }

  /** Reports whether the request's read set or removals already conflict. Writes nothing. */
  default CompletableFuture<ConflictResponse> checkConflicts(CommitRequest request) {
    return sendRequest(new TableRequest.ConflictCheck(request), RequestContext.NONE);
  }

  /** Describes one version and, optionally, a page of its files. */
  default CompletableFuture<ReadResponse> readSnapshot(ReadRequest request) {
    return sendRequest(new TableRequest.SnapshotRead(request, false), RequestContext.NONE);
  }

  /** Returns a page of entries. */
  default CompletableFuture<ChangesResponse> readChanges(ChangesRequest request) {
    return sendRequest(new TableRequest.ChangesRead(request), RequestContext.NONE);
  }
}
