package io.tablelog.server.iceberg;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.core.engine.TableAccess.Authorization;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.service.Caller;
import io.tablelog.core.service.Right;
import io.tablelog.core.service.ServiceException;
import io.tablelog.iceberg.TableReference;
import io.tablelog.iceberg.plan.RequestBodies;
import io.tablelog.iceberg.write.AppendRequest;
import io.tablelog.iceberg.write.CommitRequirements;
import io.tablelog.iceberg.write.FalseRequirementException;
import io.tablelog.iceberg.write.IcebergAppender;
import io.tablelog.server.http.HttpEndpoint;
import io.tablelog.server.http.HttpRequest;
import io.tablelog.server.http.HttpResponse;
import io.tablelog.server.request.RequestGate;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The endpoints in which the write-only catalog differs from the others. */
record IcebergAppends(IcebergAppender appender, RequestGate gate, String warehouseLocation) {
  private static final Logger LOG = LoggerFactory.getLogger(IcebergAppends.class);

  CompletableFuture<HttpResponse> loadTable(HttpRequest request) {
    TableReference reference = IcebergEndpoint.getReference(request);
    checkArgument(
        reference.selector().isEmpty(), "This catalog is write-only, and has no versions");
    return gate.authorizeAtHead(request.caller(), reference.table(), Right.WRITE)
        .thenCompose(unused -> appender.loadTable(reference.table(), request.caller().principal()))
        .thenApply(IcebergEndpoint::wrapJson);
  }

  /** Answers a commit that changes nothing, unless one of its requirements is false. */
  CompletableFuture<HttpResponse> commitWithoutSnapshot(HttpRequest request) {
    CommitRequirements requirements =
        CommitRequirements.parseRequest(RequestBodies.parseObject(request.body()));
    return loadTable(request)
        .thenApply(
            view -> {
              requirements.checkView(view::body);
              return view;
            })
        .exceptionallyCompose(IcebergAppends::reportFalseRequirement);
  }

  /**
   * Finds the table by the location of the snapshot, because its name may have changed since an
   * earlier copy of the request landed.
   *
   * @param loadByName answers a request that adds no snapshot
   */
  CompletableFuture<HttpResponse> commitAppend(HttpRequest request, HttpEndpoint loadByName) {
    AppendRequest append = AppendRequest.parseRequest(RequestBodies.parseObject(request.body()));
    if (append.snapshots().isEmpty()) {
      return loadByName.handleRequest(request);
    }
    String directory = append.getTableDirectory(warehouseLocation);
    return gate.authorizeAtHead(request.caller(), directory, Right.WRITE)
        .thenCompose(
            authorization ->
                commitUnderCurrentName(request.caller(), directory, authorization, append)
                    .thenApply(IcebergEndpoint::wrapJson)
                    .exceptionallyCompose(IcebergAppends::reportUnknownOutcome)
                    .exceptionallyCompose(IcebergAppends::reportFalseRequirement));
  }

  /** The log denies an attempt that a rename overtakes. A repeated request lands at most once. */
  private CompletableFuture<byte[]> commitUnderCurrentName(
      Caller caller, String directory, Authorization authorization, AppendRequest append) {
    CompletableFuture<byte[]> attempt = appender.commitAppend(directory, authorization, append);
    return attempt.exceptionallyCompose(
        failure ->
            Futures.unwrapFailure(failure) instanceof IllegalArgumentException
                ? attempt
                : gate.isOutdated(authorization, directory)
                    .thenCompose(
                        isRenamed ->
                            isRenamed
                                ? gate.authorizeCaller(caller, directory, Right.WRITE)
                                    .thenCompose(
                                        next ->
                                            commitUnderCurrentName(caller, directory, next, append))
                                : attempt));
  }

  static CompletableFuture<HttpResponse> refuseRead(HttpRequest request) {
    return CompletableFuture.failedFuture(
        new IllegalArgumentException(
            "This catalog is write-only; read through " + IcebergEndpoint.PATH));
  }

  private static CompletableFuture<HttpResponse> reportFalseRequirement(Throwable wrapped) {
    return Futures.unwrapFailure(wrapped) instanceof FalseRequirementException refusal
        ? CompletableFuture.completedFuture(
            HttpResponse.ofError(
                409, "CommitFailedException", String.valueOf(refusal.getMessage())))
        : CompletableFuture.failedFuture(wrapped);
  }

  private static CompletableFuture<HttpResponse> reportUnknownOutcome(Throwable wrapped) {
    Throwable failure = Futures.unwrapFailure(wrapped);
    if (failure instanceof IllegalArgumentException) {
      return CompletableFuture.failedFuture(failure);
    }
    LOG.warn("The outcome of an Iceberg client's append is unknown", failure);
    return CompletableFuture.completedFuture(
        HttpResponse.ofError(
            500,
            "CommitStateUnknownException",
            failure instanceof IllegalStateException || failure instanceof ServiceException
                ? String.valueOf(failure.getMessage())
                : "The request failed; see the server's log"));
  }
}
