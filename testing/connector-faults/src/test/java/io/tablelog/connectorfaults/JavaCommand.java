package io.tablelog.connectorfaults;

import com.google.common.collect.ImmutableList;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/**
 * How to start a JVM.
 *
 * @param name the prefix of its log files
 * @param arguments more JVM options, the main class, and its arguments
 */
record JavaCommand(
    String name, String classPath, List<String> arguments, Map<String, String> environment) {
  /** Returns a {@code tablelog} command that prints JSON. */
  static JavaCommand ofTablelog(String... arguments) {
    return new JavaCommand(
        arguments[0],
        System.getProperty("java.class.path"),
        ImmutableList.<String>builder()
            .add("io.tablelog.cli.Main", "--json")
            .add(arguments)
            .build(),
        Map.of());
  }

  List<String> formatCommandLine(List<String> jvmOptions) {
    return ImmutableList.<String>builder()
        .add(Path.of(System.getProperty("java.home"), "bin", "java").toString())
        .addAll(jvmOptions)
        .add("-Xms64m", "-Xmx1g", "-cp", classPath)
        .addAll(arguments)
        .build();
  }
}
