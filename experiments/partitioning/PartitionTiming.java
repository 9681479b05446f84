import io.tablelog.client.*;
import io.tablelog.core.expression.*;
import io.tablelog.core.file.*;
import io.tablelog.core.schema.*;
import io.tablelog.parquet.write.*;
import io.tablelog.storage.MemoryObjectStore;
import java.time.*;
import java.util.*;
import java.util.function.IntFunction;

/**
 * Times appends and plans on a table of days and 16 buckets, in memory. The mode "identity" uses
 * columns that the writer computes, and also runs on earlier releases.
 *
 * <p>Usage: java -cp 'ARCHIVE/lib/*' PartitionTiming.java identity|transforms
 */
public final class PartitionTiming {
  private static final int DAY_COUNT = 250;
  private static final int FILES_PER_PARTITION = 50;

  public static void main(String[] arguments) {
    boolean isIdentity = arguments[0].equals("identity");
    TableDefinition definition =
        TableDefinition.parseText(
            "id bigint, ts timestamp, d int, b int",
            isIdentity ? new String[] {"d", "b"} : new String[] {"day(ts)", "bucket(16, id)"});
    try (Catalog catalog =
        Catalog.builder().setObjectStore(new MemoryObjectStore(InstantSource.system())).build()) {
      Table appended = catalog.createTable("appended", definition);
      System.out.printf(
          "%s append_ms=%.0f",
          arguments[0], measureMedianMicros(5, index -> appendRows(appended, 4, 1)) / 1000);
      Table planned = catalog.createTable("planned", definition);
      appendRows(planned, DAY_COUNT, FILES_PER_PARTITION);
      Snapshot snapshot = planned.getSnapshot();
      IntFunction<Predicate> matchDay =
          index ->
              isIdentity
                  ? Predicates.equal("d", index % DAY_COUNT)
                  : Predicates.and(
                      Predicates.greaterThanOrEqual("ts", getStart(index % DAY_COUNT)),
                      Predicates.lessThan("ts", getStart(index % DAY_COUNT + 1)));
      IntFunction<Predicate> matchKey =
          index ->
              Predicates.and(
                  matchDay.apply(index),
                  Predicates.equal("id", 500_000 + index),
                  isIdentity ? Predicates.equal("b", index % 16) : Predicates.alwaysTrue());
      for (IntFunction<Predicate> query : List.of(matchDay, matchKey)) {
        System.out.printf(
            " plan_of_%d_files_us=%.0f",
            snapshot.scanFiles(query.apply(0)).size(),
            measureMedianMicros(3000, index -> snapshot.scanFiles(query.apply(index))));
      }
      System.out.println();
    }
  }

  /** Appends a million rows. Further copies of a file exist only in the log. */
  private static Object appendRows(Table table, int dayCount, int copyCount) {
    Random random = new Random(1);
    try (TableWrite write = table.beginAppend();
        TableWriter writer =
            new TableWriter(
                table.getDefinition(),
                table.getObjectStore(),
                write.getFileAllocator()::allocatePath,
                WriterOptions.DEFAULT)) {
      for (long id = 0; id < 1_000_000; id++) {
        int day = random.nextInt(dayCount);
        Instant time = getStart(day).plusSeconds(random.nextInt(86_400));
        writer.writeRow(new Object[] {id, time, day, (int) (id % 16)});
      }
      for (DataFile file : writer.finishFiles()) {
        write.addFile(file);
        for (int copy = 1; copy < copyCount; copy++) {
          write.addFile(file.toBuilder().setPath(write.getFileAllocator().allocatePath()).build());
        }
      }
      return write.commitWithoutBatchId();
    }
  }

  private static Instant getStart(int day) {
    return Instant.ofEpochSecond(86_400L * day);
  }

  private static double measureMedianMicros(int runCount, IntFunction<Object> operation) {
    long[] nanos = new long[runCount];
    for (int index = 0; index < runCount; index++) {
      long start = System.nanoTime();
      Objects.requireNonNull(operation.apply(index));
      nanos[index] = System.nanoTime() - start;
    }
    Arrays.sort(nanos);
    return nanos[runCount / 2] / 1000.0;
  }
}
