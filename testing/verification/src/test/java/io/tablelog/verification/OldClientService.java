package io.tablelog.verification;

import io.tablelog.core.format.DataChange;
import io.tablelog.core.format.Entry;
import io.tablelog.core.message.Capabilities;
import io.tablelog.core.message.ChangesRequest;
import io.tablelog.core.message.ChangesResponse;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.CommitResponse;
import io.tablelog.core.message.ConflictResponse;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.message.ReadResponse;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.service.RequestContext;
import io.tablelog.core.service.ServiceException;
import io.tablelog.core.service.TableBackend;
import io.tablelog.core.service.TableService;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;

/**
 * Sends requests as a client of format version 1 does. Checks that an upgraded table serves exactly
 * its descriptions, blind appends and lease records.
 */
record OldClientService(Cluster cluster, TableService service) implements TableBackend {
  private static final Capabilities NONE = Capabilities.getDefaultInstance();

  static boolean isRejection(Throwable failure) {
    return failure instanceof ServiceException
        && String.valueOf(failure.getMessage()).endsWith("upgrade Tablelog on the client");
  }

  @Override
  public CompletableFuture<CommitResponse> submitCommit(
      CommitRequest request, RequestContext context) {
    Entry entry = request.getRecord().getEntry();
    boolean isBlindAppend =
        entry.hasData()
            && !request.hasCreation()
            && !request.hasAlteration()
            && entry.getData().getKind() == DataChange.Kind.WRITE
            && entry.getData().getRemoved().getFileCount() + request.getReadPredicatesCount() == 0;
    return checkAnswer(
        service.submitCommit(request.toBuilder().setCapabilities(NONE).build()),
        isBlindAppend
            || !(request.getRecord().hasEntry()
                || request.getRecord().hasUpgradeFormat()
                || request.getRecord().hasPublishExport()),
        response ->
            request.getRecord().hasEntry() && !response.getAccepted().getDuplicate()
                ? response.getAccepted().getVersion()
                : 0);
  }

  @Override
  public CompletableFuture<ConflictResponse> checkConflicts(
      CommitRequest request, RequestContext context) {
    return service.checkConflicts(request.toBuilder().setCapabilities(NONE).build());
  }

  @Override
  public CompletableFuture<ReadResponse> readSnapshot(ReadRequest request, RequestContext context) {
    return checkAnswer(
        service.readSnapshot(request.toBuilder().setCapabilities(NONE).build()),
        !request.hasPredicate(),
        ReadResponse::getVersion);
  }

  @Override
  public CompletableFuture<ChangesResponse> readChanges(
      ChangesRequest request, RequestContext context) {
    return checkAnswer(
        service.readChanges(request.toBuilder().setCapabilities(NONE).build()),
        false,
        ChangesResponse::getThroughVersion);
  }

  private <T> CompletableFuture<T> checkAnswer(
      CompletableFuture<T> answer, boolean isAlwaysAllowed, ToLongFunction<T> getVersion) {
    FormatModel format = cluster.model.format;
    return answer.whenComplete(
        (response, failure) -> {
          if (failure == null) {
            long version = getVersion.applyAsLong(response);
            cluster.loop.checkInvariant(
                isAlwaysAllowed || !format.isAfterUpgrade(version),
                "an old client read or changed the files of an upgraded table",
                version);
          } else if (isRejection(Futures.unwrapFailure(failure))) {
            cluster.loop.checkInvariant(
                !isAlwaysAllowed && format.isUpgraded(), "an old client was rejected needlessly");
          }
        });
  }
}
