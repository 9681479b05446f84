package io.tablelog.client.internal.session;

import io.tablelog.client.AsyncTable;
import io.tablelog.client.Snapshot;
import io.tablelog.client.VersionPage;
import io.tablelog.core.format.FormerIdentity;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Reads the versions of a table and of the incarnations that it continues through undrops.
 *
 * @param dropped oldest first
 */
public record IncarnationChain(AsyncTable table, List<FormerIdentity> dropped) {
  /** A drop, a create and a restore, which together change no row. */
  private static final int UNDROP_VERSION_COUNT = 3;

  public interface PageReader<T> {
    CompletableFuture<VersionPage<T>> readPage(
        AsyncTable table, long afterVersion, long throughVersion);
  }

  /** The versions of a drop and of its undrop's create entry yield the undrop's last version. */
  public CompletableFuture<Snapshot> getSnapshotAt(long version) {
    long readableVersion =
        dropped.stream()
            .filter(former -> former.getLastVersion() < version)
            .mapToLong(former -> former.getLastVersion() + UNDROP_VERSION_COUNT)
            .reduce(version, Math::max);
    return selectHandle(readableVersion).getSnapshotAt(readableVersion);
  }

  /** Returns the handle of the incarnation that has {@code version}. */
  private AsyncTable selectHandle(long version) {
    return dropped.stream()
        .filter(former -> version <= former.getLastVersion())
        .findFirst()
        .map(former -> table.openIncarnation(former.getIncarnation()))
        .orElse(table);
  }

  /** Reads the first page of a range, without the entries of drops and undrops. */
  public <T> CompletableFuture<VersionPage<T>> readPage(
      long afterVersion, long throughVersion, PageReader<T> reader) {
    for (FormerIdentity former : dropped) {
      long lastVersion = former.getLastVersion();
      if (afterVersion < lastVersion) {
        return reader.readPage(
            selectHandle(lastVersion), afterVersion, Math.min(throughVersion, lastVersion));
      }
      long restoreVersion = lastVersion + UNDROP_VERSION_COUNT;
      if (afterVersion < restoreVersion) {
        return CompletableFuture.completedFuture(
            new VersionPage<>(List.of(), Math.min(throughVersion, restoreVersion)));
      }
    }
    return reader.readPage(table, afterVersion, throughVersion);
  }
}
