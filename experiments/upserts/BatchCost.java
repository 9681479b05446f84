import com.google.common.reflect.Reflection;
import com.sun.management.OperatingSystemMXBean;
import io.tablelog.client.Append;
import io.tablelog.client.BatchId;
import io.tablelog.client.Catalog;
import io.tablelog.client.Table;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.parquet.write.TableWriter;
import io.tablelog.parquet.write.WriterOptions;
import io.tablelog.sequencer.ChangeBatch;
import io.tablelog.sequencer.ChangeBatchBuilder;
import io.tablelog.sequencer.KeyedTable;
import io.tablelog.storage.MemoryObjectStore;
import io.tablelog.storage.ObjectStore;
import java.lang.management.ManagementFactory;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;

/**
 * Measures the processor time, requests and uploaded bytes of one group of 5,000 uniform keys, on a
 * sorted table in memory with 4 million rows in each file. Nothing compacts the table.
 *
 * <pre>java -Xmx8g -cp 'INSTALLATION/lib/*' BatchCost.java ROW_COUNT...</pre>
 */
public final class BatchCost {
  private static final int GROUP_COUNT = 60;
  private static final int KEY_COUNT = 5000;
  private static final int FILE_ROW_COUNT = 4_000_000;
  private static final TableDefinition DEFINITION =
      TableDefinition.parseText("id bigint, tag string, score int, stamp bigint")
          .withPrimaryKey(List.of("id"));
  private static final Map<String, Long> TOTALS = new TreeMap<>();

  public static void main(String[] arguments) {
    for (String argument : arguments) {
      try (Catalog catalog = Catalog.builder().setObjectStore(createCountingStore()).build()) {
        int rowCount = Integer.parseInt(argument);
        Table table = loadTable(catalog, rowCount);
        Random random = new Random(1);
        commitGroups(table, rowCount, 0, random);
        synchronized (TOTALS) {
          TOTALS.clear();
        }
        long startNanos = getProcessorNanos();
        commitGroups(table, rowCount, GROUP_COUNT, random);
        addTotal("processor_ms", (getProcessorNanos() - startNanos) / 1_000_000);
        synchronized (TOTALS) {
          TOTALS.replaceAll((name, total) -> total / GROUP_COUNT);
          System.out.println("rows=" + rowCount + " " + TOTALS);
        }
      }
    }
  }

  private static void commitGroups(Table table, int rowCount, int firstNumber, Random random) {
    for (int number = firstNumber; number < firstNumber + GROUP_COUNT; number++) {
      ChangeBatchBuilder changes = ChangeBatch.builder(DEFINITION);
      for (int index = 0; index < KEY_COUNT; index++) {
        long id = random.nextInt(rowCount);
        changes.addUpsert(
            Map.of("id", id, "tag", "tag-" + id % 199, "score", random.nextInt(), "stamp", number));
      }
      KeyedTable.of(table).commitBatch(changes.build(), BatchId.of("stream", number));
    }
  }

  private static Table loadTable(Catalog catalog, int rowCount) {
    Table table = catalog.createTable("costs", DEFINITION);
    try (Append append = table.beginAppend();
        TableWriter writer =
            new TableWriter(
                DEFINITION,
                table.getObjectStore(),
                append.getFileAllocator()::allocatePath,
                WriterOptions.DEFAULT)) {
      for (long id = 0; id < rowCount; id++) {
        writer.writeRow(new Object[] {id, "loaded", 0, 0L});
        if ((id + 1) % FILE_ROW_COUNT == 0) {
          writer.finishOpenFiles();
        }
      }
      append.addFiles(writer.finishFiles());
      append.commitWithoutBatchId();
    }
    return table;
  }

  private static ObjectStore createCountingStore() {
    ObjectStore memory = new MemoryObjectStore(InstantSource.system());
    return Reflection.newProxy(
        ObjectStore.class,
        (proxy, method, arguments) -> {
          if (method.getName().matches("getObject|getRange|putObject|createIfAbsent")) {
            addTotal(method.getName(), 1);
            if (arguments.length > 1 && arguments[1] instanceof byte[] bytes) {
              String key = (String) arguments[0];
              addTotal(
                  key.endsWith(".parquet")
                      ? "row_bytes"
                      : key.contains("/data/") ? "vector_bytes" : "metadata_bytes",
                  bytes.length);
            }
          }
          return method.invoke(memory, arguments);
        });
  }

  private static void addTotal(String name, long amount) {
    synchronized (TOTALS) {
      TOTALS.merge(name, amount, Long::sum);
    }
  }

  private static long getProcessorNanos() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime();
  }
}
