package io.tablelog.cli.server;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Chooses the options of a server's JVM from the size of the machine or container. The launcher
 * runs this class before it starts a server. journal/decisions/server-jvm.md has the measurements.
 */
public final class ServerJvmOptions {
  private static final Pattern HEAP_OPTION =
      Pattern.compile("-Xm[sx].*|-XX:(Initial|Min|Max)(HeapSize|RAM\\w*)=.*");
  private static final Pattern COLLECTOR_OPTION = Pattern.compile("-XX:\\+Use\\w+GC");

  /** A server that listens only on loopback shares its machine with all of its clients. */
  private static final Pattern REMOTE_BIND_ARGUMENT =
      Pattern.compile("--bind[= ](?!127\\.|localhost|::1)");

  /** Classes, compiled code and thread stacks. */
  private static final long FIXED_OVERHEAD_MIB = 256;

  /** The remainder is for the collector's own data and for network buffers. */
  private static final double HEAP_SHARE = 0.75;

  private static final long MIN_HEAP_MIB = 128;

  /** A larger heap doubles the size of each reference. */
  private static final long MAX_HEAP_MIB = 31 << 10;

  /**
   * With fewer processors, the optimizing compiler takes a large share for minutes after a start.
   */
  private static final int MIN_PROCESSORS_FOR_FULL_INLINING = 8;

  private static final List<String> LIMITED_INLINING_OPTIONS =
      List.of("-XX:MaxInlineLevel=5", "-XX:FreqInlineSize=70", "-XX:InlineSmallCode=500");

  private ServerJvmOptions() {}

  /** Prints the options, given the user's JVM options and the arguments of {@code server}. */
  public static void main(String[] arguments) {
    // This JVM's own options include those of JAVA_TOOL_OPTIONS and JDK_JAVA_OPTIONS.
    List<String> userOptions =
        new ArrayList<>(ManagementFactory.getRuntimeMXBean().getInputArguments());
    userOptions.addAll(List.of(arguments));
    List<String> options =
        isDedicated(userOptions)
            ? chooseOptions(
                subtractWorkerMemory(getMemoryMib(), userOptions)
                    - computeSequencerMemory(getMemoryMib(), userOptions),
                true,
                userOptions)
            : chooseSharedOptions(1, userOptions);
    System.out.println(String.join(" ", options));
  }

  /** Returns the options of each of {@code serverCount} servers that share half of the memory. */
  public static List<String> chooseSharedOptions(int serverCount, List<String> userOptions) {
    return chooseOptions(getMemoryMib() / 2 / serverCount, false, userOptions);
  }

  static long subtractWorkerMemory(long memoryMib, List<String> serverArguments) {
    return serverArguments.contains("--no-maintenance")
        ? memoryMib
        : memoryMib - WorkerCommandLine.computeHeapMib(memoryMib);
  }

  private static long computeSequencerMemory(long memoryMib, List<String> serverArguments) {
    return serverArguments.stream().anyMatch(argument -> argument.matches("--sequencer(=.*)?"))
        ? 0
        : WorkerCommandLine.computeSequencerHeapMib(memoryMib);
  }

  static boolean isDedicated(List<String> serverArguments) {
    return REMOTE_BIND_ARGUMENT.matcher(String.join(" ", serverArguments)).find();
  }

  /**
   * G1 keeps pauses below the clients' silence timeout, but on one processor it costs a third of
   * the commit rate.
   */
  static List<String> chooseCollector(int processorCount) {
    return processorCount == 1
        ? List.of("-XX:+UseSerialGC")
        : List.of("-XX:+UseG1GC", "-XX:MaxGCPauseMillis=50");
  }

  /** Returns the options that precede {@code userOptions}, and never contradict them. */
  static List<String> chooseOptions(long memoryMib, boolean isDedicated, List<String> userOptions) {
    List<String> options = new ArrayList<>();
    if (System.getProperty("os.name", "").equals("Linux")) {
      options.add("-XX:+UseTransparentHugePages");
    }
    if (!isDedicated
        || Runtime.getRuntime().availableProcessors() < MIN_PROCESSORS_FOR_FULL_INLINING) {
      options.addAll(LIMITED_INLINING_OPTIONS);
    }
    if (userOptions.stream().noneMatch(COLLECTOR_OPTION.asMatchPredicate())) {
      options.addAll(chooseCollector(Runtime.getRuntime().availableProcessors()));
    }
    if (userOptions.stream().noneMatch(HEAP_OPTION.asMatchPredicate())) {
      long shareMib = (long) ((memoryMib - FIXED_OVERHEAD_MIB) * HEAP_SHARE);
      long heapMib = Math.min(MAX_HEAP_MIB, Math.max(MIN_HEAP_MIB, shareMib));
      options.add("-Xmx" + heapMib + "m");
      if (isDedicated) {
        // A heap that grows takes its page faults during the collector's pauses.
        options.addAll(List.of("-Xms" + heapMib + "m", "-XX:+AlwaysPreTouch"));
      }
    }
    return options;
  }

  static long getMemoryMib() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize()
        >> 20;
  }
}
