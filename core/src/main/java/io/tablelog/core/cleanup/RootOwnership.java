package io.tablelog.core.cleanup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.core.cleanup.UnlistedSourceFiles.Directory;
import io.tablelog.core.engine.TableEngine;
import io.tablelog.core.format.FormerIdentity;
import io.tablelog.core.format.MigrationSource;
import io.tablelog.core.format.TableHeader;
import io.tablelog.core.state.MigrationSources;
import io.tablelog.core.state.TableIds;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Which table the owner marker of an adopted root names now. */
enum RootOwnership {
  THIS_TABLE,
  OTHER_TABLE,
  NO_MARKER;

  /** Compares the marker in {@code root} with the incarnation that adopted {@code source}. */
  static CompletableFuture<RootOwnership> readMarker(
      TableEngine engine, TableHeader header, MigrationSource source, Directory root) {
    return root.readText(MigrationSources.OWNER_MARKER_NAME)
        .thenCompose(
            marker ->
                marker.isEmpty()
                    ? completedFuture(NO_MARKER)
                    : engine
                        .getLog()
                        .readFile(1)
                        .thenApply(
                            first ->
                                streamPromotionIds(header)
                                        .map(
                                            promotionId ->
                                                TableIds.formatId(
                                                    first.body().getAttemptId(),
                                                    promotionId,
                                                    source.getIncarnation()))
                                        .map(MigrationSources::formatOwnerSuffix)
                                        .anyMatch(marker::endsWith)
                                    ? THIS_TABLE
                                    : OTHER_TABLE));
  }

  /** A later incarnation may have been promoted since the adoption. */
  private static Stream<String> streamPromotionIds(TableHeader header) {
    return Stream.concat(
        Stream.of("", header.getPromotionId()),
        header.getFormerIdentitiesList().stream().map(FormerIdentity::getPromotionId));
  }
}
