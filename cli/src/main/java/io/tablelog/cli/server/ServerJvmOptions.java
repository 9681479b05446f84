package io.tablelog.cli.server;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Chooses the options of a server's JVM from the memory of the machine or container. The launcher
 * runs this class before it starts a server. journal/server-jvm.md has the measurements.
 */
public final class ServerJvmOptions {
  private static final Pattern HEAP_OPTION =
      Pattern.compile("-Xm[sx].*|-XX:(Initial|Min|Max)(HeapSize|RAM\\w*)=.*");

  /** Classes, compiled code and thread stacks. */
  private static final long FIXED_OVERHEAD_MIB = 256;

  /** The remainder is for the collector's own data and for network buffers. */
  private static final double HEAP_SHARE = 0.75;

  private static final long MIN_HEAP_MIB = 128;

  /** Touching more would delay the start, and take memory that a small warehouse never needs. */
  private static final long MAX_INITIAL_HEAP_MIB = 4096;

  private ServerJvmOptions() {}

  /** Prints the options of a server that has the machine to itself, given the user's options. */
  public static void main(String[] arguments) {
    // This JVM's own options include those of JAVA_TOOL_OPTIONS and JDK_JAVA_OPTIONS.
    List<String> userOptions =
        new ArrayList<>(ManagementFactory.getRuntimeMXBean().getInputArguments());
    userOptions.addAll(List.of(arguments));
    System.out.println(String.join(" ", chooseOptions(getMemoryMib(), true, userOptions)));
  }

  /** Returns the options of each of {@code serverCount} servers that share half of the memory. */
  public static List<String> chooseSharedOptions(int serverCount, List<String> userOptions) {
    return chooseOptions(getMemoryMib() / 2 / serverCount, false, userOptions);
  }

  /** Returns the options that precede {@code userOptions}, and never contradict them. */
  static List<String> chooseOptions(long memoryMib, boolean isDedicated, List<String> userOptions) {
    List<String> options = new ArrayList<>();
    if (System.getProperty("os.name", "").equals("Linux")) {
      options.add("-XX:+UseTransparentHugePages");
    }
    if (userOptions.stream().noneMatch(HEAP_OPTION.asMatchPredicate())) {
      long heapMib = Math.max(MIN_HEAP_MIB, (long) ((memoryMib - FIXED_OVERHEAD_MIB) * HEAP_SHARE));
      options.add("-Xmx" + heapMib + "m");
      if (isDedicated) {
        options.add("-Xms" + Math.min(heapMib, MAX_INITIAL_HEAP_MIB) + "m");
      }
    }
    return options;
  }

  private static long getMemoryMib() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize()
        >> 20;
  }
}
