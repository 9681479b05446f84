package io.tablelog.server.access;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.InvalidProtocolBufferException;
import io.tablelog.core.message.TokenPrincipals;
import io.tablelog.core.runtime.Futures;
import io.tablelog.storage.CreateResult;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.StorageException;
import io.tablelog.storage.StoredObject;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the principal of each token's fingerprint in the warehouse. A lease of direct mode names
 * only a fingerprint, and can outlive both its token and the server process. Thread-safe.
 */
public final class StoredPrincipals {
  private static final Logger LOG = LoggerFactory.getLogger(StoredPrincipals.class);

  /** No table can have this name. */
  private static final String KEY = "token.principals";

  private final ObjectStore warehouse;
  private final TokenFile tokens;
  private CompletableFuture<Void> merge = completedFuture(null);

  private volatile boolean hasFailed;

  /** Until the first merge, the policy of {@code tokens} takes no fingerprint for unknown. */
  public StoredPrincipals(ObjectStore warehouse, TokenFile tokens) {
    this.warehouse = warehouse;
    this.tokens = tokens;
    tokens.addPrincipals(Map.of(), /* isComplete= */ false);
  }

  /**
   * Gives the policy and the store each other's principals, if they differ. The future never fails.
   */
  public synchronized CompletableFuture<Void> mergePrincipals() {
    if (merge.isDone()) {
      merge =
          Futures.repeatStep(() -> warehouse.getObject(KEY).thenCompose(this::mergeObject))
              .exceptionally(
                  failure -> {
                    recordFailure(Futures.unwrapFailure(failure));
                    return null;
                  });
    }
    return merge.copy();
  }

  /**
   * Yields the known principals, with all that were stored before this call. They are marked as
   * incomplete after a transient storage failure. The future never fails.
   */
  CompletableFuture<TokenPrincipals> readPrincipals() {
    return Futures.callOperation(() -> warehouse.getObject(KEY))
        .thenAccept(
            object ->
                tokens.addPrincipals(
                    object.map(StoredPrincipals::parsePrincipals).orElse(Map.of()),
                    /* isComplete= */ true))
        .handle(
            (unused, failure) ->
                TokenPrincipals.newBuilder()
                    .putAllPrincipalsByFingerprint(tokens.getPolicy().getPrincipals())
                    .setIsIncomplete(failure != null && !isRefusal(Futures.unwrapFailure(failure)))
                    .build());
  }

  /** A missing storage permission must not keep a restored job from committing its files. */
  private static boolean isRefusal(Throwable failure) {
    return failure instanceof StorageException refusal && !refusal.isRetryable();
  }

  /** Yields true if another server may have written the object first. */
  private CompletableFuture<Boolean> mergeObject(Optional<StoredObject> object) {
    Map<String, String> stored = object.map(StoredPrincipals::parsePrincipals).orElse(Map.of());
    tokens.addPrincipals(stored, /* isComplete= */ true);
    Map<String, String> merged = tokens.getPolicy().getPrincipals();
    if (stored.keySet().containsAll(merged.keySet())) {
      return completedFuture(recordOutcome(true));
    }
    byte[] bytes =
        TokenPrincipals.newBuilder().putAllPrincipalsByFingerprint(merged).build().toByteArray();
    return (object.isEmpty()
            ? warehouse.createIfAbsent(KEY, bytes).thenApply(CreateResult.CREATED::equals)
            : warehouse.replaceIfMatch(KEY, bytes, object.get().etag()))
        .thenApply(isStored -> recordOutcome(isStored));
  }

  /** Returns whether the merge must be repeated. */
  private boolean recordOutcome(boolean isStored) {
    if (isStored) {

      hasFailed = false;
    }
    return !isStored;
  }

  private void recordFailure(Throwable failure) {
    if (isRefusal(failure)) {
      tokens.addPrincipals(Map.of(), /* isComplete= */ true);
    }
    if (!hasFailed) {
      LOG.warn("Cannot update {}", warehouse.getLocation(KEY), failure);
    }
    hasFailed = true;
  }

  private static Map<String, String> parsePrincipals(StoredObject object) {
    try {
      return TokenPrincipals.parseFrom(object.bytes()).getPrincipalsByFingerprintMap();
    } catch (InvalidProtocolBufferException malformed) {
      LOG.warn("Replacing the damaged object {}", KEY, malformed);
      return Map.of();
    }
  }
}
