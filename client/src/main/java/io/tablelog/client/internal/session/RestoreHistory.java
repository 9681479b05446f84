package io.tablelog.client.internal.session;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.core.format.DataChange;
import io.tablelog.core.format.Entry;
import io.tablelog.core.message.ChangesRequest;
import io.tablelog.core.message.ChangesResponse;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.message.ReadResponse;
import io.tablelog.core.message.RestoreList;
import io.tablelog.core.message.TimestampedEntry;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.service.TableService;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** The restores that followed one commit. They decide whether the head derives from that commit. */
public final class RestoreHistory {

  private final long commitVersion;

  /** Maps the version of each restore to the version that it restored. */
  private final NavigableMap<Long, Long> restores = new TreeMap<>();

  private long scannedVersion;

  private RestoreHistory(long commitVersion) {
    this.commitVersion = commitVersion;
    this.scannedVersion = commitVersion;
  }

  public static CompletableFuture<OptionalLong> findUndoingRestore(
      TableSession session, long commitVersion) {
    RestoreHistory history = new RestoreHistory(commitVersion);
    return session
        .sendRead(
            ReadRequest.newBuilder()
                .setIncludesRestores(true)
                .setRestoresAfterVersion(commitVersion))
        .thenCompose(head -> history.loadRestores(session, head))
        .thenApply(unused -> history.followRestores());
  }

  /** Like the other form, for a duplicate, whose commit may be in a dropped or replaced table. */
  public static CompletableFuture<OptionalLong> findUndoingRestore(
      TableService service, String table, long commitVersion) {
    RestoreHistory history = new RestoreHistory(commitVersion);
    return service
        .readSnapshot(
            ReadRequest.newBuilder()
                .setTable(table)
                .setIncludesRestores(true)
                .setRestoresAfterVersion(commitVersion)
                .build())
        .thenCompose(head -> history.collectRestores(service, table, head))
        .thenApply(unused -> history.followRestores());
  }

  private void addListedRestores(RestoreList list) {
    list.getRestoresList()
        .forEach(restore -> restores.put(restore.getVersion(), restore.getRestoredVersion()));
  }

  private CompletableFuture<Void> loadRestores(TableSession session, ReadResponse head) {
    checkArgument(
        1 <= commitVersion && commitVersion <= head.getVersion(),
        "version=%s is not one of the versions 1 to %s of table %s",
        commitVersion,
        head.getVersion(),
        session.getName());
    return collectRestores(session.getService(), session.getDirectory(), head);
  }

  /** The table state lists the restores that cleanup has not passed; the log has the others. */
  private CompletableFuture<Void> collectRestores(
      TableService service, String table, ReadResponse head) {
    addListedRestores(head.getRestores());
    long lastUnlistedVersion =
        head.hasRestores() ? head.getRestores().getAfterVersion() : head.getVersion();
    ChangesRequest.Builder request =
        ChangesRequest.newBuilder()
            .setTable(table)
            .setAcceptsRedacted(true)
            .setThroughVersion(lastUnlistedVersion);
    return Futures.repeatStep(
        () ->
            scannedVersion >= lastUnlistedVersion
                ? completedFuture(false)
                : service
                    .readChanges(request.setAfterVersion(scannedVersion).build())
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

  private OptionalLong followRestores() {
    return followRestores(restores, commitVersion);
  }

  /** Walks back from the head. A restore derives from its restored version, not its predecessor. */
  public static OptionalLong followRestores(NavigableMap<Long, Long> restores, long commitVersion) {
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
