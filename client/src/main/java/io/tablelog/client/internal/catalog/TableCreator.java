package io.tablelog.client.internal.catalog;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.client.AsyncCatalog;
import io.tablelog.client.BatchId;
import io.tablelog.client.CommitConflictException;
import io.tablelog.client.Committed;
import io.tablelog.client.TableCreation;
import io.tablelog.client.TableExistsException;
import io.tablelog.client.internal.session.BatchHistory;
import io.tablelog.client.internal.session.TableSession;
import io.tablelog.client.internal.support.Failures;
import io.tablelog.core.catalog.DirectoryHead;
import io.tablelog.core.catalog.TableLocations;
import io.tablelog.core.file.Upload;
import io.tablelog.core.lease.LeaseTarget;
import io.tablelog.core.log.TableFormats;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.message.ReadResponse;
import io.tablelog.core.runtime.Listings;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.TableDefinitionCodec;
import io.tablelog.core.service.TableService;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.PrefixedObjectStore;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;

/** Creates the table of one name, after checking that its name and its location are free. */
public record TableCreator(
    AsyncCatalog catalog, Scheduler scheduler, TableService service, DirectoryHead table) {

  /**
   * With the uploads and the hints, the keys that an unfinished creation and its cleanup can leave.
   */
  private static final Pattern LOG_KEY =
      Pattern.compile(
          "log/(inbox/)?\\d+|cleanup_(clock|sweep|sweep_progress)|retention_(short_)?\\d+(_barrier)?");

  public enum Mode {
    CREATE,
    REPLACE,
    CREATE_OR_REPLACE
  }

  /** Commits a create entry, and returns the session of the new table. */
  public CompletableFuture<TableSession> createEmpty(TableDefinition definition) {
    return checkHead(Mode.CREATE)
        .thenCompose(
            head -> {
              TableSession session = createSession(head.getIncarnation(), definition);
              CommitRequest.Builder request =
                  CommitRequest.newBuilder().setRenameCount(table.getRenameCount());
              request
                  .getRecordBuilder()
                  .getEntryBuilder()
                  .setCreate(TableDefinitionCodec.encodeDefinition(definition));
              BatchId batch = BatchId.generateBatchId(scheduler.createUniqueId(), 0);
              return session
                  .sendCommit(session.labelRequest(request, batch, "create"))
                  .thenApply(
                      committed -> {
                        TableSession created = createSession(committed.version(), definition);
                        return created;
                      });
            });
  }

  public static void abandonCreation(TableCreation creation) {
    var unused = creation.closeAsync();
  }

  public CompletableFuture<TableCreation> openCreation(Mode mode, TableDefinition definition) {
    return checkHead(mode)
        .thenCompose(
            head -> {
              checkState(
                  head.hasFormat(),
                  "A server of table %s cannot create a table with its files; upgrade all servers first",
                  table.getName());
              if (head.getExists()) {
                TableFormats.requireVersion2(
                    head.getFormat(), table.getName(), "Replacing a table");
              }
              TableSession session = createSession(TableSession.NO_INCARNATION, definition);
              return catalog
                  .openTransactionLease(session.getLeaseTarget(), catalog.getLeaseTimeout())
                  .thenApply(
                      lease ->
                          new TableCreation(catalog, session, lease, head, table.getRenameCount()));
            });
  }

  public static CompletableFuture<Optional<Committed>> findCreation(
      AsyncCatalog catalog,
      TableService service,
      String directory,
      BatchId batch,
      String operation) {
    return Failures.callTranslated(
        () ->
            lookUpBatch(service, directory, batch, TableSession.NO_INCARNATION)
                // The original may also be a plain overwrite of the table, or of one that it
                // replaced.
                .thenCompose(
                    head ->
                        head.hasBatch() || !head.getExists()
                            ? completedFuture(head)
                            : lookUpBatch(service, directory, batch, head.getIncarnation()))
                .thenCompose(
                    found -> {
                      catalog.recordVersion(directory, found.getVersion());
                      return BatchHistory.findDuplicate(
                          service, directory, found, batch, operation);
                    }));
  }

  private static CompletableFuture<ReadResponse> lookUpBatch(
      TableService service, String directory, BatchId batch, long incarnation) {
    return service.readSnapshot(
        ReadRequest.newBuilder().setTable(directory).setBatch(batch.toKey(incarnation)).build());
  }

  private CompletableFuture<ReadResponse> checkHead(Mode mode) {
    return completedFuture(table.head())
        .thenCompose(
            head ->
                head.getLogSequence() == 0 && mode != Mode.REPLACE
                    ? checkLocation(head)
                    : completedFuture(head))
        .thenCompose(
            head ->
                head.getLogSequence() > 0 && head.getVersion() == 0 && mode != Mode.REPLACE
                    ? rejectForeignKeys().thenApply(unused -> head)
                    : completedFuture(head))
        .thenApply(
            head -> {
              if (head.getNaming().getRenameCount() != table.getRenameCount()) {
                throw CommitConflictException.reportRename(table.getName());
              }
              if (mode == Mode.CREATE && head.getExists()) {
                throw new TableExistsException(
                    "Table %s exists already".formatted(table.getName()));
              }

              return head;
            });
  }

  /** Refuses a location that holds objects but no log. Yields {@code head}, or a newer one. */
  private CompletableFuture<ReadResponse> checkLocation(ReadResponse head) {
    return Failures.callTranslated(
            () ->
                catalog
                    .createStorageCalls()
                    .callWithDeadline(
                        () ->
                            TableLocations.findObject(catalog.getObjectStore(), table.directory())))
        .thenCompose(
            object -> object.map(this::requireConcurrentCreator).orElse(completedFuture(head)));
  }

  /**
   * Refuses a location whose log has only unfinished creations, if another program writes there.
   */
  private CompletableFuture<Void> rejectForeignKeys() {
    ObjectStore store = new PrefixedObjectStore(catalog.getObjectStore(), table.directory());
    return Failures.callTranslated(
        () ->
            Listings.visitRange(
                store,
                "",
                "",
                null,
                page ->
                    page.forEach(
                        object ->
                            requireOwnObject(
                                isOwnKey(object.key()), store.getLocation(object.key())))));
  }

  private static boolean isOwnKey(String key) {
    return TableLocations.isHintKey(key)
        || LOG_KEY.matcher(key).matches()
        || Upload.parseKey(key).isPresent();
  }

  private CompletableFuture<ReadResponse> requireConcurrentCreator(String objectLocation) {
    return AsyncCatalog.readHead(service, table.directory())
        .thenApply(
            head -> {
              requireOwnObject(head.getLogSequence() > 0, objectLocation);
              return head;
            });
  }

  private void requireOwnObject(boolean isOwn, String objectLocation) {
    checkArgument(
        isOwn,
        "Cannot create table %s: its location is not empty, and holds %s. Choose another name, or move the files",
        table.getName(),
        objectLocation);
  }

  private TableSession createSession(long incarnation, TableDefinition definition) {
    return catalog.createSession(
        table.getName(),
        new LeaseTarget(scheduler, service, table.directory(), incarnation),
        incarnation,
        incarnation,
        definition);
  }
}
