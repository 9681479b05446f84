package io.tablelog.server.rpc;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.Listings;
import io.tablelog.core.service.TableNames;
import io.tablelog.protocol.Acknowledgement;
import io.tablelog.storage.ObjectInfo;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.StorageException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Writes the object by which a client tells this server's store from a copy of it. The requests
 * that arrive during one write share the next. Thread-safe.
 */
public final class StoreProofWriter {
  private static final String KEY_PREFIX = TableNames.CATALOG_DIRECTORY + "/store_proofs/";

  /** A client reads a proof within seconds, and asks for another if it is absent. */
  private static final Duration MAX_PROOF_AGE = Duration.ofDays(1);

  private final ObjectStore warehouse;
  private final String key = KEY_PREFIX + UUID.randomUUID();
  private final AtomicBoolean hasSwept = new AtomicBoolean();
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

  /** Each process that leaves a proof deletes the old ones, by the store's clock. */
  private void startSweepOnce() {
    if (!hasSwept.getAndSet(true)) {
      Futures.observeOutcome(
          warehouse
              .headObject(key)
              .thenCompose(
                  own -> deleteProofs(own.orElseThrow().lastModified().minus(MAX_PROOF_AGE))),
          unused -> {},
          failure ->
              LoggerFactory.getLogger(StoreProofWriter.class)
                  .info(
                      "Cannot delete the old objects in {}: {}", KEY_PREFIX, failure.getMessage()));
    }
  }

  private CompletableFuture<Void> deleteProofs(Instant cutoff) {
    return Listings.visitRangeAsync(
        warehouse,
        KEY_PREFIX,
        "",
        null,
        page -> {
          List<String> keys =
              page.stream()
                  .filter(object -> object.lastModified().isBefore(cutoff))
                  .map(ObjectInfo::key)
                  .toList();
          return keys.isEmpty() ? completedFuture(null) : warehouse.deleteObjects(keys);
        });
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
            .thenRun(this::startSweepOnce)
            .thenApply(unused -> proof),
        StorageException.class,
        failure ->
            failure.isRetryable()
                ? CompletableFuture.failedFuture(failure)
                : completedFuture(Acknowledgement.getDefaultInstance()));
  }
}
