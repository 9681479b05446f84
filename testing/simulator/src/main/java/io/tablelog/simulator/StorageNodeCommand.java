package io.tablelog.simulator;

import com.sun.management.HotSpotDiagnosticMXBean;
import io.tablelog.simulator.admin.NodeStatus;
import io.tablelog.simulator.fault.LatencyProfile;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Runs one storage node in the foreground, as a subcommand or as a main class. */
@Command(
    name = "storage-node",
    description = "Run one node of the object-store simulator in the foreground.",
    showDefaultValues = true,
    abbreviateSynopsis = true,
    sortOptions = false,
    descriptionHeading = "%n",
    optionListHeading = "%n",
    footerHeading = "%nExamples:%n",
    footer = "  tablelog storage-node --data-directory /tmp/storage --bucket tablelog")
public class StorageNodeCommand implements Callable<Integer> {
  /** Keeps an idle node small. The heap grows on demand, and is mostly bodies in transit. */
  private static final List<String> JVM_OPTIONS =
      List.of(
          // The trim option returns the memory of a burst; it needs Linux and JDK 17.0.9 or later.
          "-XX:+IgnoreUnrecognizedVMOptions",
          "-XX:TrimNativeHeapInterval=10000",
          "-Xms24m",
          "-Xmx2g",
          "-XX:CICompilerCount=2",
          "-XX:-UsePerfData",
          "-XX:+ExitOnOutOfMemoryError",
          "-Dio.netty.leakDetection.level=disabled");

  /**
   * A node of a small cluster can get hundreds of megabytes a second. The serial collector then
   * pauses it for half of the time; see journal/measurements/ten-times-load.md. This heap grows
   * until collections take 1% of the time, and shrinks only when the node is idle.
   */
  private static final List<String> SMALL_CLUSTER_JVM_OPTIONS =
      List.of(
          "-XX:+UseG1GC",
          "-XX:ParallelGCThreads=4",
          "-XX:GCTimeRatio=99",
          "-XX:MaxHeapFreeRatio=100",
          "-XX:+UseTransparentHugePages",
          // The compilers of all nodes share one machine; see journal/decisions/server-jvm.md.
          "-XX:MaxInlineLevel=5",
          "-XX:FreqInlineSize=70",
          "-XX:InlineSmallCode=500");

  /** A node of a large cluster gets too few requests to repay G1's memory or C2's CPU time. */
  private static final List<String> LARGE_CLUSTER_JVM_OPTIONS =
      List.of(
          "-XX:+UseSerialGC",
          "-XX:-ShrinkHeapInSteps",
          "-XX:NewSize=16m",
          "-XX:TieredStopAtLevel=1");

  private static final int MAX_SMALL_CLUSTER_NODE_COUNT = 24;
  private static final String FREE_RATIO_OPTION = "MaxHeapFreeRatio";
  private static final String IDLE_FREE_PERCENT = "70";

  private static final Duration IDLE_CHECK_INTERVAL = Duration.ofSeconds(5);
  private static final long IDLE_HEAP_BYTES = 40L << 20;

  @Spec private CommandSpec spec;

  @Option(names = "--node-index", description = "This node's index in --endpoints.")
  private int nodeIndex;

  @Option(
      names = "--endpoints",
      split = ",",
      paramLabel = "URL",
      defaultValue = "http://127.0.0.1:9000",
      description = "All nodes as http://HOST:PORT, in the same order on every node.")
  private List<URI> endpoints;

  @Option(
      names = "--bind-address",
      description = "The address to listen on. The simulator authenticates nobody.")
  private String bindAddress = StorageNodeSettings.LOOPBACK_ADDRESS;

  @Option(names = "--data-directory", required = true, description = "This node's own directory.")
  private Path dataDirectory;

  @Option(names = "--profile", description = "none, s3-standard, s3-throttled or s3-express.")
  private String profileName = LatencyProfile.NONE.toString();

  @Option(
      names = "--bucket",
      split = ",",
      paramLabel = "NAME",
      description = "A bucket that exists from the start.")
  private List<String> buckets = new ArrayList<>();

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new StorageNodeCommand()).execute(arguments));
  }

  /** Returns the command line of a process that runs a node from this JVM's class path. */
  public static List<String> buildProcessCommand(StorageNodeSettings settings) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(JVM_OPTIONS);
    command.addAll(
        settings.endpoints().size() <= MAX_SMALL_CLUSTER_NODE_COUNT
            ? SMALL_CLUSTER_JVM_OPTIONS
            : LARGE_CLUSTER_JVM_OPTIONS);
    Collections.addAll(
        command,
        "-cp",
        System.getProperty("java.class.path"),
        StorageNodeCommand.class.getName(),
        "--node-index=" + settings.nodeIndex(),
        "--endpoints="
            + settings.endpoints().stream().map(URI::toString).collect(Collectors.joining(",")),
        "--bind-address=" + settings.bindAddress(),
        "--data-directory=" + settings.dataDirectory().toAbsolutePath(),
        "--profile=" + settings.profile());
    settings.buckets().forEach(bucket -> command.add("--bucket=" + bucket));
    return command;
  }

  /** Runs until the process is terminated. No shutdown step is needed: SIGKILL is as safe. */
  @Override
  public Integer call() throws InterruptedException {
    try (StorageNode node = StorageNode.startNode(createSettings())) {
      spec.commandLine()
          .getErr()
          .println("Storage node " + nodeIndex + " listens on " + node.getEndpoint());
      releaseMemoryWhenIdle(node);
      return CommandLine.ExitCode.OK;
    } catch (IOException e) {
      spec.commandLine().getErr().println(e.getMessage());
      return CommandLine.ExitCode.SOFTWARE;
    }
  }

  /** Runs until interrupted. */
  private static void releaseMemoryWhenIdle(StorageNode node) throws InterruptedException {
    long previousCount = 0;
    long collectedCount = 0;
    while (!Thread.currentThread().isInterrupted()) {
      Thread.sleep(IDLE_CHECK_INTERVAL.toMillis());
      NodeStatus status = node.getStatus();
      long activityCount = status.countRequests() + status.syncCount();
      if (activityCount == previousCount
          && activityCount != collectedCount
          && Runtime.getRuntime().totalMemory() > IDLE_HEAP_BYTES) {
        shrinkHeap();
        collectedCount = activityCount;
      }
      previousCount = activityCount;
    }
  }

  private static void shrinkHeap() {
    HotSpotDiagnosticMXBean options =
        ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    String busyFreePercent = options.getVMOption(FREE_RATIO_OPTION).getValue();
    options.setVMOption(FREE_RATIO_OPTION, IDLE_FREE_PERCENT);
    System.gc();
    options.setVMOption(FREE_RATIO_OPTION, busyFreePercent);
  }

  private StorageNodeSettings createSettings() {
    try {
      return new StorageNodeSettings(
          nodeIndex,
          endpoints,
          bindAddress,
          dataDirectory,
          LatencyProfile.parseName(profileName),
          buckets);
    } catch (IllegalArgumentException e) {
      throw new ParameterException(spec.commandLine(), e.getMessage(), e);
    }
  }
}
