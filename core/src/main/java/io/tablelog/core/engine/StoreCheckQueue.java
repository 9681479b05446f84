package io.tablelog.core.engine;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.CommitResponse;
import io.tablelog.core.message.StoreProof;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.service.RequestContext;
import io.tablelog.core.state.LogPosition;
import io.tablelog.storage.ObjectStore;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Predicate;

/**
 * Checks the commits of clients that have not verified this process's store. After a failover that
 * is the whole backlog, whose lookups would cost far more than its commits. So only a few are
 * looked up, and the clients of the others get the next log object as a proof. Thread-safe.
 */
final class StoreCheckQueue {
  static final int MAX_RUNNING_COUNT = 8;

  private record Check(
      CommitRequest request,
      RequestContext context,
      CompletableFuture<Optional<CommitResponse>> result) {}

  private final ObjectStore store;
  private final Executor executor;
  private final Queue<Check> waiting = new ArrayDeque<>();
  private int runningCount;

  StoreCheckQueue(ObjectStore store, Executor executor) {
    this.store = store;
    this.executor = executor;
  }

  /** Yields empty if the request may be decided, or else a response that leaves it undecided. */
  CompletableFuture<Optional<CommitResponse>> checkCommit(
      CommitRequest request, RequestContext context, long instanceId) {
    if (!request.getStoreCheck().getChecksObjects()
        || request.getStoreCheck().getVerifiedInstanceId() == instanceId) {
      return completedFuture(Optional.empty());
    }
    if (!request.getStoreCheck().getAcceptsProof()) {
      return lookUpObjects(request);
    }
    Check check = new Check(request, context, new CompletableFuture<>());
    synchronized (this) {
      if (runningCount == MAX_RUNNING_COUNT) {
        waiting.add(check);
        return check.result();
      }
      runningCount++;
    }
    runCheck(check);
    return check.result();
  }

  /** Reports that this process has just created the object at {@code position}. */
  void recordCreation(LogPosition position) {
    StoreProof.Builder proof =
        StoreProof.newBuilder().setSequence(position.sequence()).setChecksum(position.checksum());
    answerWaiting(request -> true, CommitResponse.newBuilder().setStoreProof(proof).build());
  }

  /** A server that redirects creates no object, so the waiting requests follow the redirect. */
  void recordRedirect(String address) {
    answerWaiting(
        request ->
            request.getAcceptsRedirect()
                && !request.getUnreachableServersList().contains(address)
                && !request.getSlowServersList().contains(address),
        CommitResponse.newBuilder().setRedirectAddress(address).build());
  }

  private synchronized void answerWaiting(
      Predicate<CommitRequest> matches, CommitResponse response) {
    List<Check> answered = waiting.stream().filter(check -> matches.test(check.request())).toList();
    if (waiting.removeIf(check -> matches.test(check.request()))) {
      executor.execute(
          () -> answered.forEach(check -> check.result().complete(Optional.of(response))));
    }
  }

  private void runCheck(Check check) {
    Futures.observeOutcome(
        Futures.callOperation(
                () -> {
                  check.context().checkCancellation();
                  return lookUpObjects(check.request());
                })
            .whenComplete((response, failure) -> executor.execute(this::runNextCheck)),
        check.result()::complete,
        check.result()::completeExceptionally);
  }

  private void runNextCheck() {
    Check next;
    synchronized (this) {
      next = waiting.poll();
      if (next == null) {
        runningCount--;
        return;
      }
    }
    runCheck(next);
  }

  private CompletableFuture<Optional<CommitResponse>> lookUpObjects(CommitRequest request) {
    return AddedObjects.findMissingKey(store, request.getRecord().getEntry().getData().getAdded())
        .thenApply(
            missing -> missing.map(key -> CommitResponse.newBuilder().setMissingKey(key).build()));
  }
}
