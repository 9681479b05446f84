package io.tablelog.iceberg.export;

import io.tablelog.core.state.TableState;
import io.tablelog.iceberg.metadata.ExportFiles;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * Keeps one server's base export of a table in format version 1, whose log cannot publish it. The
 * objects belong to a lease, so a full export must replace them before that lease ends.
 */
final class LocalRegistry implements ExportRegistry {
  private static final Duration REPLACEMENT_AGE = Duration.ofMinutes(60);
  private static final Duration LEASE_PERIOD = Duration.ofMinutes(80);

  private record LeasedExport(Export export, ExportLease lease, long generation) {}

  private final ExportedTable table;
  private volatile Optional<LeasedExport> current = Optional.empty();

  LocalRegistry(ExportedTable table) {
    this.table = table;
  }

  /** The end of a lease counts as a withdrawal. */
  @Override
  public long getGeneration(TableState head) {
    return current
        .map(base -> base.generation() + (base.lease().isUsable(head) ? 0 : 1))
        .orElse(0L);
  }

  @Override
  public Optional<Export> findExport(TableState head) {
    return current.filter(base -> base.lease().isUsable(head)).map(LeasedExport::export);
  }

  @Override
  public boolean isExpiring(TableState head) {
    return current.filter(base -> base.lease().isUsable(head) && isOld(base)).isPresent();
  }

  @Override
  public boolean isPreferredPublisher(TableState head) {
    return true;
  }

  @Override
  public void replaceExport(Update update) {
    TableState state = table.confirmHead();
    Optional<LeasedExport> previous =
        current.filter(base -> base.lease().isUsable(state) && !isOld(base));
    ExportLease lease =
        previous
            .map(LeasedExport::lease)
            .orElseGet(() -> ExportLease.openLease(table, LEASE_PERIOD));
    try {
      ExportFiles output = lease.createOutput();
      TableState head = previous.isPresent() ? state : table.confirmHead();
      List<Export> exports =
          update.exportVersions(previous.map(LeasedExport::export), head, output);
      output.awaitWrites().join();
      current =
          Optional.of(
              new LeasedExport(exports.get(exports.size() - 1), lease, getGeneration(head) + 1));
    } catch (RuntimeException failure) {
      if (previous.isEmpty()) {
        lease.releaseLease();
      }
      throw failure;
    }
  }

  private boolean isOld(LeasedExport base) {
    return table.hasElapsed(base.lease().openedNanos(), REPLACEMENT_AGE);
  }
}
