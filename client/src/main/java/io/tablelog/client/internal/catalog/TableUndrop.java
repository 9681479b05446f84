package io.tablelog.client.internal.catalog;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.client.AsyncCatalog;
import io.tablelog.client.Committed;
import io.tablelog.client.DefinitionCheck;
import io.tablelog.client.TableExistsException;
import io.tablelog.client.VersionExpiredException;
import io.tablelog.client.VersionUnavailableException;
import io.tablelog.client.internal.commit.PendingCommit;
import io.tablelog.client.internal.session.PlanPage;
import io.tablelog.client.internal.session.TableSession;
import io.tablelog.client.internal.support.Failures;
import io.tablelog.core.catalog.DirectoryHead;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.StatisticsSelection;
import io.tablelog.core.format.DataChange;
import io.tablelog.core.format.FileSet;
import io.tablelog.core.index.FileSets;
import io.tablelog.core.lease.HeldLease;
import io.tablelog.core.lease.LeaseTarget;
import io.tablelog.core.log.TableFormats;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.message.ReadResponse;
import io.tablelog.core.part.PartWriter;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.schema.TableDefinitionCodec;
import io.tablelog.core.service.RequestContext;
import io.tablelog.core.service.TableService;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;

/** Commits the definition and the files of a dropped table's last version as a new incarnation. */
public record TableUndrop(
    AsyncCatalog catalog, Scheduler scheduler, TableService service, DirectoryHead table) {
  private static final int BUFFERED_PART_COUNT = 8;

  public CompletableFuture<Committed> commitUndrop() {
    ReadResponse head = table.head();
    if (head.getVersion() == 0) {
      throw catalog.createNotFoundException(table.getName());
    }
    if (head.getExists()) {
      throw new TableExistsException("Table %s exists already".formatted(table.getName()));
    }
    TableFormats.requireVersion2(head.getFormat(), table.getName(), "An undrop");
    ReadRequest lastVersion =
        ReadRequest.newBuilder()
            .setTable(table.directory())
            .setVersion(head.getVersion() - 1)
            .setIncludesUndrop(true)
            .build();
    return Futures.recoverFailure(
        Failures.callTranslated(() -> service.readSnapshot(lastVersion))
            .thenCompose(
                last -> {
                  TableSession dropped = createSession(head.getIncarnation(), last);
                  return dropped
                      .readPage(
                          TableSession.selectFiles(
                              last.getVersion(),
                              BoundPredicate.ALWAYS_TRUE,
                              StatisticsSelection.ALL),
                          RequestContext.NONE)
                      .thenCompose(firstPage -> commitFiles(last, dropped, firstPage));
                }),
        VersionUnavailableException.class,
        expired -> {
          throw new VersionExpiredException(
              "Table %s cannot be undropped: its last version, %d, is no longer retained"
                  .formatted(table.getName(), lastVersion.getVersion()));
        });
  }

  private CompletableFuture<Committed> commitFiles(
      ReadResponse last, TableSession dropped, PlanPage firstPage) {
    TableSession session = createSession(TableSession.NO_INCARNATION, last);
    return catalog
        .openTransactionLease(session.getLeaseTarget(), catalog.getLeaseTimeout())
        .thenCompose(
            lease -> {
              PendingCommit commit = new PendingCommit(session, lease, "undrop");
              CompletableFuture<Committed> committed =
                  stagePages(dropped, firstPage, commit.createPartWriter())
                      .thenCompose(
                          files -> {
                            commit.setStagedAdditions(files);
                            return commit.sendRequest(
                                commit.generateBatchId(),
                                () -> createRequest(last, lease),
                                () -> DefinitionCheck.NONE);
                          });
              return committed
                  .handle((result, failure) -> commit)
                  .thenCompose(PendingCommit::close)
                  .thenCompose(unused -> committed);
            });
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

  private CommitRequest.Builder createRequest(ReadResponse last, HeldLease lease) {
    CommitRequest.Builder request =
        CommitRequest.newBuilder()
            .setReadVersion(table.head().getVersion())
            .setRenameCount(table.getRenameCount());
    request
        .getCreationBuilder()
        .setDefinition(last.getDefinition())
        .setDroppedIncarnation(last.getIncarnation());
    request
        .getRecordBuilder()
        .getEntryBuilder()
        .setUndrop(last.getUndrop())
        .getDataBuilder()
        .setKind(DataChange.Kind.RESTORE)
        .setRestoredVersion(last.getVersion())
        .setTransactionLeaseId(lease.getId());
    return request;
  }

  private TableSession createSession(long incarnation, ReadResponse last) {
    return catalog.createSession(
        table.getName(),
        new LeaseTarget(scheduler, service, table.directory(), incarnation),
        last.getVersion(),
        last.getDefinitionVersion(),
        TableDefinitionCodec.decodeDefinition(last.getDefinition()));
  }
}
