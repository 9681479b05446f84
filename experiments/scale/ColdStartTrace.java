import com.google.common.reflect.Reflection;
import io.tablelog.client.Catalog;
import io.tablelog.core.expression.Predicates;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.s3.ObjectStores;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Plans one partition of a benchmark table in a new process, and prints when each storage request
 * started and ended. Arguments: the warehouse, the table and the partition.
 */
public final class ColdStartTrace {
  private record Request(long startMs, long endMs, String key, Object result) {}

  private final long startNanos = System.nanoTime();
  private final Queue<Request> requests = new ConcurrentLinkedQueue<>();

  private ColdStartTrace() {}

  public static void main(String[] arguments) {
    new ColdStartTrace().tracePlan(arguments[0], arguments[1], Integer.parseInt(arguments[2]));
  }

  private void tracePlan(String warehouse, String table, int partition) {
    try (ObjectStore store = ObjectStores.openStore(warehouse);
        Catalog catalog = Catalog.builder().setObjectStore(recordRequests(store)).build()) {
      int fileCount =
          catalog.loadTable(table).planScan(Predicates.equal("part", partition)).files().size();
      long elapsedMs = getElapsedMs();
      for (Request request : requests) {
        String size = request.result() instanceof byte[] bytes ? bytes.length + " bytes" : "";
        System.out.printf(
            "%5d %5d %s %s%n", request.startMs(), request.endMs(), request.key(), size);
      }
      System.out.printf("%d files in %d ms, %d requests%n", fileCount, elapsedMs, requests.size());
    }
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
                      requests.add(
                          new Request(startMs, getElapsedMs(), arguments[0].toString(), value)))
              : result;
        });
  }

  private long getElapsedMs() {
    return (System.nanoTime() - startNanos) / 1_000_000;
  }
}
