package io.tablelog.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.client.TableSession.KnownDefinition;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.format.TableDefinitionProto;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.CommitResponse;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.message.ReadResponse;
import io.tablelog.core.message.Refusal;
import io.tablelog.core.schema.Schema;
import io.tablelog.core.schema.TableDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Enforces a {@link DefinitionCheck}. Each request requires the version of a definition that {@code
 * check} has accepted, and is sent again if a newer definition is acceptable too. A server that
 * ignores that requirement gets the request only after the head has been checked.
 */
record DefinitionCondition(
    TableSession session,
    DefinitionCheck check,
    Function<CommitRequest, CompletableFuture<CommitResponse>> sender) {

  /** Yields a refusal with the reason CONFLICT if the check rejects the head's definition. */
  CompletableFuture<CommitResponse> sendRequest(CommitRequest request) {
    if (check.equals(DefinitionCheck.NONE) || getCheckedIncarnation(request) == 0) {
      return sender.apply(request);
    }
    // The session of a replacement has the new definition instead of the table's.
    return request.hasCreation() || !session.enforcesDefinitionVersion()
        ? sendAtHead(request)
        : sendAt(request, session.getKnownDefinition());
  }

  private CompletableFuture<CommitResponse> sendAt(CommitRequest request, KnownDefinition known) {
    return check.findConflict(known.definition()).isEmpty()
        ? sendConditionally(
            request, request.toBuilder().setRequiresEnforcement(true), known.version())
        : sendAtHead(request);
  }

  private CompletableFuture<CommitResponse> sendConditionally(
      CommitRequest request, CommitRequest.Builder copy, long definitionVersion) {
    return sender
        .apply(copy.setRequiredDefinitionVersion(definitionVersion).build())
        .thenCompose(
            response -> {
              if (response.getLacksEnforcement()) {
                return resendAtHead(request);
              }
              Refusal refusal = response.getRefusal();
              return refusal.getReason() == Refusal.Reason.DEFINITION_CHANGED
                  ? sendAt(
                      request,
                      recordDefinition(request, refusal.getVersion(), refusal.getDefinition()))
                  : completedFuture(response);
            });
  }

  /**
   * A rejection is not conclusive here, because another server may have committed an earlier copy.
   */
  private CompletableFuture<CommitResponse> resendAtHead(CommitRequest request) {
    return sendAtHead(request)
        .exceptionally(
            failure -> {
              throw Failures.translateConfirmationFailure(failure);
            });
  }

  /**
   * Adds a read predicate that names every field and matches no file. A server of any release then
   * refuses the request if a field is dropped after {@code head}, and the check is repeated.
   */
  private CompletableFuture<CommitResponse> sendWithFieldPredicate(
      CommitRequest request, ReadResponse head, Schema schema) {
    List<BoundPredicate> terms = new ArrayList<>(List.of(BoundPredicate.ALWAYS_FALSE));
    schema
        .getFieldsById()
        .keySet()
        .forEach(fieldId -> terms.add(new BoundPredicate.IsNull(fieldId, /* negated= */ false)));
    boolean isBlind =
        request.getReadPredicatesCount() == 0
            && request.getRecord().getEntry().getData().getRemoved().getFileCount() == 0;
    if (!isBlind && head.getDefinitionVersion() > request.getReadVersion()) {
      // The server would take a field that was added since the read version for a dropped one.
      return sendConditionally(request, request.toBuilder(), head.getDefinitionVersion());
    }

    CommitRequest.Builder copy =
        request.toBuilder()
            .addReadPredicates(new BoundPredicate.And(terms).toProto())
            .setReadVersion(isBlind ? head.getVersion() : request.getReadVersion());
    return sendConditionally(request, copy, head.getDefinitionVersion())
        .thenCompose(
            response -> {
              Refusal refusal = response.getRefusal();
              boolean isOutdated =
                  refusal.getReason() == Refusal.Reason.CONFLICT
                      ? refusal.getVersion() > head.getVersion() && refusal.getFiles().isEmpty()
                      : isBlind && refusal.getReason() == Refusal.Reason.VERSION_EXPIRED;
              return isOutdated ? sendAtHead(request) : completedFuture(response);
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
    session.recordResponder(head);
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
      if (session.enforcesDefinitionVersion()) {
        return sendConditionally(
            request, request.toBuilder().setRequiresEnforcement(true), version);
      }
      return sendWithFieldPredicate(request, head, definition.getSchema());
    }
    Refusal.Builder refusal =
        Refusal.newBuilder()
            .setReason(Refusal.Reason.CONFLICT)
            .setVersion(version)
            .setMessage(
                "Version %d altered table %s. %s"
                    .formatted(version, request.getTable(), conflict.get()));
    return completedFuture(CommitResponse.newBuilder().setRefusal(refusal).build());
  }

  private KnownDefinition recordDefinition(
      CommitRequest request, long version, TableDefinitionProto proto) {
    TableDefinition definition = TableDefinition.fromProto(proto);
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
