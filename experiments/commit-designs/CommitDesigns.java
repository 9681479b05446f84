import io.tablelog.core.runtime.HedgingObjectStore;
import io.tablelog.core.runtime.SystemScheduler;
import io.tablelog.simulator.InProcessCluster;
import io.tablelog.simulator.fault.LatencyProfile;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.PrefixedObjectStore;
import io.tablelog.storage.s3.S3ObjectStore;
import io.tablelog.storage.s3.S3Settings;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Compares the ways in which one writer can put entries in the log, on the simulator. Entries are
 * opaque and arrive in an open loop. Afterwards the log is read back, and every acknowledged version
 * is checked against it.
 */
public final class CommitDesigns {
  private static final int ENTRY_BYTE_COUNT = 320;

  /**
   * @param maxEntryCount entries for each log object
   * @param slotCount log objects in flight. Each object reserves the slots up to this distance.
   */
  record Design(String name, int maxEntryCount, int slotCount, boolean hedges) {}

  private static final List<Design> DESIGNS =
      List.of(
          new Design("one entry for each object", 1, 1, true),
          new Design("group commit, no hedging", Integer.MAX_VALUE, 1, false),
          new Design("group commit", Integer.MAX_VALUE, 1, true),
          new Design("pipelined, 2 slots", Integer.MAX_VALUE, 2, true),
          new Design("pipelined, 6 slots", Integer.MAX_VALUE, 6, true));

  record Request(int id, CompletableFuture<Long> version) {}

  /** Writes log objects, and acknowledges them in order. With one slot, it is the product's loop. */
  static final class Writer {
    private final Design design;
    private final ObjectStore store;
    private final Queue<Request> queue = new ArrayDeque<>();
    private CompletableFuture<Void> prefix = CompletableFuture.completedFuture(null);
    private int inFlightCount;
    private long sequence;
    private long version;
    private long nextLaunchNanos;
    private boolean stopped;

    Writer(Design design, ObjectStore store) {
      this.design = design;
      this.store = store;
    }

    synchronized void submit(Request request) {
      queue.add(request);
      launch();
    }

    synchronized long stop() {
      stopped = true;
      return sequence;
    }

    private synchronized void launch() {
      long waitNanos = nextLaunchNanos - System.nanoTime();
      if (stopped || queue.isEmpty() || inFlightCount == design.slotCount()) {
        return;
      }
      if (inFlightCount > 0 && waitNanos > 0) {
        // Unpaced objects bunch together, and the next requests then wait for a whole PUT.
        CompletableFuture.delayedExecutor(waitNanos, TimeUnit.NANOSECONDS).execute(this::launch);
        return;
      }
      nextLaunchNanos = System.nanoTime() + 60_000_000 / design.slotCount();
      List<Request> requests = new ArrayList<>();
      while (!queue.isEmpty() && requests.size() < design.maxEntryCount()) {
        requests.add(queue.remove());
      }
      ByteBuffer bytes = ByteBuffer.allocate(requests.size() * ENTRY_BYTE_COUNT);
      for (int index = 0; index < requests.size(); index++) {
        bytes.putInt(index * ENTRY_BYTE_COUNT, requests.get(index).id());
      }
      inFlightCount++;
      prefix =
          prefix.thenAcceptBothAsync(
              store.createIfAbsent("log/" + ++sequence, bytes.array()), (unused, result) -> acknowledge(requests));
    }

    private synchronized void acknowledge(List<Request> requests) {
      inFlightCount--;
      launch();
      requests.forEach(request -> request.version().complete(++version));
    }
  }

  /** Arguments: a scratch directory, the seconds of each run, and the number of repetitions. */
  public static void main(String[] arguments) throws Exception {
    try (InProcessCluster cluster =
            InProcessCluster.startCluster(3, Path.of(arguments[0]), LatencyProfile.parseName("s3-standard"), "bucket");
        ObjectStore store =
            new S3ObjectStore(S3Settings.forEndpoints(cluster.getEndpoints(), "test", "test"), "bucket")) {
      runDesign(DESIGNS.get(4), new PrefixedObjectStore(store, "warm-up"), 300, 10, 0);
      for (int repetition = 0; repetition < Integer.parseInt(arguments[2]); repetition++) {
        for (int rate : new int[] {30, 300}) {
          // The designs run at the same time, so that noise on the host affects all alike.
          List<CompletableFuture<String>> results = new ArrayList<>();
          for (Design design : DESIGNS) {
            ObjectStore table = new PrefixedObjectStore(store, repetition + "-" + rate + "-" + results.size());
            int seed = repetition;
            results.add(
                CompletableFuture.supplyAsync(
                    () -> runDesign(design, table, rate, Integer.parseInt(arguments[1]), seed),
                    task -> new Thread(task).start()));
          }
          results.forEach(result -> System.out.println(result.join()));
        }
      }
    }
    System.exit(0);
  }

  private static String runDesign(Design design, ObjectStore table, int rate, int seconds, int seed) {
    ObjectStore hedged = new HedgingObjectStore(table, SystemScheduler.getInstance());
    Writer writer = new Writer(design, design.hedges() ? hedged : table);
    Random random = new Random(seed);
    double[] latenciesMs = new double[rate * seconds];
    Arrays.fill(latenciesMs, Double.POSITIVE_INFINITY);
    List<Request> requests = new ArrayList<>();
    long dueNanos = System.nanoTime();
    for (int id = 0; id < latenciesMs.length; id++) {
      dueNanos += (long) (random.nextExponential() * 1e9 / rate);
      LockSupport.parkNanos(dueNanos - System.nanoTime());
      Request request = new Request(id, new CompletableFuture<>());
      long startNanos = dueNanos;
      request.version().thenRun(() -> latenciesMs[request.id()] = (System.nanoTime() - startNanos) / 1e6);
      requests.add(request);
      writer.submit(request);
    }
    LockSupport.parkNanos(3_000_000_000L);
    long objectCount = writer.stop();
    LockSupport.parkNanos(2_000_000_000L);
    long committedCount = checkVersions(hedged, objectCount, requests);
    Arrays.sort(latenciesMs);
    return "%-26s offered=%3d/s committed=%5d of %5d p50=%.0f p99=%.0f max=%.0f ms objects/commit=%.2f"
        .formatted(
            design.name(),
            rate,
            committedCount,
            latenciesMs.length,
            latenciesMs[latenciesMs.length / 2],
            latenciesMs[latenciesMs.length * 99 / 100],
            latenciesMs[latenciesMs.length - 1],
            (double) objectCount / committedCount);
  }

  private static long checkVersions(ObjectStore table, long objectCount, List<Request> requests) {
    long version = 0;
    for (long first = 1; first <= objectCount; first += 200) {
      List<CompletableFuture<byte[]>> objects = new ArrayList<>();
      for (long sequence = first; sequence < first + 200 && sequence <= objectCount; sequence++) {
        objects.add(table.getObject("log/" + sequence).thenApply(object -> object.orElseThrow().bytes()));
      }
      for (CompletableFuture<byte[]> object : objects) {
        ByteBuffer bytes = ByteBuffer.wrap(object.join());
        for (int offset = 0; offset < bytes.limit(); offset += ENTRY_BYTE_COUNT) {
          if (requests.get(bytes.getInt(offset)).version().getNow(-1L) != ++version) {
            throw new AssertionError("version=" + version + " was acknowledged to another request");
          }
        }
      }
    }
    return version;
  }
}
