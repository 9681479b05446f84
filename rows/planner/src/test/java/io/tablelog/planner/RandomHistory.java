package io.tablelog.planner;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tablelog.client.BatchId;
import io.tablelog.client.Transaction;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.core.schema.TableProperties;
import io.tablelog.jobs.JobResult;
import io.tablelog.jobs.rewrite.RedoPolicy;
import io.tablelog.planner.engine.Execution;
import io.tablelog.planner.engine.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.LongFunction;
import java.util.stream.Stream;

/**
 * Runs generated statements on one thread. Between a statement's rounds it runs appends, restores,
 * compactions and other statements on the same keys, so a seed determines the interleaving.
 */
final class RandomHistory implements AutoCloseable {
  private static final int STATEMENT_COUNT = 4;
  private static final int MAX_DEPTH = 2;
  private static final int MAX_DISTURBED_ROUND_COUNT = 3;

  private final Random random;
  private final TestTable table;
  private final int keyCount;
  private final List<JobResult> results = new ArrayList<>();
  private boolean generatesQueries;

  RandomHistory(long seed) {
    random = new Random(new SplittableRandom(seed).nextLong());
    table = new TestTable(random.nextInt(4) > 0, random.nextInt(5) > 0);
    keyCount = 4 << random.nextInt(6);
  }

  /** Makes the source of each outermost statement depend on a {@link TargetQuery}. */
  void enableTargetQueries() {
    generatesQueries = true;
  }

  void setSortColumn(String name) {
    table.getTable().alterTable(SchemaChange.setProperty(TableProperties.SORT_BY, name));
  }

  /** Checks each statement against a serial execution, and returns their results. */
  @CanIgnoreReturnValue
  List<JobResult> runStatements() {
    for (int index = 0; index < STATEMENT_COUNT; index++) {
      table.appendRows(generateRows(keyCount));
      if (generatesQueries) {
        runStatementWithQuery();
      } else {
        runStatement(0);
      }
    }
    return results;
  }

  @Override
  public void close() {
    table.close();
  }

  private void runStatement(int depth) {
    Merge generated = Merge.generateMerge(random, generateRows(keyCount));
    boolean readsTarget = random.nextInt(12) == 0;
    LongFunction<Merge> bindVersion =
        version -> readsTarget ? generated.withSource(readFirstPartition(version)) : generated;
    Execution execution =
        new SerializingExecution(
            1 + random.nextInt(4),
            chooseValue(300, 2000, 1 << 20),
            chooseValue(0, 300_000, 1 << 24));
    long hashMask = chooseValue(-1, -1, 7);
    int maxFileRowCount = chooseValue(5, 1000, 1000);
    AtomicInteger disturbedRoundCount =
        new AtomicInteger(depth == MAX_DEPTH ? 0 : MAX_DISTURBED_ROUND_COUNT - 2 * depth);
    JobResult result =
        new RowChangeJob(
                table.getTable(),
                "merge",
                // A delayed writer would wait for the statement on the statement's own thread.
                RedoPolicy.DEFAULT.withReservation(Duration.ZERO),
                transaction ->
                    new MergeStatement(
                        table.createEngine(
                            bindVersion.apply(transaction.getSnapshot().getVersion()),
                            hashMask,
                            maxFileRowCount,
                            true),
                        execution,
                        readsTarget ? Predicates.equal("part", 0) : Predicates.alwaysFalse(),
                        round -> {
                          if (disturbedRoundCount.getAndDecrement() > 0) {
                            runConcurrentCommits(depth + 1);
                          }
                        }))
            .commitBatch(BatchId.of("merges", random.nextLong(Long.MAX_VALUE)));
    table.checkSerialResult(bindVersion.apply(result.version() - 1), result.version());
    results.add(result);
  }

  private void runStatementWithQuery() {
    Merge merge =
        Stream.generate(() -> Merge.generateMerge(random, generateRows(keyCount)))
            .filter(candidate -> !candidate.source().isEmpty())
            .findFirst()
            .orElseThrow();
    TargetQuery query = TargetQuery.generateQuery(random);
    LongFunction<Merge> bindVersion =
        version -> merge.withSource(query.evaluateSource(merge.source(), readRows(version)));
    Execution execution =
        new SerializingExecution(
            1 + random.nextInt(4),
            chooseValue(2000, 1 << 20, 1 << 20),
            chooseValue(0, 300_000, 1 << 24));
    long hashMask = chooseValue(-1, -1, 7);
    int maxFileRowCount = chooseValue(5, 1000, 1000);
    AtomicInteger disturbedRoundCount = new AtomicInteger(MAX_DISTURBED_ROUND_COUNT);
    BiFunction<Merge, Predicate, MergeStatement> createStatement =
        (bound, otherReads) ->
            new MergeStatement(
                table.createEngine(bound, hashMask, maxFileRowCount, true),
                execution,
                otherReads,
                round -> {
                  if (disturbedRoundCount.getAndDecrement() > 0) {
                    runConcurrentCommits(MAX_DEPTH);
                  }
                });
    StatementFactory factory =
        new StatementFactory() {
          private int runCount;

          @Override
          public Statement prepareStatement(Transaction transaction) {
            // Beside appends, a statement runs again whole only once.
            disturbedRoundCount.set(disturbedRoundCount.get() == MAX_DISTURBED_ROUND_COUNT ? 1 : 0);
            return createStatement.apply(
                bindVersion.apply(transaction.getSnapshot().getVersion()), Predicates.alwaysTrue());
          }

          @Override
          public Statement prepareIncrementalStatement(Transaction transaction) {
            if (++runCount > 1) {
              disturbedRoundCount.set(0);
            }
            return query.prepareStatement(
                merge,
                readRows(transaction.getSnapshot().getVersion()),
                bound -> createStatement.apply(bound, Predicates.alwaysFalse()));
          }

          @Override
          public boolean hasFailedRun() {
            return true;
          }
        };
    JobResult result =
        new RowChangeJob(
                table.getTable(),
                "merge",
                RedoPolicy.DEFAULT.withReservation(Duration.ZERO),
                factory)
            .commitBatch(BatchId.of("merges", random.nextLong(Long.MAX_VALUE)));
    table.checkSerialResult(bindVersion.apply(result.version() - 1), result.version());
    results.add(result);
  }

  private void runConcurrentCommits(int depth) {
    for (int count = 1 + random.nextInt(4); count > 0; count--) {
      switch (random.nextInt(10)) {
        case 0, 1, 2 -> table.appendRows(generateRows(chooseValue(2, 8, keyCount)));
        case 3, 4, 5 -> runStatement(depth);
        case 6, 7 -> table.compactFiles(random, 0.6);
        default -> {
          long head = table.getTable().getSnapshot().getVersion();
          table
              .getTable()
              .restoreVersion(
                  Math.max(2, head - 1 - random.nextInt(6)), BatchId.of("restores", head));
        }
      }
    }
  }

  private List<Row> readRows(long version) {
    return table.readRows(version).stream().map(StoredRow::row).toList();
  }

  private List<Row> readFirstPartition(long version) {
    return readRows(version).stream().filter(row -> row.part() == 0).toList();
  }

  /** Half of the batches have a narrow range of keys, so that statistics prune files. */
  private List<Row> generateRows(int maxRowCount) {
    int rangeSize = chooseValue(keyCount, keyCount / 4);
    long firstKey = random.nextInt(keyCount - rangeSize + 1);
    int partitionCount = chooseValue(1, Merge.PARTITION_COUNT, Merge.PARTITION_COUNT);
    return Stream.generate(
            () ->
                new Row(
                    random.nextInt(15) == 0 ? null : firstKey + random.nextInt(rangeSize),
                    random.nextInt(partitionCount),
                    random.nextInt(1000)))
        .limit(1L + random.nextInt(maxRowCount))
        .toList();
  }

  private int chooseValue(int... values) {
    return values[random.nextInt(values.length)];
  }
}
