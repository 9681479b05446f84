package io.tablelog.server.rpc;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.core.runtime.Futures;
import io.tablelog.core.service.TableNames;
import io.tablelog.protocol.Acknowledgement;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.StorageException;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Writes the object by which a client tells this server's store from a copy of it. The requests
 * that arrive during one write share the next. Thread-safe.
 */
public final class StoreProofWriter {
  private final ObjectStore warehouse;
  private final String key = TableNames.CATALOG_DIRECTORY + "/store_proofs/" + UUID.randomUUID();
  private CompletableFuture<?> runningWrite = completedFuture(null);
  private @Nullable CompletableFuture<Acknowledgement> nextWrite;
  private long number;

  public StoreProofWriter(ObjectStore warehouse) {
    this.warehouse = warehouse;
  }

  /** Yields the proof of a write that begins after this call, or none if the store refuses it. */
  CompletableFuture<Acknowledgement> writeProof() {
    CompletableFuture<Acknowledgement> proof = new CompletableFuture<>();
    CompletableFuture<?> previousWrite;
    synchronized (this) {
      if (nextWrite != null) {
        return nextWrite;
      }
      nextWrite = proof;
      previousWrite = runningWrite;
      runningWrite = proof;
    }
    Futures.observeOutcome(
        previousWrite.handle((result, failure) -> null).thenCompose(unused -> storeNumber()),
        proof::complete,
        proof::completeExceptionally);
    return proof;
  }

  private CompletableFuture<Acknowledgement> storeNumber() {
    long proofNumber;
    synchronized (this) {
      nextWrite = null;
      proofNumber = ++number;
    }
    Acknowledgement proof =
        Acknowledgement.newBuilder().setProofKey(key).setProofNumber(proofNumber).build();
    return Futures.recoverFailure(
        warehouse
            .putObject(key, Long.toString(proofNumber).getBytes(US_ASCII))
            .thenApply(unused -> proof),
        StorageException.class,
        failure ->
            failure.isRetryable()
                ? CompletableFuture.failedFuture(failure)
                : completedFuture(Acknowledgement.getDefaultInstance()));
  }
}
