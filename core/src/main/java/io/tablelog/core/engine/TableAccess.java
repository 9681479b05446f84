package io.tablelog.core.engine;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.core.catalog.CatalogLog;
import io.tablelog.core.format.DirectoryEntry;
import io.tablelog.core.format.Entry;
import io.tablelog.core.format.ViewEntry;
import io.tablelog.core.message.CatalogChange;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.service.Caller;
import io.tablelog.core.service.RequestContext;
import io.tablelog.core.service.Right;
import io.tablelog.core.service.ServiceException;
import io.tablelog.core.service.TableNames;
import io.tablelog.core.service.TableRequest;
import io.tablelog.core.service.TableService;
import io.tablelog.core.state.TableState;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Applies access rules, which use names, to requests, which use directories. Thread-safe. */
public record TableAccess(EnginePool pool) {
  /** Returns the last name of the table in {@code directory} that this process has seen. */
  public String getKnownName(String directory) {
    return findLoadedName(directory)
        .or(
            () ->
                pool.getCatalogLog()
                    .getKnownState()
                    .findEntry(directory)
                    .map(DirectoryEntry::getName))
        .orElseGet(
            () ->
                TableNames.isDirectory(directory)
                    ? TableNames.getInitialName(directory)
                    : directory);
  }

  /**
   * The result of a check of rights.
   *
   * @param caller {@linkplain Caller#bindDirectory bound} to the table's directory
   * @param name the name that the table must have at a commit, or empty if the rights are the same
   *     for all names
   */
  public record Authorization(Caller caller, String name) {}

  /**
   * Fails unless {@code caller} has {@code right} on the table in {@code directory}. An allowed
   * request to a loaded table needs no I/O.
   */
  public CompletableFuture<Authorization> authorizeCaller(
      Caller caller, String directory, Right right) {
    return findName(caller, directory, right)
        .thenApply(
            name -> {
              caller.checkRight(name, right);
              return createAuthorization(caller, directory, name);
            });
  }

  /** Reads the head, and yields whether a rename has outdated {@code authorization}. */
  public CompletableFuture<Boolean> isOutdated(Authorization authorization, String directory) {
    return authorization.name().isEmpty()
        ? completedFuture(false)
        : pool.getEngine(directory)
            .confirmHead()
            .thenApply(head -> !getName(directory, head).equals(authorization.name()));
  }

  private static Authorization createAuthorization(Caller caller, String directory, String name) {
    return new Authorization(caller.bindDirectory(directory, name), hasOneRule(caller) ? "" : name);
  }

  /**
   * Sends {@code request} to {@code service} in the name of {@code caller}, if it has the rights.
   */
  public <R> CompletableFuture<R> sendRequest(
      Caller caller, TableService service, TableRequest<R> request, RequestContext context) {
    String directory = request.getTable();
    if (request.message() instanceof CommitRequest commit) {
      listChangedNames(commit).forEach(name -> caller.checkRight(name, Right.ADMIN));
    }
    if (directory.equals(TableNames.CATALOG_DIRECTORY)) {
      return service.sendRequest(request, context);
    }
    return findName(caller, directory, request.getRequiredRight())
        .thenCompose(
            name -> {
              Authorization authorization = createAuthorization(caller, directory, name);
              TableRequest<R> authorized =
                  request.editCommit(
                      commit ->
                          authorization.caller().authorizeRequest(commit).toBuilder()
                              .setAuthorizedName(authorization.name())
                              .build());
              Right right = authorized.getRequiredRight();
              caller.checkRight(name, right);
              CompletableFuture<R> response = service.sendRequest(authorized, context);
              if (hasOneRule(caller)) {
                return response;
              }
              if (right == Right.READ) {
                return response.thenApply(
                    answer -> {
                      // The read itself may have found a rename.
                      caller.checkRight(findLoadedName(directory).orElse(name), right);
                      return answer;
                    });
              }
              return Futures.recoverFailure(
                  response,
                  ServiceException.class,
                  failure ->
                      failure.getCode() == ServiceException.Code.PERMISSION_DENIED
                          ? isOutdated(authorization, directory)
                              .thenCompose(
                                  isRenamed ->
                                      isRenamed
                                          ? sendRequest(caller, service, request, context)
                                          : response)
                          : response);
            });
  }

  /** Returns the keys of access rules that {@code request} affects, apart from its table's name. */
  private static List<String> listChangedNames(CommitRequest request) {
    CatalogChange change = request.getCatalogChange();
    Entry entry = request.getRecord().getEntry();
    if (!request.getTable().equals(TableNames.CATALOG_DIRECTORY)) {
      return entry.hasNaming() ? List.of(entry.getNaming().getName()) : List.of();
    }
    return switch (change.getKindCase()) {
      case CREATE_CATALOG, REFRESH_DIRECTORY, KIND_NOT_SET -> List.of(Caller.ALL_TABLES);
      case ALLOCATE_DIRECTORY -> List.of(change.getAllocateDirectory());
      case CREATE_NAMESPACE -> List.of(Caller.getNamespaceKey(change.getCreateNamespace()));
      case DROP_NAMESPACE -> List.of(Caller.getNamespaceKey(change.getDropNamespace()));
      case CHANGE_VIEW ->
          Stream.of(change.getChangeView().getPrevious(), change.getChangeView().getNext())
              .map(ViewEntry::getName)
              .filter(name -> !name.isEmpty())
              .toList();
    };
  }

  /** Opens the table only if the caller has {@code right} on a name that the table may have. */
  private CompletableFuture<String> findName(Caller caller, String directory, Right right) {
    String knownName = getKnownName(directory);
    boolean isAllowed = caller.hasRight(knownName, right);
    if (hasOneRule(caller) || (isAllowed && findLoadedName(directory).isPresent())) {
      return completedFuture(knownName);
    }
    CompletableFuture<Boolean> mayBeAllowed =
        isAllowed
            ? completedFuture(true)
            : CatalogLog.ignoreDenial(pool.getCatalogLog().readState())
                .thenApply(
                    state ->
                        state.findEntry(directory).stream()
                            .flatMap(
                                entry ->
                                    Stream.concat(
                                        Stream.of(entry.getName()),
                                        entry.getPendingNamesList().stream()))
                            .anyMatch(name -> caller.hasRight(name, right)));
    return mayBeAllowed
        .thenCompose(
            opensTable ->
                opensTable
                    ? pool.getEngine(directory)
                        .confirmHead()
                        .thenApply(head -> getName(directory, head))
                    : completedFuture(knownName))
        .exceptionally(
            failure -> {
              throw ServiceException.translateFailure(Futures.unwrapFailure(failure));
            });
  }

  private static boolean hasOneRule(Caller caller) {
    return caller.rights().size() == 1 && caller.rights().containsKey(Caller.ALL_TABLES);
  }

  private Optional<String> findLoadedName(String directory) {
    return pool.findEngine(directory)
        .flatMap(TableEngine::findState)
        .map(state -> getName(directory, state));
  }

  private static String getName(String directory, TableState state) {
    return TableNames.resolveNaming(directory, state.getHeader().getNaming()).getName();
  }
}
