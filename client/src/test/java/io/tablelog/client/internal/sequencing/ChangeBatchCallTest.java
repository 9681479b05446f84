package io.tablelog.client.internal.sequencing;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.tablelog.client.AsyncTable;
import io.tablelog.client.BatchId;
import io.tablelog.client.Catalog;
import io.tablelog.client.CommitOutcomeUnknownException;
import io.tablelog.client.GroupedBatch;
import io.tablelog.client.TablelogException;
import io.tablelog.client.internal.support.Failures;
import io.tablelog.core.routing.ServerConnection;
import io.tablelog.core.routing.ServerRouter;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.runtime.SystemScheduler;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.protocol.BatchResult;
import io.tablelog.storage.MemoryObjectStore;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Tests the order and the deadlines of one writer's batches, while its servers change. */
final class ChangeBatchCallTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final BatchResult RESULT = BatchResult.newBuilder().setVersion(1).build();

  private final AtomicLong nowNanos = new AtomicLong();
  private final Scheduler scheduler =
      Reflection.newProxy(
          Scheduler.class,
          (proxy, method, arguments) ->
              method.getName().equals("getNanoTime")
                  ? nowNanos.get()
                  : method.invoke(SystemScheduler.getInstance(), arguments));
  private final Catalog catalog =
      Catalog.builder().setObjectStore(new MemoryObjectStore(InstantSource.system())).build();
  private final AsyncTable table =
      catalog.createTable("t", TableDefinition.parseText("id int")).getAsync();
  private final ServerRouter router =
      ServerRouter.createDirect(scheduler, table.getSession().getService());
  private final SequencerRoute route =
      new SequencerRoute(router, List::of, new BatchLeases(table::createRotatingLease), scheduler);
  private final List<String> starts = new CopyOnWriteArrayList<>();
  private final CompletableFuture<BatchResult> firstOutcome = new CompletableFuture<>();

  @AfterEach
  void closeCatalog() {
    catalog.close();
  }

  @Test
  void waitsForABatchAtTheServersAfterTheirRemoval() {
    addServer();
    var unused = submitBatch(0, firstOutcome);
    router.removeServer("server");

    CompletableFuture<BatchResult> second = submitBatch(1, completedFuture(RESULT));

    assertThat(starts).containsExactly("server 0");
    firstOutcome.complete(RESULT);
    second.join();
    assertThat(starts).containsExactly("server 0", "local 1");
  }

  @Test
  void waitsForAllLocalBatchesAfterTheFirstServerAppears() {
    var unused = submitBatch(0, firstOutcome);
    submitBatch(1, completedFuture(RESULT)).join();
    addServer();

    CompletableFuture<BatchResult> third = submitBatch(2, completedFuture(RESULT));

    assertThat(starts).containsExactly("local 0", "local 1");
    firstOutcome.complete(RESULT);
    third.join();
    assertThat(starts).containsExactly("local 0", "local 1", "server 2");
  }

  @Test
  void timesOutTogetherWithTheBatchAheadOfIt() {
    addServer();
    var unused = submitBatch(0, firstOutcome);
    CompletableFuture<BatchResult> second = submitBatch(1, completedFuture(RESULT));

    nowNanos.addAndGet(TIMEOUT.toNanos() + 1);
    firstOutcome.completeExceptionally(
        Failures.createUnknownOutcome(new TablelogException("timeout", null)));

    assertThatThrownBy(second::join).hasCauseInstanceOf(CommitOutcomeUnknownException.class);
    assertThat(starts).containsExactly("server 0");
  }

  @Test
  void restartsItsTimeoutWhenTheBatchAheadOfItCommits() {
    addServer();
    var unused = submitBatch(0, firstOutcome);
    CompletableFuture<BatchResult> second = submitBatch(1, completedFuture(RESULT));

    nowNanos.addAndGet(TIMEOUT.toNanos() + 1);
    firstOutcome.complete(RESULT);

    assertThat(second.join()).isEqualTo(RESULT);
  }

  private void addServer() {
    router.addServer(
        "server",
        Reflection.newProxy(
            ServerConnection.class, (proxy, method, arguments) -> new CompletableFuture<>()));
  }

  private CompletableFuture<BatchResult> submitBatch(
      long batchNumber, CompletableFuture<BatchResult> outcome) {
    GroupedBatch member = GroupedBatch.of(BatchId.of("writer", batchNumber), "upsert");
    BatchDeadline deadline = new BatchDeadline(scheduler, TIMEOUT);
    return route
        .enqueueCall(
            member.getBatch(),
            previous ->
                new ChangeBatchCall(
                    table.getSession(),
                    route,
                    member,
                    deadline,
                    /* usesSharedSequencer= */ true,
                    previous))
        .startCall(
            () -> {
              starts.add("server " + batchNumber);
              return outcome.thenApply(Optional::of);
            },
            () -> {
              starts.add("local " + batchNumber);
              return outcome;
            });
  }
}
