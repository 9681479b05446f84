package io.tablelog.sequencer;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.client.AsyncCatalog;
import io.tablelog.client.BatchId;
import io.tablelog.client.Catalog;
import io.tablelog.client.GroupedBatch;
import io.tablelog.client.Table;
import io.tablelog.client.internal.support.ClientSettings;
import io.tablelog.core.runtime.SystemScheduler;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.service.RequestContext;
import io.tablelog.core.service.TableRequest;
import io.tablelog.core.service.TableService;
import io.tablelog.jobs.JobResult;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.parquet.write.WriterOptions;
import io.tablelog.sequencer.index.IndexMemory;
import io.tablelog.sequencer.index.KeyIndex;
import io.tablelog.storage.MemoryObjectStore;
import io.tablelog.storage.ObjectStore;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The outcomes of chained attempts arrive in another order than their entries. */
@Timeout(120)
final class ReorderedResponseTest {
  private static final TableDefinition DEFINITION =
      TableDefinition.parseText("id bigint").withPrimaryKey(List.of("id"));

  /** For each decided attempt, the future whose completion lets its response pass, or fails it. */
  private final BlockingQueue<CompletableFuture<Void>> deliveries = new LinkedBlockingQueue<>();

  @Test
  void completesAGroupWhoseEntryIsFollowedAfterItsResponseWasLost() throws Exception {
    ObjectStore store = new MemoryObjectStore(InstantSource.system());
    try (Catalog catalog = Catalog.builder().setObjectStore(store).build();
        FileStores fileStores = new FileStores(Map.of())) {
      catalog.createTable("t", DEFINITION);
      AsyncCatalog delayingCatalog =
          new AsyncCatalog(
              SystemScheduler.getInstance(),
              store,
              delayResponses(catalog.getEngine("t")),
              new ClientSettings("test", Duration.ofHours(1), Duration.ofMinutes(1)));
      Table table = new Table(delayingCatalog.loadTable("t").join(), catalog);
      Sequencer sequencer =
          new Sequencer(
              table,
              fileStores,
              WriterOptions.DEFAULT,
              new KeyIndex(table, fileStores, new IndexMemory(1 << 26)));
      CompletableFuture<JobResult> first = submitUpsert(sequencer, 1);
      CompletableFuture<Void> firstDelivery = deliveries.take();
      CompletableFuture<JobResult> second = submitUpsert(sequencer, 2);
      CompletableFuture<Void> secondDelivery = deliveries.take();
      CompletableFuture<JobResult> third = submitUpsert(sequencer, 3);
      CompletableFuture<Void> thirdDelivery = deliveries.take();

      secondDelivery.completeExceptionally(new IllegalStateException("The response is lost"));
      thirdDelivery.complete(null);

      assertThat(second.get(30, SECONDS).version()).isEqualTo(third.join().version() - 1);
      firstDelivery.complete(null);
      assertThat(first.join().version()).isEqualTo(third.join().version() - 2);
      sequencer.close();
      delayingCatalog.close().join();
    }
  }

  private TableService delayResponses(TableService engine) {
    return new TableService() {
      @Override
      public <R> CompletableFuture<R> sendRequest(TableRequest<R> request, RequestContext context) {
        CompletableFuture<R> response = engine.sendRequest(request, context);
        if (!(request instanceof TableRequest.Commit commit)
            || commit.message().getRecord().getEntry().getMembersCount() == 0) {
          return response;
        }
        return response.thenCompose(
            decided -> {
              CompletableFuture<Void> delivery = new CompletableFuture<>();
              CompletableFuture<R> delivered = delivery.thenApply(unused -> decided);
              deliveries.add(delivery);
              return delivered;
            });
      }
    };
  }

  private static CompletableFuture<JobResult> submitUpsert(Sequencer sequencer, long id) {
    return sequencer.submitBatch(
        ChangeBatch.builder(DEFINITION).addUpsert(Map.of("id", id)).build(),
        GroupedBatch.of(BatchId.of("writer", id), Sequencer.OPERATION));
  }
}
