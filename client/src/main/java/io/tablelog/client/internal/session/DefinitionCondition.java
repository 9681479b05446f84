package io.tablelog.client.internal.session;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.client.DefinitionCheck;
import io.tablelog.client.internal.session.TableSession.KnownDefinition;
import io.tablelog.core.format.TableDefinitionProto;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.CommitResponse;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.message.ReadResponse;
import io.tablelog.core.message.Refusal;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.TableDefinitionCodec;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Enforces a {@link DefinitionCheck}. Each request requires the version of a definition that {@code
 * check} has accepted, and is sent again if a newer definition is acceptable too.
 */
public record DefinitionCondition(
    TableSession session,
    DefinitionCheck check,
    Function<CommitRequest, CompletableFuture<CommitResponse>> sender) {

  /** Yields a refusal with the reason CONFLICT if the check rejects the head's definition. */
  public CompletableFuture<CommitResponse> sendRequest(CommitRequest request) {
    if (check.equals(DefinitionCheck.NONE) || getCheckedIncarnation(request) == 0) {
      return sender.apply(request);
    }
    // The session of a replacement has the new definition instead of the table's.
    return request.hasCreation()
        ? sendAtHead(request)
        : sendAt(request, session.getKnownDefinition());
  }

  private CompletableFuture<CommitResponse> sendAt(CommitRequest request, KnownDefinition known) {
    return check.findConflict(known.definition()).isEmpty()
        ? sendConditionally(request, known.version())
        : sendAtHead(request);
  }

  private CompletableFuture<CommitResponse> sendConditionally(
      CommitRequest request, long definitionVersion) {
    return sender
        .apply(request.toBuilder().setRequiredDefinitionVersion(definitionVersion).build())
        .thenCompose(
            response -> {
              Refusal refusal = response.getRefusal();
              return refusal.getReason() == Refusal.Reason.DEFINITION_CHANGED
                  ? sendAt(
                      request,
                      recordDefinition(request, refusal.getVersion(), refusal.getDefinition()))
                  : completedFuture(response);
            });
  }

  private CompletableFuture<CommitResponse> sendAtHead(CommitRequest request) {
    ReadRequest read =
        ReadRequest.newBuilder()
            .setTable(request.getTable())
            .setBatch(request.getRecord().getEntry().getBatch())
            .build();
    return session.getService().readSnapshot(read).thenCompose(head -> checkHead(request, head));
  }

  private CompletableFuture<CommitResponse> checkHead(CommitRequest request, ReadResponse head) {
    long version = head.getDefinitionVersion();
    if (head.hasBatch()
        || !head.getExists()
        || head.getIncarnation() != getCheckedIncarnation(request)) {
      // The request cannot land, and the committer's answer says why.
      return sender.apply(request);
    }
    TableDefinition definition =
        recordDefinition(request, version, head.getDefinition()).definition();
    Optional<String> conflict = check.findConflict(definition);
    if (conflict.isEmpty()) {
      return sendConditionally(request, version);
    }
    Refusal.Builder refusal =
        Refusal.newBuilder()
            .setReason(Refusal.Reason.CONFLICT)
            .setVersion(version)
            .setMessage(
                "Version %d altered table %s. %s"
                    .formatted(version, request.getTable(), conflict.get()));
    return isBatchOfReplacedTable(request)
        .thenCompose(
            isCommitted ->
                isCommitted
                    ? sender.apply(request)
                    : completedFuture(CommitResponse.newBuilder().setRefusal(refusal).build()));
  }

  /** The committer looks up the batch of a replacement also among those of the replaced table. */
  private CompletableFuture<Boolean> isBatchOfReplacedTable(CommitRequest request) {
    if (!request.hasCreation()) {
      return completedFuture(false);
    }
    ReadRequest read =
        ReadRequest.newBuilder()
            .setTable(request.getTable())
            .setBatch(
                request.getRecord().getEntry().getBatch().toBuilder()
                    .setIncarnation(getCheckedIncarnation(request)))
            .build();
    return session.getService().readSnapshot(read).thenApply(ReadResponse::hasBatch);
  }

  private KnownDefinition recordDefinition(
      CommitRequest request, long version, TableDefinitionProto proto) {
    TableDefinition definition = TableDefinitionCodec.decodeDefinition(proto);
    if (!request.hasCreation()) {
      session.recordVersion(version);
      session.recordDefinition(version, definition);
    }
    return new KnownDefinition(version, definition);
  }

  private long getCheckedIncarnation(CommitRequest request) {
    return request.hasCreation()
        ? request.getCreation().getReplacedIncarnation()
        : session.getIncarnation();
  }
}
