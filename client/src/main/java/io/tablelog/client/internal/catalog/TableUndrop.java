package io.tablelog.client.internal.catalog;

import io.tablelog.client.AsyncCatalog;
import io.tablelog.client.Committed;
import io.tablelog.client.DefinitionCheck;
import io.tablelog.client.TableExistsException;
import io.tablelog.client.VersionExpiredException;
import io.tablelog.client.VersionUnavailableException;
import io.tablelog.client.internal.session.TableSession;
import io.tablelog.client.internal.support.Failures;
import io.tablelog.core.catalog.DirectoryHead;
import io.tablelog.core.format.EntryPurpose;
import io.tablelog.core.lease.LeaseTarget;
import io.tablelog.core.log.TableFormats;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.message.ReadResponse;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.schema.TableDefinitionCodec;
import io.tablelog.core.service.TableService;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Commits the definition and the files of a dropped table's last version as a new incarnation. */
public record TableUndrop(
    AsyncCatalog catalog, Scheduler scheduler, TableService service, DirectoryHead table) {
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
                last ->
                    new RestoringCreation(
                            catalog,
                            createSession(head.getIncarnation(), last),
                            last.getVersion(),
                            createSession(TableSession.NO_INCARNATION, last),
                            "undrop")
                        .commitFiles(createRequest(last), Optional.empty(), DefinitionCheck.NONE)),
        VersionUnavailableException.class,
        expired -> {
          throw new VersionExpiredException(
              "Table %s cannot be undropped: its last version, %d, is no longer retained"
                  .formatted(table.getName(), lastVersion.getVersion()));
        });
  }

  private CommitRequest createRequest(ReadResponse last) {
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
        .setPurpose(EntryPurpose.UNDROP);
    return request.build();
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
