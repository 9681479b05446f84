package io.tablelog.client;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.MapMaker;
import io.tablelog.core.catalog.CatalogLog;
import io.tablelog.core.cleanup.AdoptedFiles;
import io.tablelog.core.cleanup.Cleaner;
import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.core.cleanup.CleanupResult;
import io.tablelog.core.cleanup.StepLimits;
import io.tablelog.core.engine.TableEngine;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.lease.HeldLease;
import io.tablelog.core.lease.LeaseManager;
import io.tablelog.core.lease.LeaseTarget;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.message.ReadResponse;
import io.tablelog.core.message.TokenPrincipals;
import io.tablelog.core.part.PartCache;
import io.tablelog.core.part.PartStore;
import io.tablelog.core.routing.ServerRouter;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.HedgingObjectStore;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.runtime.SystemScheduler;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.TableDefinitionCodec;
import io.tablelog.core.service.Caller;
import io.tablelog.core.service.Right;
import io.tablelog.core.service.ServiceException;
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

  /** By table name, the highest version that a handle has seen, for as long as one is reachable. */
  private final ConcurrentMap<String, AtomicLong> highestVersions =
      new MapMaker().weakValues().makeMap();

  /** Creates a catalog whose handles share {@code service}. The catalog adds retries to it. */
  AsyncCatalog(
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
    return createCreator(name).createEmpty(definition).thenApply(this::createHandle);
  }

  public CompletableFuture<TableCreation> beginCreate(String name, TableDefinition definition) {
    return createCreator(name).beginCreation(TableCreator.Mode.CREATE, definition);
  }

  public CompletableFuture<TableCreation> beginReplace(String name, TableDefinition definition) {
    return createCreator(name).beginCreation(TableCreator.Mode.REPLACE, definition);
  }

  public CompletableFuture<TableCreation> beginCreateOrReplace(
      String name, TableDefinition definition) {
    return createCreator(name).beginCreation(TableCreator.Mode.CREATE_OR_REPLACE, definition);
  }

  public CompletableFuture<Optional<Committed>> findCreation(
      String name, BatchId batch, String operation) {
    return createCreator(name).findCreation(batch, operation);
  }

  public CompletableFuture<AsyncTable> loadTable(String name) {
    return loadTable(name, scheduler);
  }

  /** Loads a handle whose renewals and retries are timed by {@code handleScheduler}. */
  public CompletableFuture<AsyncTable> loadTable(String name, Scheduler handleScheduler) {
    return loadTable(name, handleScheduler, /* acceptsLoading= */ false);
  }

  /** Also loads a table to which a migration has not added all files yet. */
  CompletableFuture<AsyncTable> loadAnyTable(String name) {
    return loadTable(name, scheduler, /* acceptsLoading= */ true);
  }

  private CompletableFuture<AsyncTable> loadTable(
      String name, Scheduler handleScheduler, boolean acceptsLoading) {
    TableService service = createService(handleScheduler);
    return readHead(service, name)
        .thenApply(
            head -> {
              if (!head.getExists()) {
                recordVersion(name, head.getVersion());
                throw createNotFoundException(name);
              }
              if (!acceptsLoading) {
                MigrationStep.requireLoaded(name, head);
              }
              TableSession session =
                  createSession(
                      new LeaseTarget(handleScheduler, service, name, head.getIncarnation()),
                      service,
                      head.getVersion(),
                      head.getDefinitionVersion(),
                      TableDefinitionCodec.decodeDefinition(head.getDefinition()));
              return createHandle(session);
            });
  }

  public CompletableFuture<List<String>> listTables() {
    return Failures.callTranslated(
        () ->
            listDirectories()
                .thenCompose(
                    names ->
                        Futures.mapConcurrently(names, LIST_CONCURRENCY, this::findReadableTable))
                .thenApply(names -> names.stream().flatMap(Optional::stream).toList())
                .thenCompose(
                    names ->
                        names.isEmpty()
                            ? checkAuthentication().thenApply(unused -> names)
                            : completedFuture(names)));
  }

  /** Yields the sorted directories that may hold a table, dropped ones included. Opens none. */
  public CompletableFuture<List<String>> listTableDirectories() {
    return Failures.callTranslated(this::listDirectories);
  }

  CatalogLog getCatalogLog() {
    return log;
  }

  public CompletableFuture<Committed> dropTable(String name) {
    return loadAnyTable(name).thenCompose(AsyncTable::dropTable);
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
  <T> CompletableFuture<T> retryDuringOutage(Supplier<CompletableFuture<T>> work) {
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

  /** Guards the work that changes the store without a request that a server could deny. */
  private static void requireAdminRight(String name, ReadResponse head) {
    if (head.hasCallerRights()) {
      Caller.fromProto(head.getCallerRights(), TokenPrincipals.getDefaultInstance())
          .checkRight(name, Right.ADMIN);
    }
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

  Instant getWallTime() {
    return scheduler.getWallTime();
  }

  /** Releases all leases except durable ones. The future never fails. */
  public CompletableFuture<Void> close() {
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
            .filter(TableNames::isValid)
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

  private CompletableFuture<List<String>> listDirectories() {
    CompletableFuture<List<String>> names = log.listTableDirectories();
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
    return names.whenComplete((listed, failure) -> deadline.cancelTask());
  }

  /**
   * Fails if the servers reject this client's token or warehouse, which would otherwise look like a
   * missing right on every table. They check those before a table's name, and its rights after it.
   */
  private CompletableFuture<Void> checkAuthentication() {
    return Futures.recoverFailure(
        Failures.callTranslated(
                () -> createService(scheduler).readSnapshot(ReadRequest.getDefaultInstance()))
            .thenAccept(unused -> {}),
        IllegalArgumentException.class,
        invalidName -> completedFuture(null));
  }

  private CompletableFuture<Optional<String>> findReadableTable(String name) {
    if (!TableNames.isValid(name)) {
      return completedFuture(Optional.empty());
    }
    return Futures.recoverFailure(
        readHead(createService(scheduler), name)
            .thenApply(head -> head.getExists() ? Optional.of(name) : Optional.empty()),
        TablelogException.class,
        failure -> completedFuture(classifyUnreadableTable(name, failure)));
  }

  /** Omits a table that the token or the storage role may not read, and lists a damaged one. */
  private static Optional<String> classifyUnreadableTable(String name, TablelogException failure) {
    if (failure instanceof PermissionDeniedException) {
      return Optional.empty();
    }
    if (failure.getCause() instanceof ServiceException service
        && service.getCode() == ServiceException.Code.INTERNAL) {
      boolean isDenied =
          service.getCause() instanceof StorageException storage
              && storage.getReason().equals("HTTP 403 AccessDenied");
      return isDenied ? Optional.empty() : Optional.of(name);
    }
    throw failure;
  }

  static CompletableFuture<ReadResponse> readHead(TableService service, String name) {
    return Failures.callTranslated(
        () ->
            service.readSnapshot(
                ReadRequest.newBuilder().setTable(TableNames.validateName(name)).build()));
  }

  /** Makes the existing handles of table {@code name} read at least {@code version}. */
  void recordVersion(String name, long version) {
    highestVersions.getOrDefault(name, new AtomicLong()).accumulateAndGet(version, Math::max);
  }

  TableNotFoundException createNotFoundException(String name) {
    return new TableNotFoundException(
        "Table %s does not exist in %s".formatted(name, warehouse.getLocation("")));
  }

  Duration getLeaseTimeout() {
    return settings.leaseTimeout();
  }

  CompletableFuture<HeldLease> openTransactionLease(LeaseTarget target, Duration timeout) {
    return Failures.callTranslated(
        () -> leases.openLease(target, HeldLease.Kind.TRANSACTION, timeout));
  }

  StorageCalls createStorageCalls() {
    return new StorageCalls(scheduler, settings.requestTimeout());
  }

  /** Returns, by address, a service that uses only that server. */
  Map<String, TableService> createMemberServices() {
    return router.createMemberServices(settings.requestTimeout(), this::describeDelay);
  }

  private TableCreator createCreator(String name) {
    return new TableCreator(this, scheduler, createService(scheduler), name);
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

  TableSession createSession(
      LeaseTarget target,
      TableService service,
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
        target,
        service,
        parts,
        plans,
        highestVersions.computeIfAbsent(target.table(), name -> new AtomicLong()),
        settings.requestTimeout(),
        version,
        definitionVersion,
        definition);
  }

  private AsyncTable createHandle(TableSession session) {
    return new AsyncTable(this, session, leases, settings.leaseTimeout());
  }
}
