package io.tablelog.testing;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Reads and runs the examples of the manual. */
public final class Examples {
  public static final Path REPOSITORY =
      Stream.iterate(Path.of("").toAbsolutePath(), Objects::nonNull, Path::getParent)
          .filter(directory -> Files.exists(directory.resolve("mvnw")))
          .findFirst()
          .orElseThrow();

  private Examples() {}

  /**
   * Returns the code blocks in {@code language} of a page, such as {@code docs/reference/cli.md}.
   */
  public static List<String> readBlocks(String page, String language) throws IOException {
    return Pattern.compile("```" + language + "\n(.*?)```", Pattern.DOTALL)
        .matcher(Files.readString(REPOSITORY.resolve(page)))
        .results()
        .map(match -> match.group(1))
        .toList();
  }

  /** Returns a page's shell lines, except those that run Maven, which {@code .ci/run} executes. */
  public static String readScript(String page) throws IOException {
    return String.join("", readBlocks(page, "sh")).replaceAll("(?m)^\\./mvnw .*\n", "");
  }

  /**
   * Runs {@code script} in Bash, with {@code arguments} in the array {@code arguments} and without
   * the variables that configure Tablelog. Returns its standard output and standard error.
   *
   * @throws AssertionError if a command fails
   */
  public static String runScript(String script, Path workingDirectory, List<String> arguments)
      throws IOException, InterruptedException {
    List<String> command =
        new ArrayList<>(List.of("bash", "-ec", "arguments=(\"$@\")\n" + script, "bash"));
    command.addAll(arguments);
    ProcessBuilder builder =
        new ProcessBuilder(command).directory(workingDirectory.toFile()).redirectErrorStream(true);
    builder.environment().keySet().removeIf(name -> name.matches("(AWS|TABLELOG)_.*"));
    builder.environment().put("AWS_EC2_METADATA_DISABLED", "true");
    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    if (process.waitFor() != 0) {
      throw new AssertionError("The script has exitCode=" + process.exitValue() + ":\n" + output);
    }
    return output;
  }
}
