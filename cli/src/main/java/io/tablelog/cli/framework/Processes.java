package io.tablelog.cli.framework;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Starts, signals and waits for child JVMs. */
public final class Processes {
  /** The class that runs the {@code tablelog} command. */
  public static final String MAIN_CLASS = "io.tablelog.cli.Main";

  private static final long POLL_INTERVAL_MILLIS = 20;

  /** A condition whose evaluation may do I/O. */
  public interface Condition {
    boolean isMet() throws IOException, InterruptedException;
  }

  private Processes() {}

  /** Returns the command that runs {@code mainClass} with this JVM's class path. */
  public static List<String> buildJavaCommand(
      List<String> jvmOptions, String mainClass, List<String> arguments) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(listInheritedJvmOptions());
    command.addAll(jvmOptions);
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), mainClass));
    command.addAll(arguments);
    return command;
  }

  /**
   * Returns a builder in which {@code environment} replaces the user's AWS and Tablelog variables.
   */
  public static ProcessBuilder createBuilder(
      List<String> command, Map<String, String> environment) {
    ProcessBuilder builder = new ProcessBuilder(command);
    builder
        .environment()
        .keySet()
        .removeIf(name -> name.startsWith("AWS_") || name.startsWith("TABLELOG_"));
    builder.environment().putAll(environment);
    return builder;
  }

  /** Removes a hook that stops child processes, unless the JVM is already exiting. */
  public static void removeShutdownHook(Thread hook) {
    try {
      Runtime.getRuntime().removeShutdownHook(hook);
    } catch (IllegalStateException ignored) {
      // The hook is running, and stops the processes.
    }
  }

  /** Sends {@code signalName}, such as STOP or CONT, for which the JDK has no API. */
  public static void sendSignal(ProcessHandle process, String signalName)
      throws IOException, InterruptedException {
    int exitCode =
        new ProcessBuilder(
                "sh", "-c", "kill -s \"$0\" \"$1\"", signalName, Long.toString(process.pid()))
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start()
            .waitFor();
    if (exitCode != 0 && process.isAlive()) {
      throw new IOException("Cannot send SIG" + signalName + " to process " + process.pid());
    }
  }

  /** Polls {@code condition}, and throws {@link CommandFailedException} after {@code timeout}. */
  public static void waitUntil(String description, Duration timeout, Condition condition)
      throws IOException, InterruptedException {
    if (!pollCondition(timeout, condition)) {
      throw new CommandFailedException(
          "Timed out after " + timeout.toSeconds() + " s waiting until " + description);
    }
  }

  /** Polls {@code condition}, and returns whether it was met within {@code timeout}. */
  public static boolean pollCondition(Duration timeout, Condition condition)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    while (!condition.isMet()) {
      if (System.nanoTime() - startNanos > timeout.toNanos()) {
        return false;
      }
      Thread.sleep(POLL_INTERVAL_MILLIS);
    }
    return true;
  }

  /** Returns the launcher's options for the class data archive and for native access. */
  public static List<String> listInheritedJvmOptions() {
    return ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
        .filter(
            option ->
                option.matches(
                    "(-XX:SharedArchiveFile=|-Xlog:|--enable-native-access|-Dsun\\.misc\\.unsafe).*"))
        .toList();
  }
}
