package io.tablelog.client;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.format.DataChange;
import io.tablelog.core.format.Entry;
import io.tablelog.core.message.ChangesResponse;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.message.ReadResponse;
import io.tablelog.core.message.RestoreList;
import io.tablelog.core.message.TimestampedEntry;
import io.tablelog.core.runtime.Futures;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** The restores that followed one commit. They decide whether the head derives from that commit. */
final class RestoreHistory {
  private final TableSession session;
  private final long commitVersion;

  /** Maps the version of each restore to the version that it restored. */
  private final NavigableMap<Long, Long> restores = new TreeMap<>();

  private long scannedVersion;

  RestoreHistory(TableSession session, long commitVersion) {
    this.session = session;
    this.commitVersion = commitVersion;
    this.scannedVersion = commitVersion;
  }

  CompletableFuture<OptionalLong> findUndoingRestore() {
    return session
        .sendRead(ReadRequest.newBuilder().setIncludesRestores(true))
        .thenCompose(this::loadRestores)
        .thenApply(unused -> followRestores());
  }

  /** The table state lists the restores that cleanup has not passed; the log has the others. */
  private CompletableFuture<Void> loadRestores(ReadResponse head) {
    checkArgument(
        head.getIncarnation() <= commitVersion && commitVersion <= head.getVersion(),
        "version=%s is not one of the versions %s to %s of table %s",
        commitVersion,
        head.getIncarnation(),
        head.getVersion(),
        session.getName());
    for (RestoreList.Restore restore : head.getRestores().getRestoresList()) {
      restores.put(restore.getVersion(), restore.getRestoredVersion());
    }
    long lastUnlistedVersion =
        head.hasRestores() ? head.getRestores().getAfterVersion() : head.getVersion();
    return Futures.repeatStep(
        () ->
            scannedVersion >= lastUnlistedVersion
                ? completedFuture(false)
                : new ChangeReader(session)
                    .readEntries(scannedVersion, lastUnlistedVersion, BoundPredicate.ALWAYS_TRUE)
                    .thenAccept(this::addRestores)
                    .thenApply(unused -> true));
  }

  private void addRestores(ChangesResponse page) {
    for (TimestampedEntry timestamped : page.getEntriesList()) {
      Entry entry = timestamped.getEntry();
      if (entry.getData().getKind() == DataChange.Kind.RESTORE) {
        restores.put(entry.getVersion(), entry.getData().getRestoredVersion());
      }
    }
    scannedVersion = page.getThroughVersion();
  }

  /** Walks back from the head. A restore derives from its restored version, not its predecessor. */
  private OptionalLong followRestores() {
    for (Map.Entry<Long, Long> restore = restores.lastEntry();
        restore != null && restore.getKey() > commitVersion;
        restore = restores.floorEntry(restore.getValue())) {
      if (restore.getValue() < commitVersion) {
        return OptionalLong.of(restore.getKey());
      }
    }
    return OptionalLong.empty();
  }
}
