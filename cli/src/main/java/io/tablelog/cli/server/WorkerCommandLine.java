package io.tablelog.cli.server;

import com.google.common.primitives.Longs;
import io.tablelog.cli.framework.Processes;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The commands that start a server's child processes, each with a share of the machine. */
final class WorkerCommandLine {
  private static final Path NICE = Path.of("/usr/bin/nice");
  private static final int PROCESSOR_DIVISOR = 4;
  private static final int MEMORY_DIVISOR = 16;
  private static final long MIN_HEAP_MIB = 512;
  private static final long MAX_HEAP_MIB = 8 << 10;
  private static final int SEQUENCER_MEMORY_DIVISOR = 8;
  private static final long MIN_SEQUENCER_HEAP_MIB = 256;
  private static final long MAX_SEQUENCER_HEAP_MIB = 16 << 10;

  /** System properties, such as a trust store or a proxy, but none that opens a JMX port. */
  private static final Pattern INHERITED_OPTION = Pattern.compile("-D(?!com\\.sun\\.management).*");

  private WorkerCommandLine() {}

  /** {@code userOptions} for the JVM override the defaults. */
  static List<String> buildCommand(List<String> userOptions) {
    List<String> jvmOptions = listInheritedOptions();
    int processorCount =
        Math.max(1, Runtime.getRuntime().availableProcessors() / PROCESSOR_DIVISOR);
    // This also limits the threads of the compiler and of the collector.
    jvmOptions.add("-XX:ActiveProcessorCount=" + processorCount);
    jvmOptions.add("-Xms32m");
    jvmOptions.add("-Xmx" + computeHeapMib(ServerJvmOptions.getMemoryMib()) + "m");
    jvmOptions.addAll(userOptions);
    List<String> command = new ArrayList<>();
    if (Files.isExecutable(NICE)) {
      command.add(NICE.toString());
    }
    command.addAll(
        Processes.buildJavaCommand(
            jvmOptions, Processes.MAIN_CLASS, List.of("maintain", "--supervised", "--no-cleanup")));
    return command;
  }

  /** Writers wait for a sequencer, so unlike the worker, it may use all processors. */
  static List<String> buildSequencerCommand(List<String> userOptions) {
    List<String> jvmOptions = listInheritedOptions();
    // Identifies the process in lists that truncate its long class path.
    jvmOptions.add("-Dtablelog.role=sequencer");
    jvmOptions.add("-Xms128m");
    jvmOptions.add("-Xmx" + computeSequencerHeapMib(ServerJvmOptions.getMemoryMib()) + "m");
    jvmOptions.add("-XX:+ExitOnOutOfMemoryError");
    jvmOptions.addAll(userOptions);
    return Processes.buildJavaCommand(
        jvmOptions, Processes.MAIN_CLASS, List.of("sequencer", "--supervised", "--port=0"));
  }

  private static List<String> listInheritedOptions() {
    return ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
        .filter(INHERITED_OPTION.asMatchPredicate())
        .collect(Collectors.toCollection(ArrayList::new));
  }

  static long computeSequencerHeapMib(long memoryMib) {
    return Longs.constrainToRange(
        memoryMib / SEQUENCER_MEMORY_DIVISOR, MIN_SEQUENCER_HEAP_MIB, MAX_SEQUENCER_HEAP_MIB);
  }

  static long computeHeapMib(long memoryMib) {
    return Longs.constrainToRange(memoryMib / MEMORY_DIVISOR, MIN_HEAP_MIB, MAX_HEAP_MIB);
  }
}
