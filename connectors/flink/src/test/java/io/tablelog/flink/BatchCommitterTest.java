package io.tablelog.flink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.reflect.Reflection;
import io.tablelog.client.BatchId;
import io.tablelog.client.Catalog;
import io.tablelog.client.DurableLease;
import io.tablelog.core.file.FileList;
import io.tablelog.flink.connection.TableClient;
import io.tablelog.flink.sink.PendingBatch;
import io.tablelog.flink.sink.RunId;
import io.tablelog.flink.sink.SinkSettings;
import io.tablelog.flink.sink.WriteResult;
import io.tablelog.flink.sink.commit.BatchCommitter;
import io.tablelog.flink.sink.commit.BatchSequence;
import io.tablelog.flink.sink.commit.StateRecovery;
import io.tablelog.flink.sink.write.TablelogSinkWriter;
import io.tablelog.storage.ObjectStore;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.flink.api.connector.sink2.Committer.CommitRequest;
import org.apache.flink.types.Row;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class BatchCommitterTest extends SequenceJobFixture {
  private static final RunId RUN_ID = new RunId("run");

  /** Runs one attempt of a job without checkpoints, up to its commit. */
  private PendingBatch writeWholeInput(RunId runId, long rowCount) throws IOException {
    SinkSettings settings = createSink().setWriterId("w").loadSettings();
    BatchSequence batches =
        new BatchSequence(settings, new StateRecovery(table, settings, runId).recoverState(null));
    try (TablelogSinkWriter writer = createWriter(createSink())) {
      for (long id = 0; id < rowCount; id++) {
        writer.write(Row.of(id, "a"), null);
      }
      writer.flush(true);
      batches.addResult(finishBatch(writer));
    }
    return Iterables.getOnlyElement(batches.finishBatch(true));
  }

  /** Returns the committer's signals to Flink, which takes their absence for success. */
  private List<String> commitBatch(Catalog client, PendingBatch batch) {
    RecordingRequest request = new RecordingRequest(batch, new ArrayList<>());
    new BatchCommitter(
            createSink().loadSettings(),
            List.of(),
            RUN_ID,
            () -> new TableClient(client, client.loadTable("t")))
        .commit(List.of(request));
    return request.signals();
  }

  @Test
  void repeatsACommitWithAnUnknownOutcomeAndKeepsItsLease() throws Exception {
    PendingBatch batch = writeWholeInput(RUN_ID, 3);
    ObjectStore unresponsiveStore =
        Reflection.newProxy(
            ObjectStore.class,
            (proxy, method, arguments) ->
                method.getName().equals("createIfAbsent")
                    ? new CompletableFuture<>()
                    : method.invoke(catalog.getObjectStore(), arguments));
    try (Catalog client =
        Catalog.builder()
            .setObjectStore(unresponsiveStore)
            .setRequestTimeout(Duration.ofSeconds(3))
            .build()) {
      assertThat(commitBatch(client, batch)).containsExactly("retry");
    }
    assertThat(table.getLeases()).hasSize(1);

    assertThat(commitBatch(catalog, batch)).isEmpty();
    assertThat(table.getLeases()).isEmpty();
    assertThat(commitBatch(catalog, batch)).containsExactly("duplicate");
    assertIdsBelow(3);
  }

  @Test
  void takesTheRepeatedInputOfTheSameRunForADuplicate() throws Exception {
    assertThat(commitBatch(catalog, writeWholeInput(RUN_ID, 3))).isEmpty();
    assertThat(commitBatch(catalog, writeWholeInput(RUN_ID, 3))).containsExactly("duplicate");
    assertThatThrownBy(() -> commitBatch(catalog, writeWholeInput(RUN_ID, 4)))
        .hasStackTraceContaining("other rows after a failover");
    assertThatThrownBy(() -> writeWholeInput(new RunId("other"), 3))
        .hasStackTraceContaining("newer batches of this writer");
    assertIdsBelow(3);
  }

  @Test
  void refusesATableThatLacksThePrecedingBatch() throws Exception {
    PendingBatch batch =
        new PendingBatch(table.getId(), BatchId.of("w", 1), writeWholeInput(RUN_ID, 3).content());
    assertThatThrownBy(() -> commitBatch(catalog, batch))
        .hasStackTraceContaining("lacks the preceding batch");
    assertThat(table.getSnapshot().getFileCount()).isZero();
  }

  @Test
  @Timeout(60)
  void repeatsAFailedReleaseWithoutAnotherBatch() throws Exception {
    DurableLease lease = table.openLease(Duration.ofDays(1));
    PendingBatch batch =
        new PendingBatch(
            table.getId(),
            BatchId.of("w", 0),
            new WriteResult(FileList.EMPTY, List.of(lease.getId())));
    AtomicBoolean isStoreDown = new AtomicBoolean(true);
    ObjectStore store =
        Reflection.newProxy(
            ObjectStore.class,
            (proxy, method, arguments) ->
                method.getName().equals("createIfAbsent") && isStoreDown.get()
                    ? CompletableFuture.failedFuture(new IOException("injected"))
                    : method.invoke(catalog.getObjectStore(), arguments));
    Catalog client =
        Catalog.builder().setObjectStore(store).setRequestTimeout(Duration.ofSeconds(3)).build();

    try (BatchCommitter committer =
        new BatchCommitter(
            createSink().loadSettings(),
            List.of(),
            RUN_ID,
            () -> new TableClient(client, client.loadTable("t")))) {
      committer.commit(List.of(new RecordingRequest(batch, new ArrayList<>())));
      assertThat(table.getLeases()).hasSize(1);

      isStoreDown.set(false);
      waitUntil(() -> table.getLeases().isEmpty());
    }
  }

  private record RecordingRequest(PendingBatch batch, List<String> signals)
      implements CommitRequest<PendingBatch> {
    @Override
    public PendingBatch getCommittable() {
      return batch;
    }

    @Override
    public int getNumberOfRetries() {
      return 0;
    }

    @Override
    public void signalFailedWithKnownReason(Throwable failure) {
      signals.add("discard");
    }

    @Override
    public void signalFailedWithUnknownReason(Throwable failure) {
      signals.add("failure");
    }

    @Override
    public void retryLater() {
      signals.add("retry");
    }

    @Override
    public void updateAndRetryLater(PendingBatch replacement) {
      signals.add("replace");
    }

    @Override
    public void signalAlreadyCommitted() {
      signals.add("duplicate");
    }
  }
}
