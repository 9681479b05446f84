package io.tablelog.client.internal.catalog;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.client.AsyncCatalog;
import io.tablelog.client.BatchId;
import io.tablelog.client.Committed;
import io.tablelog.client.DefinitionCheck;
import io.tablelog.client.internal.commit.PendingCommit;
import io.tablelog.client.internal.session.PlanPage;
import io.tablelog.client.internal.session.TableSession;
import io.tablelog.client.internal.support.Failures;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.StatisticsSelection;
import io.tablelog.core.format.DataChange;
import io.tablelog.core.format.FileSet;
import io.tablelog.core.index.FileSets;
import io.tablelog.core.lease.HeldLease;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.part.PartWriter;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.service.RequestContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Creates an incarnation with the files of a retained version of an earlier one.
 *
 * @param source a session of the earlier incarnation
 * @param target the session of the creation, which has no incarnation yet
 */
record RestoringCreation(
    AsyncCatalog catalog,
    TableSession source,
    long version,
    TableSession target,
    String operation) {
  private static final int BUFFERED_PART_COUNT = 8;

  /** Completes {@code request}, which has the creation, and commits it. */
  CompletableFuture<Committed> commitFiles(
      CommitRequest request, Optional<BatchId> batch, DefinitionCheck check) {
    return source
        .readPage(
            TableSession.selectFiles(version, BoundPredicate.ALWAYS_TRUE, StatisticsSelection.ALL),
            RequestContext.NONE)
        .thenCompose(
            firstPage ->
                catalog
                    .openTransactionLease(target.getLeaseTarget(), catalog.getLeaseTimeout())
                    .thenCompose(lease -> commitPages(firstPage, lease, request, batch, check)));
  }

  private CompletableFuture<Committed> commitPages(
      PlanPage firstPage,
      HeldLease lease,
      CommitRequest request,
      Optional<BatchId> batch,
      DefinitionCheck check) {
    CommitRequest.Builder restore = request.toBuilder();
    restore
        .getRecordBuilder()
        .getEntryBuilder()
        .getDataBuilder()
        .setKind(DataChange.Kind.RESTORE)
        .setRestoredVersion(version)
        .setTransactionLeaseId(lease.getId());
    PendingCommit commit = new PendingCommit(target, lease, operation);
    CompletableFuture<Committed> committed =
        stagePages(source, firstPage, commit.createPartWriter())
            .thenCompose(
                files -> {
                  commit.setStagedAdditions(files);
                  return commit.sendRequest(
                      batch.orElseGet(commit::generateBatchId), restore::clone, () -> check);
                });
    return committed
        .handle((result, failure) -> commit)
        .thenCompose(PendingCommit::close)
        .thenCompose(unused -> committed);
  }

  /**
   * Stages the files of a scan as its pages arrive, so that memory does not grow with the table.
   */
  private static CompletableFuture<FileSet> stagePages(
      TableSession session, PlanPage firstPage, PartWriter writer) {
    long maxBufferedByteCount =
        (long) BUFFERED_PART_COUNT * writer.getStore().getCache().getPartByteCount();
    List<FileSet> sets = new ArrayList<>();
    List<DataFile> buffer = new ArrayList<>();
    AtomicReference<PlanPage> current = new AtomicReference<>(firstPage);
    return Futures.repeatStep(
            () -> {
              PlanPage page = requireNonNull(current.get());
              buffer.addAll(page.getFiles());
              CompletableFuture<Void> staged = completedFuture(null);
              if (page.isLast()
                  || buffer.stream().mapToLong(DataFile::getListedByteCount).sum()
                      >= maxBufferedByteCount) {
                staged = stageFiles(session, List.copyOf(buffer), writer).thenAccept(sets::add);
                buffer.clear();
              }
              return staged.thenCompose(
                  unused ->
                      page.isLast()
                          ? completedFuture(false)
                          : session
                              .readPage(page.selectNextPage(), RequestContext.NONE)
                              .thenAccept(current::set)
                              .thenApply(stored -> true));
            })
        .thenApply(unused -> FileSets.concatSets(sets));
  }

  private static CompletableFuture<FileSet> stageFiles(
      TableSession session, List<DataFile> files, PartWriter writer) {
    return session
        .getStorageCalls()
        .callForCommit(() -> FileSets.stageFiles(files, writer))
        .exceptionally(
            failure -> {
              throw Failures.translatePreparationFailure(failure);
            });
  }
}
