import io.tablelog.core.engine.EnginePool;
import io.tablelog.core.engine.EngineSettings;
import io.tablelog.core.runtime.SystemScheduler;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.s3.ObjectStores;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryMXBean;

/**
 * Loads a table's whole index in a new process, as a server does, and prints the time and the heap.
 * Arguments: the warehouse and the table.
 */
public final class IndexLoad {
  private IndexLoad() {}

  public static void main(String[] arguments) {
    long startNanos = System.nanoTime();
    EngineSettings settings =
        EngineSettings.createDefault().withCacheByteCount(Runtime.getRuntime().maxMemory() / 2);
    try (ObjectStore store = ObjectStores.openStore(arguments[0])) {
      EnginePool pool = new EnginePool(store, SystemScheduler.getInstance(), settings);
      pool.getEngine(arguments[1]).loadIndex().join();
      long elapsedMs = (System.nanoTime() - startNanos) / 1_000_000;
      MemoryMXBean memory = ManagementFactory.getMemoryMXBean();
      memory.gc();
      System.out.printf(
          "loaded in %d ms; heap %d MB, of which the cache holds %d MB%n",
          elapsedMs,
          memory.getHeapMemoryUsage().getUsed() / 1_000_000,
          pool.getPartCache().getByteCount() / 1_000_000);
    }
  }
}
