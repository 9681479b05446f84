package io.tablelog.iceberg.export;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.tablelog.core.format.TableHeader;
import io.tablelog.core.state.TableState;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps a lease on each table that readers plan on this server. It pins the versions that their
 * loads return, and holds the delete objects of their plans. Thread-safe.
 */
public final class PlanLeases {
  private static final int MAX_TABLE_COUNT = 10_000;

  /** A {@code lease} that pins the version of {@code header}, and all later ones. */
  private record PinningLease(ExportLease lease, TableHeader header) {}

  private final Cache<String, CompletableFuture<PinningLease>> leasesByTable =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumSize(MAX_TABLE_COUNT)
          .expireAfterAccess(ExportLease.LOAD_PERIOD)
          .build();

  /** Yields the header of {@code head} or of a later version, which stays readable for an hour. */
  public CompletableFuture<TableHeader> pinHead(ExportedTable table, TableState head) {
    return acquireLease(table, head)
        .thenApply(
            pinning ->
                pinning.header().getVersion() > head.getVersion()
                    ? pinning.header()
                    : head.getHeader());
  }

  /**
   * Yields a prefix for objects that describe {@code version}. They stay for an hour, or until that
   * version is erased.
   */
  public CompletableFuture<String> acquireKeyPrefix(
      ExportedTable table, TableState head, long version) {
    return acquireLease(table, head)
        .thenApply(
            pinning ->
                version >= pinning.header().getVersion()
                    ? pinning.lease().getKeyPrefix()
                    : pinning.lease().getVersionKeyPrefix(version));
  }

  private CompletableFuture<PinningLease> acquireLease(ExportedTable table, TableState head) {
    return leasesByTable
        .asMap()
        .compute(
            table.name(),
            (name, current) ->
                current != null && isUsable(current, head) ? current : openLease(table));
  }

  private static boolean isUsable(CompletableFuture<PinningLease> opening, TableState head) {
    return !opening.isDone()
        || (!opening.isCompletedExceptionally() && opening.join().lease().isUsable(head));
  }

  private static CompletableFuture<PinningLease> openLease(ExportedTable table) {
    return CompletableFuture.supplyAsync(
        () -> {
          ExportLease lease = ExportLease.openLease(table, ExportLease.LOAD_PERIOD);
          return new PinningLease(lease, table.confirmHead().getHeader());
        },
        table.resources().threads().requests());
  }
}
