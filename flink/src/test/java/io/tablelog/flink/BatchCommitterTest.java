package io.tablelog.flink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.tablelog.client.BatchId;
import io.tablelog.client.Catalog;
import io.tablelog.storage.ObjectStore;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.flink.api.connector.sink2.Committer.CommitRequest;
import org.apache.flink.types.Row;
import org.junit.jupiter.api.Test;

class BatchCommitterTest extends SequenceJobFixture {
  private static final RunId RUN_ID = new RunId("run");

  /** Runs one attempt of a job without checkpoints, up to its commit. */
  private PendingBatch writeWholeInput(RunId runId, long rowCount) throws IOException {
    BatchSequence batches =
        new BatchSequence(
            new StateRecovery(table, createSink().setWriterId("w").loadSettings(), runId)
                .recoverState(null));
    try (TablelogSinkWriter writer = createWriter(createSink())) {
      for (long id = 0; id < rowCount; id++) {
        writer.write(Row.of(id, "a"), null);
      }
      writer.flush(true);
      batches.addResult(finishBatch(writer));
    }
    return batches.finishBatch(true).orElseThrow();
  }

  /** Returns the committer's signals to Flink, which takes their absence for success. */
  private List<String> commitBatch(Catalog client, PendingBatch batch) {
    RecordingRequest request = new RecordingRequest(batch, new ArrayList<>());
    new BatchCommitter(
            createSink().loadSettings(), () -> new TableClient(client, client.loadTable("t")))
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
        .hasStackTraceContaining("newer batches of this writer");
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
