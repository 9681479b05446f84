package io.tablelog.client;

import io.tablelog.core.catalog.DirectoryHead;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.StatisticsSelection;
import io.tablelog.core.format.DataChange;
import io.tablelog.core.lease.HeldLease;
import io.tablelog.core.lease.LeaseTarget;
import io.tablelog.core.log.TableFormats;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.message.ReadResponse;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.schema.TableDefinitionCodec;
import io.tablelog.core.service.RequestContext;
import io.tablelog.core.service.TableService;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Commits the definition and the files of a dropped table's last version as a new incarnation. */
record TableUndrop(
    AsyncCatalog catalog, Scheduler scheduler, TableService service, DirectoryHead table) {
  CompletableFuture<Committed> commitUndrop() {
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
                last ->
                    createSession(head.getIncarnation(), last)
                        .scanFiles(
                            last.getVersion(),
                            BoundPredicate.ALWAYS_TRUE,
                            StatisticsSelection.ALL,
                            RequestContext.NONE)
                        .thenCompose(files -> commitFiles(last, files))),
        VersionUnavailableException.class,
        expired -> {
          throw new VersionExpiredException(
              "Table %s cannot be undropped: its last version, %d, is no longer retained"
                  .formatted(table.getName(), lastVersion.getVersion()));
        });
  }

  private CompletableFuture<Committed> commitFiles(ReadResponse last, List<DataFile> files) {
    TableSession session = createSession(TableSession.NO_INCARNATION, last);
    return catalog
        .openTransactionLease(session.getLeaseTarget(), catalog.getLeaseTimeout())
        .thenCompose(
            lease -> {
              PendingCommit commit = new PendingCommit(session, lease, "undrop");
              commit.addRestoredFiles(files);
              CompletableFuture<Committed> committed =
                  commit.sendRequest(
                      commit.generateBatchId(),
                      () -> createRequest(last, lease),
                      () -> DefinitionCheck.NONE);
              return committed
                  .handle((result, failure) -> commit)
                  .thenCompose(PendingCommit::close)
                  .thenCompose(unused -> committed);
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
