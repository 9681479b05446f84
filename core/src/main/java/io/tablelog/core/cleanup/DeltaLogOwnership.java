package io.tablelog.core.cleanup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.core.cleanup.UnlistedSourceFiles.Directory;
import io.tablelog.core.engine.TableEngine;
import io.tablelog.core.format.MigrationSource;
import io.tablelog.core.format.TableHeader;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.state.MigrationSources;
import io.tablelog.core.state.TableIds;
import io.tablelog.storage.StorageException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Distinguishes the log that an adoption fenced from that of a later table at the same root. */
public final class DeltaLogOwnership {
  private DeltaLogOwnership() {}

  /**
   * Returns whether {@code root} has the fence of {@code source}, and an owner marker with the id
   * of the incarnation that adopted it.
   */
  static CompletableFuture<Boolean> hasFencedLog(
      TableEngine engine, TableHeader header, MigrationSource source, Directory root) {
    return isOwnLog(engine, header, source, root)
        .thenCompose(
            isOwner ->
                isOwner
                    ? readText(root, MigrationSources.getFenceKey(source))
                        .thenApply(commit -> commit.startsWith(MigrationSources.DELTA_FENCE_PREFIX))
                    : completedFuture(false));
  }

  /**
   * Describes a commit that has replaced or followed the fence of the table's adopted Delta source.
   * A writer without conditional writes can make one, and the table lacks its changes.
   */
  public static CompletableFuture<Optional<String>> findLostCommit(
      TableEngine engine, Function<String, Directory> openRoot) {
    return engine
        .confirmHead()
        .thenCompose(
            head ->
                MigrationSources.findSource(head.getHeader())
                    .filter(source -> source.getPhase() == MigrationSource.Phase.ADOPTED)
                    .map(
                        source ->
                            findLostCommit(
                                engine, head.getHeader(), source, openRoot.apply(source.getRoot())))
                    .orElseGet(() -> completedFuture(Optional.empty())));
  }

  private static CompletableFuture<Optional<String>> findLostCommit(
      TableEngine engine, TableHeader header, MigrationSource source, Directory root) {
    // A table that has rewritten all adopted files needs no access to their root.
    return Futures.recoverFailure(
            isOwnLog(engine, header, source, root),
            StorageException.class,
            failure ->
                failure.isRetryable()
                    ? CompletableFuture.failedFuture(failure)
                    : completedFuture(false))
        .thenCompose(
            isOwner ->
                isOwner
                    ? findLateCommitKey(source, root)
                    : completedFuture(Optional.<String>empty()))
        .thenApply(
            found ->
                found.map(
                    key ->
                        "A Delta writer has committed %s/%s after the adoption, so the table lacks the changes from that commit on. Stop the writer, apply those changes to the table, and then delete their commit files"
                            .formatted(source.getRoot(), key)));
  }

  private static CompletableFuture<Optional<String>> findLateCommitKey(
      MigrationSource source, Directory root) {
    String fenceKey = MigrationSources.getFenceKey(source);
    String nextKey = MigrationSources.getCommitKey(source.getSnapshotId() + 2);
    return readText(root, fenceKey)
        .thenCombine(
            readText(root, nextKey),
            (fence, next) ->
                !fence.isEmpty() && !fence.startsWith(MigrationSources.DELTA_FENCE_PREFIX)
                    ? Optional.of(fenceKey)
                    : Optional.of(nextKey).filter(key -> !next.isEmpty()));
  }

  private static CompletableFuture<Boolean> isOwnLog(
      TableEngine engine, TableHeader header, MigrationSource source, Directory root) {
    if (source.getFormat() != MigrationSource.Format.DELTA) {
      return completedFuture(false);
    }
    return engine
        .getLog()
        .readFile(1)
        .thenApply(
            first ->
                TableIds.formatId(
                    first.body().getAttemptId(), header.getPromotionId(), source.getIncarnation()))
        .thenCombine(
            readText(root, MigrationSources.OWNER_MARKER_NAME),
            (tableId, marker) -> marker.endsWith(MigrationSources.formatOwnerSuffix(tableId)));
  }

  /** The result is empty if {@code key} is absent. */
  private static CompletableFuture<String> readText(Directory root, String key) {
    return root.store()
        .getObject(root.prefix() + key)
        .thenApply(object -> object.map(stored -> new String(stored.bytes(), UTF_8)).orElse(""));
  }
}
