import io.tablelog.core.engine.EnginePool;
import io.tablelog.core.engine.EngineSettings;
import io.tablelog.core.engine.TableEngine;
import io.tablelog.core.runtime.SystemScheduler;
import io.tablelog.core.state.TableState;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.s3.ObjectStores;
import java.util.List;

/**
 * Deletes a part of a table's checkpoint, and times the recovery and the repair with a server's
 * cache size. Arguments: the warehouse and the table, which must be a disposable one.
 */
public final class Recovery {
  private Recovery() {}

  public static void main(String[] arguments) {
    EngineSettings settings =
        EngineSettings.createDefault().withCacheByteCount(Runtime.getRuntime().maxMemory() / 2);
    try (ObjectStore store = ObjectStores.openStore(arguments[0])) {
      TableEngine engine = new EnginePool(store, SystemScheduler.getInstance(), settings).getEngine(arguments[1]);
      TableState before = engine.confirmHead().join();
      engine.getStore().deleteObjects(List.of(before.base().manifest().getFiles().getParts(0).getKey())).join();
      long startNanos = System.nanoTime();
      engine.loadIndex().join();
      long loadedNanos = System.nanoTime();
      long originSequence = engine.confirmHead().join().base().reference().getSequence();
      boolean isPublished = engine.writeCheckpoint().join();
      System.out.printf(
          "replayed from sequence %d to %d and loaded %d files in %.1f s; published=%s after %.1f s more%n",
          originSequence,
          before.getSequence(),
          before.getHeader().getFileCount(),
          (loadedNanos - startNanos) / 1e9,
          isPublished,
          (System.nanoTime() - loadedNanos) / 1e9);
    }
  }
}
