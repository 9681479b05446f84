package io.tablelog.cli;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.tablelog.cli.catalog.CreateNamespaceCommand;
import io.tablelog.cli.catalog.CreateViewCommand;
import io.tablelog.cli.catalog.DropNamespaceCommand;
import io.tablelog.cli.catalog.DropViewCommand;
import io.tablelog.cli.catalog.NamespacesCommand;
import io.tablelog.cli.catalog.RenameCommand;
import io.tablelog.cli.catalog.UndropCommand;
import io.tablelog.cli.catalog.UpgradeWarehouseCommand;
import io.tablelog.cli.catalog.ViewsCommand;
import io.tablelog.cli.doctor.DoctorCommand;
import io.tablelog.cli.framework.CommandPlugin;
import io.tablelog.cli.framework.Console;
import io.tablelog.cli.framework.ErrorReporter;
import io.tablelog.cli.framework.GlobalOptions;
import io.tablelog.cli.framework.Invocation;
import io.tablelog.cli.rows.AppendCommand;
import io.tablelog.cli.rows.CompactCommand;
import io.tablelog.cli.rows.DeleteCommand;
import io.tablelog.cli.rows.ImportCommand;
import io.tablelog.cli.rows.LookupCommand;
import io.tablelog.cli.rows.MergeCommand;
import io.tablelog.cli.rows.OverwriteCommand;
import io.tablelog.cli.rows.PurgeCommand;
import io.tablelog.cli.rows.QueryCommand;
import io.tablelog.cli.rows.RevertCommand;
import io.tablelog.cli.rows.UpdateCommand;
import io.tablelog.cli.rows.UpsertCommand;
import io.tablelog.cli.server.SequencerCommand;
import io.tablelog.cli.server.ServerCommand;
import io.tablelog.cli.server.ServersCommand;
import io.tablelog.cli.table.AdoptCommand;
import io.tablelog.cli.table.AlterCommand;
import io.tablelog.cli.table.BackupCommand;
import io.tablelog.cli.table.ChangesCommand;
import io.tablelog.cli.table.CheckpointCommand;
import io.tablelog.cli.table.CleanupCommand;
import io.tablelog.cli.table.CreateCommand;
import io.tablelog.cli.table.DescribeCommand;
import io.tablelog.cli.table.DropCommand;
import io.tablelog.cli.table.FilesCommand;
import io.tablelog.cli.table.HistoryCommand;
import io.tablelog.cli.table.LeasesCommand;
import io.tablelog.cli.table.LogCommand;
import io.tablelog.cli.table.MaintainCommand;
import io.tablelog.cli.table.MigrateCommand;
import io.tablelog.cli.table.PromoteCommand;
import io.tablelog.cli.table.RepairCommand;
import io.tablelog.cli.table.RestoreCommand;
import io.tablelog.cli.table.TablesCommand;
import io.tablelog.cli.table.UpgradeCommand;
import io.tablelog.cli.table.VerifyCommand;
import io.tablelog.cli.table.WritersCommand;
import io.tablelog.core.unit.Units;
import java.io.BufferedWriter;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.OutputStreamWriter;
import java.io.PrintWriter;
import java.io.Writer;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.ServiceLoader;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** The {@code tablelog} command. */
@Command(
    name = "tablelog",
    sortOptions = false,
    abbreviateSynopsis = true,
    synopsisSubcommandLabel = "COMMAND",
    description = "%nTransactional tables over Parquet files on object storage.%n",
    commandListHeading = "%nCommands:%n",
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      "0:success, including a duplicate batch",
      "1:other error",
      "2:bad usage or input",
      "3:commit refused",
      "4:outcome unknown or storage unreachable; repeat the same command"
    },
    footerHeading = "%nExamples:%n",
    footer = {
      "  export TABLELOG_WAREHOUSE=/tmp/warehouse",
      "  tablelog create tags --schema \"id bigint, tag string\" --partition-by tag",
      "  tablelog append tags rows.csv --writer-id loader --batch 1",
      "  tablelog query \"SELECT tag, count(*) FROM tags GROUP BY tag\""
    })
public final class Main implements Invocation {
  private static final List<Class<?>> BUILT_IN_COMMANDS =
      List.of(
          CreateCommand.class,
          AppendCommand.class,
          UpsertCommand.class,
          MergeCommand.class,
          UpdateCommand.class,
          DeleteCommand.class,
          OverwriteCommand.class,
          ImportCommand.class,
          MigrateCommand.class,
          AdoptCommand.class,
          QueryCommand.class,
          LookupCommand.class,
          TablesCommand.class,
          DescribeCommand.class,
          FilesCommand.class,
          HistoryCommand.class,
          ChangesCommand.class,
          LogCommand.class,
          WritersCommand.class,
          LeasesCommand.class,
          AlterCommand.class,
          RestoreCommand.class,
          RevertCommand.class,
          RenameCommand.class,
          DropCommand.class,
          UndropCommand.class,
          CreateNamespaceCommand.class,
          DropNamespaceCommand.class,
          NamespacesCommand.class,
          CreateViewCommand.class,
          DropViewCommand.class,
          ViewsCommand.class,
          MaintainCommand.class,
          CompactCommand.class,
          CheckpointCommand.class,
          UpgradeCommand.class,
          UpgradeWarehouseCommand.class,
          CleanupCommand.class,
          PurgeCommand.class,
          BackupCommand.class,
          PromoteCommand.class,
          VerifyCommand.class,
          RepairCommand.class,
          DoctorCommand.class,
          ServerCommand.class,
          ServersCommand.class,
          SequencerCommand.class);

  @Mixin private final GlobalOptions options;
  private final Console console;

  @Option(
      names = {"-V", "--version"},
      order = 106,
      versionHelp = true,
      description = "Show the version of Tablelog.")
  @SuppressWarnings("unused")
  private boolean versionRequested;

  private Main(GlobalOptions options, Console console) {
    this.options = options;
    this.console = console;
  }

  public static void main(String[] arguments) {
    if (List.of(arguments).contains("append")) {
      AppendWarmUp.startInBackground();
    }
    // Unlike System.out, this stream reports a full disk or a closed pipe.
    Writer output =
        new BufferedWriter(new OutputStreamWriter(new FileOutputStream(FileDescriptor.out), UTF_8));
    System.exit(
        runCommandLine(
            List.of(arguments),
            System.getenv(),
            output,
            new OutputStreamWriter(System.err, UTF_8)));
  }

  /** Runs one command line in this process, and returns its exit code. */
  public static int runCommandLine(
      List<String> arguments, Map<String, String> environment, Writer output, Writer errorOutput) {
    PrintWriter errorWriter = new PrintWriter(errorOutput, true);
    Main root = new Main(new GlobalOptions(environment), new Console(output, errorWriter));
    CommandLine commandLine = new CommandLine(root);
    selectCommands(arguments).forEach(commandLine::addSubcommand);
    commandLine
        .getCommandSpec()
        .version(
            "tablelog "
                + Objects.requireNonNullElse(
                    Main.class.getPackage().getImplementationVersion(), "(development build)"));
    commandLine
        .registerConverter(Duration.class, Main::convertDuration)
        .registerConverter(ZoneId.class, Main::convertTimeZone)
        .setExecutionStrategy(
            parsed -> {
              ArgumentRules.checkArguments(parsed, root.console);
              return new CommandLine.RunLast().execute(parsed);
            })
        .setExpandAtFiles(false)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setUsageHelpWidth(100)
        .setUsageHelpLongOptionsMaxWidth(30)
        .setOut(new PrintWriter(output, true))
        .setErr(errorWriter)
        .setParameterExceptionHandler(
            (failure, unused) -> ErrorReporter.reportFailure(root, failure))
        .setExecutionExceptionHandler(
            (failure, command, result) -> ErrorReporter.reportFailure(root, failure));
    try {
      arguments.forEach(Main::checkArgumentIsDecoded);
      return commandLine.execute(expandHelp(arguments).toArray(String[]::new));
    } catch (IllegalArgumentException | OutOfMemoryError | StackOverflowError e) {
      return ErrorReporter.reportFailure(root, e);
    }
  }

  @Override
  public GlobalOptions getOptions() {
    return options;
  }

  @Override
  public Console getConsole() {
    return console;
  }

  /** The JVM replaces bytes that it cannot decode, which would change a condition or a name. */
  private static void checkArgumentIsDecoded(String argument) {
    checkArgument(
        argument.indexOf('\uFFFD') < 0,
        "Argument '%s' is not valid in the locale's encoding, %s. Pass UTF-8 and set LC_ALL=C.UTF-8; for the character U+FFFD itself, write chr(65533) in SQL",
        argument,
        System.getProperty("native.encoding"));
  }

  /** Building a command's model is slow, so commands that no argument names are omitted. */
  private static List<Class<?>> selectCommands(List<String> arguments) {
    List<Class<?>> commands = new ArrayList<>(BUILT_IN_COMMANDS);
    ServiceLoader.load(CommandPlugin.class).stream()
        .forEach(provider -> commands.add(provider.type()));
    commands.sort(Comparator.comparingInt(Main::getHelpOrder));
    List<Class<?>> namedCommands =
        commands.stream()
            .filter(command -> arguments.contains(command.getAnnotation(Command.class).name()))
            .toList();
    return namedCommands.isEmpty() ? commands : namedCommands;
  }

  private static int getHelpOrder(Class<?> command) {
    CommandPlugin.HelpOrder order = command.getAnnotation(CommandPlugin.HelpOrder.class);
    return order == null ? 0 : order.value();
  }

  /** Treats no arguments as "--help", and "help COMMAND" as "COMMAND --help". */
  private static List<String> expandHelp(List<String> arguments) {
    if (!arguments.isEmpty() && !arguments.get(0).equals("help")) {
      return arguments;
    }
    return Stream.concat(arguments.stream().skip(1), Stream.of("--help")).toList();
  }

  private static ZoneId convertTimeZone(String text) {
    try {
      return ZoneId.of(text);
    } catch (DateTimeException e) {
      throw new TypeConversionException(
          "'%s' is not a time zone such as UTC, +05:30 or America/New_York".formatted(text));
    }
  }

  private static Duration convertDuration(String text) {
    try {
      return Units.parseDuration(text);
    } catch (IllegalArgumentException e) {
      throw new TypeConversionException(e.getMessage());
    }
  }
}
