package io.tablelog.cli.table;

import com.google.common.collect.Iterators;
import io.tablelog.cli.framework.Quantities;
import io.tablelog.client.Snapshot;
import io.tablelog.client.Table;
import io.tablelog.core.schema.Schema;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** The {@code files} subcommand. */
@Command(
    name = "files",
    description = "List the data files of one version.",
    footer = {
      "  tablelog files tags --where \"tag = 'sale' AND id < 1000\"",
      "  tablelog files tags --version 12 --json"
    })
public final class FilesCommand extends TableCommand {
  @Mixin private final FileFilterOption filter = new FileFilterOption();
  @Mixin private final VersionOptions versionOptions = new VersionOptions();
  private long deletedRowCount;

  @Override
  void runWithTable(Table table) {
    Snapshot snapshot = versionOptions.getSnapshot(table);
    Schema schema = snapshot.getDefinition().getSchema();
    printItems(
        Iterators.transform(
            snapshot.iterateFiles(filter.getPredicate(snapshot)).iterator(),
            file -> {
              deletedRowCount += file.getPhysicalRowCount() - file.getLiveRowCount();
              return FileView.describeFile(table, schema, file);
            }),
        FileView.HEADER,
        FileView::toCells);
    if (deletedRowCount > 0) {
      getConsole()
          .printMessage(
              "These files also store %s, which their deletion vectors list. `tablelog query` returns the table's rows."
                  .formatted(Quantities.formatCount(deletedRowCount, "deleted row")));
    }
  }
}
