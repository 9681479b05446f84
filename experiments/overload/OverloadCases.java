import io.tablelog.client.Append;
import io.tablelog.client.Catalog;
import io.tablelog.client.Table;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.ColumnStatistics;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.Value;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Each case starts a cold server on a table of 200,000 files, and exercises one mechanism. */
public final class OverloadCases implements AutoCloseable {
  private static final List<String> CASES =
      List.of("cancellation", "readers", "fairness", "replay", "callbacks", "descriptors");
  private static final int COMMIT_COUNT = 1000;
  static final int FILES_PER_COMMIT = 200;
  private static final int DESCRIPTOR_LIMIT = 600;
  private static final Predicate ONE_PARTITION = Predicates.equal("day", 1L);

  private final String warehouse;
  private final Process server;
  private final Matcher banner;
  private final Catalog catalog;
  private final Table table;
  private final List<Process> planClients = new ArrayList<>();

  private OverloadCases(String installation, String warehouse) throws IOException {
    this.warehouse = warehouse;
    String script =
        "ulimit -n %d; exec \"$0\" server --warehouse \"$1\" --port 0 --http-port 0 --no-cleanup"
            .formatted(DESCRIPTOR_LIMIT);
    ProcessBuilder command =
        new ProcessBuilder("bash", "-c", script, installation + "/bin/tablelog", warehouse);
    command.environment().put("TABLELOG_JAVA_OPTS", "-Xmx2g");
    server = command.redirectError(ProcessBuilder.Redirect.INHERIT).start();
    banner =
        Pattern.compile(".* on (\\S+:(\\d+)); .* (http\\S+)")
            .matcher(server.inputReader().readLine());
    if (!banner.matches()) {
      server.destroyForcibly();
      throw new IOException("The server printed no address");
    }
    catalog = openCatalog();
    table = catalog.loadTable("t");
  }

  public static void main(String[] arguments) throws Exception {
    try (Catalog direct = Catalog.builder().setWarehouse(arguments[1]).build()) {
      Table table =
          direct.createTable(
              "t",
              TableDefinition.parseText("id bigint, day bigint", "day")
                  .withProperties(Map.of("maintenance", "false")));
      for (int day = 0; day < COMMIT_COUNT; day++) {
        appendFiles(table, day, FILES_PER_COMMIT);
      }
    }
    List<String> names = List.of(arguments).subList(2, arguments.length);
    for (String name : names.isEmpty() ? CASES : names) {
      try (OverloadCases cases = new OverloadCases(arguments[0], arguments[1])) {
        System.out.println(name + ": " + cases.runCase(name));
      }
    }
  }

  private String runCase(String name) throws Exception {
    return switch (name) {
      case "cancellation" -> measureCancellation();
      case "readers" -> measureStoppedReaders();
      case "fairness" -> measureFairness();
      case "replay" -> measureReplay();
      case "callbacks" -> measureCallbacks();
      case "descriptors" -> measureDescriptors();
      default -> throw new IllegalArgumentException("Unknown case " + name + "; expected " + CASES);
    };
  }

  private String measureCancellation() throws Exception {
    Process client = startPlanClient("expensive", 8);
    Thread.sleep(3000);
    client.destroyForcibly();
    Thread.sleep(2000);
    long startMs = measureServerTime();
    Thread.sleep(3000);
    return "%.2f cores 2 s after the client was killed; then a full scan: %s"
        .formatted(
            (measureServerTime() - startMs) / 3000.0,
            timeCall(() -> table.planScan(Predicates.alwaysTrue())));
  }

  private String measureStoppedReaders() throws Exception {
    Runnable scan = () -> table.planScan(PlanClient.matchAllFiles());
    scan.run();
    String alone = timeCall(scan);
    for (int index = 0; index < 2; index++) {
      Process client = startPlanClient("large", 500);
      Thread.sleep(1000);
      new ProcessBuilder("kill", "-STOP", Long.toString(client.pid())).start().waitFor();
    }
    Thread.sleep(3000);
    return "a full scan: %s alone, %s beside two stopped readers".formatted(alone, timeCall(scan));
  }

  private String measureFairness() throws InterruptedException {
    Predicate lookup = Predicates.or(Predicates.equal("id", 1L), Predicates.isNull("id"));
    table.planScan(lookup);
    try (Catalog busy = openCatalog()) {
      Table handle = busy.loadTable("t");
      startCalls(5000, index -> handle.planScanAsync(lookup, Duration.ZERO));
      Thread.sleep(3000);
      return "a scan beside another client's 5,000: " + timeCall(() -> table.planScan(lookup));
    }
  }

  private String measureReplay() {
    long startMs = measureServerTime();
    IntFunction<CompletableFuture<?>> plan =
        index -> table.getAsync().planScanAt(ONE_PARTITION, 10 + index);
    String elapsed = timeCall(() -> startCalls(773, plan).join());
    return "773 time-travel plans: %s, with %d ms of server time"
        .formatted(elapsed, measureServerTime() - startMs);
  }

  private String measureCallbacks() throws InterruptedException {
    appendFiles(table, 0, 1);
    Thread caller = Thread.currentThread();
    Runnable block = () -> LockSupport.parkNanos(Thread.currentThread() == caller ? 0 : 1L << 31);
    startCalls(50, index -> table.planScanAsync(ONE_PARTITION, Duration.ZERO).thenRun(block));
    Thread.sleep(1000);
    return "an append beside 50 callbacks that block for 2 s: "
        + timeCall(() -> appendFiles(table, 0, 1));
  }

  private String measureDescriptors() throws Exception {
    appendFiles(table, 0, 1);
    HttpClient http = HttpClient.newHttpClient();
    HttpRequest readiness =
        HttpRequest.newBuilder(URI.create(banner.group(3) + "readyz"))
            .timeout(Duration.ofSeconds(5))
            .build();
    http.send(readiness, HttpResponse.BodyHandlers.ofString());
    List<Socket> idleSockets = new ArrayList<>();
    for (int index = 0; index < DESCRIPTOR_LIMIT; index++) {
      idleSockets.add(new Socket());
      idleSockets
          .get(index)
          .connect(new InetSocketAddress("127.0.0.1", Integer.parseInt(banner.group(2))), 5000);
    }
    Thread.sleep(1000);
    String result =
        "an append: %s; /readyz: %s"
            .formatted(
                timeCall(() -> appendFiles(table, 0, 1)),
                http.send(readiness, HttpResponse.BodyHandlers.ofString()).body().strip());
    for (Socket socket : idleSockets) {
      socket.close();
    }
    Thread.sleep(3000);
    return result
        + "; afterwards: "
        + http.send(readiness, HttpResponse.BodyHandlers.ofString()).body().strip();
  }

  private Process startPlanClient(String kind, int planCount) throws IOException {
    String classPath = System.getProperty("java.class.path");
    ProcessBuilder command = new ProcessBuilder("java", "-cp", classPath, "PlanClient", warehouse);
    command.command().addAll(List.of(banner.group(1), kind, Integer.toString(planCount)));
    Process client = command.redirectError(ProcessBuilder.Redirect.INHERIT).start();
    planClients.add(client);
    client.inputReader().readLine();
    return client;
  }

  private Catalog openCatalog() {
    return Catalog.builder()
        .setWarehouse(warehouse)
        .setServers(List.of(banner.group(1)))
        .setRequestTimeout(Duration.ofSeconds(20))
        .build();
  }

  private long measureServerTime() {
    return server.info().totalCpuDuration().orElseThrow().toMillis();
  }

  private static CompletableFuture<Void> startCalls(
      int callCount, IntFunction<CompletableFuture<?>> call) {
    return CompletableFuture.allOf(
        IntStream.range(0, callCount).mapToObj(call).toArray(CompletableFuture<?>[]::new));
  }

  private static String timeCall(Runnable call) {
    long startNanos = System.nanoTime();
    String outcome = "";
    try {
      call.run();
    } catch (RuntimeException failure) {
      outcome = failure.getClass().getSimpleName() + " after ";
    }
    return outcome + (System.nanoTime() - startNanos) / 1_000_000 + " ms";
  }

  private static void appendFiles(Table table, long day, int fileCount) {
    try (Append append = table.beginAppend()) {
      for (int index = 0; index < fileCount; index++) {
        Value id = Value.ofLong(2L * index);
        append.addFile(
            DataFile.builder()
                .setPath(append.getFileAllocator().allocatePath())
                .setByteCount(1)
                .setRowCount(1)
                .addPartitionValue(2, Value.ofLong(day))
                .addStatistics(new ColumnStatistics(1, 0, 0, id, id))
                .build());
      }
      append.commitWithoutBatchId();
    }
  }

  @Override
  public void close() {
    planClients.forEach(Process::destroyForcibly);
    catalog.close();
    server.destroyForcibly().onExit().join();
  }
}
