package io.tablelog.core.service;

import io.tablelog.core.message.ChangesRequest;
import io.tablelog.core.message.ChangesResponse;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.CommitResponse;
import io.tablelog.core.message.ConflictResponse;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.message.ReadResponse;
import java.util.concurrent.CompletableFuture;

/** A {@link TableService} that serves each kind of request in its own way. */
public interface TableBackend extends TableService {
  CompletableFuture<CommitResponse> submitCommit(CommitRequest request, RequestContext context);

  CompletableFuture<ConflictResponse> checkConflicts(CommitRequest request, RequestContext context);

  CompletableFuture<ReadResponse> readSnapshot(ReadRequest request, RequestContext context);

  CompletableFuture<ChangesResponse> readChanges(ChangesRequest request, RequestContext context);

  @Override
  default <R> CompletableFuture<R> sendRequest(TableRequest<R> request, RequestContext context) {
    return request.dispatchRequest(this, context);
  }
}
