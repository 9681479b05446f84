package io.tablelog.client.internal.connection;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.primitives.Longs;
import io.tablelog.client.internal.session.TableSession;
import io.tablelog.core.format.LogRecord;
import io.tablelog.core.log.CorruptLogException;
import io.tablelog.core.log.LogFile;
import io.tablelog.core.message.CommitResponse;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.message.ReadResponse;
import io.tablelog.core.message.StoreCheck;
import io.tablelog.core.routing.ServerConnection;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.service.RequestContext;
import io.tablelog.core.service.ServiceException;
import io.tablelog.core.service.ServiceException.Code;
import io.tablelog.core.service.TableNames;
import io.tablelog.core.service.TableRequest;
import io.tablelog.protocol.Acknowledgement;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.StorageException;
import io.tablelog.storage.StoredObject;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Checks that a client and its servers use the same store, before a commit refers to objects that
 * the client has stored or read. Equal locations do not prove that, because two S3 endpoints can
 * have a bucket of one name. Thread-safe.
 */
public final class StoreIdentity {
  private static final Duration EARLY_READ_TIMEOUT = Duration.ofSeconds(30);
  private static final StoreCheck NO_CHECK = StoreCheck.getDefaultInstance();
  private static final StoreCheck OBJECT_CHECK =
      StoreCheck.newBuilder().setChecksObjects(true).build();
  private static final StoreCheck CHECK_OR_PROOF =
      OBJECT_CHECK.toBuilder().setAcceptsProof(true).build();

  private record ProofCheck(long instanceId, CompletableFuture<Void> finished) {}

  private final ObjectStore warehouse;
  private volatile @Nullable CompletableFuture<Boolean> comparison;

  public StoreIdentity(ObjectStore warehouse) {
    this.warehouse = warehouse;
  }

  /** Returns a view of {@code connection} that denies such commits if the stores differ. */
  public ServerConnection guardConnection(ServerConnection connection) {
    return new GuardedConnection(connection);
  }

  public ListedServerGuard guardListedConnection(
      ServerConnection connection,
      Function<Duration, CompletableFuture<Acknowledgement>> requestProof) {
    return new ListedServerGuard(connection, requestProof);
  }

  /**
   * Denies commits unless the server proves that it writes to this client's store. A copy of a
   * warehouse also lists the servers of its original. The proof needs a write, so a read may
   * instead show that both stores have the same head of its table.
   */
  public final class ListedServerGuard implements ServerConnection {
    private final ServerConnection connection;
    private final Function<Duration, CompletableFuture<Acknowledgement>> requestProof;
    private @Nullable CompletableFuture<Boolean> proof;

    private ListedServerGuard(
        ServerConnection connection,
        Function<Duration, CompletableFuture<Acknowledgement>> requestProof) {
      this.connection = connection;
      this.requestProof = requestProof;
    }

    @Override
    public <R> CompletableFuture<R> sendRequest(TableRequest<R> request, RequestContext context) {
      CompletableFuture<Boolean> checked = checkOnce(EARLY_READ_TIMEOUT);
      if (checked.isDone() && !checked.isCompletedExceptionally()) {
        return connection.sendRequest(request, context);
      }
      if (request instanceof TableRequest.Commit) {
        return checked.thenCompose(unused -> connection.sendRequest(request, context));
      }
      CompletableFuture<R> response = connection.sendRequest(request, context);
      if (request.getTable().equals(TableNames.CATALOG_DIRECTORY)) {
        // The response holds only the caller's rights.
        return response;
      }
      // The comparison follows the read, so the compared log includes whatever the read has seen.
      return response
          .handle((result, failure) -> null)
          .thenCompose(unused -> hasEqualHead(request.getTable(), context))
          .thenCompose(isEqual -> isEqual ? response : checked.thenCompose(unused -> response));
    }

    @Override
    public CompletableFuture<Optional<Duration>> pingServer(Duration timeout) {
      return connection.pingServer(timeout);
    }

    /** Fails unless the server accepts a ping and proves its store. */
    CompletableFuture<Boolean> verifyServer(Duration timeout) {
      return connection.pingServer(timeout).thenCompose(uptime -> checkOnce(timeout));
    }

    /** Yields false if this client's log of {@code table} differs, is longer, or is unreadable. */
    private CompletableFuture<Boolean> hasEqualHead(String table, RequestContext context) {
      ReadRequest read = ReadRequest.newBuilder().setTable(table).build();
      return connection
          .sendRequest(new TableRequest.SnapshotRead(read, false), context)
          .thenCompose(
              head ->
                  (head.getLogSequence() == 0
                          ? completedFuture(true)
                          : compareLogObject(table, head))
                      .thenCombine(
                          warehouse.headObject(
                              table + "/" + LogFile.getKey(head.getLogSequence() + 1)),
                          (isStored, successor) -> isStored && successor.isEmpty())
                      .exceptionally(failure -> false));
    }

    private synchronized CompletableFuture<Boolean> checkOnce(Duration timeout) {
      if (proof == null || proof.isCompletedExceptionally()) {
        Supplier<CompletableFuture<Boolean>> check =
            () -> requestProof.apply(timeout).thenCompose(StoreIdentity.this::compareProof);
        // A delayed write of the server can overwrite a newer number.
        proof =
            Futures.recoverFailure(
                Futures.callOperation(check),
                ServiceException.class,
                failure ->
                    failure.getCode() == Code.PERMISSION_DENIED
                        ? check.get()
                        : failedFuture(failure));
      }
      return proof;
    }
  }

  /** Yields false if there is no proof, as from a server of an earlier release. */
  private CompletableFuture<Boolean> compareProof(Acknowledgement proof) {
    if (proof.getProofKey().isEmpty()) {
      return completedFuture(false);
    }
    return translateStorageFailure(
        warehouse
            .getObject(proof.getProofKey())
            .thenAccept(
                stored -> {
                  if (stored
                      .map(object -> Longs.tryParse(new String(object.bytes(), US_ASCII)))
                      .filter(number -> number >= proof.getProofNumber())
                      .isEmpty()) {
                    throw new ServiceException(
                        Code.PERMISSION_DENIED,
                        "A listed server uses another store than this client; check the storage endpoint. If %s is a copy, run `tablelog servers --remove` there"
                            .formatted(warehouse.getLocation("")));
                  }
                }));
  }

  private final class GuardedConnection implements ServerConnection {
    private final ServerConnection connection;

    /** The server process whose new log object has appeared in the client's store, or 0. */
    private volatile long verifiedInstanceId;

    private final AtomicLong comparedInstanceId = new AtomicLong(-1);
    private @Nullable ProofCheck proofCheck;

    GuardedConnection(ServerConnection connection) {
      this.connection = connection;
    }

    @Override
    public <R> CompletableFuture<R> sendRequest(TableRequest<R> request, RequestContext context) {
      if (!(request instanceof TableRequest.Commit commit)) {
        return connection.sendRequest(request, context);
      }
      LogRecord record = commit.message().getRecord();
      if (permitsDeletion(record)) {
        return compareHeads(connection, request.getTable(), context)
            .thenCompose(unused -> connection.sendRequest(request, context));
      }
      if (refersToObjects(record)) {
        return checkStore(connection, request.getTable(), context)
            .thenCompose(unused -> sendWithCheck(request, CHECK_OR_PROOF, context));
      }
      // The comparison overlaps the uploads. If it fails, the commit repeats it.
      return record.hasOpenLease()
          ? sendWithCheck(request, NO_CHECK, context)
          : connection.sendRequest(request, context);
    }

    @Override
    public CompletableFuture<Optional<Duration>> pingServer(Duration timeout) {
      return connection.pingServer(timeout);
    }

    /**
     * A server on a fresh copy of the store has the same log, so an unverified one looks up the
     * request's objects.
     */
    private <R> CompletableFuture<R> sendWithCheck(
        TableRequest<R> request, StoreCheck kind, RequestContext context) {
      StoreCheck check = kind.toBuilder().setVerifiedInstanceId(verifiedInstanceId).build();
      return connection
          .sendRequest(
              request.editCommit(commit -> commit.toBuilder().setStoreCheck(check).build()),
              context)
          .thenCompose(
              response -> {
                CommitResponse outcome = (CommitResponse) response;
                if (outcome.hasMissingKey()) {
                  return requireAbsentKey(request.getTable() + "/" + outcome.getMissingKey())
                      .thenCompose(unused -> sendWithCheck(request, NO_CHECK, context));
                }
                if (outcome.hasStoreProof()) {
                  return checkProof(request.getTable(), outcome)
                      .thenCompose(unused -> sendWithCheck(request, OBJECT_CHECK, context));
                }
                if (outcome.hasAccepted() && !outcome.getAccepted().getDuplicate()) {
                  startVerification(request.getTable(), outcome.getServerInstanceId());
                }
                return completedFuture(response);
              });
    }

    /** All requests of a backlog share one read. */
    private synchronized CompletableFuture<Void> checkProof(String table, CommitResponse response) {
      long instanceId = response.getServerInstanceId();
      if (proofCheck == null
          || proofCheck.instanceId() != instanceId
          || proofCheck.finished().isCompletedExceptionally()) {
        ReadResponse head =
            ReadResponse.newBuilder()
                .setLogSequence(response.getStoreProof().getSequence())
                .setLogChecksum(response.getStoreProof().getChecksum())
                .build();
        proofCheck =
            new ProofCheck(
                instanceId,
                compareLogObject(table, head)
                    .thenAccept(isConclusive -> recordComparison(instanceId, isConclusive)));
      }
      return proofCheck.finished();
    }

    private void recordComparison(long instanceId, boolean isConclusive) {
      if (isConclusive) {
        verifiedInstanceId = instanceId;
      }
    }

    private void startVerification(String table, long instanceId) {
      if (comparedInstanceId.getAndSet(instanceId) != instanceId) {
        Futures.observeOutcome(
            compareHeads(connection, table, RequestContext.createWithTimeout(EARLY_READ_TIMEOUT)),
            isConclusive -> recordComparison(instanceId, isConclusive),
            failure -> comparedInstanceId.set(-1));
      }
    }
  }

  private CompletableFuture<Boolean> requireAbsentKey(String key) {
    return translateStorageFailure(
        warehouse
            .headObject(key)
            .thenAccept(
                object -> {
                  if (object.isPresent()) {
                    throw new ServiceException(
                        Code.PERMISSION_DENIED,
                        "The server uses another store than this client, and lacks %s; check the storage endpoint"
                            .formatted(warehouse.getLocation(key)));
                  }
                }));
  }

  private CompletableFuture<Boolean> checkStore(
      ServerConnection connection, String table, RequestContext context) {
    CompletableFuture<Boolean> started = comparison;
    return started != null && !started.isCompletedExceptionally()
        ? started
        : compareHeads(connection, table, context);
  }

  private CompletableFuture<Boolean> compareHeads(
      ServerConnection connection, String table, RequestContext context) {
    ReadRequest read = TableSession.selectAtLeast(0).setTable(table).build();
    return connection
        .sendRequest(new TableRequest.SnapshotRead(read, false), context)
        .thenCompose(
            head -> {
              if (head.getLogSequence() == 0) {
                return completedFuture(false);
              }
              CompletableFuture<Boolean> compared = compareLogObject(table, head);
              comparison = compared;
              return compared;
            });
  }

  private static boolean permitsDeletion(LogRecord record) {
    return record.hasRetain()
        || record.hasRecordCleanup()
        || record.hasRecordErasure()
        || record.hasPublishBaseline();
  }

  private static boolean refersToObjects(LogRecord record) {
    return record.getEntry().hasData()
        || record.hasPublishCheckpoint()
        || record.hasMarkLease()
        || record.hasPublishExport();
  }

  /**
   * The server's newest object follows the commit's lease, so an earlier copy of its store lacks
   * it.
   */
  private CompletableFuture<Boolean> compareLogObject(String table, ReadResponse head) {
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
    return translateStorageFailure(compared);
  }

  /** A client that may not read the log cannot compare the stores, and gets false. */
  private static CompletableFuture<Boolean> translateStorageFailure(CompletableFuture<?> compared) {
    return Futures.recoverFailure(
        compared.thenApply(unused -> true),
        StorageException.class,
        failure ->
            failure.isRetryable()
                ? failedFuture(
                    new ServiceException(
                        Code.STORAGE_UNAVAILABLE, String.valueOf(failure.getMessage()), failure))
                : completedFuture(false));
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
