package io.tablelog.client.internal.session;

import io.tablelog.client.AsyncTable;
import io.tablelog.client.HistoryEntry;
import io.tablelog.client.VersionPage;
import io.tablelog.client.VersionUnavailableException;
import io.tablelog.client.internal.support.Failures;
import io.tablelog.core.message.ChangesRequest;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.runtime.Futures;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Reaches the incarnations that {@code table} continues through replacements and undrops. Each has
 * field ids of its own, so it is read through its own handle.
 */
public record EarlierIncarnations(AsyncTable table) {
  /**
   * Runs {@code read} with the handle of the incarnation that has the version of {@code selector}.
   */
  public <T> CompletableFuture<T> readVersion(
      ReadRequest.Builder selector, Function<AsyncTable, CompletableFuture<T>> read) {
    if (selector.hasVersion()) {
      return selector.getVersion() >= table.getIncarnation()
          ? read.apply(table)
          : selectHandle(selector).thenCompose(read);
    }
    return Futures.recoverFailure(
        read.apply(table),
        VersionUnavailableException.class,
        unavailable -> {
          if (table.getIncarnation() == 1) {
            throw unavailable;
          }
          return selectHandle(selector).thenCompose(read);
        });
  }

  /** Yields {@code table} for the version of a dropped table, which that handle refuses. */
  private CompletableFuture<AsyncTable> selectHandle(ReadRequest.Builder selector) {
    ReadRequest request = selector.clone().setTable(table.getDirectory()).build();
    return Failures.callTranslated(() -> table.getSession().getService().readSnapshot(request))
        .thenApply(
            found -> {
              if (found.getIncarnation() >= table.getIncarnation()
                  || found.getBatchScope().getLastIncarnation() < table.getIncarnation()) {
                return table;
              }
              if (!found.getExists()) {
                throw new VersionUnavailableException(
                    "Version %d replaced or dropped table %s, and has no rows; read version %d"
                        .formatted(found.getVersion(), table.getName(), found.getVersion() - 1));
              }
              return table.openIncarnation(found.getIncarnation());
            });
  }

  /** Returns the first page of the entries in a range, whatever their incarnations are. */
  public CompletableFuture<VersionPage<HistoryEntry>> readHistory(
      long afterVersion, long throughVersion) {
    ChangesRequest request =
        ChangesRequest.newBuilder()
            .setTable(table.getDirectory())
            .setAcceptsRedacted(true)
            .setAfterVersion(afterVersion)
            .setThroughVersion(throughVersion)
            .build();
    return Failures.callTranslated(() -> table.getSession().getService().readChanges(request))
        .thenApply(
            page ->
                new VersionPage<>(
                    page.getEntriesList().stream().map(HistoryEntry::of).toList(),
                    page.getThroughVersion()));
  }
}
