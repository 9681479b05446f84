package io.tablelog.core.cleanup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.core.cleanup.UnlistedSourceFiles.Directory;
import io.tablelog.core.engine.TableEngine;
import io.tablelog.core.format.MigrationSource;
import io.tablelog.core.format.TableHeader;
import io.tablelog.core.state.MigrationSources;
import io.tablelog.core.state.TableIds;
import java.util.concurrent.CompletableFuture;

/** Distinguishes the log that an adoption fenced from that of a later table at the same root. */
final class DeltaLogOwnership {
  private DeltaLogOwnership() {}

  /**
   * Returns whether {@code root} has the fence of {@code source}, and an owner marker with the id
   * of the incarnation that adopted it.
   */
  static CompletableFuture<Boolean> hasFencedLog(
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
            (tableId, marker) -> marker.endsWith(MigrationSources.formatOwnerSuffix(tableId)))
        .thenCompose(
            isOwner ->
                isOwner
                    ? readText(root, MigrationSources.getFenceKey(source))
                        .thenApply(commit -> commit.startsWith(MigrationSources.DELTA_FENCE_PREFIX))
                    : completedFuture(false));
  }

  /** The result is empty if {@code key} is absent. */
  private static CompletableFuture<String> readText(Directory root, String key) {
    return root.store()
        .getObject(root.prefix() + key)
        .thenApply(object -> object.map(stored -> new String(stored.bytes(), UTF_8)).orElse(""));
  }
}
