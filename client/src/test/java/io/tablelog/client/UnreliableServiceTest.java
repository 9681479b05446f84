package io.tablelog.client;

import static io.tablelog.client.TestFiles.addFiles;
import static io.tablelog.client.TestFiles.appendFiles;
import static io.tablelog.client.TestFiles.hasTag;
import static io.tablelog.client.TestFiles.listFiles;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.tablelog.client.internal.support.ClientSettings;
import io.tablelog.core.engine.EnginePool;
import io.tablelog.core.engine.EngineSettings;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.message.ChangesRequest;
import io.tablelog.core.message.ChangesResponse;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.CommitResponse;
import io.tablelog.core.message.ConflictResponse;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.message.ReadResponse;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.runtime.SystemScheduler;
import io.tablelog.core.service.RequestContext;
import io.tablelog.core.service.ServiceException;
import io.tablelog.core.service.TableBackend;
import io.tablelog.storage.ObjectStore;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntConsumer;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Loses and delays responses between a handle and the real engine. */
class UnreliableServiceTest extends DirectModeFixture {
  private record DelayedRead(CompletableFuture<Void> answered, CompletableFuture<Void> delivery) {}

  private final Scheduler scheduler = SystemScheduler.getInstance();
  private final EnginePool pool = new EnginePool(store, scheduler, EngineSettings.createDefault());
  private final Queue<UnaryOperator<CompletableFuture<CommitResponse>>> commitFaults =
      new ConcurrentLinkedQueue<>();
  private final Queue<UnaryOperator<CompletableFuture<ReadResponse>>> readFaults =
      new ConcurrentLinkedQueue<>();
  private Runnable beforeChangeRead = () -> {};
  private final AsyncCatalog unreliable =
      new AsyncCatalog(
          scheduler,
          store,
          new UnreliableService(),
          new ClientSettings("test", Duration.ofHours(1), Duration.ofMinutes(1)));
  private final AsyncTable handle = unreliable.loadTable("tags").join();

  @AfterEach
  void closePool() {
    unreliable.close().thenCompose(unused -> pool.shutDown()).join();
  }

  @Test
  void commitsOnceWhenAResponseIsLost() {
    try (Append append = handle.beginAppend().join()) {
      addFiles(append, "a", 1);
      loseCommitResponse(ServiceException.Code.SERVER_UNAVAILABLE);
      assertThat(append.commitWithoutBatchId().version()).isEqualTo(2);
    }
    assertThat(listFiles(table)).hasSize(1);
  }

  @Test
  void freezesTheRequestAfterAnUnknownOutcome() {
    try (Append append = handle.beginAppend().join()) {
      addFiles(append, "a", 1);
      loseCommitResponse(ServiceException.Code.INTERNAL);
      assertThatThrownBy(() -> append.commitBatch(BatchId.of("writer", 1)))
          .isInstanceOf(CommitOutcomeUnknownException.class);
      assertThatThrownBy(() -> addFiles(append, "a", 1)).isInstanceOf(IllegalStateException.class);
      assertThatThrownBy(() -> append.commitBatch(BatchId.of("writer", 2)))
          .isInstanceOf(IllegalStateException.class);
      assertThat(append.commitBatch(BatchId.of("writer", 1))).isEqualTo(new Committed(2, true));
    }
  }

  @Test
  void plansOnAtLeastTheVersionThatTheChangeFeedDelivered() {
    appendFiles(table, "a", 1);
    ReadResponse staleHead =
        pool.readSnapshot(ReadRequest.newBuilder().setTable("tags").setVersion(1).build()).join();
    assertThat(handle.readChanges(1, 2, Predicates.alwaysTrue()).join().items()).hasSize(1);
    readFaults.add(response -> response.thenApply(current -> staleHead));

    assertThatThrownBy(() -> handle.planScan(hasTag("a"), Duration.ofHours(1)).join())
        .hasMessageContaining("below minimumVersion=2");
  }

  @Test
  void neverDeliversAnOlderHeadAfterANewerOne() {
    DelayedRead read = delayNextRead();
    CompletableFuture<ScanPlan> slowPlan = handle.planScan(hasTag("a"), Duration.ZERO);
    read.answered().join();
    List<DataFile> files = appendFiles(table, "a", 1);
    assertThat(handle.getSnapshot(Duration.ZERO).join().getVersion()).isEqualTo(2);
    read.delivery().complete(null);
    assertThat(slowPlan.join().files()).isEqualTo(files);
  }

  @Test
  void repeatsAPagedPlanIfANewerHeadIsDeliveredBeforeItsLastPage() {
    String tag = "x".repeat(100);
    int fileCount = appendFiles(table, tag, 40_000).size();
    readFaults.add(UnaryOperator.identity());
    DelayedRead secondPage = delayNextRead();
    CompletableFuture<ScanPlan> slowPlan = handle.planScan(hasTag(tag), Duration.ZERO);
    secondPage.answered().join();
    appendFiles(table, tag, 1);
    assertThat(handle.getSnapshot(Duration.ZERO).join().getVersion()).isEqualTo(3);
    secondPage.delivery().complete(null);
    assertThat(slowPlan.join().snapshot().getVersion()).isEqualTo(3);
    assertThat(slowPlan.join().files()).hasSize(fileCount + 1);
  }

  @Test
  void repeatsNoPlanBecauseOfTheUndeliveredFirstPageOfAnother() {
    String tag = "x".repeat(100);
    appendFiles(table, tag, 40_000);
    readFaults.add(UnaryOperator.identity());
    DelayedRead olderPage = delayNextRead();
    CompletableFuture<ScanPlan> olderPlan = handle.planScan(hasTag(tag), Duration.ZERO);
    olderPage.answered().join();
    appendFiles(table, tag, 1);
    readFaults.add(UnaryOperator.identity());
    DelayedRead newerPage = delayNextRead();
    CompletableFuture<ScanPlan> newerPlan = handle.planScan(hasTag(tag), Duration.ZERO);
    newerPage.answered().join();

    olderPage.delivery().complete(null);
    assertThat(olderPlan.join().snapshot().getVersion()).isEqualTo(2);
    newerPage.delivery().complete(null);
    assertThat(newerPlan.join().snapshot().getVersion()).isEqualTo(3);
  }

  @Test
  void delaysNewReadsForAPlanThatFasterOnesKeepInvalidating() {
    DelayedRead firstAttempt = delayNextRead();
    CompletableFuture<ScanPlan> slowPlan = handle.planScan(hasTag("a"), Duration.ZERO);
    DelayedRead attempt =
        invalidateThreeAttempts(
            firstAttempt,
            index -> {
              appendFiles(table, "a", 1);
              handle.getSnapshot(Duration.ZERO).join();
            });
    appendFiles(table, "a", 1);
    DelayedRead fastRead = delayNextRead();
    CompletableFuture<Snapshot> newer = handle.getSnapshot(Duration.ZERO);
    assertThat(readFaults).as("the fault of the read that is not sent yet").hasSize(1);

    attempt.delivery().complete(null);
    assertThat(slowPlan.join().files()).hasSize(3);
    fastRead.delivery().complete(null);
    assertThat(newer.join().getFileCount()).isEqualTo(4);
  }

  @Test
  void acknowledgesACommitWhileAnInvalidatedPlanIsStalled() {
    DelayedRead firstAttempt = delayNextRead();
    CompletableFuture<ScanPlan> slowPlan = handle.planScan(hasTag("a"), Duration.ZERO);
    DelayedRead attempt = invalidateThreeAttempts(firstAttempt, this::commitBatch);

    commitBatch(3);

    assertThat(slowPlan).isNotDone();
    attempt.delivery().complete(null);
    assertThat(slowPlan.join().files()).hasSize(4);
  }

  @Test
  void finishesASlowPlanThatTheHandlesOwnAppendsKeepInvalidating() {
    for (int index = 0; index < 12; index++) {
      readFaults.add(
          response ->
              response.thenCombine(
                  scheduler.completeAfter(Duration.ofMillis(100)), (page, unused) -> page));
    }
    CompletableFuture<ScanPlan> slowPlan = handle.planScan(hasTag("a"), Duration.ZERO);

    for (int batchNumber = 0; !slowPlan.isDone(); batchNumber++) {
      commitBatch(batchNumber);
    }

    assertThat(slowPlan).isCompleted();
    assertThat(readFaults).as("the delays of attempts that were not needed").isNotEmpty();
  }

  @Test
  void completesCallsWhileManyCallbacksBlock() throws InterruptedException {
    int callbackCount = 100;
    CountDownLatch blocked = new CountDownLatch(callbackCount);
    CompletableFuture<Void> released = new CompletableFuture<>();
    for (int index = 0; index < callbackCount; index++) {
      DelayedRead read = delayNextRead();
      var unused =
          handle
              .getSnapshotAt(1)
              .thenRun(
                  () -> {
                    blocked.countDown();
                    released.join();
                  });
      scheduler.execute(() -> read.delivery().complete(null));
    }

    try {
      assertThat(blocked.await(1, TimeUnit.MINUTES)).isTrue();
      assertThat(appendFiles(table, "a", 1))
          .isEqualTo(handle.planScan(hasTag("a"), Duration.ZERO).join().files());
    } finally {
      released.complete(null);
    }
  }

  /**
   * Runs {@code invalidate} before each delivery. Returns the fourth attempt, which is answered.
   */
  private DelayedRead invalidateThreeAttempts(DelayedRead firstAttempt, IntConsumer invalidate) {
    DelayedRead attempt = firstAttempt;
    for (int index = 0; index < 3; index++) {
      attempt.answered().join();
      invalidate.accept(index);
      DelayedRead repetition = delayNextRead();
      attempt.delivery().complete(null);
      attempt = repetition;
    }
    attempt.answered().join();
    return attempt;
  }

  @Test
  void refusesToAdvanceAReadThatWasRecordedDuringTheAdvance() {
    AsyncTransaction transaction = handle.beginTransaction().join();
    appendFiles(table, "a", 1);
    beforeChangeRead = () -> transaction.recordRead(hasTag("a"));

    assertThatThrownBy(transaction.advanceReadVersion()::join)
        .hasMessageContaining("was used while");
    assertThatThrownBy(transaction.commitWithoutBatchId()::join)
        .hasCauseInstanceOf(CommitConflictException.class);
  }

  @Test
  void reportsAnUnknownOutcomeIfTheStoreThrowsAnArgumentErrorAfterTheWrite() {
    AtomicBoolean fails = new AtomicBoolean();
    AtomicBoolean hasWritten = new AtomicBoolean();
    ObjectStore failing =
        Reflection.newProxy(
            ObjectStore.class,
            (proxy, method, arguments) -> {
              Object result = method.invoke(store, arguments);
              if (fails.get() && method.getName().equals("createIfAbsent")) {
                hasWritten.set(true);
              }
              return hasWritten.get() && result instanceof CompletableFuture
                  ? failedFuture(new IllegalArgumentException("malformed response"))
                  : result;
            });
    try (Catalog other = Catalog.builder().setObjectStore(failing).build();
        Append append = other.loadTable("tags").beginAppend()) {
      addFiles(append, "a", 1);
      fails.set(true);
      assertThatThrownBy(append::commitWithoutBatchId)
          .isInstanceOf(CommitOutcomeUnknownException.class);
    }
    assertThat(listFiles(table)).hasSize(1);
  }

  private void commitBatch(int batchNumber) {
    try (Append append = handle.beginAppend().join()) {
      addFiles(append, "a", 1);
      append.commitBatch(BatchId.of("writer", batchNumber));
    }
  }

  private DelayedRead delayNextRead() {
    DelayedRead read = new DelayedRead(new CompletableFuture<>(), new CompletableFuture<>());
    readFaults.add(
        response ->
            response
                .whenComplete((value, failure) -> read.answered().complete(null))
                .thenCombine(read.delivery(), (value, unused) -> value));
    return read;
  }

  private void loseCommitResponse(ServiceException.Code code) {
    commitFaults.add(
        response ->
            response.thenCompose(lost -> failedFuture(new ServiceException(code, "injected"))));
  }

  private final class UnreliableService implements TableBackend {
    @Override
    public CompletableFuture<CommitResponse> submitCommit(
        CommitRequest request, RequestContext context) {
      return Objects.requireNonNullElse(
              commitFaults.poll(), UnaryOperator.<CompletableFuture<CommitResponse>>identity())
          .apply(pool.submitCommit(request));
    }

    @Override
    public CompletableFuture<ReadResponse> readSnapshot(
        ReadRequest request, RequestContext context) {
      return Objects.requireNonNullElse(
              readFaults.poll(), UnaryOperator.<CompletableFuture<ReadResponse>>identity())
          .apply(pool.readSnapshot(request));
    }

    @Override
    public CompletableFuture<ConflictResponse> checkConflicts(
        CommitRequest request, RequestContext context) {
      return pool.checkConflicts(request);
    }

    @Override
    public CompletableFuture<ChangesResponse> readChanges(
        ChangesRequest request, RequestContext context) {
      beforeChangeRead.run();
      return pool.readChanges(request);
    }
  }
}
