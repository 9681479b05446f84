import io.tablelog.client.Catalog;
import io.tablelog.client.Table;
import io.tablelog.client.Transaction;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.ColumnStatistics;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.Value;
import io.tablelog.storage.MemoryObjectStore;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Times commits that replace 50,000 files, and the checkpoints after them, on a store in memory.
 * The argument is the column count. It prints medians, and also runs on the previous release.
 */
public final class MergeCommits {
  private static final int FILE_COUNT = 50_000;
  private static final int FILES_PER_PARTITION = 125;
  private static final int WARM_UP_COUNT = 7;
  private static final int SAMPLE_COUNT = 9;

  public static void main(String[] arguments) {
    String columns =
        IntStream.range(0, Integer.parseInt(arguments[0]))
            .mapToObj(index -> ", c" + index + " bigint")
            .collect(Collectors.joining());
    SplittableRandom random = new SplittableRandom(1);
    List<long[]> samples = new ArrayList<>();
    try (Catalog catalog =
        Catalog.builder().setObjectStore(new MemoryObjectStore(InstantSource.system())).build()) {
      Table table = catalog.createTable("t", TableDefinition.parseText("p int" + columns, "p"));
      for (int index = 0; index < WARM_UP_COUNT + SAMPLE_COUNT; index++) {
        samples.add(timeMerge(table, random));
      }
    }
    System.out.printf(
        "commit_ms=%d commit_cpu_ms=%d with_checkpoint_cpu_ms=%d%n",
        findMedianMs(samples, 0), findMedianMs(samples, 1), findMedianMs(samples, 2));
  }

  private static long[] timeMerge(Table table, SplittableRandom random) {
    try (Transaction transaction = table.beginTransaction()) {
      transaction.removeFiles(transaction.scanFiles(Predicates.alwaysTrue()));
      List<Field> fields = table.getDefinition().getSchema().getFields();
      transaction.addFiles(
          IntStream.range(0, FILE_COUNT)
              .mapToObj(
                  index ->
                      drawFile(fields, index / FILES_PER_PARTITION, random)
                          .setPath(transaction.getFileAllocator().allocatePath())
                          .build())
              .toList());
      long startCpuNanos = sumThreadNanos();
      long startNanos = System.nanoTime();
      transaction.commitWithoutBatchId();
      long commitNanos = System.nanoTime() - startNanos;
      long commitCpuNanos = sumThreadNanos() - startCpuNanos;
      table.writeCheckpoint();
      return new long[] {commitNanos, commitCpuNanos, sumThreadNanos() - startCpuNanos};
    }
  }

  private static DataFile.Builder drawFile(
      List<Field> fields, int partition, SplittableRandom random) {
    DataFile.Builder file =
        DataFile.builder()
            .setByteCount(random.nextInt(1 << 28))
            .setRowCount(1 + random.nextInt(1 << 20))
            .addPartitionValue(fields.get(0).id(), Value.ofLong(partition));
    for (Field field : fields.subList(1, fields.size())) {
      long lowerBound = random.nextLong(1L << 60);
      long upperBound = lowerBound + random.nextLong(1L << 50);
      file.addStatistics(
          new ColumnStatistics(
              field.id(), 0, 0, Value.ofLong(lowerBound), Value.ofLong(upperBound)));
    }
    return file;
  }

  /** Excludes the compiler and the garbage collector. */
  private static long sumThreadNanos() {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    return Arrays.stream(threads.getAllThreadIds()).map(threads::getThreadCpuTime).sum();
  }

  private static long findMedianMs(List<long[]> samples, int index) {
    return samples.stream()
            .skip(WARM_UP_COUNT)
            .mapToLong(sample -> sample[index] / 1_000_000)
            .sorted()
            .toArray()[SAMPLE_COUNT / 2];
  }
}
