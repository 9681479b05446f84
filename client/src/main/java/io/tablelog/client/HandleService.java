package io.tablelog.client;

import io.tablelog.core.message.ChangesRequest;
import io.tablelog.core.message.ChangesResponse;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.CommitResponse;
import io.tablelog.core.message.ConflictResponse;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.message.ReadResponse;
import io.tablelog.core.routing.ReadWindow;
import io.tablelog.core.routing.RetryingTableService;
import io.tablelog.core.service.TableService;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The service of one table handle: requests are retried, and reads pass a window. */
record HandleService(RetryingTableService retrying, ReadWindow window) implements TableService {
  @Override
  public CompletableFuture<CommitResponse> submitCommit(CommitRequest request) {
    return retrying.submitCommit(request);
  }

  @Override
  public CompletableFuture<ConflictResponse> checkConflicts(CommitRequest request) {
    return retrying.checkConflicts(request);
  }

  @Override
  public CompletableFuture<ReadResponse> readSnapshot(ReadRequest request) {
    return window.submitRead(createSender(request));
  }

  /** Sends a later page or a repetition of a started read, ahead of the waiting new reads. */
  CompletableFuture<ReadResponse> continueRead(ReadRequest request) {
    return window.submitContinuation(createSender(request));
  }

  @Override
  public CompletableFuture<ChangesResponse> readChanges(ChangesRequest request) {
    return retrying.readChanges(request);
  }

  private Function<Duration, CompletableFuture<ReadResponse>> createSender(ReadRequest request) {
    return remainingTimeout ->
        retrying.readSnapshot(request, remainingTimeout, window::recordAttempt);
  }
}
