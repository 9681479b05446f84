package io.tablelog.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.tablelog.core.expression.Predicates;
import io.tablelog.jobs.JobResult;
import io.tablelog.jobs.rewrite.RedoPolicy;
import io.tablelog.planner.engine.Execution;
import io.tablelog.storage.MemoryObjectStore;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.StorageException;
import java.time.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Tests what the small files of streams cost the statements that must catch up with them. */
class SmallFileBacklogTest {
  private static final List<Row> ROWS = List.of(new Row(1L, 0, 1L), new Row(2L, 0, 2L));
  private static final Merge FIRST_MERGE = Merge.createUpsert(List.of(ROWS.get(0)));
  private static final Merge SECOND_MERGE = Merge.createUpsert(List.of(ROWS.get(1)));

  private final Set<String> readKeys = ConcurrentHashMap.newKeySet();
  private final List<String> taskDescriptions = new ArrayList<>();
  private final TestTable table = new TestTable(createObservedStore(), true, true);
  private volatile Predicate<String> isUnreadable = key -> false;

  @AfterEach
  void closeTable() {
    table.close();
  }

  @Test
  void examinesHundredsOfSmallFilesWithoutTasks() {
    appendFiles(1);

    JobResult result = commitMerge(FIRST_MERGE, runAfterFirstRound(() -> appendFiles(300)));

    assertThat(taskDescriptions).containsOnly("Reading the source");
    table.checkSerialResult(FIRST_MERGE, result.version());
  }

  @Test
  void joinsHundredsOfSmallFilesWithoutTasks() {
    appendFiles(1);
    TargetQuery query =
        new TargetQuery(TargetQuery.JoinKind.SEMI, FIRST_MERGE, /* columnName= */ null, false, 0);

    var unused =
        commitStatement(
            runAfterFirstRound(() -> appendFiles(300)),
            createStatement -> query.prepareStatement(FIRST_MERGE, ROWS, createStatement));

    assertThat(taskDescriptions).containsOnly("Reading the source");
  }

  @Test
  void readsEachFileOnceForConcurrentStatements() {
    appendFiles(5);

    JobResult result =
        commitMerge(
            FIRST_MERGE,
            runAfterFirstRound(
                () -> {
                  isUnreadable = Set.copyOf(readKeys)::contains;
                  commitMerge(SECOND_MERGE, round -> {});
                }));

    assertThat(readKeys).filteredOn(isUnreadable).hasSize(5);
    isUnreadable = key -> false;
    table.checkSerialResult(SECOND_MERGE, result.version() - 1);
    table.checkSerialResult(FIRST_MERGE, result.version());
  }

  @Test
  void repeatsAReadThatFailedForAConcurrentStatement() {
    appendFiles(1);

    JobResult result =
        commitMerge(
            FIRST_MERGE,
            runAfterFirstRound(
                () -> {
                  appendFiles(1);
                  isUnreadable = key -> true;
                  assertThatThrownBy(() -> commitMerge(SECOND_MERGE, round -> {}))
                      .hasMessageContaining("injected failure");
                  isUnreadable = key -> false;
                }));

    table.checkSerialResult(FIRST_MERGE, result.version());
  }

  private void appendFiles(int fileCount) {
    for (int index = 0; index < fileCount; index++) {
      table.appendRows(ROWS);
    }
  }

  private static IntConsumer runAfterFirstRound(Runnable action) {
    return round -> {
      if (round == 1) {
        action.run();
      }
    };
  }

  private JobResult commitMerge(Merge merge, IntConsumer roundListener) {
    return commitStatement(roundListener, createStatement -> createStatement.apply(merge));
  }

  private JobResult commitStatement(
      IntConsumer roundListener,
      Function<Function<Merge, MergeStatement>, MergeStatement> prepareStatement) {
    Execution delegate = new SerializingExecution(2, 1 << 20, 16 << 20);
    Execution execution =
        Reflection.newProxy(
            Execution.class,
            (proxy, method, arguments) -> {
              if (method.getName().equals("runTasks")) {
                taskDescriptions.add((String) arguments[0]);
              }
              return method.invoke(delegate, arguments);
            });
    return new RowChangeJob(
            table.getTable(),
            "merge",
            RedoPolicy.DEFAULT,
            transaction ->
                prepareStatement.apply(
                    merge ->
                        new MergeStatement(
                            table.createEngine(merge, -1, Integer.MAX_VALUE, false),
                            execution,
                            Predicates.alwaysFalse(),
                            roundListener)))
        .commitWithoutBatchId();
  }

  private ObjectStore createObservedStore() {
    ObjectStore memory = new MemoryObjectStore(Clock.systemUTC());
    return Reflection.newProxy(
        ObjectStore.class,
        (proxy, method, arguments) -> {
          if (method.getName().equals("getRange")
              && arguments[0] instanceof String key
              && key.endsWith(".parquet")) {
            if (isUnreadable.test(key)) {
              return CompletableFuture.failedFuture(
                  new StorageException("injected failure", /* retryable= */ false));
            }
            readKeys.add(key);
          }
          return method.invoke(memory, arguments);
        });
  }
}
