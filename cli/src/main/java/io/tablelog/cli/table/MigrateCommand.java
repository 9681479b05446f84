package io.tablelog.cli.table;

import io.tablelog.client.Catalog;
import io.tablelog.migration.Migration;
import io.tablelog.migration.MigrationOptions;
import io.tablelog.migration.MigrationResult;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code migrate} subcommand. */
@Command(
    name = "migrate",
    description = {
      "Create a table from a Delta or Iceberg table without copying its files, or catch it up.",
      "The source is not changed. Until adopt, only migrate changes the table."
    },
    footer = {
      "  tablelog migrate events s3://lake/delta/events",
      "  tablelog migrate events analytics.events --catalog uri=https://catalog.example"
    })
public final class MigrateCommand extends MigrationCommand {
  @Parameters(
      index = "1",
      paramLabel = "LOCATION",
      description =
          "A Delta table's directory, an Iceberg metadata file, or with --catalog a table's name.")
  private String location;

  @Option(
      names = "--time-zone",
      paramLabel = "ZONE",
      description =
          "The writers' time zone. Required for a timestamp partition value without an offset.")
  private @Nullable ZoneId timeZone;

  @Option(
      names = "--discard",
      paramLabel = "FEATURE",
      split = ",",
      description =
          "Give up append-only, constraints, defaults, generated-columns, identity-columns or refs.")
  private List<String> discardedFeatures = new ArrayList<>();

  @Option(
      names = "--property",
      paramLabel = "KEY=VALUE",
      description = "Set a table property. Repeatable.")
  private Map<String, String> tableProperties = new HashMap<>();

  @Override
  MigrationResult runMigration(Catalog catalog, String name, MigrationOptions options) {
    return Migration.migrateTable(
        catalog,
        name,
        location,
        options
            .setTimeZone(timeZone)
            .setDiscardedFeatures(discardedFeatures)
            .setTableProperties(tableProperties));
  }

  @Override
  String describeResult(MigrationResult result) {
    return result.duplicate()
        ? "Version %d already has the source's snapshot %d; nothing changed."
            .formatted(result.version(), result.sourceSnapshotId())
        : "Committed version %d with the source's snapshot %d: added %d and removed %d files."
            .formatted(
                result.version(),
                result.sourceSnapshotId(),
                result.addedFileCount(),
                result.removedFileCount());
  }
}
