package io.tablelog.cli.table;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Iterators;
import com.google.common.collect.Streams;
import io.tablelog.client.HistoryEntry;
import io.tablelog.client.Snapshot;
import io.tablelog.client.Table;
import java.util.ArrayList;
import java.util.List;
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
  private static final long FIRST_RANGE_SIZE = 256;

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

  @Option(
      names = "--writer-id",
      paramLabel = "ID",
      description = "Show only the commits that contain a batch of this writer.")
  private @Nullable String writerId;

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
        Math.max(Objects.requireNonNullElse(firstVersion, 0L), head.getFirstIncarnation()) - 1;
    Iterable<HistoryEntry> commits =
        writerId == null
            ? table.readFullHistory(Math.max(afterVersion, throughVersion - limit), throughVersion)
            : findWriterCommits(table, writerId, afterVersion, throughVersion);
    printItems(
        Iterators.transform(commits.iterator(), CommitView::describeEntry),
        CommitView.HEADER,
        commit -> commit.toCells(writerId));
  }

  /** Reads backward in ranges of doubling size, so that a small limit reads little of the log. */
  private List<HistoryEntry> findWriterCommits(
      Table table, String writerId, long afterVersion, long throughVersion) {
    List<HistoryEntry> commits = new ArrayList<>();
    if (table.findLastBatch(writerId).isEmpty()) {
      return commits;
    }
    long endVersion = throughVersion;
    long rangeSize = FIRST_RANGE_SIZE;
    while (endVersion > afterVersion && commits.size() < limit) {
      long startVersion = Math.max(afterVersion, endVersion - rangeSize);
      commits.addAll(
          0,
          Streams.stream(table.readFullHistory(startVersion, endVersion))
              .filter(commit -> hasBatchOf(commit, writerId))
              .toList());
      endVersion = startVersion;
      rangeSize *= 2;
    }
    return commits.subList((int) Math.max(0, commits.size() - limit), commits.size());
  }

  private static boolean hasBatchOf(HistoryEntry commit, String writerId) {
    return commit.batch().writerId().equals(writerId)
        || commit.members().stream().anyMatch(member -> member.batch().writerId().equals(writerId));
  }
}
