package io.tablelog.server.iceberg;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.databind.JsonNode;
import io.tablelog.core.catalog.CatalogService;
import io.tablelog.core.catalog.CatalogState;
import io.tablelog.core.catalog.DirectoryHead;
import io.tablelog.core.catalog.NameResolver;
import io.tablelog.core.engine.EnginePool;
import io.tablelog.core.engine.TableEngine;
import io.tablelog.core.format.ViewEntry;
import io.tablelog.core.message.Accepted;
import io.tablelog.core.message.CatalogChange;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.CommitResponse;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.message.Refusal;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.service.Caller;
import io.tablelog.core.service.Right;
import io.tablelog.core.service.ServiceException;
import io.tablelog.core.service.TableNames;
import io.tablelog.core.state.TableState;
import io.tablelog.iceberg.metadata.CatalogNames;
import io.tablelog.iceberg.plan.RequestBodies;
import io.tablelog.server.http.HttpRequest;
import io.tablelog.server.http.HttpResponse;
import io.tablelog.server.request.RequestGate;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.iceberg.exceptions.AlreadyExistsException;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.exceptions.NamespaceNotEmptyException;
import org.apache.iceberg.util.JsonUtil;

/** Serves the requests that list, find and change names. */
record IcebergNames(EnginePool pool, RequestGate gate, Scheduler scheduler) {
  static final HttpResponse NO_CONTENT = HttpResponse.ofText(204, "");

  static String getNamespace(HttpRequest request) {
    return request.pathParameters().getOrDefault("namespace", "");
  }

  static String getNamespace(JsonNode identifier) {
    return String.join(".", JsonUtil.getStringList("namespace", identifier));
  }

  /** Returns the normalized name, or empty if a part is not valid. */
  static Optional<String> findName(String namespace, String simpleName) {
    return TableNames.isNamespace(namespace) && TableNames.isValid(simpleName)
        ? Optional.of(TableNames.qualifyName(namespace, simpleName))
        : Optional.empty();
  }

  CompletableFuture<CatalogState> readState() {
    return translateFailure(pool.getCatalogLog().readState());
  }

  CompletableFuture<ViewEntry> loadView(ViewEntry entry) {
    return translateFailure(pool.getCatalogLog().getViewBodies().loadView(entry));
  }

  CompletableFuture<Void> requireNamespace(String namespace) {
    return namespace.equals(TableNames.DEFAULT_NAMESPACE)
        ? completedFuture(null)
        : readState()
            .thenAccept(
                state -> CatalogNames.requireNamespace(namespace, state.hasNamespace(namespace)));
  }

  CompletableFuture<HttpResponse> listNamespaces(boolean hasParent) {
    return readState()
        .thenApply(
            state ->
                HttpResponse.ofJson(
                    200,
                    Map.of(
                        "namespaces",
                        hasParent
                            ? List.of()
                            : state.listNamespaces().stream().map(List::of).toList())));
  }

  /** Discards the namespace's properties, because clients add an owner by themselves. */
  CompletableFuture<HttpResponse> createNamespace(HttpRequest request) {
    JsonNode body = RequestBodies.parseObject(request.body());
    String namespace = getNamespace(body);
    if (body.get("namespace").size() > 1) {
      return IcebergEndpoint.refuseFeature("Namespaces cannot be nested: " + namespace);
    }
    return submitChange(request, CatalogChange.newBuilder().setCreateNamespace(namespace))
        .thenApply(
            response -> {
              if (requireAccepted(response).getDuplicate()) {
                throw new AlreadyExistsException("Namespace already exists: %s", namespace);
              }
              return describeNamespace(namespace);
            });
  }

  static HttpResponse describeNamespace(String namespace) {
    return HttpResponse.ofJson(
        200, Map.of("namespace", List.of(namespace), "properties", Map.of()));
  }

  CompletableFuture<HttpResponse> dropNamespace(HttpRequest request) {
    return submitChange(request, CatalogChange.newBuilder().setDropNamespace(getNamespace(request)))
        .thenApply(
            response -> {
              if (response.hasRefusal()) {
                throw new NamespaceNotEmptyException("%s", response.getRefusal().getMessage());
              }
              return NO_CONTENT;
            });
  }

  CompletableFuture<HttpResponse> listTables(HttpRequest request) {
    return readState()
        .thenCompose(
            known ->
                translateFailure(pool.getCatalogLog().listTableDirectories())
                    .thenCompose(
                        directories ->
                            createResolver()
                                .listEntries(known, directories, IcebergNames::requireDamage)))
        .thenApply(entries -> describeNames(request, NameResolver.listTableNames(entries)));
  }

  /**
   * Lists those of {@code names} that are in the request's namespace, and that its caller may read.
   */
  static HttpResponse describeNames(HttpRequest request, List<String> names) {
    String namespace = getNamespace(request);
    return HttpResponse.ofJson(
        200,
        Map.of(
            "identifiers",
            names.stream()
                .filter(
                    name ->
                        TableNames.getNamespace(name).equals(namespace)
                            && request.caller().hasRight(name, Right.READ))
                .map(
                    name ->
                        Map.of(
                            "namespace",
                            List.of(namespace),
                            "name",
                            TableNames.getSimpleName(name)))
                .toList()));
  }

  CompletableFuture<HttpResponse> renameTable(HttpRequest request) {
    JsonNode body = RequestBodies.parseObject(request.body());
    JsonNode source = JsonUtil.get("source", body);
    JsonNode destination = JsonUtil.get("destination", body);
    String name = requireName(getNamespace(source), JsonUtil.getString("name", source));
    request.caller().checkRight(name, Right.ADMIN);
    return readTable(name, /* reportsRename= */ false)
        .thenCompose(
            table ->
                requireNamespace(getNamespace(destination))
                    .thenCompose(
                        unused -> {
                          String newName =
                              TableNames.qualifyName(
                                  getNamespace(destination),
                                  JsonUtil.getString("name", destination));
                          if (newName.equals(name)) {
                            throw new AlreadyExistsException("Table %s exists already", name);
                          }
                          CommitRequest.Builder rename =
                              CatalogService.createRename(table, newName);
                          rename
                              .getRecordBuilder()
                              .getEntryBuilder()
                              .setOperation("rename")
                              .getBatchBuilder()
                              .setIncarnation(table.head().getIncarnation())
                              .setWriterId("tablelog:" + scheduler.createUniqueId());
                          return gate.createService(request.caller()).submitCommit(rename.build());
                        }))
        .thenApply(IcebergNames::requireAccepted)
        .thenApply(unused -> NO_CONTENT);
  }

  /** Returns the normalized name, or throws as for a missing table. */
  static String requireName(String namespace, String simpleName) {
    Optional<String> name = findName(namespace, simpleName);
    CatalogNames.requireTable(namespace, simpleName, name.isPresent());
    return name.orElseThrow();
  }

  /** Yields whether table {@code name} exists, and {@code caller} may know that. */
  CompletableFuture<Boolean> isReadable(String name, Caller caller) {
    return caller.hasRight(name, Right.READ)
        ? createResolver()
            .findDirectory(name)
            .thenApply(found -> found.isPresent() && found.get().hasTable(name))
        : completedFuture(false);
  }

  /**
   * Calls {@code serve} with the directory of table {@code name}. A loaded table costs no further
   * I/O, because its name is checked again in the state that {@code serve} has confirmed.
   */
  <T> CompletableFuture<T> serveTable(
      String name, boolean reportsRename, Function<String, CompletableFuture<T>> serve) {
    return pool.getCatalogLog()
        .getKnownState()
        .findClaimant(name)
        .filter(claimant -> isLoadedAs(claimant, name).orElse(false))
        .map(CompletableFuture::completedFuture)
        .orElseGet(() -> readTable(name, reportsRename).thenApply(DirectoryHead::directory))
        .thenCompose(
            directory -> {
              CompletableFuture<T> result = Futures.callOperation(() -> serve.apply(directory));
              return result
                  .handle((value, failure) -> isLoadedAs(directory, name).orElse(true))
                  .thenCompose(
                      hasName -> hasName ? result : serveTable(name, reportsRename, serve));
            });
  }

  CompletableFuture<CommitResponse> submitChange(
      HttpRequest request, CatalogChange.Builder change) {
    return gate.createService(request.caller()).submitCommit(CatalogService.createRequest(change));
  }

  static Accepted requireAccepted(CommitResponse response) {
    if (response.hasAccepted()) {
      return response.getAccepted();
    }
    String message = response.getRefusal().getMessage();
    throw response.getRefusal().getReason() == Refusal.Reason.TABLE_EXISTS
        ? new AlreadyExistsException("%s", message)
        : new CommitFailedException("%s", message);
  }

  private Optional<Boolean> isLoadedAs(String directory, String name) {
    return pool.findEngine(directory)
        .flatMap(TableEngine::findState)
        .map(TableState::getHeader)
        .map(
            header ->
                header.hasDefinition()
                    && TableNames.resolveNaming(directory, header.getNaming())
                        .getName()
                        .equals(name));
  }

  private CompletableFuture<DirectoryHead> readTable(String name, boolean reportsRename) {
    return createResolver()
        .findDirectory(name)
        .thenCompose(
            found -> {
              if (found.isPresent() && found.get().hasTable(name)) {
                return completedFuture(found.get());
              }
              return (reportsRename
                          && found.filter(holder -> holder.head().getVersion() > 0).isEmpty()
                      ? isFormerName(name)
                      : completedFuture(false))
                  .thenApply(
                      isFormer -> {
                        if (isFormer) {
                          throw new RenamedTableException(
                              "Table %s has been renamed".formatted(name));
                        }
                        throw CatalogNames.createMissingTableException(
                            TableNames.getNamespace(name), TableNames.getSimpleName(name));
                      });
            });
  }

  /** The catalog still has the former name if the rename's process died after its commit. */
  private CompletableFuture<Boolean> isFormerName(String name) {
    CatalogState state = pool.getCatalogLog().getKnownState();
    if (state.findRenamedTable(name).isPresent()) {
      return completedFuture(true);
    }
    return state
        .findClaimant(name)
        .flatMap(state::findEntry)
        .filter(entry -> entry.getName().equals(name) && entry.getExists())
        .map(
            entry ->
                createResolver()
                    .readDirectory(entry.getDirectory())
                    .thenApply(table -> table.head().getExists()))
        .orElseGet(() -> completedFuture(false));
  }

  private NameResolver createResolver() {
    return new NameResolver(
        pool.getCatalogLog(),
        this::readState,
        directory -> pool.readSnapshot(ReadRequest.newBuilder().setTable(directory).build()));
  }

  /** A damaged table is listed, and only its own requests fail. */
  private static boolean requireDamage(RuntimeException failure) {
    if (failure instanceof ServiceException service
        && service.getCode() == ServiceException.Code.INTERNAL) {
      return true;
    }
    throw failure;
  }

  private static <T> CompletableFuture<T> translateFailure(CompletableFuture<T> read) {
    return read.exceptionally(
        failure -> {
          throw ServiceException.translateFailure(Futures.unwrapFailure(failure));
        });
  }
}
