import io.tablelog.client.Catalog;
import io.tablelog.client.Change;
import io.tablelog.client.HistoryEntry;
import io.tablelog.client.Table;
import io.tablelog.client.Transaction;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.jobs.FileGroups;
import io.tablelog.parquet.store.Transfers;
import io.tablelog.parquet.write.TableWriter;
import io.tablelog.parquet.write.WriterOptions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;

/**
 * Usage: HotPartition SECONDS BACKLOG_FILE_COUNT. Counts one partition's files beside 15 appends a
 * second, and then times the workers on a backlog.
 */
public final class HotPartition {
  public static void main(String[] arguments) throws Exception {
    try (Catalog catalog = Events.openCluster()) {
      Table table =
          catalog.createTable(
              "hot" + System.currentTimeMillis(),
              TableDefinition.parseText("a bigint, b bigint, c bigint, d bigint, e string, f string"));
      measureStream(table, Integer.parseInt(arguments[0]));
      measureBacklog(table, Integer.parseInt(arguments[1]));
    }
  }

  private static void measureStream(Table table, int seconds) throws Exception {
    ExecutorService executor = Executors.newCachedThreadPool();
    List<Future<Long>> samples = new ArrayList<>();
    for (int index = 0; index < 15 * seconds; index++) {
      samples.add(
          executor.submit(
              () -> {
                var append = table.beginAppend();
                append.addFiles(writeFile(table, append.getFileAllocator()::allocatePath));
                append.commitWithoutBatchId();
                return table.getSnapshot().getFileCount();
              }));
      Thread.sleep(1000 / 15);
    }
    executor.shutdown();
    List<Long> counts = new ArrayList<>();
    for (Future<Long> sample : samples.subList(samples.size() / 3, samples.size())) {
      counts.add(sample.get());
    }
    Collections.sort(counts);
    long appendedByteCount = 0;
    long rewrittenByteCount = 0;
    int compactionCount = 0;
    for (Change change : table.readChanges(0, table.getSnapshot().getVersion(), Predicates.alwaysTrue())) {
      if (change.entry().kind() == HistoryEntry.Kind.COMPACTION) {
        rewrittenByteCount += FileGroups.sumByteCounts(change.addedFiles());
        compactionCount++;
      } else {
        appendedByteCount += FileGroups.sumByteCounts(change.addedFiles());
      }
    }
    System.out.printf(
        "files p50=%d p90=%d max=%d compactions=%d rewrites=%.2f%n",
        counts.get(counts.size() / 2),
        counts.get(counts.size() * 9 / 10),
        counts.get(counts.size() - 1),
        compactionCount,
        (double) rewrittenByteCount / appendedByteCount);
  }

  private static void measureBacklog(Table table, int fileCount) throws InterruptedException {
    try (Transaction transaction = table.beginTransaction()) {
      Transfers.runOnThreads(
              Collections.nCopies(fileCount, 0),
              200,
              unused -> writeFile(table, transaction.getFileAllocator()::allocatePath))
          .forEach(transaction::addFiles);
      transaction.commitWithoutBatchId();
    }
    long startNanos = System.nanoTime();
    while (table.getSnapshot().getFileCount() > 100) {
      Thread.sleep(50);
    }
    System.out.printf("backlog files/s=%.0f%n", fileCount * 1e9 / (System.nanoTime() - startNanos));
  }

  private static List<DataFile> writeFile(Table table, Supplier<String> allocatePath) {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    try (TableWriter writer =
        new TableWriter(table.getDefinition(), table.getObjectStore(), allocatePath, WriterOptions.DEFAULT)) {
      for (int index = 0; index < 200; index++) {
        long[] values = random.longs(6).toArray();
        writer.writeRow(
            new Object[] {values[0], values[1], values[2], values[3], "e" + values[4], "f" + values[5]});
      }
      return writer.finishFiles();
    }
  }
}
