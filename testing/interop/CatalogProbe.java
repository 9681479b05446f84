import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.rest.RESTCatalog;

/**
 * Sends open-loop load to the catalog and table in its arguments. Each line of stdin sets the number
 * of plain loads a second, and that of loads with a server plan by Iceberg's client. Prints the kind,
 * start time, latency and success of each call.
 */
public final class CatalogProbe {
  private static final int STREAMED_PARTITION_COUNT = 400;

  private final HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final RESTCatalog catalog = new RESTCatalog();
  private final TableIdentifier identifier;
  private final HttpRequest load;

  private CatalogProbe(String uri, String table) {
    catalog.initialize(
        "probe",
        Map.of(
            "uri", uri,
            "scan-planning-mode", "server",
            "io-impl", "org.apache.iceberg.inmemory.InMemoryFileIO"));
    identifier = TableIdentifier.of("default", table);
    load = HttpRequest.newBuilder(URI.create(uri + "/v1/namespaces/default/tables/" + table)).build();
  }

  public static void main(String[] arguments) throws Exception {
    CatalogProbe probe = new CatalogProbe(arguments[0], arguments[1]);
    ExecutorService planners = Executors.newCachedThreadPool();
    BufferedReader input = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
    for (String line = input.readLine(); line != null; ) {
      ScheduledExecutorService timer = Executors.newScheduledThreadPool(2);
      String[] rates = line.split(" ");
      scheduleCalls(timer, Integer.parseInt(rates[0]), probe::sendLoad);
      scheduleCalls(timer, Integer.parseInt(rates[1]), () -> planners.execute(probe::planPartition));
      line = input.readLine();
      timer.shutdown();
    }
    System.exit(0);
  }

  private static void scheduleCalls(ScheduledExecutorService timer, int perSecond, Runnable call) {
    if (perSecond > 0) {
      timer.scheduleAtFixedRate(call, 0, 1_000_000 / perSecond, TimeUnit.MICROSECONDS);
    }
  }

  private void sendLoad() {
    long startMs = System.currentTimeMillis();
    client
        .sendAsync(load, HttpResponse.BodyHandlers.discarding())
        .whenComplete(
            (response, failure) -> printCall("load", startMs, failure == null && response.statusCode() == 200));
  }

  private void planPartition() {
    long startMs = System.currentTimeMillis();
    boolean hasFiles = false;
    try {
      Table table = catalog.loadTable(identifier);
      int partition = ThreadLocalRandom.current().nextInt(STREAMED_PARTITION_COUNT);
      var scan =
          table
              .newScan()
              .useSnapshot(table.currentSnapshot().snapshotId())
              .filter(Expressions.equal(table.spec().fields().get(0).name(), partition));
      for (var unused : scan.planFiles()) {
        hasFiles = true;
      }
    } finally {
      printCall("server_plan", startMs, hasFiles);
    }
  }

  private static void printCall(String kind, long startMs, boolean succeeded) {
    System.out.println(kind + "," + startMs + "," + (System.currentTimeMillis() - startMs) + "," + succeeded);
  }
}
