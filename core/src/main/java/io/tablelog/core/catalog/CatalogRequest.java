package io.tablelog.core.catalog;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.core.format.CatalogRecord;
import io.tablelog.core.format.RequestReceipt;
import io.tablelog.core.message.Refusal;
import io.tablelog.core.runtime.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Gives all copies of one request the same answer, by storing the first answer in the catalog.
 * Without it, a delayed copy could land after its client was refused. Thread-safe.
 *
 * @param requestId 0 if the client has sent none, and then no answer is stored
 * @param directory the directory to which the request was sent
 */
record CatalogRequest(NameClaims claims, long requestId, String directory) {
  static final class MissingNamespaceException extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    private final String namespace;

    MissingNamespaceException(String namespace) {
      super(
          "Namespace %s does not exist; run `tablelog create-namespace %s`"
              .formatted(namespace, namespace));
      this.namespace = namespace;
    }
  }

  /**
   * Like {@link NameClaims#runAttempts}, but repeats the answer of another copy, and stores a
   * refusal before it reports one.
   */
  CompletableFuture<Boolean> runAttempts(
      CatalogState first, Function<CatalogState, CompletableFuture<Boolean>> attempt) {
    return claims.runAttempts(
        first,
        state ->
            state
                .findReceipt(requestId)
                .map(receipt -> completedFuture(repeatAnswer(receipt)))
                .orElseGet(
                    () ->
                        Futures.recoverFailure(
                            Futures.callOperation(() -> attempt.apply(state)),
                            RuntimeException.class,
                            failure -> storeRefusal(state, failure))));
  }

  /** Like {@link CatalogLog#updateState}, but restarts the attempt if a copy has been answered. */
  CompletableFuture<CatalogState> updateState(
      Function<CatalogState, List<CatalogRecord>> decideRecords) {
    return claims
        .log()
        .updateState(
            current -> {
              NameClaims.requireCurrent(current.findReceipt(requestId).isEmpty());
              return decideRecords.apply(current);
            });
  }

  /** Returns {@code records}, which complete the request, with its receipt. */
  List<CatalogRecord> addReceipt(List<CatalogRecord> records) {
    List<CatalogRecord> result = new ArrayList<>(records);
    result.addAll(listRecords(RequestReceipt.newBuilder().setIsChanged(!records.isEmpty())));
    return result;
  }

  private CompletableFuture<Boolean> storeRefusal(CatalogState state, RuntimeException failure) {
    RequestReceipt.Builder receipt = RequestReceipt.newBuilder();
    if (failure instanceof CatalogRefusal refusal && refusal.isForUsedName()) {
      receipt.setUsedName(String.valueOf(refusal.getMessage()));
    } else if (failure instanceof MissingNamespaceException missing) {
      receipt.setMissingNamespace(missing.namespace);
    } else {
      return CompletableFuture.failedFuture(failure);
    }
    return CatalogLog.ignoreDenial(
            updateState(
                current -> {
                  // Another copy may have claimed the name since the refusal was decided.
                  NameClaims.requireCurrent(
                      current.findEntry(directory).equals(state.findEntry(directory)));
                  return listRecords(receipt);
                }))
        .thenCompose(unused -> CompletableFuture.failedFuture(failure));
  }

  private List<CatalogRecord> listRecords(RequestReceipt.Builder receipt) {
    return requestId == 0
        ? List.of()
        : List.of(
            CatalogRecord.newBuilder().setAddReceipt(receipt.setRequestId(requestId)).build());
  }

  private static boolean repeatAnswer(RequestReceipt receipt) {
    if (receipt.hasUsedName()) {
      throw new CatalogRefusal(Refusal.Reason.TABLE_EXISTS, receipt.getUsedName());
    }
    if (receipt.hasMissingNamespace()) {
      throw new MissingNamespaceException(receipt.getMissingNamespace());
    }
    return receipt.getIsChanged();
  }
}
