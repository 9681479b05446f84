package io.tablelog.cli.rows;

import static com.google.common.base.Preconditions.checkArgument;
import static io.tablelog.cli.framework.Quantities.formatCount;

import io.tablelog.cli.framework.CommandFailedException;
import io.tablelog.cli.table.DialectOption;
import io.tablelog.client.Catalog;
import io.tablelog.client.internal.catalog.FormerDrops;
import io.tablelog.client.internal.catalog.NamedVersions;
import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.core.cleanup.ErasureDelay;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.service.TableNames;
import io.tablelog.data.DataEngine;
import io.tablelog.data.sql.SqlDialect;
import io.tablelog.maintenance.MaintenanceWorker;
import io.tablelog.maintenance.PurgeResult;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code purge} subcommand. */
@Command(
    name = "purge",
    description =
        "Erase deleted rows from all objects now, as far as the retention allows. Works on dropped tables too.",
    footer = {
      "  tablelog purge tags",
      "  tablelog purge tags --version 42",
      "  tablelog purge tags --where \"id = 7\" --retention 1s"
    })
public final class PurgeCommand extends EngineCommand {
  @Parameters(paramLabel = "TABLE", description = "The table's name.")
  private String tableName;

  @Option(
      names = "--where",
      paramLabel = "SQL",
      description = "Rewrite the files that may have had such rows before the others.")
  private @Nullable String condition;

  @Mixin private final DialectOption dialect = new DialectOption();

  @Option(
      names = "--version",
      paramLabel = "N",
      description =
          "Erase what was deleted up to this version, which an earlier purge has printed. Default: the head.")
  private @Nullable Long version;

  @Option(
      names = "--only-directory",
      description =
          "With --version, omit the tables that were dropped with the same name in other directories.")
  private boolean coversOnlyDirectory;

  @Option(
      names = "--retention",
      paramLabel = "DURATION",
      description = "As for cleanup. The command waits for a retention of up to 1m.")
  private Optional<Duration> retention = Optional.empty();

  @Option(
      names = "--delete-standalone-export",
      description =
          "Also delete TABLE/iceberg/. This destroys a table that another catalog has registered from it.")
  private boolean deletesStandaloneExport;

  @Option(
      names = "--list-source-files",
      description =
          "Do not purge, but print the objects of a migrated table's source that keep a purge incomplete.")
  private boolean listsSourceFiles;

  @Override
  protected void validateArguments() {
    super.validateArguments();
    checkArgument(!coversOnlyDirectory || version != null, "--only-directory needs --version");
  }

  @Override
  SqlDialect getDialect() {
    return dialect.getDialect();
  }

  @Override
  void runWithEngine(Catalog catalog, DataEngine engine) throws InterruptedException {
    if (listsSourceFiles) {
      List<String> locations = new ArrayList<>();
      catalog.visitUnlistedSourceFiles(tableName, locations::add);
      printList(locations, location -> location);
      return;
    }
    Predicate filter =
        condition == null
            ? Predicates.alwaysTrue()
            : engine.parsePredicate(
                catalog.loadTable(tableName).getSnapshot().getDefinition().getSchema(), condition);
    CleanupOptions options =
        retention.map(CleanupOptions.DEFAULT::withRetention).orElse(CleanupOptions.DEFAULT);
    PurgeResult result;
    try (MaintenanceWorker worker = new MaintenanceWorker(catalog, createWorkerSettings())) {
      result = runPurge(worker, filter, options);
      // This follows a first purge, so that a refused option deletes nothing.
      if (deletesStandaloneExport && worker.hasStandaloneExports(tableName)) {
        worker.deleteStandaloneExports(tableName);
        getConsole()
            .printMessage(describeResult(catalog, result) + " Deleted the standalone export.");
        result =
            !isLimitedToDirectory() && findAmbiguousDirectory(catalog, result).isEmpty()
                ? worker.resumePurge(tableName, result.version(), filter, options)
                : runPurge(worker, filter, options);
      }
    }
    result.delays().forEach(delay -> getConsole().printMessage("warning: " + delay.message()));
    printResult(result, describeResult(catalog, result));
    if (isBlocked(result)) {
      throw new CommandFailedException(
          "The purge of table %s is incomplete; run it again %s once nothing delays it"
              .formatted(tableName, describeArguments(catalog, result)));
    }
  }

  private PurgeResult runPurge(MaintenanceWorker worker, Predicate filter, CleanupOptions options)
      throws InterruptedException {
    if (version == null) {
      return worker.purgeTable(tableName, filter, options);
    }
    return coversOnlyDirectory
        ? worker.resumeDirectoryPurge(tableName, version, filter, options)
        : worker.resumePurge(tableName, version, filter, options);
  }

  private boolean isLimitedToDirectory() {
    return coversOnlyDirectory
        || (version == null && TableNames.parseDirectoryReference(tableName).isPresent());
  }

  /** Returns the table's directory if its name does not identify the version of {@code result}. */
  private Optional<String> findAmbiguousDirectory(Catalog catalog, PurgeResult result) {
    Optional<FormerDrops.Drop> drop = FormerDrops.findDropOfFreeName(catalog, tableName);
    if (drop.isPresent()) {
      return drop.map(FormerDrops.Drop::directory);
    }
    String directory = catalog.resolveDirectory(tableName);
    return NamedVersions.findRefusal(catalog, tableName, directory, result.version())
        .map(refusal -> directory);
  }

  private String describeArguments(Catalog catalog, PurgeResult result) {
    return findAmbiguousDirectory(catalog, result)
            .map(directory -> "on %s ".formatted(TableNames.referToDirectory(directory)))
            .orElse("")
        + "with --version "
        + result.version()
        + (isLimitedToDirectory() ? " --only-directory" : "");
  }

  /**
   * Returns whether anything but the retention and delete markers keeps values in committed
   * objects.
   */
  private static boolean isBlocked(PurgeResult result) {
    return !result.complete()
        && (result.retainedUntil() == null
            || result.busyPartitionCount() > 0
            || result.delays().stream()
                .anyMatch(
                    delay ->
                        delay.cause() != ErasureDelay.Cause.UNCOMMITTED_FILES
                            && delay.cause() != ErasureDelay.Cause.IMPORTED_FILES
                            && delay.cause() != ErasureDelay.Cause.DELETE_MARKERS));
  }

  private String describeResult(Catalog catalog, PurgeResult result) {
    List<String> sentences = new ArrayList<>();
    sentences.add(
        "Rewrote %s and deleted %s."
            .formatted(
                formatCount(result.rewrittenFileCount(), "file"),
                formatCount(result.deletedObjectCount(), "object")));
    if (result.complete()) {
      sentences.add("The deleted rows are erased.");
    }
    if (result.busyPartitionCount() > 0) {
      sentences.add(
          "Skipped %s in use by other jobs."
              .formatted(formatCount(result.busyPartitionCount(), "partition")));
    }
    if (result.retainedUntil() != null) {
      sentences.add(
          "Retained versions may hold deleted rows until %s. After that, run the purge again %s."
              .formatted(
                  result.retainedUntil().truncatedTo(ChronoUnit.SECONDS),
                  describeArguments(catalog, result)));
    }
    return String.join(" ", sentences);
  }
}
