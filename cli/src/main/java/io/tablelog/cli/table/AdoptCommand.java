package io.tablelog.cli.table;

import io.tablelog.client.Catalog;
import io.tablelog.migration.Migration;
import io.tablelog.migration.MigrationOptions;
import io.tablelog.migration.MigrationResult;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The {@code adopt} subcommand. */
@Command(
    name = "adopt",
    description = {
      "Fence a migrated table's source, catch up, and make the table writable and the owner of its files.",
      "This cannot be undone. Rerun it if it is interrupted."
    },
    footer = "  tablelog adopt events")
public final class AdoptCommand extends MigrationCommand {
  @Option(
      names = "--force",
      description =
          "Adopt a source that cannot be fenced. Rows that it commits afterwards are lost.")
  private boolean isForced;

  @Option(
      names = "--external",
      description =
          "Declare that a Delta source is no managed table of a metastore, whose drop would delete its files.")
  private boolean isExternal;

  @Override
  MigrationResult runMigration(Catalog catalog, String name, MigrationOptions options) {
    return Migration.adoptTable(catalog, name, options.setForced(isForced).setExternal(isExternal));
  }

  @Override
  String describeResult(MigrationResult result) {
    return "%s the source's snapshot %d as version %d, with %d stream positions."
        .formatted(
            result.duplicate() ? "Already adopted" : "Adopted",
            result.sourceSnapshotId(),
            result.version(),
            result.streamPositions().size());
  }
}
