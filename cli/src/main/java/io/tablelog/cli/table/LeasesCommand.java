package io.tablelog.cli.table;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.client.LeaseInfo;
import io.tablelog.client.Table;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The {@code leases} subcommand. */
@Command(
    name = "leases",
    description = "List or release the open leases, which protect running jobs from cleanup.",
    footer = {"  tablelog leases tags", "  tablelog leases tags --release 4771,2442"})
public final class LeasesCommand extends TableCommand {
  private record LeaseView(
      long id,
      String owner,
      String kind,
      String principal,
      String writerId,
      String host,
      long timeoutMs,
      Instant renewedAt,
      @Nullable Long pinnedVersion,
      boolean marked,
      @Nullable Instant reservedUntil) {}

  @Option(
      names = "--release",
      paramLabel = "ID",
      split = ",",
      description =
          "Close these leases first. Their uncommitted files can then never be committed.")
  private List<Long> releasedIds = new ArrayList<>();

  @Override
  void runWithTable(Table table) {
    if (!releasedIds.isEmpty()) {
      releaseLeases(table);
    }
    printItems(
        table.getLeases().stream().map(LeasesCommand::describeLease).iterator(),
        List.of(
            "id",
            "owner",
            "kind",
            "principal",
            "writer_id",
            "host",
            "timeout",
            "renewed_at",
            "pinned_version",
            "state",
            "reserved_until"),
        lease ->
            List.of(
                lease.id(),
                lease.owner(),
                lease.kind(),
                lease.principal(),
                lease.writerId(),
                lease.host(),
                lease.timeoutMs() / 1000 + " s",
                lease.renewedAt(),
                Objects.requireNonNullElse(lease.pinnedVersion(), ""),
                lease.marked() ? "expiring" : "open",
                Objects.toString(lease.reservedUntil(), "")));
  }

  private void releaseLeases(Table table) {
    List<Long> openIds = table.getLeases().stream().map(LeaseInfo::id).toList();
    for (long id : releasedIds) {
      checkArgument(
          openIds.contains(id),
          "Table %s has no open lease %s; nothing was released",
          table.getName(),
          id);
    }
    releasedIds.forEach(table::releaseLease);
  }

  private static LeaseView describeLease(LeaseInfo lease) {
    return new LeaseView(
        lease.id(),
        lease.owner(),
        lease.kind().name().toLowerCase(Locale.ROOT),
        lease.principal(),
        lease.writerId(),
        lease.host(),
        lease.timeout().toMillis(),
        lease.renewedAt(),
        lease.pinnedVersion().isPresent() ? Long.valueOf(lease.pinnedVersion().getAsLong()) : null,
        lease.marked(),
        lease.reservedUntil().orElse(null));
  }
}
