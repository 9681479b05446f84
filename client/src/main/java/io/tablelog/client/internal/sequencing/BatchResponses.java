package io.tablelog.client.internal.sequencing;

import io.tablelog.client.CommitOutcomeUnknownException;
import io.tablelog.client.CommitRefusedException;
import io.tablelog.client.LeaseClosedException;
import io.tablelog.client.OperationMismatchException;
import io.tablelog.client.PermissionDeniedException;
import io.tablelog.client.PredecessorException;
import io.tablelog.client.SourceIdMismatchException;
import io.tablelog.client.TableDroppedException;
import io.tablelog.client.TableNotFoundException;
import io.tablelog.client.TableUnavailableException;
import io.tablelog.client.TablelogException;
import io.tablelog.client.VersionUnavailableException;
import io.tablelog.client.internal.support.Failures;
import io.tablelog.core.message.Refusal;
import io.tablelog.core.runtime.Futures;
import io.tablelog.protocol.BatchResponse;
import io.tablelog.storage.ObjectNotFoundException;
import io.tablelog.storage.StorageException;
import java.io.UncheckedIOException;

/** Carries the failure of a batch from a sequencer to its client. */
public final class BatchResponses {
  private BatchResponses() {}

  public static BatchResponse encodeFailure(Throwable wrapped) {
    RuntimeException failure = Failures.translateFailure(wrapped);
    String message = String.valueOf(failure.getMessage());
    BatchResponse.Builder response = BatchResponse.newBuilder();
    Refusal.Builder refusal = Refusal.newBuilder().setMessage(message);
    if (failure instanceof OperationMismatchException mismatch) {
      response.setOperationMismatch(refusal.setVersion(mismatch.getOriginalVersion()));
    } else if (failure instanceof SourceIdMismatchException mismatch) {
      response.setRefusal(
          refusal
              .setReason(Refusal.Reason.SOURCE_MISMATCH)
              .setVersion(mismatch.getOriginalVersion()));
    } else if (failure instanceof PredecessorException predecessor) {
      response.setRefusal(
          refusal.setReason(
              predecessor.isMissing()
                  ? Refusal.Reason.PREDECESSOR_MISSING
                  : Refusal.Reason.PREDECESSOR_MISMATCH));
    } else if (failure instanceof LeaseClosedException) {
      response.setRefusal(refusal.setReason(Refusal.Reason.LEASE_CLOSED));
    } else if (failure instanceof TableDroppedException
        || failure instanceof TableNotFoundException) {
      response.setRefusal(refusal.setReason(Refusal.Reason.TABLE_DROPPED));
    } else if (failure instanceof IllegalArgumentException) {
      response.setInvalid(message);
    } else if (failure instanceof PermissionDeniedException) {
      response.setDenied(message);
    } else if (failure instanceof CommitRefusedException
        || failure instanceof CommitOutcomeUnknownException
        || failure instanceof TableUnavailableException
        || failure instanceof VersionUnavailableException
        || (failure.getCause() instanceof StorageException
            && !(failure.getCause() instanceof ObjectNotFoundException))
        || failure.getCause() instanceof Error) {
      // These concern the sequencer or its transaction, so another attempt may succeed.
      response.setUndecided(message);
    } else if (Futures.unwrapFailure(wrapped) instanceof UncheckedIOException) {
      response.setUndecided("On the sequencer's machine: " + message);
    } else {
      response.setFailure(message);
    }
    return response.build();
  }

  static RuntimeException decodeFailure(BatchResponse response) {
    return switch (response.getOutcomeCase()) {
      case REFUSAL -> Failures.translateRefusal(response.getRefusal());
      case OPERATION_MISMATCH ->
          new OperationMismatchException(
              response.getOperationMismatch().getMessage(),
              response.getOperationMismatch().getVersion());
      case INVALID -> new IllegalArgumentException(response.getInvalid());
      case DENIED -> new PermissionDeniedException(response.getDenied());
      default -> new TablelogException(response.getFailure(), null);
    };
  }
}
