package io.tablelog.cli.table;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Iterators;
import io.tablelog.client.Snapshot;
import io.tablelog.client.Table;
import java.util.Collections;
import java.util.Iterator;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The {@code history} subcommand. */
@Command(
    name = "history",
    description = "List a table's commits, oldest first.",
    footer = {
      "  tablelog history tags --limit 20",
      "  tablelog history tags --from 100 --to 200 --json"
    })
public final class HistoryCommand extends TableCommand {
  @Option(
      names = "--from",
      paramLabel = "N",
      description = "The first version (default: the table's creation).")
  private @Nullable Long firstVersion;

  @Option(names = "--to", paramLabel = "N", description = "The last version (default: the newest).")
  private long lastVersion = Long.MAX_VALUE;

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "Show only the newest N of these commits.")
  private long limit = Long.MAX_VALUE;

  @Override
  protected void validateArguments() {
    checkArgument(limit >= 0, "--limit=%s is negative", limit);
    checkArgument(lastVersion >= 0, "--to=%s is negative", lastVersion);
    checkArgument(
        firstVersion == null || (firstVersion >= 0 && firstVersion <= lastVersion),
        "--from=%s is negative or greater than --to",
        firstVersion);
  }

  @Override
  void runWithTable(Table table) {
    Snapshot head = table.getSnapshot();
    long throughVersion = Math.min(lastVersion, head.getVersion());
    long afterVersion =
        Math.max(
            Math.max(Objects.requireNonNullElse(firstVersion, 0L), head.getIncarnation()) - 1,
            throughVersion - limit);
    Iterator<CommitView> commits =
        afterVersion >= throughVersion
            ? Collections.emptyIterator()
            : Iterators.transform(
                table.readHistory(afterVersion, throughVersion).iterator(),
                CommitView::describeEntry);
    printItems(commits, CommitView.HEADER, CommitView::toCells);
  }
}
