package io.tablelog.verification;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.client.AsyncTransaction;
import io.tablelog.client.BatchId;
import io.tablelog.client.CommitConflictException;
import io.tablelog.client.Committed;
import io.tablelog.client.PredecessorException;
import io.tablelog.client.PreviousBatch;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Races for a predecessor that few random seeds reach. */
class PredecessorTest extends ScenarioTest {
  @Test
  void refusesTheSecondSuccessorInOneLogObject() {
    cluster.startServer("server");
    AsyncTransaction first = beginSuccessor(PreviousBatch.NONE);
    AsyncTransaction second = beginSuccessor(PreviousBatch.NONE);
    CheckedTable.PreparedAppend append =
        loop.awaitResult(openTable().prepareAppend(createRows("a")));

    // Both successors arrive while this append's log object is being written.
    CompletableFuture<Committed> inFlight = append.commitBatch(createBatchId());
    loop.advanceTime(Duration.ofMillis(3));
    CompletableFuture<Committed> accepted = first.commitBatch(BatchId.of("stream", 0));
    loop.advanceTime(Duration.ofMillis(3));

    assertFailure(second.commitBatch(BatchId.of("stream", 1)), PredecessorException.class);
    assertThat(loop.awaitResult(accepted).version())
        .isEqualTo(loop.awaitResult(inFlight).version() + 1);
  }

  @Test
  void keepsRefusingARequestWhosePredecessorWasMissing() {
    BatchId predecessor = BatchId.of("stream", 0);
    BatchId batch = BatchId.of("stream", 1);
    AsyncTransaction transaction = beginSuccessor(PreviousBatch.of(predecessor));
    assertFailure(transaction.commitBatch(batch), PredecessorException.class);

    loop.awaitResult(openTable().appendRows(predecessor, createRows("a")));

    assertFailure(transaction.commitBatch(batch), CommitConflictException.class);
  }

  private AsyncTransaction beginSuccessor(PreviousBatch predecessor) {
    AsyncTransaction transaction = loop.awaitResult(openTable().table.beginTransaction());
    transaction.setPredecessor(predecessor);
    return transaction;
  }
}
