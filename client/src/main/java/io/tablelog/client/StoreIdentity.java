package io.tablelog.client;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.tablelog.core.format.LogRecord;
import io.tablelog.core.log.CorruptLogException;
import io.tablelog.core.log.LogFile;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.message.ReadResponse;
import io.tablelog.core.routing.ServerConnection;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.service.RequestContext;
import io.tablelog.core.service.ServiceException;
import io.tablelog.core.service.ServiceException.Code;
import io.tablelog.core.service.TableRequest;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.StorageException;
import io.tablelog.storage.StoredObject;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Checks once that a client and its servers use the same store, before a commit refers to objects
 * that the client has stored. Equal locations do not prove that, because two S3 endpoints can have
 * a bucket of one name. Thread-safe.
 */
final class StoreIdentity {
  private static final Duration EARLY_READ_TIMEOUT = Duration.ofSeconds(30);

  private final ObjectStore warehouse;
  private volatile @Nullable CompletableFuture<Void> comparison;

  StoreIdentity(ObjectStore warehouse) {
    this.warehouse = warehouse;
  }

  /** Returns a view of {@code connection} that denies such commits if the stores differ. */
  ServerConnection guardConnection(ServerConnection connection) {
    return new ServerConnection() {
      @Override
      public <R> CompletableFuture<R> sendRequest(TableRequest<R> request, RequestContext context) {
        if (refersToObjects(request)) {
          return checkStore(connection, request.getTable(), context)
              .thenCompose(unused -> connection.sendRequest(request, context));
        }
        CompletableFuture<R> response = connection.sendRequest(request, context);
        if (request instanceof TableRequest.Commit commit
            && commit.message().getRecord().hasOpenLease()) {
          // The check overlaps the uploads. If it fails, the commit repeats it.
          var unused =
              response.thenCompose(
                  opened ->
                      checkStore(
                          connection,
                          request.getTable(),
                          RequestContext.createWithTimeout(EARLY_READ_TIMEOUT)));
        }
        return response;
      }

      @Override
      public CompletableFuture<Optional<Duration>> pingServer(Duration timeout) {
        return connection.pingServer(timeout);
      }
    };
  }

  private CompletableFuture<Void> checkStore(
      ServerConnection connection, String table, RequestContext context) {
    CompletableFuture<Void> started = comparison;
    if (started != null && !started.isCompletedExceptionally()) {
      return started;
    }
    ReadRequest read = TableSession.selectAtLeast(0).setTable(table).build();
    return connection
        .sendRequest(new TableRequest.SnapshotRead(read, false), context)
        .thenCompose(
            head -> {
              if (head.getLogSequence() == 0) {
                return completedFuture(null);
              }
              CompletableFuture<Void> compared = compareLogObject(table, head);
              comparison = compared;
              return compared;
            });
  }

  private static boolean refersToObjects(TableRequest<?> request) {
    if (!(request instanceof TableRequest.Commit commit)) {
      return false;
    }
    LogRecord record = commit.message().getRecord();
    return record.getEntry().hasData()
        || record.hasPublishCheckpoint()
        || record.hasPublishBaseline()
        || record.hasPublishExport();
  }

  /**
   * The server's newest object follows the commit's lease, so an earlier copy of its store lacks
   * it.
   */
  private CompletableFuture<Void> compareLogObject(String table, ReadResponse head) {
    String key = table + "/" + LogFile.getKey(head.getLogSequence());
    CompletableFuture<Void> compared =
        warehouse
            .getObject(key)
            .thenAccept(
                stored -> {
                  if (stored.isEmpty() || hasOtherChecksum(stored.get(), head)) {
                    throw new ServiceException(
                        Code.PERMISSION_DENIED,
                        "The server uses another store than this client, in which %s is absent or different; check the storage endpoint"
                            .formatted(warehouse.getLocation(key)));
                  }
                });
    // A client that may not read the log cannot compare the stores.
    return Futures.recoverFailure(
        compared,
        StorageException.class,
        failure ->
            failure.isRetryable()
                ? failedFuture(
                    new ServiceException(
                        Code.STORAGE_UNAVAILABLE, String.valueOf(failure.getMessage()), failure))
                : completedFuture(null));
  }

  private static boolean hasOtherChecksum(StoredObject stored, ReadResponse head) {
    try {
      return head.hasLogChecksum()
          && LogFile.decodeBytes(head.getLogSequence(), stored.bytes()).checksum()
              != head.getLogChecksum();
    } catch (CorruptLogException undecodable) {
      // A client may append through a server to a table whose format it cannot read.
      return false;
    }
  }
}
