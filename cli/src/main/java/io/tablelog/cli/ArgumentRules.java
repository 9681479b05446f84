package io.tablelog.cli;

import io.tablelog.cli.framework.Console;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.UnmatchedArgumentException;

/** Finds the arguments that picocli accepts although they would have no effect. */
final class ArgumentRules {
  private static final List<String> CLIENT_OPTIONS =
      List.of("--warehouse", "--servers", "--timeout");
  private static final Map<String, List<String>> UNUSED_OPTIONS_BY_COMMAND =
      Map.of(
          "demo",
          CLIENT_OPTIONS,
          "cluster",
          CLIENT_OPTIONS,
          "storage-node",
          CLIENT_OPTIONS,
          "doctor",
          List.of("--servers", "--timeout"),
          "server",
          List.of("--timeout"),
          "bench",
          List.of("--timeout"));

  private ArgumentRules() {}

  static void checkArguments(ParseResult root, Console console) {
    Set<String> optionNames = new HashSet<>();
    for (ParseResult command = root; command != null; command = command.subcommand()) {
      CommandLine commandLine = command.commandSpec().commandLine();
      // After --help or --version, picocli ignores the arguments that it cannot match.
      if (!command.unmatched().isEmpty()) {
        throw new UnmatchedArgumentException(commandLine, command.unmatched());
      }
      for (String name :
          command.matchedOptionsSet().stream().flatMap(ArgumentRules::listUniqueNames).toList()) {
        if (!optionNames.add(name)) {
          throw new ParameterException(commandLine, name + " is given twice");
        }
      }
    }
    if (!root.hasSubcommand()) {
      return;
    }
    if (root.isVersionHelpRequested()) {
      throw new ParameterException(
          root.commandSpec().commandLine(),
          "To select a table's version, pass --version N after the subcommand");
    }
    // Scripts may pass the global options to every command, so these are not errors.
    String commandName = root.subcommand().commandSpec().name();
    UNUSED_OPTIONS_BY_COMMAND.getOrDefault(commandName, List.of()).stream()
        .filter(optionNames::contains)
        .forEach(name -> console.printMessage("warning: " + commandName + " does not use " + name));
  }

  /**
   * Returns what a second occurrence would overwrite: an option with one value, or a key of a map.
   */
  private static Stream<String> listUniqueNames(OptionSpec option) {
    if (option.typeInfo().isMap()) {
      return option.originalStringValues().stream()
          .map(entry -> option.longestName() + " " + entry.split("=", 2)[0]);
    }
    return option.isMultiValue() || option.typeInfo().isBoolean() || option.group() != null
        ? Stream.empty()
        : Stream.of(option.longestName());
  }
}
