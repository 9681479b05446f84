package io.tablelog.cli.table;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.client.BatchId;
import io.tablelog.client.Committed;
import io.tablelog.client.Table;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** The {@code restore} subcommand. */
@Command(
    name = "restore",
    description = "Commit a new version with the rows of a retained version.",
    footer = {
      "  tablelog restore tags --version 12",
      "  tablelog restore tags --timestamp 2025-01-31T12:00:00Z --writer-id rollback --batch 1"
    })
public final class RestoreCommand extends TableCommand {
  @Mixin private final VersionOptions versionOptions = new VersionOptions();
  @Mixin private final BatchOptions batchOptions = new BatchOptions();

  @Override
  protected void validateArguments() {
    checkArgument(versionOptions.isSpecified(), "Pass --version or --timestamp");
  }

  @Override
  void runWithTable(Table table) {
    Optional<BatchId> batch = batchOptions.findBatchId();
    // The selected version may have expired since the first run.
    Optional<Committed> duplicate = batch.flatMap(id -> table.findDuplicate(id, "restore"));
    if (duplicate.isPresent()) {
      printCommit(duplicate.get(), duplicate.get(), "restored nothing");
      return;
    }
    long version = versionOptions.resolveVersion(table);
    Committed commit =
        batch.isPresent()
            ? table.restoreVersion(version, batch.get())
            : table.restoreVersion(version);
    String restored = version < table.getAsync().getIncarnation() ? "definition and rows" : "rows";
    printCommit(commit, commit, "restored the %s of version %d".formatted(restored, version));
  }
}
