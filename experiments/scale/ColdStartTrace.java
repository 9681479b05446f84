import com.google.common.reflect.Reflection;
import io.tablelog.client.Append;
import io.tablelog.client.BatchId;
import io.tablelog.client.Catalog;
import io.tablelog.client.Table;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.Value;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.s3.ObjectStores;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Plans one partition of a benchmark table in a new process, or appends a file to it, and prints
 * when each call and storage request started and ended. Arguments: the warehouse, the table, PLAN
 * or APPEND, and the partition.
 */
public final class ColdStartTrace {
  private record Span(long startMs, long endMs, String action, Object key, Object result) {}

  private final long startNanos = System.nanoTime();
  private final Queue<Span> spans = new ConcurrentLinkedQueue<>();
  private long callStartMs;

  private ColdStartTrace() {}

  public static void main(String[] arguments) {
    new ColdStartTrace()
        .traceOperation(arguments[0], arguments[1], arguments[2], Integer.parseInt(arguments[3]));
  }

  private void traceOperation(String warehouse, String name, String operation, int partition) {
    try (ObjectStore store = ObjectStores.openStore(warehouse)) {
      recordCall("ObjectStores.openStore");
      try (Catalog catalog = Catalog.builder().setObjectStore(recordRequests(store)).build()) {
        recordCall("CatalogBuilder.build");
        Table table = catalog.loadTable(name);
        recordCall("Catalog.loadTable");
        if (operation.equals("PLAN")) {
          table.planScan(Predicates.equal("part", partition));
          recordCall("Table.planScan");
        } else {
          appendFile(table, partition);
        }
        printSpans();
      }
    }
  }

  private void appendFile(Table table, int partition) {
    try (Append append = table.beginAppend()) {
      recordCall("Table.beginAppend");
      append.addFile(
          DataFile.builder()
              .setPath(append.getFileAllocator().allocatePath())
              .setRowCount(1)
              .addPartitionValue(1, Value.ofLong(partition))
              .build());
      append.commitBatch(BatchId.of("writer-1", System.currentTimeMillis()));
      recordCall("Append.commitBatch");
    }
  }

  private void printSpans() {
    for (Span span :
        List.copyOf(spans).stream().sorted(Comparator.comparingLong(Span::startMs)).toList()) {
      String size = span.result() instanceof byte[] bytes ? bytes.length + " bytes" : "";
      System.out.printf(
          "%5d %5d %s %s %s%n", span.startMs(), span.endMs(), span.action(), span.key(), size);
    }
    System.out.printf("%d ms in total%n", callStartMs);
  }

  private void recordCall(String method) {
    long endMs = getElapsedMs();
    spans.add(new Span(callStartMs, endMs, "call", method, null));
    callStartMs = endMs;
  }

  private ObjectStore recordRequests(ObjectStore store) {
    return Reflection.newProxy(
        ObjectStore.class,
        (proxy, method, arguments) -> {
          long startMs = getElapsedMs();
          Object result = method.invoke(store, arguments);
          return result instanceof CompletableFuture<?> future
              ? future.whenComplete(
                  (value, failure) ->
                      spans.add(
                          new Span(startMs, getElapsedMs(), method.getName(), arguments[0], value)))
              : result;
        });
  }

  private long getElapsedMs() {
    return (System.nanoTime() - startNanos) / 1_000_000;
  }
}
