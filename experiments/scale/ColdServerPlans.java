import com.google.protobuf.ByteString;
import io.tablelog.core.engine.EnginePool;
import io.tablelog.core.engine.EngineSettings;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.file.StatisticsSelection;
import io.tablelog.core.index.FileIndex;
import io.tablelog.core.runtime.SystemScheduler;
import io.tablelog.core.schema.Value;
import io.tablelog.core.state.TableState;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.s3.ObjectStores;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;

/**
 * Times one-partition plans, five a second, while a search by statistics loads the whole index into
 * an empty cache. Arguments: the warehouse, a benchmark's table and its partition count.
 */
public final class ColdServerPlans {
  private static final int PARTITION_FIELD_ID = 1;
  private static final int KEY_FIELD_ID = 2;

  private ColdServerPlans() {}

  public static void main(String[] arguments) throws InterruptedException {
    EngineSettings settings =
        EngineSettings.createDefault().withCacheByteCount(Runtime.getRuntime().maxMemory() / 2);
    try (ObjectStore store = ObjectStores.openStore(arguments[0])) {
      TableState state =
          new EnginePool(store, SystemScheduler.getInstance(), settings).getEngine(arguments[1]).confirmHead().join();
      // Loads the classes.
      timeScan(state.files(), PARTITION_FIELD_ID, Value.ofLong(0)).join();
      CompletableFuture<Long> search = timeScan(state.files(), KEY_FIELD_ID, Value.ofDouble(0.5));
      List<CompletableFuture<Long>> plans = new ArrayList<>();
      Random random = new Random(1);
      while (!search.isDone()) {
        Thread.sleep(200);
        plans.add(timeScan(state.files(), PARTITION_FIELD_ID, Value.ofLong(random.nextInt(Integer.parseInt(arguments[2])))));
      }
      List<Long> planMs = plans.stream().map(CompletableFuture::join).sorted().toList();
      int count = planMs.size();
      System.out.printf(
          "search %d ms; %d plans meanwhile: p50 %d ms, p90 %d ms, slowest %d ms%n",
          search.join(), count, planMs.get(count / 2), planMs.get(count * 9 / 10), planMs.get(count - 1));
    }
  }

  private static CompletableFuture<Long> timeScan(FileIndex index, int fieldId, Value value) {
    long startNanos = System.nanoTime();
    BoundPredicate predicate = new BoundPredicate.In(fieldId, List.of(value), false, fieldId == KEY_FIELD_ID);
    return index
        .scanFiles(predicate, StatisticsSelection.NONE, ByteString.EMPTY, 2 << 20)
        .thenApply(page -> (System.nanoTime() - startNanos) / 1_000_000);
  }
}
