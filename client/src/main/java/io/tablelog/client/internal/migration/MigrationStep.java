package io.tablelog.client.internal.migration;

import io.tablelog.client.AsyncCatalog;
import io.tablelog.client.BatchId;
import io.tablelog.client.Catalog;
import io.tablelog.client.CommitConflictException;
import io.tablelog.client.DefinitionCheck;
import io.tablelog.client.FileAllocator;
import io.tablelog.client.Snapshot;
import io.tablelog.client.Table;
import io.tablelog.client.TableNotFoundException;
import io.tablelog.client.internal.catalog.CatalogClient;
import io.tablelog.client.internal.commit.PendingCommit;
import io.tablelog.client.internal.session.TableSession;
import io.tablelog.client.internal.support.Blocking;
import io.tablelog.client.internal.support.ExternalStores;
import io.tablelog.client.internal.support.Failures;
import io.tablelog.core.catalog.DirectoryHead;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.format.DataChange;
import io.tablelog.core.format.EntryPurpose;
import io.tablelog.core.format.MigrationSource;
import io.tablelog.core.format.StreamPosition;
import io.tablelog.core.lease.HeldLease;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.message.ReadResponse;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.TableDefinitionCodec;
import io.tablelog.core.service.Right;
import io.tablelog.storage.ObjectStore;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * One commit of a migration. It lands only if the table is still at the version on which it began.
 * Not thread-safe.
 */
public final class MigrationStep implements AutoCloseable {
  private final TableSession session;
  private final PendingCommit commit;
  private final CommitRequest.Builder request;

  public MigrationStep(TableSession session, PendingCommit commit, CommitRequest.Builder request) {
    this.session = session;
    this.commit = commit;
    this.request = request;
  }

  /** Returns the head of table {@code name}, even if a migration has not added all files yet. */
  public static Optional<Snapshot> findHead(Catalog catalog, String name) {
    try {
      return Optional.of(
          Blocking.awaitResult(
              catalog
                  .getAsync()
                  .loadAnyTable(name)
                  .thenCompose(table -> table.getSnapshot(Duration.ZERO))));
    } catch (TableNotFoundException absent) {
      return Optional.empty();
    }
  }

  /** Returns the source of a migrated table, without its stream positions. */
  public static Optional<MigrationSource> findSource(Snapshot snapshot) {
    return snapshot.findSource();
  }

  public static List<StreamPosition> readStreamPositions(Snapshot snapshot) {
    ReadRequest.Builder request =
        TableSession.selectAtLeast(snapshot.getVersion()).setIncludesStreamPositions(true);
    return Blocking.awaitResult(snapshot.getSession().sendRead(request))
        .getSource()
        .getStreamPositionsList();
  }

  /** Throws unless the caller has the right that a step needs. */
  public static void requireStepRight(Snapshot head) {
    ReadResponse response =
        Blocking.awaitResult(
            head.getSession().sendRead(TableSession.selectAtLeast(head.getVersion())));
    Blocking.awaitResult(
        Failures.callTranslated(
            () -> {
              CatalogClient.getCaller(response)
                  .checkRight(
                      new DirectoryHead(head.getSession().getDirectory(), response).getName(),
                      Right.ADMIN);
              return CompletableFuture.completedFuture(response);
            }));
  }

  /** Alters an adopted table to {@code definition}, which differs only in its name mapping. */
  public static void commitStoredNames(Snapshot head, TableDefinition definition) {
    CommitRequest.Builder request = CommitRequest.newBuilder();
    request
        .getRecordBuilder()
        .getEntryBuilder()
        .getAlterBuilder()
        .setBaseDefinitionVersion(head.getDefinitionVersion())
        .setDefinition(TableDefinitionCodec.encodeDefinition(definition));
    TableSession session = head.getSession();
    var unused =
        Blocking.awaitResult(
            session.sendCommit(
                session.labelRequest(
                    request,
                    BatchId.generateBatchId(session.getScheduler().createUniqueId(), 0),
                    "alter")));
  }

  /** Describes a commit that has replaced or followed the fence of an adopted Delta source. */
  public static Optional<String> findLostCommit(Table table, ExternalStores stores) {
    return table.getCatalog().findLostSourceCommit(table.getDirectory(), stores);
  }

  /**
   * Returns the readable tables with an import that overlaps {@code root}, or with another source.
   * Each has the last version that may have added a file under {@code root}.
   */
  public static Map<String, Long> listImportingTables(Catalog catalog, String root) {
    return new ImportingTables(catalog, root).findLastVersions();
  }

  /** Maps each dropped table whose undrop would list files under {@code root} to one of them. */
  public static Map<String, String> findDroppedFiles(Catalog catalog, String root) {
    return new ImportingTables(catalog, root).findDroppedFiles();
  }

  /**
   * Matches the paths that an adoption of {@code root} would take from the table of {@code head}.
   */
  public static Predicate<String> createRootFilter(Catalog catalog, String root, Snapshot head) {
    return new ImportingTables(catalog, root).createRootFilter(head.findSource());
  }

  /** Returns the versions of the restores after the oldest retained version of {@code head}. */
  public static List<Long> listRetainedRestores(Snapshot head) {
    ReadRequest.Builder request =
        TableSession.selectAtLeast(head.getVersion()).setIncludesRestores(true);
    return Blocking.awaitResult(head.getSession().sendRead(request))
        .getRestores()
        .getRestoresList()
        .stream()
        .map(restore -> restore.getVersion())
        .filter(version -> version > head.getOldestRetainedVersion())
        .toList();
  }

  /** Returns the store of the table of {@code snapshot}. */
  public static ObjectStore getTableStore(Snapshot snapshot) {
    return snapshot.getSession().getParts().getObjectStore();
  }

  /** Begins the step that creates table {@code name}. */
  public static MigrationStep beginCreation(
      Catalog catalog, String name, TableDefinition definition) {
    return catalog.beginCreate(name, definition).toMigrationStep();
  }

  /** Begins the step that follows {@code head}, and gives the table {@code definition}. */
  public static MigrationStep beginStep(
      Catalog catalog, Snapshot head, TableDefinition definition) {
    AsyncCatalog async = catalog.getAsync();
    TableSession session = head.getSession();
    HeldLease lease =
        Blocking.awaitResult(
            async.openTransactionLease(session.getLeaseTarget(), async.getLeaseTimeout()));
    CommitRequest.Builder request = CommitRequest.newBuilder().setReadVersion(head.getVersion());
    request
        .getRecordBuilder()
        .getEntryBuilder()
        .getDataBuilder()
        .setTransactionLeaseId(lease.getId());
    if (!definition.equals(head.getDefinition())) {
      request
          .getAlterationBuilder()
          .setBaseDefinitionVersion(head.getDefinitionVersion())
          .setDefinition(TableDefinitionCodec.encodeDefinition(definition));
    }
    return new MigrationStep(session, new PendingCommit(session, lease, "migrate"), request);
  }

  public static void requireLoaded(String name, ReadResponse head) {
    if (head.hasSource() && head.getSource().getPhase() == MigrationSource.Phase.LOADING) {
      throw new TableNotFoundException(
          "Table %s is not available until its migration from %s has finished; if that was interrupted, run migrate again"
              .formatted(name, head.getSource().getRoot()));
    }
  }

  /** Returns the store whose keys are relative to the table's root. */
  public ObjectStore getObjectStore() {
    return session.getParts().getObjectStore();
  }

  public FileAllocator getFileAllocator() {
    return commit.getFileAllocator();
  }

  /**
   * Commits the step, and returns its version.
   *
   * @throws CommitConflictException if another step has landed since this one began
   */
  public long commitFiles(MigrationSource source, List<DataFile> added, List<DataFile> removed) {
    commit.setOperation(source.getPhase() == MigrationSource.Phase.ADOPTED ? "adopt" : "migrate");
    commit.setPurpose(EntryPurpose.MIGRATION_STEP);
    commit.removeFiles(removed);
    commit.addFiles(added);
    request
        .getRecordBuilder()
        .getEntryBuilder()
        .getDataBuilder()
        .setKind(DataChange.Kind.IMPORT)
        .setImportLocation(source.getRoot())
        .setSource(source);
    return Blocking.awaitResult(
            commit.sendRequest(
                commit.generateBatchId(), request::clone, () -> DefinitionCheck.NONE))
        .version();
  }

  @Override
  public void close() {
    Blocking.awaitRelease(commit.close());
  }
}
