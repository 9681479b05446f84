package io.tablelog.migration;

import com.google.common.collect.Streams;
import io.tablelog.client.Snapshot;
import io.tablelog.client.Table;
import io.tablelog.client.internal.migration.MigrationStep;
import io.tablelog.core.format.MigrationSource;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.migration.source.SourceStorage;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Inspects the files of a table that was adopted under earlier rules, or with a sample. No step can
 * follow an adoption, so it records their names by an alteration, and reports what needs a rewrite.
 */
record AdoptedFileCheck(Table table, SourceStorage storage, MigrationOptions options) {
  /** Returns a warning for each kind of fault, with one example. */
  List<String> checkFiles(MigrationSource.Format format) {
    Snapshot head = table.getSnapshot();
    FileChecks checks =
        new FileChecks(storage, head.getDefinition(), format, !options.inspectsSample);
    AtomicReference<@Nullable String> wrongStatistics = new AtomicReference<>();
    AtomicReference<@Nullable String> refusal = new AtomicReference<>();
    FileDifference.visitTableFiles(
        head,
        file -> file.findUpload() == null,
        (file, deletedPositions) -> {
          try {
            if (checks.recheckFile(file, deletedPositions).isPresent()) {
              wrongStatistics.set(file.getPhysicalPath());
            }
          } catch (IllegalArgumentException e) {
            refusal.set(e.getMessage());
          }
        });
    try {
      var unused = checks.finishChecks();
    } catch (IllegalArgumentException e) {
      refusal.set(e.getMessage());
    }
    TableDefinition definition = checks.addStoredNames();
    if (!definition.equals(head.getDefinition())) {
      MigrationStep.commitStoredNames(head, definition);
    }
    return Streams.concat(
            Stream.ofNullable(wrongStatistics.get())
                .map(
                    path ->
                        "Filters and deletes give wrong results until you run `tablelog compact --all`, because files such as %s have wrong statistics"
                            .formatted(path)),
            Stream.ofNullable(refusal.get())
                .map(
                    message ->
                        "Readers may give wrong results until you copy the rows with CREATE TABLE ... AS SELECT, because "
                            + message),
            checks.streamPartitionWarnings())
        .toList();
  }
}
