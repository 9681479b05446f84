package io.tablelog.client;

import io.tablelog.core.message.CallerRights;
import io.tablelog.core.message.ChangesRequest;
import io.tablelog.core.message.ChangesResponse;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.CommitResponse;
import io.tablelog.core.message.ConflictResponse;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.message.ReadResponse;
import io.tablelog.core.message.TokenPrincipals;
import io.tablelog.core.routing.ServerConnection;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.service.Caller;
import io.tablelog.core.service.Right;
import io.tablelog.core.service.ServiceException;
import io.tablelog.core.service.TableService;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs requests in this process while no server is reachable, with the principal and the rights
 * that a server last reported. While those are unknown, requests wait for a server. Thread-safe.
 */
final class FallbackService implements TableService {
  private final LocalEngines engines;
  private final String tokenFingerprint;
  private volatile @Nullable Caller caller;

  /** A client without a token has an empty {@code tokenFingerprint}, and no principal to keep. */
  FallbackService(LocalEngines engines, String tokenFingerprint) {
    this.engines = engines;
    this.tokenFingerprint = tokenFingerprint;
    this.caller = tokenFingerprint.isEmpty() ? Caller.ANONYMOUS : null;
  }

  /** Returns a view of {@code connection} from whose answers this service learns the rights. */
  ServerConnection observeConnection(ServerConnection connection) {
    return new ObservedConnection(connection);
  }

  @Override
  public CompletableFuture<CommitResponse> submitCommit(CommitRequest request) {
    return serveRequest(
        request.getTable(),
        Right.getRequiredRight(request),
        known -> engines.getPool().submitCommit(known.authorizeRequest(request)));
  }

  @Override
  public CompletableFuture<ConflictResponse> checkConflicts(CommitRequest request) {
    return serveRequest(
        request.getTable(), Right.WRITE, known -> engines.getPool().checkConflicts(request));
  }

  @Override
  public CompletableFuture<ReadResponse> readSnapshot(ReadRequest request) {
    return serveRequest(
        request.getTable(), Right.READ, known -> engines.getPool().readSnapshot(request));
  }

  @Override
  public CompletableFuture<ChangesResponse> readChanges(ChangesRequest request) {
    return serveRequest(
        request.getTable(), Right.READ, known -> engines.getPool().readChanges(request));
  }

  private <T> CompletableFuture<T> serveRequest(
      String table, Right right, Function<Caller, CompletableFuture<T>> call) {
    Caller known = caller;
    return Futures.callOperation(
        () -> {
          if (known == null) {
            throw new ServiceException(
                ServiceException.Code.SERVER_UNAVAILABLE,
                "No server is reachable, and none has confirmed this client's rights on table "
                    + table);
          }
          known.checkRight(table, right);
          return call.apply(known);
        });
  }

  private ReadResponse recordRights(ReadResponse response) {
    if (response.hasCallerRights()) {
      CallerRights rights = response.getCallerRights();
      caller =
          Caller.fromProto(
              rights,
              TokenPrincipals.newBuilder()
                  .putPrincipalsByFingerprint(tokenFingerprint, rights.getPrincipal())
                  .build());
    }
    return response;
  }

  private void recordFailure(Throwable failure) {
    // The token or one of its rights may have been revoked.
    if (Futures.unwrapFailure(failure) instanceof ServiceException service
        && service.getCode() == ServiceException.Code.PERMISSION_DENIED) {
      caller = null;
    }
  }

  private final class ObservedConnection implements ServerConnection {
    private final ServerConnection connection;

    ObservedConnection(ServerConnection connection) {
      this.connection = connection;
    }

    @Override
    public CompletableFuture<CommitResponse> submitCommit(CommitRequest request) {
      return observeFailure(connection.submitCommit(request));
    }

    @Override
    public CompletableFuture<ConflictResponse> checkConflicts(CommitRequest request) {
      return observeFailure(connection.checkConflicts(request));
    }

    @Override
    public CompletableFuture<ReadResponse> readSnapshot(ReadRequest request) {
      return observeFailure(connection.readSnapshot(request))
          .thenApply(FallbackService.this::recordRights);
    }

    @Override
    public CompletableFuture<ChangesResponse> readChanges(ChangesRequest request) {
      return observeFailure(connection.readChanges(request));
    }

    @Override
    public CompletableFuture<Void> pingServer() {
      return connection.pingServer();
    }

    private <T> CompletableFuture<T> observeFailure(CompletableFuture<T> response) {
      return response.whenComplete(
          (unused, failure) -> {
            if (failure != null) {
              recordFailure(failure);
            }
          });
    }
  }
}
