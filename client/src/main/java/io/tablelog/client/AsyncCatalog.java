package io.tablelog.client;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.MapMaker;
import io.tablelog.client.internal.Internal;
import io.tablelog.client.internal.catalog.CatalogClient;
import io.tablelog.client.internal.catalog.TableCreator;
import io.tablelog.client.internal.catalog.TableUndrop;
import io.tablelog.client.internal.catalog.Views;
import io.tablelog.client.internal.commit.FormatUpgrade;
import io.tablelog.client.internal.migration.MigrationStep;
import io.tablelog.client.internal.session.PlanCache;
import io.tablelog.client.internal.session.TableSession;
import io.tablelog.client.internal.support.ClientSettings;
import io.tablelog.client.internal.support.ExternalStores;
import io.tablelog.client.internal.support.Failures;
import io.tablelog.client.internal.support.StorageCalls;
import io.tablelog.core.catalog.CatalogLog;
import io.tablelog.core.catalog.CatalogService;
import io.tablelog.core.catalog.CatalogState;
import io.tablelog.core.catalog.DirectoryHead;
import io.tablelog.core.cleanup.AdoptedFiles;
import io.tablelog.core.cleanup.Cleaner;
import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.core.cleanup.CleanupResult;
import io.tablelog.core.cleanup.StepLimits;
import io.tablelog.core.engine.TableEngine;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.format.DirectoryEntry;
import io.tablelog.core.format.DropTable;
import io.tablelog.core.lease.HeldLease;
import io.tablelog.core.lease.LeaseManager;
import io.tablelog.core.lease.LeaseTarget;
import io.tablelog.core.message.CatalogChange;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.message.ReadResponse;
import io.tablelog.core.part.PartCache;
import io.tablelog.core.part.PartStore;
import io.tablelog.core.routing.ServerRouter;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.HedgingObjectStore;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.runtime.SystemScheduler;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.TableDefinitionCodec;
import io.tablelog.core.service.Right;
import io.tablelog.core.service.TableNames;
import io.tablelog.core.service.TableService;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.PrefixedObjectStore;
import io.tablelog.storage.StorageException;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The non-blocking form of {@link Catalog}, whose methods state the contracts. It has no threads,
 * sockets, clock or randomness of its own, so it also runs under deterministic simulation.
 */
public final class AsyncCatalog {
  private static final long PART_CACHE_BYTE_COUNT = 32 << 20;
  private static final PartCache PROCESS_PARTS = new PartCache(PART_CACHE_BYTE_COUNT);
  private static final int LIST_CONCURRENCY = 32;
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  private final Scheduler scheduler;
  private final ObjectStore warehouse;
  private final ServerRouter router;
  private final ClientSettings settings;
  private final LeaseManager leases;
  private final PartCache partCache;
  private final String cacheScope;
  private final PlanCache plans;
  private final CatalogLog log;
  private volatile boolean isClosed;

  /** By directory, the highest version that a handle has seen, for as long as one is reachable. */
  private final ConcurrentMap<String, AtomicLong> highestVersions =
      new MapMaker().weakValues().makeMap();

  /** Creates a catalog whose handles share {@code service}. The catalog adds retries to it. */
  @Internal
  public AsyncCatalog(
      Scheduler scheduler, ObjectStore warehouse, TableService service, ClientSettings settings) {
    this(scheduler, warehouse, ServerRouter.createDirect(scheduler, service), settings);
  }

  /** Creates a catalog whose requests pass through {@code router}. */
  AsyncCatalog(
      Scheduler scheduler, ObjectStore warehouse, ServerRouter router, ClientSettings settings) {
    this(
        scheduler,
        warehouse,
        router,
        settings,
        scheduler instanceof SystemScheduler
            ? PROCESS_PARTS
            : new PartCache(PART_CACHE_BYTE_COUNT));
  }

  /** Creates a catalog whose staged file lists use {@code partCache} and its part size. */
  AsyncCatalog(
      Scheduler scheduler,
      ObjectStore warehouse,
      ServerRouter router,
      ClientSettings settings,
      PartCache partCache) {
    this.partCache = partCache;
    this.cacheScope = partCache.createScope();
    this.plans = new PlanCache(scheduler);
    this.scheduler = scheduler;
    this.warehouse = new HedgingObjectStore(warehouse, scheduler);
    this.log = new CatalogLog(this.warehouse, scheduler);
    this.router = router;
    this.settings = settings;

    this.leases = new LeaseManager(settings.owner(), settings.holder());
  }

  public ObjectStore getObjectStore() {
    return warehouse;
  }

  public CompletableFuture<AsyncTable> createTable(String name, TableDefinition definition) {
    return CatalogClient.retryConflicts(
            () ->
                createClient()
                    .allocateDirectory(TableNames.normalizeName(name))
                    .thenCompose(table -> createCreator(table).createEmpty(definition)))
        .thenApply(this::createHandle);
  }

  public CompletableFuture<TableCreation> beginCreate(String name, TableDefinition definition) {
    return beginCreation(name, TableCreator.Mode.CREATE, definition);
  }

  public CompletableFuture<TableCreation> beginReplace(String name, TableDefinition definition) {
    return beginCreation(name, TableCreator.Mode.REPLACE, definition);
  }

  public CompletableFuture<TableCreation> beginCreateOrReplace(
      String name, TableDefinition definition) {
    return beginCreation(name, TableCreator.Mode.CREATE_OR_REPLACE, definition);
  }

  public CompletableFuture<Optional<Committed>> findCreation(
      String name, BatchId batch, String operation) {
    return Futures.recoverFailure(
        resolveDirectory(name)
            .thenCompose(
                directory ->
                    TableCreator.findCreation(
                        this, createService(scheduler), directory, batch, operation)),
        TableNotFoundException.class,
        absent -> completedFuture(Optional.empty()));
  }

  private CompletableFuture<TableCreation> beginCreation(
      String name, TableCreator.Mode mode, TableDefinition definition) {
    CompletableFuture<DirectoryHead> directory =
        mode == TableCreator.Mode.REPLACE
            ? createClient().readTable(name)
            : CatalogClient.retryConflicts(
                () -> createClient().allocateDirectory(TableNames.normalizeName(name)));
    return Futures.releaseIfAbandoned(
        directory.thenCompose(table -> createCreator(table).openCreation(mode, definition)),
        TableCreator::abandonCreation);
  }

  public CompletableFuture<AsyncTable> loadTable(String name) {
    return loadTable(name, scheduler);
  }

  /** Loads a handle whose renewals and retries are timed by {@code handleScheduler}. */
  public CompletableFuture<AsyncTable> loadTable(String name, Scheduler handleScheduler) {
    return loadTable(name, handleScheduler, /* acceptsLoading= */ false);
  }

  /** Also loads a table to which a migration has not added all files yet. */
  @Internal
  public CompletableFuture<AsyncTable> loadAnyTable(String name) {
    return loadTable(name, scheduler, /* acceptsLoading= */ true);
  }

  private CompletableFuture<AsyncTable> loadTable(
      String name, Scheduler handleScheduler, boolean acceptsLoading) {
    TableService service = createService(handleScheduler);
    return new CatalogClient(this, log, service)
        .readTable(name)
        .thenApply(
            table -> {
              if (!acceptsLoading) {
                MigrationStep.requireLoaded(table.getName(), table.head());
              }
              return createHandle(openSession(table, handleScheduler, service));
            });
  }

  public CompletableFuture<List<String>> listTables() {
    return Failures.callTranslated(() -> createClient().listTables());
  }

  /** Yields the sorted directories that may hold a table, dropped ones included. Opens none. */
  public CompletableFuture<List<String>> listTableDirectories() {
    return readStorage(log::listTableDirectories);
  }

  @Internal
  public CatalogLog getCatalogLog() {
    return log;
  }

  public CompletableFuture<Committed> dropTable(String name) {
    return commitToTable(
        name,
        "drop",
        table -> {
          CommitRequest.Builder request =
              CommitRequest.newBuilder().setRenameCount(table.getRenameCount());
          request.getRecordBuilder().getEntryBuilder().setDrop(DropTable.getDefaultInstance());
          return request;
        });
  }

  public CompletableFuture<Committed> renameTable(String name, String newName) {
    return commitToTable(
        name,
        "rename",
        table -> {
          if (table.holdsName(TableNames.normalizeName(newName))) {
            throw new TableExistsException("Table %s exists already".formatted(newName));
          }
          return CatalogService.createRename(table, TableNames.normalizeName(newName));
        });
  }

  public CompletableFuture<Committed> undropTable(String name) {
    TableService service = createService(scheduler);
    return CatalogClient.retryConflicts(
        () ->
            resolveDirectory(name)
                .thenCompose(
                    directory ->
                        readHead(service, directory)
                            .thenApply(head -> new DirectoryHead(directory, head)))
                .thenCompose(
                    table -> {
                      if (TableNames.isName(name)
                          && !table.getName().equals(TableNames.normalizeName(name))) {
                        throw CommitConflictException.reportRename(name);
                      }
                      return new TableUndrop(this, scheduler, service, table).commitUndrop();
                    }));
  }

  public CompletableFuture<List<DroppedTable>> listDroppedTables() {
    return createClient().listDroppedTables();
  }

  /**
   * Yields the directories of the tables that were dropped as {@code name}, apart from {@code
   * excludedDirectory}. It needs {@code catalog.log/} only if another directory may have had the
   * name.
   */
  public CompletableFuture<List<String>> listDroppedNamesakes(
      String name, String excludedDirectory) {
    return createClient().listDroppedNamesakes(TableNames.normalizeName(name), excludedDirectory);
  }

  public CompletableFuture<String> resolveDirectory(String name) {
    return createClient().resolveDirectory(name);
  }

  public CompletableFuture<String> resolveName(String directory) {
    return readHead(createService(scheduler), directory)
        .thenApply(
            head -> {
              DirectoryHead table = new DirectoryHead(directory, head);
              if (table.getNaming().getIsReleased()
                  || (head.getVersion() == 0 && !TableNames.isValid(directory))) {
                throw createNotFoundException(TableNames.referToDirectory(directory));
              }
              return table.getName();
            });
  }

  public CompletableFuture<Boolean> upgradeWarehouse() {
    return createClient().upgradeWarehouse();
  }

  public CompletableFuture<List<String>> listNamespaces() {
    return createClient().readState().thenApply(CatalogState::listNamespaces);
  }

  public CompletableFuture<Boolean> createNamespace(String namespace) {
    return createClient().submitChange(CatalogChange.newBuilder().setCreateNamespace(namespace));
  }

  public CompletableFuture<Boolean> dropNamespace(String namespace) {
    return createClient().submitChange(CatalogChange.newBuilder().setDropNamespace(namespace));
  }

  Views getViews() {
    return new Views(createClient(), scheduler);
  }

  private CompletableFuture<Committed> commitToTable(
      String name, String operation, Function<DirectoryHead, CommitRequest.Builder> createRequest) {
    return CatalogClient.retryConflicts(
        () ->
            createClient()
                .readTable(name)
                .thenCompose(
                    table -> {
                      TableSession session =
                          openSession(table, scheduler, createService(scheduler));
                      BatchId batch = BatchId.generateBatchId(scheduler.createUniqueId(), 0);
                      return Futures.recoverFailure(
                          session.sendCommit(
                              session.labelRequest(createRequest.apply(table), batch, operation)),
                          TableDroppedException.class,
                          refusal -> explainRefusal(name, table, refusal));
                    }));
  }

  /**
   * A fence or a replacement refuses like a drop, but the table still exists. The request is not
   * repeated, because an earlier copy of it may have dropped the predecessor.
   */
  private CompletableFuture<Committed> explainRefusal(
      String name, DirectoryHead table, TableDroppedException refusal) {
    return readHead(createService(scheduler), table.directory())
        .thenApply(
            head -> {
              throw head.getExists() ? refusal : createNotFoundException(name);
            });
  }

  /** Cleans the table of {@code engine}, and commits the decisions through this catalog. */
  CompletableFuture<CleanupResult> cleanupTable(
      TableEngine engine, CleanupOptions options, AdoptedFiles adoptedFiles) {
    String name = engine.getName();
    TableService service = createService(scheduler);
    return Failures.callTranslated(
        () ->
            readHead(service, name)
                .thenCompose(
                    head -> {
                      if (head.getLogSequence() == 0) {
                        throw createNotFoundException(name);
                      }
                      if (!options.dryRun()) {
                        requireAdminRight(name, head);
                      }
                      return retryDuringOutage(
                          () ->
                              Cleaner.runPass(
                                  engine,
                                  service,
                                  name,
                                  scheduler,
                                  options,
                                  StepLimits.DEFAULT,
                                  adoptedFiles));
                    }));
  }

  /** Repeats {@code work} on the store while that is unavailable, for up to the request timeout. */
  @Internal
  public <T> CompletableFuture<T> retryDuringOutage(Supplier<CompletableFuture<T>> work) {
    return Futures.recoverFailure(
        Failures.callTranslated(work),
        TableUnavailableException.class,
        failure -> retryUntilTimeout(work, scheduler.getNanoTime(), failure));
  }

  private <T> CompletableFuture<T> retryUntilTimeout(
      Supplier<CompletableFuture<T>> work,
      long firstFailureNanos,
      TableUnavailableException failure) {
    if (Duration.ofNanos(scheduler.getNanoTime() - firstFailureNanos)
            .plus(RETRY_DELAY)
            .compareTo(settings.requestTimeout())
        >= 0) {
      return CompletableFuture.failedFuture(failure);
    }
    return Futures.recoverFailure(
        scheduler.completeAfter(RETRY_DELAY).thenCompose(unused -> Failures.callTranslated(work)),
        TableUnavailableException.class,
        next -> retryUntilTimeout(work, firstFailureNanos, next));
  }

  /** Writes a checkpoint of the table of {@code engine}, which commits it directly. */
  CompletableFuture<Boolean> writeCheckpoint(TableEngine engine) {
    return readHead(createService(scheduler), engine.getName())
        .thenAccept(head -> requireAdminRight(engine.getName(), head))
        .thenCompose(unused -> engine.writeCheckpoint());
  }

  /**
   * Fails unless this client has the admin right on the table in {@code directory}. The catalog
   * supplies the name of a table that cannot be opened.
   */
  public CompletableFuture<Void> requireAdminRight(String directory) {
    CatalogClient client = createClient();
    return Futures.recoverFailure(
        Failures.callTranslated(
            () ->
                readHead(createService(scheduler), directory)
                    .thenAccept(head -> requireAdminRight(directory, head))),
        TablelogException.class,
        failure ->
            failure instanceof PermissionDeniedException
                ? CompletableFuture.failedFuture(failure)
                : client
                    .readStateIfAllowed()
                    .thenCompose(
                        state ->
                            client.requireAdminRight(
                                state
                                    .findEntry(directory)
                                    .map(DirectoryEntry::getName)
                                    .orElseGet(() -> TableNames.getInitialName(directory)))));
  }

  /** Guards the work that changes the store without a request that a server could deny. */
  private static void requireAdminRight(String directory, ReadResponse head) {
    CatalogClient.getCaller(head)
        .checkRight(new DirectoryHead(directory, head).getName(), Right.ADMIN);
  }

  CompletableFuture<Boolean> upgradeDroppedTable(String name) {
    TableService service = createService(scheduler);
    return Failures.callTranslated(
        () ->
            readHead(service, name)
                .thenCompose(
                    head -> {
                      if (head.getLogSequence() == 0) {
                        throw createNotFoundException(name);
                      }
                      checkArgument(!head.getExists(), "Table %s has not been dropped", name);
                      return FormatUpgrade.raiseFormatVersion(this, service, name, head);
                    }));
  }

  @Internal
  public long createRequestId() {
    return scheduler.nextRandomLong();
  }

  Instant getWallTime() {
    return scheduler.getWallTime();
  }

  /** Releases all leases except durable ones. The future never fails. */
  public CompletableFuture<Void> close() {
    isClosed = true;
    plans.evictPlans();
    partCache.evictScope(cacheScope);
    return leases.close();
  }

  /**
   * Fails if an imported file lies in a table of this warehouse, whose cleanup could delete it, or
   * if {@code location} is an alias, under which the log would not recognize an earlier import.
   */
  CompletableFuture<Void> checkOutsideTables(String location, List<DataFile> files) {
    String realLocation = resolveLocalPath(location);
    if (!location.equals(realLocation) && !location.equals(realLocation + "/")) {
      return CompletableFuture.failedFuture(
          new IllegalArgumentException(
              "Cannot import %s: name it and its files by the real path %s"
                  .formatted(location, realLocation)));
    }
    String warehouseLocation = resolveLocalPath(warehouse.getLocation(""));
    String root = warehouseLocation.endsWith("/") ? warehouseLocation : warehouseLocation + "/";
    if (!ExternalStores.isAbsolute(location + "/file") && !location.startsWith(root)) {
      return CompletableFuture.failedFuture(
          new IllegalArgumentException(
              "Cannot import %s: expected an absolute path, or a URI with the scheme s3://, s3a:// or file:"
                  .formatted(location)));
    }
    List<String> directories =
        files.stream()
            .filter(file -> file.findUpload() == null)
            .map(file -> resolveLocalPath(file.getPhysicalPath()))
            .filter(path -> path.startsWith(root))
            .map(path -> path.substring(root.length()).split("/", 2)[0])
            .distinct()
            .filter(TableNames::isDirectory)
            .toList();
    return Futures.mapConcurrently(
            directories,
            LIST_CONCURRENCY,
            name ->
                readHead(createService(scheduler), name)
                    .thenApply(
                        head -> {
                          checkArgument(
                              head.getLogSequence() == 0,
                              "Cannot import %s: it has files inside table %s",
                              location,
                              name);
                          return name;
                        }))
        .thenAccept(unused -> {});
  }

  /** Resolves the symbolic links and dot segments of a local path, and returns a URI unchanged. */
  private static String resolveLocalPath(String location) {
    try {
      return location.startsWith("/") ? new File(location).getCanonicalPath() : location;
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot resolve " + location + ": " + e, e);
    }
  }

  /** Runs a read of the warehouse's names until the request timeout. */
  @Internal
  public <T> CompletableFuture<T> readStorage(Supplier<CompletableFuture<T>> read) {
    if (isClosed) {
      return CompletableFuture.failedFuture(new IllegalStateException("The catalog is closed"));
    }
    CompletableFuture<T> names = createStorageCalls().callForRead(read).copy();
    Scheduler.Cancellable deadline =
        scheduler.scheduleTask(
            settings.requestTimeout(),
            () ->
                names.completeExceptionally(
                    new StorageException(
                        "Warehouse %s was not listed within the request timeout of %d ms: %s"
                            .formatted(
                                warehouse.getLocation(""),
                                settings.requestTimeout().toMillis(),
                                warehouse.findLastFailure().orElse("no response from its storage")),
                        true)));
    return Failures.callTranslated(
        () -> names.whenComplete((listed, failure) -> deadline.cancelTask()));
  }

  @Internal
  public static CompletableFuture<ReadResponse> readHead(TableService service, String name) {
    return Failures.callTranslated(
        () ->
            service.readSnapshot(
                ReadRequest.newBuilder().setTable(TableNames.validateDirectory(name)).build()));
  }

  /** Makes the existing handles of the directory {@code name} read at least {@code version}. */
  @Internal
  public void recordVersion(String name, long version) {
    highestVersions.getOrDefault(name, new AtomicLong()).accumulateAndGet(version, Math::max);
  }

  @Internal
  public TableNotFoundException createNotFoundException(String name) {
    String suffix =
        log.getKnownState()
            .findRenamedTable(name)
            .map(entry -> "; it was renamed to " + entry.getName())
            .orElse("");
    return new TableNotFoundException(
        "Table %s does not exist in %s%s".formatted(name, warehouse.getLocation(""), suffix));
  }

  Duration getRequestTimeout() {
    return settings.requestTimeout();
  }

  @Internal
  public Duration getLeaseTimeout() {
    return settings.leaseTimeout();
  }

  @Internal
  public CompletableFuture<HeldLease> openTransactionLease(LeaseTarget target, Duration timeout) {
    return Failures.callTranslated(
        () -> leases.openLease(target, HeldLease.Kind.TRANSACTION, timeout));
  }

  @Internal
  public StorageCalls createStorageCalls() {
    return new StorageCalls(scheduler, settings.requestTimeout());
  }

  /** Returns, by address, a service that uses only that server. */
  @Internal
  public Map<String, TableService> createMemberServices() {
    return router.createMemberServices(settings.requestTimeout(), this::describeDelay);
  }

  private TableCreator createCreator(DirectoryHead table) {
    return new TableCreator(this, scheduler, createService(scheduler), table);
  }

  @Internal
  public CatalogClient createClient() {
    return new CatalogClient(this, log, createService(scheduler));
  }

  private TableSession openSession(
      DirectoryHead table, Scheduler handleScheduler, TableService service) {
    ReadResponse head = table.head();
    return createSession(
        table.getName(),
        new LeaseTarget(handleScheduler, service, table.directory(), head.getIncarnation()),
        head.getVersion(),
        head.getDefinitionVersion(),
        TableDefinitionCodec.decodeDefinition(head.getDefinition()));
  }

  private TableService createService(Scheduler handleScheduler) {
    return router.createService(handleScheduler, settings.requestTimeout(), this::describeDelay);
  }

  private String describeDelay() {
    return warehouse
        .findLastFailure()
        .map(failure -> failure + " (warehouse " + warehouse.getLocation("") + ")")
        .orElseGet(
            () ->
                "no response from the storage of "
                    + warehouse.getLocation("")
                    + " or from a server");
  }

  @Internal
  public TableSession createSession(
      String name,
      LeaseTarget target,
      long version,
      long definitionVersion,
      TableDefinition definition) {
    PartStore parts =
        new PartStore(
            new PrefixedObjectStore(warehouse, target.table()),
            partCache,
            cacheScope,
            target.scheduler());
    return new TableSession(
        name,
        target,
        parts,
        plans,
        highestVersions.computeIfAbsent(target.table(), key -> new AtomicLong()),
        settings.requestTimeout(),
        version,
        definitionVersion,
        definition);
  }

  private AsyncTable createHandle(TableSession session) {
    return new AsyncTable(this, session, leases, settings.leaseTimeout());
  }
}
