package io.tablelog.cli.table;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Iterators;
import io.tablelog.client.Snapshot;
import io.tablelog.client.Table;
import java.util.Iterator;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code changes} subcommand. */
@Command(
    name = "changes",
    description = "List the files that the commits after a version added and removed.",
    footer = {
      "  tablelog changes tags --from 12",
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

  @Mixin private final FileFilterOption filter = new FileFilterOption();

  @Override
  void runWithTable(Table table) {
    Snapshot head = table.getSnapshot();
    long throughVersion = Objects.requireNonNullElse(lastVersion, head.getVersion());
    checkArgument(
        afterVersion >= 0 && afterVersion <= throughVersion && throughVersion <= head.getVersion(),
        "Expected 0 <= --from (%s) <= --to (%s) <= the newest version (%s)",
        afterVersion,
        throughVersion,
        head.getVersion());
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
