package io.tablelog.core.service;

import com.google.protobuf.Message;
import io.tablelog.core.message.ChangesRequest;
import io.tablelog.core.message.ChangesResponse;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.CommitResponse;
import io.tablelog.core.message.ConflictResponse;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.message.ReadResponse;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;

/** Any request to a {@link TableService}, whose response has the type {@code R}. */
public sealed interface TableRequest<R> {
  Message message();

  String getTable();

  /** Returns the label of this kind of request in metrics and logs. */
  String getMethodName();

  Right getRequiredRight();

  default RequestClass getRequestClass() {
    return RequestClass.READ;
  }

  /** Applies {@code edit} to the message of a commit. Any other request is returned unchanged. */
  default TableRequest<R> editCommit(UnaryOperator<CommitRequest> edit) {
    return this;
  }

  /** Calls the method of {@code backend} that serves this request. */
  CompletableFuture<R> dispatchRequest(TableBackend backend, RequestContext context);

  /** See {@link TableService#submitCommit}. */
  record Commit(CommitRequest message) implements TableRequest<CommitResponse> {
    @Override
    public String getTable() {
      return message.getTable();
    }

    @Override
    public String getMethodName() {
      return "commit";
    }

    @Override
    public Right getRequiredRight() {
      return Right.getRequiredRight(message);
    }

    @Override
    public RequestClass getRequestClass() {
      return RequestClass.classifyCommit(message);
    }

    @Override
    public Commit editCommit(UnaryOperator<CommitRequest> edit) {
      return new Commit(edit.apply(message));
    }

    @Override
    public CompletableFuture<CommitResponse> dispatchRequest(
        TableBackend backend, RequestContext context) {
      return backend.submitCommit(message, context);
    }
  }

  /** See {@link TableService#checkConflicts}. */
  record ConflictCheck(CommitRequest message) implements TableRequest<ConflictResponse> {
    @Override
    public String getTable() {
      return message.getTable();
    }

    @Override
    public String getMethodName() {
      return "check_conflicts";
    }

    @Override
    public Right getRequiredRight() {
      return Right.WRITE;
    }

    @Override
    public CompletableFuture<ConflictResponse> dispatchRequest(
        TableBackend backend, RequestContext context) {
      return backend.checkConflicts(message, context);
    }
  }

  /**
   * See {@link TableService#readSnapshot}.
   *
   * @param isContinuation whether this is a later page or a repetition of a started read, which
   *     passes the new reads that wait in the client
   */
  record SnapshotRead(ReadRequest message, boolean isContinuation)
      implements TableRequest<ReadResponse> {
    @Override
    public String getTable() {
      return message.getTable();
    }

    @Override
    public String getMethodName() {
      return "read";
    }

    @Override
    public Right getRequiredRight() {
      return Right.READ;
    }

    @Override
    public CompletableFuture<ReadResponse> dispatchRequest(
        TableBackend backend, RequestContext context) {
      return backend.readSnapshot(message, context);
    }
  }

  /** See {@link TableService#readChanges}. */
  record ChangesRead(ChangesRequest message) implements TableRequest<ChangesResponse> {
    @Override
    public String getTable() {
      return message.getTable();
    }

    @Override
    public String getMethodName() {
      return "read_changes";
    }

    @Override
    public Right getRequiredRight() {
      return Right.READ;
    }

    @Override
    public CompletableFuture<ChangesResponse> dispatchRequest(
        TableBackend backend, RequestContext context) {
      return backend.readChanges(message, context);
    }
  }
}
