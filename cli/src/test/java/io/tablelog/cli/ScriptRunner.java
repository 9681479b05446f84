package io.tablelog.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.lang.ProcessBuilder.Redirect;
import java.util.List;
import java.util.Map;
import java.util.Scanner;
import java.util.stream.Stream;

/**
 * Runs the Bash script in its argument, and executes the script's {@code tablelog} commands in this
 * JVM, which saves a start-up for each. They get this process's working directory, and no variable
 * but {@code TABLELOG_WAREHOUSE}. All output goes to standard error.
 */
final class ScriptRunner {
  /** Sends a command's warehouse, argument count and arguments, and reads its exit code. */
  private static final String PREAMBLE =
      """
      exec 3>&1 1>&2
      tablelog() {
        printf '%s\\0' "$TABLELOG_WAREHOUSE" "$#" "$@" >&3
        read -r exit_code
        return "$exit_code"
      }
      """;

  private ScriptRunner() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    Process shell =
        new ProcessBuilder("bash", "-ec", PREAMBLE + arguments[0])
            .redirectError(Redirect.INHERIT)
            .start();
    Scanner fields = new Scanner(shell.getInputStream(), UTF_8).useDelimiter("\0");
    Writer exitCodes = shell.outputWriter(UTF_8);
    Writer output = new OutputStreamWriter(System.err, UTF_8);
    while (fields.hasNext()) {
      Map<String, String> environment = Map.of("TABLELOG_WAREHOUSE", fields.next());
      int argumentCount = Integer.parseInt(fields.next());
      List<String> command = Stream.generate(fields::next).limit(argumentCount).toList();
      exitCodes.write(Main.runCommandLine(command, environment, output, output) + "\n");
      exitCodes.flush();
    }
    System.exit(shell.waitFor());
  }
}
