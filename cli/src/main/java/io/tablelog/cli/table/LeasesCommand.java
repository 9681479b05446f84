package io.tablelog.cli.table;

import io.tablelog.client.LeaseInfo;
import io.tablelog.client.Table;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;

/** The {@code leases} subcommand. */
@Command(
    name = "leases",
    description = "List the open leases, which protect running jobs from cleanup.",
    footer = "  tablelog leases tags")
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

  @Override
  void runWithTable(Table table) {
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
