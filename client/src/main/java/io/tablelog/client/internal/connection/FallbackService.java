package io.tablelog.client.internal.connection;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.tablelog.core.engine.TableAccess;
import io.tablelog.core.message.CallerRights;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.message.ReadResponse;
import io.tablelog.core.message.TokenPrincipals;
import io.tablelog.core.message.ViewChange;
import io.tablelog.core.routing.ServerConnection;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.service.Caller;
import io.tablelog.core.service.RequestClass;
import io.tablelog.core.service.RequestContext;
import io.tablelog.core.service.ServiceException;
import io.tablelog.core.service.TableRequest;
import io.tablelog.core.service.TableService;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Runs requests in this process while no server is reachable, with the principal and the rights
 * that a server last reported. While those are unknown, requests wait for a server. Thread-safe.
 */
public final class FallbackService implements TableService {
  private final LocalEngines engines;
  private final String tokenFingerprint;
  private final boolean onlyRenewsLeases;
  private volatile @Nullable Caller caller;

  /** A client without a token has an empty {@code tokenFingerprint}, and no principal to keep. */
  public FallbackService(LocalEngines engines, String tokenFingerprint, boolean onlyRenewsLeases) {
    this.onlyRenewsLeases = onlyRenewsLeases;
    this.engines = engines;
    this.tokenFingerprint = tokenFingerprint;
    this.caller = tokenFingerprint.isEmpty() ? Caller.ANONYMOUS : null;
  }

  /** Returns a view of {@code connection} from whose answers this service learns the rights. */
  public ServerConnection observeConnection(ServerConnection connection) {
    return new ObservedConnection(connection);
  }

  @Override
  public <R> CompletableFuture<R> sendRequest(TableRequest<R> request, RequestContext context) {
    Caller known = caller;
    return Futures.callOperation(
        () -> {
          if (known == null) {
            throw new ServiceException(
                ServiceException.Code.SERVER_UNAVAILABLE,
                "No server is reachable, and none has confirmed this client's rights on table "
                    + request.getTable());
          }
          if (onlyRenewsLeases && !isPartOfRenewal(request)) {
            throw new ServiceException(
                ServiceException.Code.SERVER_UNAVAILABLE,
                "No server is reachable to check this client's token for table %s; enable direct fallback to rely on the rights that a server last reported"
                    .formatted(request.getTable()));
          }
          if (!tokenFingerprint.isEmpty() && isRename(request)) {
            throw new ServiceException(
                ServiceException.Code.SERVER_UNAVAILABLE,
                "No server is reachable to check that the rename widens no token's rights");
          }
          // This process may lack a storage permission that the servers have, and then waits for
          // them.
          return Futures.recoverFailure(
              new TableAccess(engines.getPool())
                  .sendRequest(known, engines, request, context)
                  .thenApply(response -> addRights(response, known)),
              ServiceException.class,
              failure ->
                  failedFuture(
                      failure.isStorageRefusal()
                          ? failure.withCode(ServiceException.Code.STORAGE_UNAVAILABLE)
                          : failure));
        });
  }

  private static boolean isRename(TableRequest<?> request) {
    if (!(request.message() instanceof CommitRequest commit)) {
      return false;
    }
    ViewChange view = commit.getCatalogChange().getChangeView();
    return commit.getRecord().getEntry().hasNaming()
        || (view.hasPrevious()
            && view.hasNext()
            && !view.getPrevious().getName().equals(view.getNext().getName()));
  }

  /** A renewal by lease id first reads the table's description, to detect a drop. */
  private static boolean isPartOfRenewal(TableRequest<?> request) {
    return request.message() instanceof ReadRequest read
        ? !read.hasPredicate() && !read.hasStatisticsLookup() && !read.getIncludesLeases()
        : request.getRequestClass() == RequestClass.RENEWAL;
  }

  /** Reports the rights in the description of a table, as a server does. */
  @SuppressWarnings("unchecked") // R is ReadResponse, which is final.
  private static <R> R addRights(R response, Caller known) {
    return response instanceof ReadResponse read
        ? (R) read.toBuilder().setCallerRights(known.toProto()).build()
        : response;
  }

  private void recordRights(ReadResponse response) {
    if (response.hasCallerRights()) {
      CallerRights rights = response.getCallerRights();
      caller =
          Caller.fromProto(
              rights,
              TokenPrincipals.newBuilder()
                  .putPrincipalsByFingerprint(tokenFingerprint, rights.getPrincipal())
                  .build());
    }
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
    public <R> CompletableFuture<R> sendRequest(TableRequest<R> request, RequestContext context) {
      return connection
          .sendRequest(request, context)
          .whenComplete(
              (response, failure) -> {
                if (failure != null) {
                  recordFailure(failure);
                } else if (response instanceof ReadResponse read) {
                  recordRights(read);
                }
              });
    }

    @Override
    public CompletableFuture<Optional<Duration>> pingServer(Duration timeout) {
      return connection.pingServer(timeout);
    }
  }
}
