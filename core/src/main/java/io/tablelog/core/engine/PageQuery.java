package io.tablelog.core.engine;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.file.StatisticsSelection;
import io.tablelog.core.format.TableFormat;
import io.tablelog.core.index.FileDelta;
import io.tablelog.core.index.FilePage;
import io.tablelog.core.index.ScanExecutor;
import io.tablelog.core.message.PlanBase;
import io.tablelog.core.message.PlanDelta;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.message.ReadResponse;
import io.tablelog.core.state.TableVersion;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The part of a read request that asks for files. */
record PageQuery(BoundPredicate predicate, ReadRequest request, ScanExecutor executor) {
  static final int PAGE_BYTE_COUNT = 2 << 20;

  /** In format version 1, a client needs all of a file's statistics to remove it. */
  static StatisticsSelection selectStatistics(ReadRequest request, TableFormat format) {
    return request.hasStatistics() && format.getVersion() >= 2
        ? StatisticsSelection.of(request.getStatistics().getFieldIdsList())
        : StatisticsSelection.ALL;
  }

  /** Adds the difference from the request's base to {@code response}, or else a page of files. */
  CompletableFuture<ReadResponse.Builder> addFiles(
      TableVersion version, ReadResponse.Builder response) {
    return findDelta(version)
        .thenCompose(
            delta ->
                delta.isPresent()
                    ? completedFuture(response.setDelta(encodeDelta(delta.get())))
                    : scanIndex(version)
                        .thenApply(
                            page ->
                                response
                                    .setFiles(page.files().toBytes())
                                    .setResumeToken(page.resumeToken())));
  }

  CompletableFuture<FilePage> scanIndex(TableVersion version) {
    return version
        .files()
        .scanFiles(
            predicate,
            selectStatistics(request, version.header().getFormat()),
            request.getResumeToken(),
            PAGE_BYTE_COUNT,
            executor);
  }

  private CompletableFuture<Optional<FileDelta>> findDelta(TableVersion version) {
    PlanBase base = request.getBase();
    if (!request.hasBase() || base.getVersion() > version.header().getVersion()) {
      return completedFuture(Optional.empty());
    }
    return version
        .files()
        .scanDelta(
            predicate,
            selectStatistics(request, version.header().getFormat()),
            base.getVersion(),
            base.getFileDigest(),
            executor)
        .thenApply(delta -> delta.filter(this::isWorthSending));
  }

  /** Once half of the base is removed, as by a compaction, the whole plan has fewer files. */
  private boolean isWorthSending(FileDelta delta) {
    return 2L * delta.removed().size() <= request.getBase().getFileCount()
        && delta.getEncodedByteCount() <= PAGE_BYTE_COUNT;
  }

  private static PlanDelta.Builder encodeDelta(FileDelta delta) {
    return PlanDelta.newBuilder()
        .setAddedFiles(delta.added().toBytes())
        .setRemovedFiles(delta.removed().toBytes());
  }
}
