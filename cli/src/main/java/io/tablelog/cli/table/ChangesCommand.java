package io.tablelog.cli.table;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import io.tablelog.cli.framework.RowPrinter;
import io.tablelog.client.Snapshot;
import io.tablelog.client.Table;
import io.tablelog.client.internal.catalog.TablePredecessors;
import io.tablelog.core.schema.Field;
import io.tablelog.jobs.feed.ChangeFeed;
import io.tablelog.jobs.feed.ChangedRow;
import io.tablelog.jobs.feed.ChangedRows;
import io.tablelog.parquet.store.FileStores;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code changes} subcommand. */
@Command(
    name = "changes",
    description = "List the files or the rows that the commits after a version changed.",
    footer = {
      "  tablelog changes tags --from 12",
      "  tablelog changes tags --from 12 --rows",
      "  tablelog changes tags --from 12 --to 20 --where \"tag = 'sale'\" --json"
    })
public final class ChangesCommand extends TableCommand {
  @Option(
      names = "--from",
      required = true,
      paramLabel = "N",
      description = "The version to start after, which is the last one already processed.")
  private long afterVersion;

  @Option(
      names = "--to",
      paramLabel = "N",
      description = "The last version to include (default: the newest).")
  private @Nullable Long lastVersion;

  @Option(
      names = "--rows",
      description = "List inserted and deleted rows, and both images of updated rows.")
  private boolean listsRows;

  @Option(
      names = "--no-preimages",
      description =
          "With --rows, omit an updated row's old values, and list only a deleted row's key.")
  private boolean omitsPreimages;

  @Mixin private final FileFilterOption filter = new FileFilterOption();

  @Override
  void runWithTable(Table table) {
    if (!isDirectoryReference()) {
      checkStartVersion(table);
    }
    Snapshot head = table.getSnapshot();
    long throughVersion = Objects.requireNonNullElse(lastVersion, head.getVersion());
    checkArgument(
        afterVersion >= 0 && afterVersion <= throughVersion && throughVersion <= head.getVersion(),
        "Expected 0 <= --from (%s) <= --to (%s) <= the newest version (%s)",
        afterVersion,
        throughVersion,
        head.getVersion());
    checkArgument(listsRows || !omitsPreimages, "--no-preimages needs --rows");
    if (listsRows) {
      printRows(table, throughVersion);
    } else {
      printFiles(table, head, throughVersion);
    }
  }

  private void checkStartVersion(Table table) {
    Optional<String> refusal = TablePredecessors.findStartRefusal(table, afterVersion);
    checkArgument(
        refusal.isEmpty(),
        "%s. Discard the state derived from that table, and pass --from 0. If the version belongs to the current table, pass %s instead of the name",
        refusal.orElse(""),
        table.getReference());
  }

  private void printRows(Table table, long throughVersion) {
    checkArgument(!filter.isSpecified(), "--where selects files, and cannot be used with --rows");
    try (FileStores stores = new FileStores(getOptions().getEnvironment())) {
      ChangedRows rows =
          new ChangedRows(table, stores, afterVersion, throughVersion, !omitsPreimages);
      ChangeFeed.checkColumnNames(rows.getColumns());
      List<String> names = new ArrayList<>(Lists.transform(rows.getColumns(), Field::name));
      names.addAll(ChangeFeed.ADDED_COLUMNS);
      new RowPrinter(getConsole(), getOptions().isJson())
          .printRows(names, Iterators.transform(rows.iterator(), ChangesCommand::listValues));
    }
  }

  private static List<@Nullable Object> listValues(ChangedRow row) {
    List<@Nullable Object> values = new ArrayList<>(row.values().values());
    Collections.addAll(values, row.type().getLabel(), row.version(), row.timestamp());
    return values;
  }

  private void printFiles(Table table, Snapshot head, long throughVersion) {
    Iterator<ChangeView> changes =
        Iterators.transform(
            table.readChanges(afterVersion, throughVersion, filter.getPredicate(head)).iterator(),
            change -> ChangeView.describeChange(table, change));
    if (getOptions().isJson()) {
      getConsole().printJsonArray(changes);
    } else {
      getConsole()
          .printTable(
              ChangeView.HEADER,
              Iterators.concat(Iterators.transform(changes, change -> change.toRows().iterator())));
    }
  }
}
