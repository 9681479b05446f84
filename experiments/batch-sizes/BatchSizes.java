import io.tablelog.client.BatchId;
import io.tablelog.client.Catalog;
import io.tablelog.client.Table;
import io.tablelog.data.DataEngine;
import io.tablelog.data.input.RowSource;
import io.tablelog.enginebench.workload.KeyType;
import io.tablelog.enginebench.workload.SourceRow;
import io.tablelog.sequencer.KeyedTable;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Times appends and lookups with the engine benchmark's 30 columns. The arguments are {@code append
 * ROW_COUNT DAY_COUNT ROUND_COUNT}, {@code load ROW_COUNT DAY_COUNT} or {@code lookup ROW_COUNT
 * DAY_COUNT ROUND_COUNT}.
 */
public final class BatchSizes {
  private static final int ROWS_PER_LOADED_FILE = 2_000_000;

  public static void main(String[] arguments) {
    int rowCount = Integer.parseInt(arguments[1]);
    int dayCount = Integer.parseInt(arguments[2]);
    try (Catalog catalog =
            Catalog.builder()
                .setWarehouse(System.getenv("TABLELOG_WAREHOUSE"))
                .setServers(List.of(System.getenv("TABLELOG_SERVERS").split(",")))
                .build();
        DataEngine engine = DataEngine.openEngine()) {
      Table table = catalog.loadTable("events");
      switch (arguments[0]) {
        case "load" -> loadRows(engine, table, rowCount, dayCount);
        case "append" ->
            timeRounds(arguments, round -> prepareAppend(engine, table, rowCount, dayCount, round));
        case "lookup" ->
            timeRounds(arguments, round -> prepareLookup(table, rowCount, dayCount, round));
        default -> throw new IllegalArgumentException("Unknown command=" + arguments[0]);
      }
    }
  }

  private static void loadRows(DataEngine engine, Table table, int rowCount, int dayCount) {
    int fileCount = rowCount / ROWS_PER_LOADED_FILE;
    IntStream.range(0, fileCount)
        .parallel()
        .forEach(
            file -> {
              long start = (long) file * ROWS_PER_LOADED_FILE;
              Iterable<List<Object>> rows =
                  () ->
                      IntStream.range(0, ROWS_PER_LOADED_FILE)
                          .mapToObj(index -> createRow(start + index, file % dayCount))
                          .iterator();
              engine.appendRows(table, RowSource.ofRows(rows)).commitWithoutBatchId();
            });
  }

  private static Runnable prepareAppend(
      DataEngine engine, Table table, int rowCount, int dayCount, int round) {
    SplittableRandom random = new SplittableRandom(round);
    List<List<Object>> rows =
        IntStream.range(0, rowCount)
            .mapToObj(index -> createRow((long) round * rowCount + index, random.nextInt(dayCount)))
            .toList();
    BatchId batch = BatchId.of("writer-" + ProcessHandle.current().pid(), round);
    return () -> engine.appendRows(table, RowSource.ofRows(rows)).commitBatch(batch);
  }

  private static Runnable prepareLookup(Table table, int rowCount, int dayCount, int round) {
    int number = new SplittableRandom(round).nextInt(rowCount);
    int day = number / ROWS_PER_LOADED_FILE % dayCount;
    Map<String, Object> key = Map.of("day", day, "user_id", computeUserId(number));
    return () -> {
      int foundCount = KeyedTable.of(table).lookUpRows(key).size();
      if (foundCount != 1) {
        throw new IllegalStateException("key=" + key + " has rowCount=" + foundCount);
      }
    };
  }

  private static long computeUserId(long number) {
    return number * 2_654_435_761L % (1L << 32);
  }

  private static List<Object> createRow(long number, int day) {
    long userId = computeUserId(number);
    return new SourceRow(day, 0, userId, 0, userId % Integer.MAX_VALUE).createValues(KeyType.BIGINT);
  }

  /** Reports the second half of the rounds; the first half warms the JVM. */
  private static void timeRounds(String[] arguments, IntFunction<Runnable> prepareRound) {
    long[] latenciesMs = new long[Integer.parseInt(arguments[3])];
    for (int round = 0; round < latenciesMs.length; round++) {
      Runnable call = prepareRound.apply(round);
      long startNanos = System.nanoTime();
      call.run();
      latenciesMs[round] = (System.nanoTime() - startNanos) / 1_000_000;
    }
    long[] warm = Arrays.stream(latenciesMs).skip(latenciesMs.length / 2).sorted().toArray();
    System.out.printf(
        "%s: min/p50/p99 %d/%d/%d ms%n",
        String.join(" ", arguments), warm[0], warm[warm.length / 2], warm[warm.length * 99 / 100]);
  }
}
