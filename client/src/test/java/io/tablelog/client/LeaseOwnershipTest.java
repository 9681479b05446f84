package io.tablelog.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.client.internal.connection.LocalEngines;
import io.tablelog.client.internal.sequencing.SequencerClient;
import io.tablelog.client.internal.support.Blocking;
import io.tablelog.client.internal.support.ClientSettings;
import io.tablelog.core.engine.EnginePool;
import io.tablelog.core.engine.EngineSettings;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.routing.ServerRouter;
import io.tablelog.core.runtime.SystemScheduler;
import io.tablelog.core.service.RequestContext;
import io.tablelog.core.service.TableRequest;
import io.tablelog.core.service.TableService;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A lease is renewed exactly while it has a user. */
class LeaseOwnershipTest extends DirectModeFixture {
  private final CompletableFuture<Void> openingGate = new CompletableFuture<>();
  private final CompletableFuture<Void> closure = new CompletableFuture<>();
  private final EnginePool engines =
      new EnginePool(store, SystemScheduler.getInstance(), EngineSettings.createDefault());
  private final TableService gatedService =
      new TableService() {
        @Override
        public <R> CompletableFuture<R> sendRequest(
            TableRequest<R> request, RequestContext context) {
          if (!(request.message() instanceof CommitRequest commit)) {
            return engines.sendRequest(request, context);
          }
          return openingGate
              .thenCompose(unused -> engines.sendRequest(request, context))
              .whenComplete(
                  (response, failure) -> {
                    if (commit.getRecord().hasCloseLease()) {
                      closure.complete(null);
                    }
                  });
        }
      };
  private final Catalog gatedCatalog =
      new Catalog(
          new AsyncCatalog(
              SystemScheduler.getInstance(),
              store,
              gatedService,
              new ClientSettings(
                  "test", Duration.ofHours(1), ClientSettings.DEFAULT_REQUEST_TIMEOUT)),
          new LocalEngines(store, SystemScheduler.getInstance(), /* hasServers= */ false),
          Map.of(),
          new SequencerClient(
              ServerRouter.createDirect(SystemScheduler.getInstance(), gatedService),
              address -> null,
              ClientSettings.DEFAULT_REQUEST_TIMEOUT),
          () -> {});
  private final Table gatedTable = gatedCatalog.loadTable("tags");

  @AfterEach
  void closeGatedCatalog() {
    gatedCatalog.close();
    engines.shutDown().join();
  }

  @Test
  void releasesTheLeaseOfAnInterruptedTransaction() {
    interruptCall(gatedTable::beginTransaction);

    assertLeaseIsReleased();
  }

  @Test
  void waitsForAReleaseOnAnInterruptedThread() {
    CompletableFuture<Void> released =
        new CompletableFuture<>() {
          @Override
          public Void get(long timeout, TimeUnit unit) throws InterruptedException {
            if (Thread.interrupted()) {
              throw new InterruptedException();
            }
            complete(null);
            return join();
          }
        };
    Thread.currentThread().interrupt();

    Blocking.awaitRelease(released);

    assertThat(Thread.interrupted()).isTrue();
    assertThat(released).isDone();
  }

  @Test
  void releasesTheLeaseOfAnInterruptedReplacement() {
    interruptCall(() -> gatedCatalog.beginReplace("tags", TestFiles.DEFINITION));

    assertLeaseIsReleased();
  }

  @Test
  void releasesTheLeaseOfACancelledTransaction() {
    assertThat(gatedTable.getAsync().beginTransaction().cancel(false)).isTrue();

    assertLeaseIsReleased();
  }

  @Test
  void commitsFilesOfADurableLeaseAfterTheLeaseOfTheirListHasClosed() {
    try (DurableLease durable = table.openLease(Duration.ofDays(1));
        Append append = table.beginAppend()) {
      List<DataFile> files = TestFiles.createFiles(durable.createFileAllocator(), "a", 10_000);
      TestFiles.storeFiles(table, files);
      table.releaseLease(append.getFileAllocator().getLeaseId());

      assertThat(table.commitFiles(files, BatchId.of("job", 1)).duplicate()).isFalse();

      catalog.dropTable("tags");
      openingGate.complete(null);
      assertThat(gatedTable.commitFiles(files, BatchId.of("job", 1)).duplicate()).isTrue();
      assertThatThrownBy(() -> table.commitFiles(files, BatchId.of("job", 2)))
          .isInstanceOf(TableDroppedException.class);
    }
  }

  private static void interruptCall(ThrowingCallable call) {
    Thread.currentThread().interrupt();
    assertThatThrownBy(call).hasMessageContaining("interrupted");
    assertThat(Thread.interrupted()).isTrue();
  }

  private void assertLeaseIsReleased() {
    openingGate.complete(null);
    assertThat(closure).succeedsWithin(Duration.ofSeconds(30));
    assertThat(table.getLeases()).isEmpty();
  }
}
