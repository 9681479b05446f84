package io.tablelog.core.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.expression.PredicateCodec;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.format.LogRecord;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.CommitResponse;
import io.tablelog.core.runtime.ManualScheduler;
import io.tablelog.core.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RoundIsolationTest {
  private final TestTable table = new TestTable();
  private final ManualScheduler scheduler = new ManualScheduler();

  @Test
  void failsOnlyTheRequestThatThrowsAndLogsNoneOfItsRecords() {
    TableEngine engine = startEngineThatCannotTimeReservations();
    LogRecord.Builder renewal = LogRecord.newBuilder();
    renewal.getRenewLeaseBuilder().setLeaseId(table.leaseId);
    LogRecord.Builder reservation = renewal.clone();
    reservation
        .getRenewLeaseBuilder()
        .getReservationBuilder()
        .setDurationMs(1000)
        .setPredicate(TestTable.bindPredicate(Predicates.alwaysTrue()));

    List<CompletableFuture<CommitResponse>> responses =
        Stream.of(
                TestTable.createRequest(reservation),
                TestTable.createRequest(renewal),
                table.createAppend("writer", 1, table.createFiles(1, 1)),
                table.createAppend("writer", 2, table.createFiles(1, 1)))
            .map(request -> engine.submitCommit(request.build()))
            .toList();
    scheduler.runFor(Duration.ofSeconds(5));

    assertThatThrownBy(responses.get(0)::join).hasMessageContaining("injected");
    assertThat(responses.subList(1, 4)).allMatch(response -> response.join().hasAccepted());
    assertThat(table.getVersion()).isEqualTo(3);
    assertThat(table.engine.confirmHead().join().getLeases().get(table.leaseId).hasReservation())
        .isFalse();
  }

  @Test
  void decidesAppendsWhileALongReservationIsIndexedOutsideTheLoop() {
    List<Runnable> computations = new ArrayList<>();
    Executor suspendedExecutor = computations::add;
    Scheduler suspending =
        Reflection.newProxy(
            Scheduler.class,
            (proxy, method, arguments) ->
                method.getName().equals("getUrgentExecutor")
                    ? suspendedExecutor
                    : method.invoke(scheduler, arguments));
    LogRecord.Builder reservation = LogRecord.newBuilder();
    reservation
        .getRenewLeaseBuilder()
        .setLeaseId(table.openLease(true))
        .getReservationBuilder()
        .setDurationMs(30_000)
        .setPredicate(
            PredicateCodec.encodePredicate(
                BoundPredicate.or(
                    IntStream.range(100, 1100)
                        .mapToObj(day -> TestTable.bindPredicate(Predicates.equal("day", day)))
                        .map(PredicateCodec::decodePredicate)
                        .toList())));
    TableEngine engine =
        new EnginePool(table.store, suspending, EngineSettings.createDefault())
            .getEngine(TestTable.NAME);

    assertThat(isAccepted(engine, TestTable.createRequest(reservation))).isTrue();
    assertThat(isAccepted(engine, table.createAppend("other", 1, table.createFiles(1, 1))))
        .isTrue();
    assertThat(isAccepted(engine, table.createAppend("covered", 1, table.createFiles(500, 1))))
        .isFalse();

    assertThat(computations).hasSize(1);
    computations.get(0).run();
    assertThat(isAccepted(engine, table.createAppend("other", 2, table.createFiles(1, 1))))
        .isTrue();
    assertThat(isAccepted(engine, table.createAppend("covered", 2, table.createFiles(500, 1))))
        .isFalse();
  }

  private boolean isAccepted(TableEngine engine, CommitRequest.Builder request) {
    CompletableFuture<CommitResponse> response = engine.submitCommit(request.build());
    scheduler.runFor(Duration.ofMillis(100));
    return response.isDone() && response.join().hasAccepted();
  }

  /** The exception follows the addition of the request's record to its round. */
  private TableEngine startEngineThatCannotTimeReservations() {
    Scheduler failing =
        Reflection.newProxy(
            Scheduler.class,
            (proxy, method, arguments) -> {
              if (method.getName().equals("getWallTime")
                  && StackWalker.getInstance()
                      .walk(
                          frames ->
                              frames.anyMatch(
                                  frame -> frame.getClassName().endsWith(".LoggedReservations")))) {
                throw new IllegalStateException("injected");
              }
              return method.invoke(scheduler, arguments);
            });
    return new EnginePool(table.store, failing, EngineSettings.createDefault())
        .getEngine(TestTable.NAME);
  }
}
