import com.google.common.util.concurrent.RateLimiter;
import io.tablelog.client.Catalog;
import io.tablelog.client.FileTotals;
import io.tablelog.client.HistoryEntry;
import io.tablelog.client.Table;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.data.DataEngine;
import io.tablelog.parquet.store.Transfers;
import java.util.Collections;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.ToLongFunction;

/**
 * Appends to one partition until its rows have passed every tier, into a file that is no longer
 * small, and prints the history's totals. Arguments: rows per append, appends per second.
 */
public final class WriteAmplification {
  private static final long MAX_SMALL_BYTE_COUNT = 64 << 20;
  private static final int APPENDS_PER_REPORT = 1000;
  private static final int THREAD_COUNT = 32;

  public static void main(String[] arguments) {
    RateLimiter limiter = RateLimiter.create(Double.parseDouble(arguments[1]));
    try (Catalog catalog = Events.openCluster();
        DataEngine engine = DataEngine.openEngine()) {
      Table table = catalog.createTable("rows" + arguments[0], Events.DEFINITION);
      long largestByteCount = 0;
      for (int appendCount = APPENDS_PER_REPORT; largestByteCount <= MAX_SMALL_BYTE_COUNT; appendCount += APPENDS_PER_REPORT) {
        Transfers.runOnThreads(Collections.nCopies(APPENDS_PER_REPORT, Integer.parseInt(arguments[0])), THREAD_COUNT, rowCount -> {
          limiter.acquire();
          return engine.appendRows(table, Events.generateRows(0, rowCount)).commitWithoutBatchId();
        });
        largestByteCount =
            table.getSnapshot().scanFiles(Predicates.alwaysTrue()).stream().mapToLong(DataFile::getByteCount).max().orElseThrow();
        System.out.printf("%d appends: bytes x%.2f, rows x%.2f; %d files, the largest of %d MB%n",
            appendCount, computeAmplification(table, FileTotals::byteCount), computeAmplification(table, FileTotals::rowCount),
            table.getSnapshot().getFileCount(), largestByteCount / 1_000_000);
      }
    }
  }

  /** Returns what compactions have added to {@code table}, over what writes have added. */
  static double computeAmplification(Table table, ToLongFunction<FileTotals> getCount) {
    Map<HistoryEntry.Kind, Long> totals = new EnumMap<>(HistoryEntry.Kind.class);
    table.readHistory(0, table.getSnapshot().getVersion())
        .forEach(entry -> totals.merge(entry.kind(), getCount.applyAsLong(entry.added()), Long::sum));
    return (double) totals.getOrDefault(HistoryEntry.Kind.COMPACTION, 0L) / totals.get(HistoryEntry.Kind.WRITE);
  }
}
