import io.tablelog.storage.ObjectStore;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
import org.apache.iceberg.*;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.inmemory.*;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.rest.RESTCatalog;

/**
 * Loads the table and plans one day with Iceberg's client, in an open loop.
 *
 * <p>The arguments are the server's URL, its process id, and scenarios of the form
 * CATALOG:MODE:HOT_PERCENT:RATE:SECONDS. MODE is "idle", "manifests", "server", or a declaration.
 */
public final class Dashboards {
  private static final int THREAD_COUNT = 400;
  private static final int DRAIN_SECONDS = 40;
  private static final AtomicLong READ_BYTE_COUNT = new AtomicLong();
  private static ObjectStore store;

  /** Reads whole objects of the table, and counts their bytes. */
  public static final class CountingFileIo extends InMemoryFileIO {
    @Override
    public InputFile newInputFile(String location) {
      byte[] bytes = store.getObject(location.substring(store.getLocation("").length())).join().orElseThrow().bytes();
      READ_BYTE_COUNT.addAndGet(bytes.length);
      return new InMemoryInputFile(location, bytes);
    }
  }

  public static void main(String[] arguments) throws Exception {
    store = io.tablelog.client.Catalog.openWarehouse(System.getenv("TABLELOG_WAREHOUSE")).loadTable("events").getObjectStore();
    Map<String, RESTCatalog> catalogs = new HashMap<>();
    for (String scenario : List.of(arguments).subList(2, arguments.length)) {
      String[] parts = scenario.split(":");
      RESTCatalog catalog = parts[1].equals("idle") ? null
          : catalogs.computeIfAbsent(parts[0] + parts[1], key -> openCatalog(arguments[0] + "/" + parts[0], parts[1]));
      System.out.printf("%-38s %s%n", scenario,
          runScenario(catalog, Integer.parseInt(parts[2]), Integer.parseInt(parts[3]), Integer.parseInt(parts[4]), arguments[1]));
    }
    System.exit(0);
  }

  private static String runScenario(RESTCatalog catalog, int hotPercent, int rate, int seconds, String serverId) throws Exception {
    ExecutorService threads = Executors.newFixedThreadPool(THREAD_COUNT);
    Queue<Long> latenciesMs = new ConcurrentLinkedQueue<>();
    Set<Long> versions = ConcurrentHashMap.newKeySet();
    Map<String, Long> requestsBefore = readRequestCounts();
    double serverSeconds = readCpuSeconds(serverId);
    double clientSeconds = readCpuSeconds("self");
    READ_BYTE_COUNT.set(0);
    int planCount = rate * seconds;
    long startNanos = System.nanoTime();
    for (int index = 0; index < planCount; index++) {
      long dueNanos = startNanos + index * 1_000_000_000L / rate;
      while (System.nanoTime() < dueNanos) {
        LockSupport.parkNanos(dueNanos - System.nanoTime());
      }
      threads.execute(() -> {
        if (catalog != null) {
          versions.add(planDay(catalog, hotPercent));
        }
        latenciesMs.add((System.nanoTime() - dueNanos) / 1_000_000);
      });
    }
    threads.shutdown();
    threads.awaitTermination(DRAIN_SECONDS, TimeUnit.SECONDS);
    long[] sorted = latenciesMs.stream().mapToLong(Long::longValue).sorted().toArray();
    threads.shutdownNow();
    double elapsed = (System.nanoTime() - startNanos) / 1e9;
    Map<String, Long> rates = new TreeMap<>();
    readRequestCounts().forEach((name, count) -> rates.put(name, Math.round((count - requestsBefore.getOrDefault(name, 0L)) / elapsed)));
    rates.values().removeIf(value -> value == 0);
    return "p50=%d p99=%d unfinished=%d server_cores=%.2f client_cores=%.2f kb_read=%d versions/s=%.1f store/s=%s".formatted(
        sorted.length == 0 ? -1 : sorted[sorted.length / 2], sorted.length == 0 ? -1 : sorted[sorted.length * 99 / 100],
        planCount - sorted.length, (readCpuSeconds(serverId) - serverSeconds) / elapsed, (readCpuSeconds("self") - clientSeconds) / elapsed,
        READ_BYTE_COUNT.get() / 1000 / planCount, versions.size() / elapsed, rates);
  }

  private static RESTCatalog openCatalog(String uri, String mode) {
    Map<String, String> properties = new HashMap<>(Map.of(
        "uri", uri, "io-impl", CountingFileIo.class.getName(),
        "scan-planning-mode", mode.startsWith("server") ? "server" : "client",
        "rest.client.max-connections", "" + THREAD_COUNT, "rest.client.connections-per-route", "" + THREAD_COUNT));
    if (mode.contains("-")) {
      properties.put("header.X-Tablelog-Reader", mode);
    }
    RESTCatalog catalog = new RESTCatalog();
    catalog.initialize("dashboards", properties);
    return catalog;
  }

  /** Returns the planned version. */
  private static long planDay(RESTCatalog catalog, int hotPercent) {
    Random random = ThreadLocalRandom.current();
    long day = random.nextInt(100) < hotPercent ? Writers.HOT_DAY : random.nextLong(1, Writers.HOT_DAY);
    Table table = catalog.loadTable(TableIdentifier.of("default", "events"));
    long version = table.currentSnapshot().snapshotId();
    int fileCount = 0;
    try (var tasks = table.newScan().useSnapshot(version).filter(Expressions.equal("day", day)).planFiles()) {
      for (FileScanTask unused : tasks) {
        fileCount++;
      }
    } catch (java.io.IOException failure) {
      throw new java.io.UncheckedIOException(failure);
    }
    if (fileCount == 0) {
      throw new IllegalStateException("The plan of day=%d has no file".formatted(day));
    }
    return version;
  }

  /** Returns the simulator's counts, which include the requests of all its clients. */
  private static Map<String, Long> readRequestCounts() throws Exception {
    String status = new String(URI.create(System.getenv("AWS_ENDPOINT_URL") + "/_admin/status").toURL().openStream().readAllBytes());
    Map<String, Long> counts = new TreeMap<>();
    Pattern.compile("\"([A-Z_]+)\" *: *(\\d+)").matcher(status).results().forEach(match -> counts.put(match.group(1), Long.parseLong(match.group(2))));
    return counts;
  }

  private static double readCpuSeconds(String processId) throws Exception {
    String stat = Files.readString(Path.of("/proc", processId, "stat"));
    String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ");
    return (Long.parseLong(fields[11]) + Long.parseLong(fields[12])) / 100.0;
  }
}
