package io.tablelog.client.internal.support;

import io.tablelog.client.BatchReusedException;
import io.tablelog.client.CommitConflictException;
import io.tablelog.client.CommitOutcomeUnknownException;
import io.tablelog.client.CommitRefusedException;
import io.tablelog.client.FilesAlreadyAddedException;
import io.tablelog.client.GroupRefusedException;
import io.tablelog.client.LeaseClosedException;
import io.tablelog.client.PermissionDeniedException;
import io.tablelog.client.PredecessorException;
import io.tablelog.client.SourceIdMismatchException;
import io.tablelog.client.TableDroppedException;
import io.tablelog.client.TableExistsException;
import io.tablelog.client.TableNotFoundException;
import io.tablelog.client.TableUnavailableException;
import io.tablelog.client.TablelogException;
import io.tablelog.client.VersionExpiredException;
import io.tablelog.client.VersionUnavailableException;
import io.tablelog.core.lease.RefusalException;
import io.tablelog.core.message.Refusal;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.service.ServiceException;
import io.tablelog.storage.StorageException;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Maps the core's failures to the public exceptions. */
public final class Failures {
  private Failures() {}

  /** Runs an operation that commits no entry, and translates its failure. */
  public static <T> CompletableFuture<T> callTranslated(Supplier<CompletableFuture<T>> operation) {
    return Futures.callOperation(operation)
        .exceptionally(
            failure -> {
              throw translateFailure(failure);
            });
  }

  public static RuntimeException translateFailure(Throwable wrapped) {
    Throwable failure = Futures.unwrapFailure(wrapped);
    if (failure instanceof RefusalException refused) {
      return translateRefusal(refused.getRefusal());
    }
    if (failure instanceof StorageException storage && storage.isRetryable()) {
      return new TableUnavailableException(getMessage(failure), failure);
    }
    if (failure instanceof ServiceException service) {
      String message = getMessage(failure);
      return switch (service.getCode()) {
        case INVALID_REQUEST -> new IllegalArgumentException(message, failure);
        case PERMISSION_DENIED -> new PermissionDeniedException(message);
        case VERSION_UNAVAILABLE -> new VersionUnavailableException(message);
        case OVERLOADED, STORAGE_UNAVAILABLE, SERVER_UNAVAILABLE ->
            new TableUnavailableException(message, failure);
        case CANCELLED, INTERNAL -> new TablelogException(message, failure);
      };
    }
    return failure instanceof TablelogException
            || failure instanceof IllegalArgumentException
            || failure instanceof IllegalStateException
        ? (RuntimeException) failure
        : new TablelogException(getMessage(failure), failure);
  }

  /** Translates the failure of a request to commit an entry. Anything inconclusive is unknown. */
  public static RuntimeException translateCommitFailure(Throwable failure) {
    RuntimeException translated = translateFailure(failure);
    boolean isConclusive =
        translated instanceof CommitRefusedException
            || translated instanceof PermissionDeniedException
            || (Futures.unwrapFailure(failure) instanceof ServiceException service
                && service.getCode() == ServiceException.Code.INVALID_REQUEST);
    return isConclusive ? translated : createUnknownOutcome(translated);
  }

  /** Translates the failure of a read about a duplicate, which may be the caller's own commit. */
  public static RuntimeException translateConfirmationFailure(Throwable failure) {
    RuntimeException translated = translateFailure(failure);
    return translated instanceof BatchReusedException
        ? translated
        : createUnknownOutcome(translated);
  }

  public static RuntimeException createUnknownOutcome(RuntimeException translated) {
    return translated instanceof CommitOutcomeUnknownException
        ? translated
        : new CommitOutcomeUnknownException(
            "The commit's outcome is unknown; retry with the same batch id: "
                + getMessage(translated),
            translated);
  }

  /** Translates the failure of a step before a commit is sent. An earlier call may have sent it. */
  public static RuntimeException translatePreparationFailure(Throwable failure) {
    Throwable cause = Futures.unwrapFailure(failure);
    return cause instanceof IllegalArgumentException
            || cause instanceof TableNotFoundException
            || cause instanceof VersionUnavailableException
        ? (RuntimeException) cause
        : translateCommitFailure(failure);
  }

  public static CommitRefusedException translateRefusal(Refusal refusal) {
    String message = refusal.getMessage();
    return switch (refusal.getReason()) {
      case CONFLICT,
          DEFINITION_CHANGED,
          FILE_NOT_LIVE,
          SUPERSEDED,
          OPENING_TOO_OLD,
          PREDECESSOR_UNREAD,
          ATTEMPT_MISSING,
          UNRECOGNIZED ->
          new CommitConflictException(refusal);
      case LEASE_CLOSED -> new LeaseClosedException(message);
      case SOURCE_MISMATCH -> new SourceIdMismatchException(message, refusal.getVersion());
      case TABLE_DROPPED -> new TableDroppedException(message);
      case TABLE_EXISTS -> new TableExistsException(message);
      case ALREADY_ADDED -> new FilesAlreadyAddedException(message);
      case MEMBERS_REFUSED -> new GroupRefusedException(refusal, Map.of(), Map.of());
      case PREDECESSOR_MISMATCH -> new PredecessorException(message, /* isMissing= */ false);
      case PREDECESSOR_MISSING -> new PredecessorException(message, /* isMissing= */ true);
      case VERSION_EXPIRED -> new VersionExpiredException(message);
    };
  }

  private static String getMessage(Throwable failure) {
    return Objects.requireNonNullElse(failure.getMessage(), failure.toString());
  }
}
