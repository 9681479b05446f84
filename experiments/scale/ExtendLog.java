import io.tablelog.client.Append;
import io.tablelog.client.BatchId;
import io.tablelog.client.Catalog;
import io.tablelog.client.Snapshot;
import io.tablelog.client.Table;
import java.util.Random;

/**
 * Appends log objects of five files to a benchmark table, and prints the number of objects after
 * the newest checkpoint. Arguments: the warehouse, the table, the object count and the table's
 * partition count.
 */
public final class ExtendLog {
  private ExtendLog() {}

  public static void main(String[] arguments) {
    Random random = new Random();
    try (Catalog catalog = Catalog.openWarehouse(arguments[0])) {
      Table table = catalog.loadTable(arguments[1]);
      for (int commit = 0; commit < Integer.parseInt(arguments[2]); commit++) {
        try (Append append = table.beginAppend()) {
          LongLog.addFiles(append, Integer.parseInt(arguments[3]), random);
          append.commitBatch(BatchId.of("writer-" + random.nextInt(300), System.currentTimeMillis()));
        }
      }
    }
    try (Catalog catalog = Catalog.openWarehouse(arguments[0])) {
      Snapshot head = catalog.loadTable(arguments[1]).getSnapshot();
      System.out.println(head.getLogSequence() - head.getCheckpointSequence());
    }
  }
}
