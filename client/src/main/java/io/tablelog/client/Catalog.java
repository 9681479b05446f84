package io.tablelog.client;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tablelog.client.internal.Internal;
import io.tablelog.client.internal.catalog.TableCreator;
import io.tablelog.client.internal.connection.LocalEngines;
import io.tablelog.client.internal.migration.ImportingTables;
import io.tablelog.client.internal.sequencing.SequencerClient;
import io.tablelog.client.internal.support.Blocking;
import io.tablelog.client.internal.support.ExternalStores;
import io.tablelog.client.internal.support.Failures;
import io.tablelog.core.catalog.EntryRepair;
import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.core.cleanup.CleanupResult;
import io.tablelog.core.cleanup.DeletedValues;
import io.tablelog.core.cleanup.DeltaLogOwnership;
import io.tablelog.core.cleanup.ErasureBacklog;
import io.tablelog.core.cleanup.ErasureDelay;
import io.tablelog.core.cleanup.ErasureQueries;
import io.tablelog.core.cleanup.StoredRetention;
import io.tablelog.core.cleanup.UnlistedSourceFiles;
import io.tablelog.core.engine.TableEngine;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.service.TableService;
import io.tablelog.core.verify.Verification;
import io.tablelog.storage.ObjectStore;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * The tables of one warehouse. Thread-safe; its table handles share its connections and caches.
 * Without servers, this process runs the commit loop itself.
 *
 * <p>A name is {@code NAMESPACE.NAME}, or {@code NAME} in the namespace "default". A method that
 * needs an existing or dropped table also accepts its {@linkplain Table#getReference reference}.
 */
public final class Catalog implements AutoCloseable {
  private final AsyncCatalog catalog;
  private final LocalEngines engines;
  private final Map<String, String> environment;
  private final SequencerClient sequencers;
  private final Runnable closeResources;
  private final AtomicBoolean closed = new AtomicBoolean();

  Catalog(
      AsyncCatalog catalog,
      LocalEngines engines,
      Map<String, String> environment,
      SequencerClient sequencers,
      Runnable closeResources) {
    this.sequencers = sequencers;
    this.catalog = catalog;
    this.engines = engines;
    this.environment = environment;
    this.closeResources = closeResources;
  }

  /** Opens a directory or {@code s3://bucket/prefix} in direct mode, with default settings. */
  public static Catalog openWarehouse(String warehouse) {
    return builder().setWarehouse(warehouse).build();
  }

  public static CatalogBuilder builder() {
    return new CatalogBuilder();
  }

  /** Returns the non-blocking view of this catalog. */
  public AsyncCatalog getAsync() {
    return catalog;
  }

  /**
   * Creates an empty table.
   *
   * @throws TableExistsException if the name is in use
   * @throws IllegalArgumentException if the table's location holds other objects
   */
  public Table createTable(String name, TableDefinition definition) {
    return new Table(Blocking.awaitCommit(catalog.createTable(name, definition)), this);
  }

  /**
   * Begins to create a table with its first files.
   *
   * @throws TableExistsException if the name is in use; a rerun calls {@link #findCreation} first
   * @throws IllegalArgumentException if the table's location holds other objects
   */
  public TableCreation beginCreate(String name, TableDefinition definition) {
    return Blocking.awaitResource(
        catalog.beginCreate(name, definition), TableCreator::abandonCreation);
  }

  /**
   * Begins to replace a table's definition and rows.
   *
   * @throws TableNotFoundException if there is no such table
   */
  public TableCreation beginReplace(String name, TableDefinition definition) {
    return Blocking.awaitResource(
        catalog.beginReplace(name, definition), TableCreator::abandonCreation);
  }

  /** Begins as {@link #beginReplace} if the table exists, and otherwise as {@link #beginCreate}. */
  public TableCreation beginCreateOrReplace(String name, TableDefinition definition) {
    return Blocking.awaitResource(
        catalog.beginCreateOrReplace(name, definition), TableCreator::abandonCreation);
  }

  /**
   * Returns the original commit if a {@link TableCreation} of {@code name} has committed {@code
   * batch}, even if that table has since been dropped or replaced. Also finds any other commit of
   * the current table, or of a retained table that it replaced.
   *
   * @param operation as in {@link TableWrite#setOperation}; a creation's default is "create"
   * @throws BatchReusedException if the batch is committed with another operation or source id
   */
  public Optional<Committed> findCreation(String name, BatchId batch, String operation) {
    return Blocking.awaitResult(catalog.findCreation(name, batch, operation));
  }

  /**
   * Returns a new handle, with its own lease and its own highest version seen.
   *
   * @throws TableNotFoundException if there is no such table
   */
  public Table loadTable(String name) {
    return new Table(Blocking.awaitResult(catalog.loadTable(name)), this);
  }

  /** Loads a handle whose renewals and retries are timed by {@code scheduler}. */
  public Table loadTable(String name, Scheduler scheduler) {
    return new Table(Blocking.awaitResult(catalog.loadTable(name, scheduler)), this);
  }

  /**
   * Returns the sorted names of the tables that the caller may read, including damaged ones.
   *
   * @throws PermissionDeniedException if the servers reject the token or the warehouse
   */
  public List<String> listTables() {
    return Blocking.awaitResult(catalog.listTables());
  }

  /**
   * Drops a table and closes its leases. Cleanup deletes its files after the retention period.
   *
   * @throws TableNotFoundException if there is no such table
   */
  public Committed dropTable(String name) {
    return Blocking.awaitCommit(catalog.dropTable(name));
  }

  /**
   * Gives a table another name, in any namespace. It keeps its location, versions and batch ids,
   * and open handles continue to use it. Earlier releases can no longer use the table.
   *
   * @throws TableNotFoundException if there is no such table
   * @throws TableExistsException if {@code newName} is in use
   * @throws PermissionDeniedException if any token has more rights on {@code newName}
   */
  public Committed renameTable(String name, String newName) {
    return Blocking.awaitCommit(catalog.renameTable(name, newName));
  }

  /**
   * Brings back the table that was last dropped as {@code name}, with its rows and batch ids.
   *
   * @throws TableExistsException if the name is in use
   * @throws VersionExpiredException if cleanup has ended the table's retention
   */
  public Committed undropTable(String name) {
    return Blocking.awaitCommit(catalog.undropTable(name));
  }

  /** Returns the dropped tables that the warehouse's catalog has, and that the caller may read. */
  public List<DroppedTable> listDroppedTables() {
    return Blocking.awaitResult(catalog.listDroppedTables());
  }

  /**
   * Returns the directory of the table that has {@code name}, or was last dropped with it, or else
   * the one in which it would be created. The table may be damaged.
   *
   * @throws TableNotFoundException if the name has no directory
   */
  public String resolveDirectory(String name) {
    return Blocking.awaitResult(catalog.resolveDirectory(name));
  }

  /**
   * Returns the name of the table that is in {@code directory}, or would be created there.
   *
   * @throws TableNotFoundException if no name leads to {@code directory}
   */
  public String resolveName(String directory) {
    return Blocking.awaitResult(catalog.resolveName(directory));
  }

  /**
   * Gives the warehouse a catalog, and makes that agree with the log of every table. A warehouse
   * that this release created has one. Upgrade all servers first.
   *
   * @return false if the warehouse had a catalog
   */
  @CanIgnoreReturnValue
  public boolean upgradeWarehouse() {
    return Blocking.awaitResult(catalog.upgradeWarehouse());
  }

  /** Returns the sorted namespaces, including "default". */
  public List<String> listNamespaces() {
    return Blocking.awaitResult(catalog.listNamespaces());
  }

  /** Creates a namespace. Returns false if it exists, which a resent request may have caused. */
  @CanIgnoreReturnValue
  public boolean createNamespace(String namespace) {
    return Blocking.awaitCommit(catalog.createNamespace(namespace));
  }

  /**
   * Drops an empty namespace. Returns false if it is absent, which a resent request may have
   * caused.
   *
   * @throws TableExistsException if it has a table or a view
   */
  @CanIgnoreReturnValue
  public boolean dropNamespace(String namespace) {
    return Blocking.awaitCommit(catalog.dropNamespace(namespace));
  }

  /** Returns the sorted names of the views that the caller may read. */
  public List<String> listViews() {
    return Blocking.awaitResult(catalog.getViews().listViews());
  }

  public Optional<View> findView(String name) {
    return Blocking.awaitResult(catalog.getViews().findView(name));
  }

  /**
   * Stores a view, without checking its query.
   *
   * @throws TableExistsException if the name is in use
   */
  public void createView(View view) {
    Blocking.awaitCommit(catalog.getViews().createView(view));
  }

  /** Like {@link #createView}, but atomically replaces a view of the same name. */
  public void createOrReplaceView(View view) {
    Blocking.awaitCommit(catalog.getViews().createOrReplaceView(view));
  }

  /** Renames a view under the rules of {@link #renameTable}. Returns false if there is none. */
  @CanIgnoreReturnValue
  public boolean renameView(String name, String newName) {
    return Blocking.awaitCommit(catalog.getViews().renameView(name, newName));
  }

  /** Drops a view, which cannot be undone. Returns false if there is none. */
  @CanIgnoreReturnValue
  public boolean dropView(String name) {
    return Blocking.awaitCommit(catalog.getViews().dropView(name));
  }

  /**
   * Runs one cleanup pass in this process, also on a dropped table. It is safe beside any other
   * operation. Servers run passes by themselves.
   *
   * @throws TableNotFoundException if the table was never created
   */
  public CleanupResult cleanupTable(String name, CleanupOptions options) {
    try (ExternalStores stores = new ExternalStores(environment)) {
      return Blocking.awaitResult(
          catalog.cleanupTable(getEngine(resolveDirectory(name)), options, stores));
    }
  }

  /**
   * Returns what erasure has yet to remove from a table, which may have been dropped.
   *
   * @param options selects the retention
   * @param uploadCutoff an open lease is reported if it has uncommitted files from before this time
   */
  public ErasureBacklog getErasureBacklog(
      String name, CleanupOptions options, Instant uploadCutoff) {
    String directory = resolveDirectory(name);
    return Blocking.awaitResult(
        catalog.retryDuringOutage(
            () ->
                ErasureQueries.readBacklog(
                    getEngine(directory), options, Optional.of(uploadCutoff))));
  }

  /**
   * Returns where the values that were deleted up to the version of {@code query} may remain.
   *
   * @param options selects the retention
   */
  public DeletedValues findDeletedValues(
      String name, CleanupOptions options, DeletedValues.Query query) {
    String directory = resolveDirectory(name);
    return Blocking.awaitResult(
        catalog.retryDuringOutage(
            () -> ErasureQueries.findDeletedValues(getEngine(directory), options, query)));
  }

  /**
   * Names the imported files of {@code values} that no version lists once they are erased. A later
   * restore can add a file again, so call this after the erasure.
   */
  public Optional<ErasureDelay> describeImportedFiles(String name, DeletedValues values) {
    String directory = resolveDirectory(name);
    return Blocking.awaitResult(
        catalog.retryDuringOutage(
            () -> ErasureQueries.describeImportedFiles(values, getEngine(directory))));
  }

  /**
   * Passes to {@code visitor} the location of each object under the table's adopted roots that no
   * retained or future version lists, such as a source's metadata and the files that it had
   * removed. They keep a purge incomplete. Tablelog deletes none of them, because they may be
   * another's. Delta's commit files are omitted, because they keep writers from passing the fence.
   */
  public void visitUnlistedSourceFiles(String name, Consumer<String> visitor) {
    visitSourceFiles(name, visitor, commitFile -> {});
  }

  @Internal
  public void visitSourceFiles(
      String name, Consumer<String> visitor, Consumer<String> commitVisitor) {
    TableEngine engine = getEngine(resolveDirectory(name));
    try (ExternalStores stores = openExternalStores()) {
      Blocking.awaitResult(
          Failures.callTranslated(
              () ->
                  UnlistedSourceFiles.visitFiles(
                      engine,
                      getObjectStore().getLocation(""),
                      stores::getDirectory,
                      root -> new ImportingTables(this, root).findEngines(),
                      ExternalStores::resolveLinks,
                      visitor,
                      commitVisitor)));
    }
  }

  @Internal
  public ExternalStores openExternalStores() {
    return new ExternalStores(environment);
  }

  /**
   * Upgrades the log of a dropped table to format version 2, which erasure needs.
   *
   * @return false if it had that version
   */
  public boolean upgradeDroppedTable(String name) {
    return Blocking.awaitResult(catalog.upgradeDroppedTable(resolveDirectory(name)));
  }

  /** Returns the wall clock of this catalog's scheduler. */
  public InstantSource getClock() {
    return catalog::getWallTime;
  }

  /** Returns the store whose keys are relative to the warehouse. */
  public ObjectStore getObjectStore() {
    return catalog.getObjectStore();
  }

  /** Returns the sorted addresses of the servers that have registered, stopped ones included. */
  public List<String> listServers() {
    return Blocking.awaitResult(
            Failures.callTranslated(() -> getAsync().getCatalogLog().readState()))
        .getServerAddresses();
  }

  /** Removes stopped servers from the warehouse's list, and returns the remaining ones. */
  @CanIgnoreReturnValue
  public List<String> removeServers(List<String> addresses) {
    return Blocking.awaitResult(
            Failures.callTranslated(
                () ->
                    getAsync()
                        .getCatalogLog()
                        .updateServerAddresses(
                            listed ->
                                listed.stream()
                                    .filter(address -> !addresses.contains(address))
                                    .toList())))
        .getServerAddresses();
  }

  /** Releases all leases except durable ones, waits for a running checkpoint, and disconnects. */
  @Override
  public void close() {
    if (closed.compareAndSet(false, true)) {
      // The batches that fail during the next steps must see that the catalog is closed.
      sequencers.close();
      Blocking.awaitRelease(catalog.close());
      engines.close();
      closeResources.run();
    }
  }

  @Internal
  public SequencerClient getSequencers() {
    return sequencers;
  }

  /** Returns the engines that use the store directly, and record no name in the catalog. */
  TableService getEngines() {
    return engines.getPool();
  }

  @Internal
  public TableEngine getEngine(String name) {
    return engines.getPool().getEngine(name);
  }

  boolean writeCheckpoint(String name) {
    return Blocking.awaitResult(catalog.writeCheckpoint(getEngine(name)));
  }

  Verification verifyTable(String name) {
    try (ExternalStores stores = new ExternalStores(environment)) {
      Verification result =
          Blocking.awaitResult(
              getEngine(name)
                  .verifyTable(
                      location ->
                          stores.getStore(location).headObject(ExternalStores.getKey(location))));
      Verification withRetention =
          Blocking.awaitResult(StoredRetention.findDamage(getEngine(name).getStore()))
              .map(result::withProblem)
              .orElse(result);
      // The head of a damaged table may be unreadable.
      return withRetention.isValid()
          ? Blocking.awaitResult(
                  Failures.callTranslated(
                      () ->
                          new EntryRepair(catalog.getCatalogLog(), engines.getPool())
                              .findProblem(name)))
              .or(() -> findLostSourceCommit(name, stores))
              .map(result::withProblem)
              .orElse(result)
          : withRetention;
    }
  }

  @Internal
  public Optional<String> findLostSourceCommit(String directory, ExternalStores stores) {
    return Blocking.awaitResult(
        Failures.callTranslated(
            () -> DeltaLogOwnership.findLostCommit(getEngine(directory), stores::getDirectory)));
  }
}
