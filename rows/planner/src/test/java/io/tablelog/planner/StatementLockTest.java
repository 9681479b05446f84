package io.tablelog.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.tablelog.client.CommitConflictException;
import io.tablelog.client.Transaction;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.runtime.SystemScheduler;
import io.tablelog.jobs.Job;
import io.tablelog.jobs.JobResult;
import io.tablelog.jobs.rewrite.RedoPolicy;
import io.tablelog.storage.MemoryObjectStore;
import io.tablelog.storage.ObjectStore;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class StatementLockTest {
  private static final List<Row> ROWS = List.of(new Row(1L, 0, 1L));
  private static final Merge MERGE = Merge.createUpsert(ROWS);

  @Test
  void runsFewRoundsWhileAReservationDelaysIt() {
    try (TestTable table = new TestTable(true, true);
        Transaction earlier = table.getTable().beginTransaction()) {
      table.appendRows(ROWS);
      Duration turn = Duration.ofSeconds(3);
      Instant turnEnd = Instant.now().plus(turn);
      earlier.reserveRewrites(Predicates.alwaysTrue(), turn);

      JobResult result =
          createJob(
                  table,
                  RedoPolicy.DEFAULT,
                  transaction -> {
                    if (Instant.now().isBefore(turnEnd) && !transaction.isHolding()) {
                      table.appendRows(ROWS);
                    }
                  })
              .commitWithoutBatchId();

      assertThat(result.roundCount()).isLessThan(10);
      table.checkSerialResult(MERGE, result.version());
    }
  }

  @Test
  void failsWithoutAHoldIfNoRoundCanFitInOne() {
    Duration reservation = Duration.ofMillis(20);
    AtomicBoolean hasLostHold = new AtomicBoolean();
    try (TestTable table =
        new TestTable(createSlowStore(reservation.multipliedBy(2)), true, true)) {
      table.appendRows(ROWS);
      Job job =
          createJob(
              table,
              RedoPolicy.DEFAULT.withReservation(reservation),
              transaction -> {
                hasLostHold.set(transaction.getLostHoldCount() > 0);
                table.appendRows(ROWS);
              });

      assertThatThrownBy(job::commitWithoutBatchId)
          .isInstanceOf(CommitConflictException.class)
          .hasMessageContaining("cannot catch up");
      assertThat(hasLostHold).isFalse();
    }
  }

  private static Job createJob(
      TestTable table, RedoPolicy policy, Consumer<Transaction> roundListener) {
    return new RowChangeJob(
        table.getTable(),
        "merge",
        policy,
        transaction ->
            new MergeStatement(
                table.createEngine(MERGE, -1, Integer.MAX_VALUE, false),
                new SerializingExecution(2, 1 << 20, 1 << 24),
                Predicates.alwaysFalse(),
                round -> roundListener.accept(transaction)));
  }

  /** Returns a store that answers each upload of a data object after {@code latency}. */
  private static ObjectStore createSlowStore(Duration latency) {
    ObjectStore memory = new MemoryObjectStore(Clock.systemUTC());
    return Reflection.newProxy(
        ObjectStore.class,
        (proxy, method, arguments) -> {
          Object result = method.invoke(memory, arguments);
          return method.getName().equals("putObject") && arguments[0].toString().contains("/data/")
              ? SystemScheduler.getInstance()
                  .completeAfter(latency)
                  .thenCompose(unused -> (CompletableFuture<?>) result)
              : result;
        });
  }
}
