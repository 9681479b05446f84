import io.tablelog.client.Append;
import io.tablelog.client.Catalog;
import io.tablelog.client.Table;
import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.core.schema.Value;
import io.tablelog.data.DataEngine;
import io.tablelog.parquet.store.Transfers;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Times workers, each on one core of its own, on a backlog of 25 partitions for each worker. A
 * partition has 20 files of 1 MB. The arguments are the ascending worker counts of the runs.
 */
public final class WorkerScaling {
  private static final int PARTITIONS_PER_WORKER = 25;
  private static final int FILES_PER_PARTITION = 20;
  private static final int ROW_COUNT = 39_000;

  public static void main(String[] arguments) throws Exception {
    List<Process> workers = new ArrayList<>();
    try (Catalog catalog = Events.openCluster();
        DataEngine engine = DataEngine.openEngine()) {
      Table template = catalog.createTable("template" + System.nanoTime(), Events.DEFINITION);
      engine.appendRows(template, Events.generateRows(0, ROW_COUNT)).commitWithoutBatchId();
      DataFile file = template.getSnapshot().scanFiles(Predicates.alwaysTrue()).get(0);
      byte[] content = template.getObjectStore().getRange(file.getPath(), 0, (int) file.getByteCount()).join();
      for (String argument : arguments) {
        while (workers.size() < Integer.parseInt(argument)) {
          workers.add(startWorker(workers.size()));
        }
        compactBacklog(catalog, content, workers.size());
      }
    } finally {
      workers.forEach(Process::destroy);
    }
  }

  private static Process startWorker(int index) throws IOException {
    String core = Integer.toString(Integer.parseInt(System.getenv().getOrDefault("FIRST_CORE", "0")) + index);
    String launcher = System.getenv("INSTALLATION") + "/bin/tablelog";
    return new ProcessBuilder("taskset", "-c", core, launcher, "maintain", "--no-cleanup", "--interval=200ms")
        .inheritIO()
        .start();
  }

  private static void compactBacklog(Catalog catalog, byte[] content, int workerCount) throws Exception {
    Table table = catalog.createTable("backlog" + System.nanoTime(), Events.DEFINITION);
    int partitionCount = PARTITIONS_PER_WORKER * workerCount;
    long loadStart = System.nanoTime();
    try (Append append = table.beginAppend()) {
      for (int partition = 0; partition < partitionCount; partition += 5) {
        int first = partition * FILES_PER_PARTITION;
        List<DataFile> files =
            IntStream.range(first, first + 5 * FILES_PER_PARTITION)
                .mapToObj(index -> describeFile(append, index / FILES_PER_PARTITION, content.length))
                .toList();
        Transfers.runConcurrently(files, 50, file -> table.getObjectStore().putObject(file.getPath(), content).thenApply(unused -> file));
        append.addFiles(files);
        // A new version keeps the workers from checking the table less often.
        table.alterTable(SchemaChange.setProperty("loaded-partition", Integer.toString(partition)));
      }
      append.commitWithoutBatchId();
    }
    long start = System.nanoTime();
    while (table.getSnapshot().getFileCount() > partitionCount) {
      Thread.sleep(100);
    }
    double seconds = (System.nanoTime() - start) / 1e9;
    long fileCount = (long) partitionCount * FILES_PER_PARTITION;
    if (table.getSnapshot().getRowCount() != fileCount * ROW_COUNT) {
      throw new AssertionError("Wrong row count");
    }
    Thread.sleep(500);
    long orphanCount = table.runCleanup(CleanupOptions.DEFAULT.withRetention(Duration.ZERO)).orphanCount();
    System.out.printf("%d workers: %.1f s, %.0f MB/s, %d discarded copies; the inputs were uploaded at %.0f MB/s%n",
        workerCount, seconds, fileCount * content.length / 1e6 / seconds, orphanCount,
        fileCount * content.length * 1e3 / (start - loadStart));
    catalog.dropTable(table.getName());
    catalog.cleanupTable(table.getName(), CleanupOptions.DEFAULT.withRetention(Duration.ZERO));
  }

  /** Readers take the partition column from this description, so all files can have one content. */
  private static DataFile describeFile(Append append, int partition, int byteCount) {
    return DataFile.builder()
        .setPath(append.getFileAllocator().allocatePath())
        .addPartitionValue(Events.DEFINITION.getPartitionFieldIds().get(0), Value.ofLong(partition))
        .setByteCount(byteCount)
        .setRowCount(ROW_COUNT)
        .build();
  }
}
