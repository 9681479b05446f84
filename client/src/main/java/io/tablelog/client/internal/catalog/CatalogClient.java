package io.tablelog.client.internal.catalog;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.client.AsyncCatalog;
import io.tablelog.client.CommitConflictException;
import io.tablelog.client.DroppedTable;
import io.tablelog.client.PermissionDeniedException;
import io.tablelog.client.TableNotFoundException;
import io.tablelog.client.TableUnavailableException;
import io.tablelog.client.TablelogException;
import io.tablelog.client.internal.support.Failures;
import io.tablelog.core.catalog.CatalogLog;
import io.tablelog.core.catalog.CatalogService;
import io.tablelog.core.catalog.CatalogState;
import io.tablelog.core.catalog.DirectoryHead;
import io.tablelog.core.catalog.NameResolver;
import io.tablelog.core.catalog.NameSuccession;
import io.tablelog.core.format.DirectoryEntry;
import io.tablelog.core.lease.RefusalException;
import io.tablelog.core.message.CatalogChange;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.message.ReadResponse;
import io.tablelog.core.message.TokenPrincipals;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.service.Caller;
import io.tablelog.core.service.Right;
import io.tablelog.core.service.ServiceException;
import io.tablelog.core.service.TableNames;
import io.tablelog.core.service.TableService;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.LoggerFactory;

/**
 * Reads the warehouse's catalog from storage, and sends its changes to {@code service}. Its futures
 * fail with the public exceptions. Thread-safe.
 */
public record CatalogClient(AsyncCatalog catalog, CatalogLog log, TableService service) {
  private static final int MAX_ATTEMPT_COUNT = 20;
  private static final int REFRESH_CONCURRENCY = 64;

  /** Each replay reads ahead in parallel. */
  private static final int REPLAY_CONCURRENCY = 4;

  public CompletableFuture<CatalogState> readState() {
    return catalog.readStorage(log::readState);
  }

  /** Yields the directory that holds {@code name}, whose table need not exist. */
  public CompletableFuture<Optional<DirectoryHead>> findDirectory(String name) {
    return Failures.callTranslated(
        () ->
            TableNames.parseDirectoryReference(name)
                .map(directory -> createResolver().readDirectory(directory).thenApply(Optional::of))
                .orElseGet(() -> findHolder(TableNames.normalizeName(name))));
  }

  private CompletableFuture<Optional<DirectoryHead>> findHolder(String name) {
    CompletableFuture<Optional<DirectoryHead>> holder = createResolver().findDirectory(name);
    return Futures.recoverFailure(
        holder,
        PermissionDeniedException.class,
        denial ->
            isClaimedUnderOtherName(name)
                .thenCompose(isFree -> isFree ? completedFuture(Optional.empty()) : holder));
  }

  /**
   * Yields whether the claimant of {@code name} has an unfinished rename, and another name. Rights
   * belong to names, so a denial shows that to a caller who may read {@code name}.
   */
  private CompletableFuture<Boolean> isClaimedUnderOtherName(String name) {
    CatalogState state = log.getKnownState();
    Optional<DirectoryEntry> claimant =
        state
            .findClaimant(name)
            .flatMap(state::findEntry)
            .filter(entry -> entry.getPendingNamesCount() > 0);
    if (claimant.isEmpty()) {
      return completedFuture(false);
    }
    return createResolver()
        .readDirectory(claimant.get().getDirectory())
        .handle(
            (head, failure) ->
                failure != null
                    && Futures.unwrapFailure(failure) instanceof PermissionDeniedException)
        .thenCombine(
            findCaller(),
            (isDenied, caller) ->
                isDenied && caller.filter(known -> known.hasRight(name, Right.READ)).isPresent());
  }

  /** Yields the head of table {@code name}, or fails with {@link TableNotFoundException}. */
  public CompletableFuture<DirectoryHead> readTable(String name) {
    return findDirectory(name)
        .thenApply(
            found -> {
              found.ifPresent(
                  table -> catalog.recordVersion(table.directory(), table.head().getVersion()));
              return found
                  .filter(table -> table.head().getExists())
                  .orElseThrow(() -> catalog.createNotFoundException(name));
            });
  }

  /** Yields the directory of the table that has {@code name}, or was last dropped with it. */
  public CompletableFuture<String> resolveDirectory(String name) {
    Optional<String> referenced = TableNames.parseDirectoryReference(name);
    if (referenced.isPresent()) {
      return completedFuture(referenced.get());
    }
    return Futures.recoverFailure(
        findDirectory(name)
            .thenApply(
                holder ->
                    holder
                        .filter(table -> table.head().getVersion() > 0)
                        .map(DirectoryHead::directory)
                        .or(
                            () ->
                                log
                                    .getKnownState()
                                    .listReleasedDirectories(TableNames.normalizeName(name))
                                    .stream()
                                    .findFirst())
                        .or(() -> holder.map(DirectoryHead::directory))
                        .orElseThrow(() -> catalog.createNotFoundException(name))),
        TablelogException.class,
        failure ->
            completedFuture(
                log.getKnownState()
                    .findClaimant(TableNames.normalizeName(name))
                    .filter(claimant -> isUnreadable(failure))
                    .orElseThrow(() -> failure)));
  }

  /** Yields the directory that holds {@code name}, and allocates one if none does. */
  public CompletableFuture<DirectoryHead> allocateDirectory(String name) {
    return findDirectory(name)
        .thenCompose(
            found ->
                found.isPresent()
                    ? completedFuture(found.get())
                    : submitChange(
                            CatalogChange.newBuilder()
                                .setAllocateDirectory(TableNames.normalizeName(name)))
                        .thenCompose(unused -> readState())
                        .thenCompose(unused -> findDirectory(name))
                        .thenApply(
                            allocated ->
                                allocated.orElseThrow(
                                    () -> CommitConflictException.reportRename(name))));
  }

  /** Yields whether the catalog has changed. */
  public CompletableFuture<Boolean> submitChange(CatalogChange.Builder change) {
    change.setRequestId(catalog.createRequestId());
    return Futures.callOperation(() -> service.submitCommit(CatalogService.createRequest(change)))
        .thenApply(response -> !RefusalException.requireAccepted(response).getDuplicate())
        .exceptionally(
            failure -> {
              throw Failures.translateCommitFailure(failure);
            });
  }

  public CompletableFuture<Boolean> upgradeWarehouse() {
    return submitChange(CatalogChange.newBuilder().setCreateCatalog(true))
        .thenCompose(
            isNew ->
                catalog
                    .listTableDirectories()
                    .thenCompose(
                        directories ->
                            Futures.mapConcurrently(
                                directories, REFRESH_CONCURRENCY, this::refreshDirectory))
                    .thenCompose(
                        heads -> restoreBounds(heads.stream().flatMap(Optional::stream).toList()))
                    .thenApply(unused -> isNew));
  }

  /** Release 0.2.0 removed a former name from the catalog without keeping its table's version. */
  private CompletableFuture<?> restoreBounds(List<DirectoryHead> tables) {
    return Futures.mapConcurrently(tables, REPLAY_CONCURRENCY, this::readFormerNames)
        .thenCompose(
            results -> {
              Map<String, Map<String, Long>> lastVersions = new TreeMap<>();
              for (int index = 0; index < tables.size(); index++) {
                String directory = tables.get(index).directory();
                results
                    .get(index)
                    .forEach(
                        (name, version) ->
                            lastVersions
                                .computeIfAbsent(name, unused -> new TreeMap<>())
                                .put(directory, version));
              }
              return lastVersions.isEmpty()
                  ? completedFuture(CatalogState.EMPTY)
                  : catalog.retryDuringOutage(() -> NameSuccession.raiseBounds(log, lastVersions));
            });
  }

  private CompletableFuture<Map<String, Long>> readFormerNames(DirectoryHead table) {
    return Futures.recoverFailure(
        catalog.retryDuringOutage(
            () -> FormerNames.readLastVersions(catalog.getObjectStore(), table)),
        RuntimeException.class,
        failure -> {
          // Damage or a denial in one log must not keep the others' bounds from being restored.
          if (failure instanceof TableUnavailableException
              || !(failure instanceof TablelogException || CatalogLog.isDenial(failure))) {
            throw failure;
          }
          LoggerFactory.getLogger(CatalogClient.class)
              .warn(
                  "Cannot read the former names of {}/: {}",
                  table.directory(),
                  failure.getMessage());
          return completedFuture(Map.of());
        });
  }

  /** A damaged table stays without an entry, and is listed and found under its directory. */
  private CompletableFuture<Optional<DirectoryHead>> refreshDirectory(String directory) {
    return Futures.recoverFailure(
        AsyncCatalog.readHead(service, directory)
            .thenCompose(
                head ->
                    submitChange(CatalogChange.newBuilder().setRefreshDirectory(directory))
                        .thenApply(unused -> Optional.of(new DirectoryHead(directory, head)))),
        TablelogException.class,
        failure ->
            isUnreadable(failure)
                ? completedFuture(Optional.empty())
                : CompletableFuture.failedFuture(failure));
  }

  public CompletableFuture<List<String>> listTables() {
    return listEntries(readStateIfAllowed()).thenApply(NameResolver::listTableNames);
  }

  public CompletableFuture<List<DroppedTable>> listDroppedTables() {
    return listEntries(readState())
        .thenApply(
            entries ->
                entries.stream()
                    .filter(entry -> entry.getIsDropped() && !entry.getIsRetired())
                    .map(entry -> new DroppedTable(entry.getName(), entry.getDirectory()))
                    .toList());
  }

  public CompletableFuture<List<String>> listDroppedNamesakes(
      String name, String excludedDirectory) {
    CompletableFuture<List<String>> directories =
        listDroppedTables()
            .thenApply(
                tables ->
                    tables.stream()
                        .filter(table -> table.name().equals(name))
                        .map(DroppedTable::directory)
                        .filter(directory -> !directory.equals(excludedDirectory))
                        .toList());
    return directories.exceptionallyCompose(
        failure ->
            CatalogLog.isDenial(failure)
                ? isOnlyDirectoryOfName(name, excludedDirectory)
                    .thenCompose(isOnly -> isOnly ? completedFuture(List.of()) : directories)
                : directories);
  }

  /**
   * Another directory can take a name only after {@code NAME/} has logged a rename or a release.
   */
  CompletableFuture<Boolean> isOnlyDirectoryOfName(String name, String directory) {
    return directory.equals(name)
        ? createResolver().readDirectory(directory).thenApply(head -> head.getRenameCount() == 0)
        : completedFuture(false);
  }

  /** Yields the current entries whose names the caller may read. */
  private CompletableFuture<List<DirectoryEntry>> listEntries(
      CompletableFuture<CatalogState> state) {
    CompletableFuture<Optional<Caller>> caller = findCaller();
    // The state comes first, because its entries let the store list the directories concurrently.
    return state.thenCompose(
        known ->
            catalog
                .listTableDirectories()
                .thenCompose(
                    directories ->
                        caller.thenCompose(rights -> listEntries(known, directories, rights))));
  }

  private CompletableFuture<List<DirectoryEntry>> listEntries(
      CatalogState state, List<String> directories, Optional<Caller> caller) {
    // A server of an earlier release reveals the caller's rights only for each table.
    return createResolver()
        .listEntries(
            caller.isPresent() ? state : CatalogState.EMPTY,
            caller.isPresent()
                ? directories
                : directories.stream().filter(TableNames::isValid).toList(),
            CatalogClient::isListedAfter)
        .thenApply(
            entries ->
                entries.stream()
                    .filter(
                        entry ->
                            caller.orElse(Caller.ANONYMOUS).hasRight(entry.getName(), Right.READ))
                    .toList());
  }

  /** Yields those of {@code names} that the caller may read. */
  CompletableFuture<List<String>> filterReadable(List<String> names) {
    return findCaller().thenApply(caller -> filterReadable(names, caller));
  }

  private static List<String> filterReadable(List<String> names, Optional<Caller> caller) {
    return names.stream()
        .filter(name -> caller.orElse(Caller.ANONYMOUS).hasRight(name, Right.READ))
        .toList();
  }

  /** Repeats {@code attempt}, which reads what it changes, while a concurrent change refuses it. */
  public static <T> CompletableFuture<T> retryConflicts(Supplier<CompletableFuture<T>> attempt) {
    return retryConflicts(attempt, 1);
  }

  private static <T> CompletableFuture<T> retryConflicts(
      Supplier<CompletableFuture<T>> attempt, int attemptCount) {
    return Futures.recoverFailure(
        Failures.callTranslated(attempt),
        CommitConflictException.class,
        conflict ->
            attemptCount < MAX_ATTEMPT_COUNT
                ? retryConflicts(attempt, attemptCount + 1)
                : CompletableFuture.failedFuture(conflict));
  }

  /** Guards the work that changes the store without a request that a server could deny. */
  public CompletableFuture<Void> requireAdminRight(String name) {
    return Failures.callTranslated(
        () ->
            findCaller()
                .thenAccept(
                    caller -> caller.orElse(Caller.ANONYMOUS).checkRight(name, Right.ADMIN)));
  }

  /** Fails if the servers reject this client's token or warehouse. */
  private CompletableFuture<Optional<Caller>> findCaller() {
    ReadRequest request = ReadRequest.newBuilder().setTable(TableNames.CATALOG_DIRECTORY).build();
    return Futures.recoverFailure(
        Failures.callTranslated(() -> service.readSnapshot(request))
            .thenApply(response -> Optional.of(getCaller(response))),
        IllegalArgumentException.class,
        invalidName -> completedFuture(Optional.empty()));
  }

  public static Caller getCaller(ReadResponse response) {
    return response.hasCallerRights()
        ? Caller.fromProto(response.getCallerRights(), TokenPrincipals.getDefaultInstance())
        : Caller.ANONYMOUS;
  }

  /** Yields the empty state to a role without access, which must not take it for an absence. */
  public CompletableFuture<CatalogState> readStateIfAllowed() {
    return catalog.readStorage(() -> CatalogLog.ignoreDenial(log.readState()));
  }

  private NameResolver createResolver() {
    return new NameResolver(
        log, this::readState, directory -> AsyncCatalog.readHead(service, directory));
  }

  private static boolean isUnreadable(RuntimeException failure) {
    return failure.getCause() instanceof ServiceException service
        && service.getCode() == ServiceException.Code.INTERNAL;
  }

  /** Omits a table that the token or the storage role may not read, and lists a damaged one. */
  private static boolean isListedAfter(RuntimeException failure) {
    if (failure instanceof PermissionDeniedException) {
      return false;
    }
    if (!isUnreadable(failure)) {
      throw failure;
    }
    return !CatalogLog.isDenial(failure);
  }
}
