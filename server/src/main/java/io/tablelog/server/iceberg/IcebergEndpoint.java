package io.tablelog.server.iceberg;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Strings;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.ImmutableTable;
import io.tablelog.core.engine.EnginePool;
import io.tablelog.core.engine.TableEngine;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.service.Caller;
import io.tablelog.core.service.Right;
import io.tablelog.core.service.TableNames;
import io.tablelog.core.state.TableState;
import io.tablelog.server.http.HttpEndpoint;
import io.tablelog.server.http.HttpListener;
import io.tablelog.server.http.HttpRequest;
import io.tablelog.server.http.HttpResponse;
import io.tablelog.server.request.RecordCommitter;
import io.tablelog.server.request.RequestGate;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.iceberg.exceptions.NoSuchTableException;

/** Routes the requests of the Iceberg REST protocol. All tables are in the namespace "default". */
public final class IcebergEndpoint implements AutoCloseable {
  /** The path of the catalog's URI. */
  public static final String PATH = "/iceberg";

  private static final String NAMESPACE = "default";
  private static final String TABLE_TEMPLATE = "/v1/{prefix}/namespaces/{namespace}/tables/{table}";
  private static final List<String> ENDPOINTS =
      List.of(
          "GET /v1/{prefix}/namespaces",
          "GET /v1/{prefix}/namespaces/{namespace}",
          "HEAD /v1/{prefix}/namespaces/{namespace}",
          "GET /v1/{prefix}/namespaces/{namespace}/tables",
          "GET " + TABLE_TEMPLATE,
          "HEAD " + TABLE_TEMPLATE,
          "POST " + TABLE_TEMPLATE + "/plan",
          "POST " + TABLE_TEMPLATE + "/tasks",
          // Listed so that a client's write gets this catalog's explanation.
          "POST /v1/{prefix}/namespaces/{namespace}/tables",
          "POST " + TABLE_TEMPLATE,
          "DELETE " + TABLE_TEMPLATE);

  /** pyiceberg's plan requests do not name the snapshot that it loaded. */
  private static final Map<String, String> OVERRIDES =
      Map.of("rest-scan-planning-enabled", "false");

  /** A listing is one page and a table has one snapshot, so the last four change no response. */
  private static final Set<String> QUERY_PARAMETERS =
      Set.of("warehouse", "parent", "pageToken", "pageSize", "snapshots", "referenced-by");

  private static final int LISTING_CONCURRENCY = 32;
  private static final HttpResponse NO_CONTENT = HttpResponse.ofText(204, "");
  private static final HttpResponse NOT_FOUND =
      HttpResponse.ofError(404, "NotFoundException", "The catalog has no such resource");
  private static final HttpResponse READ_ONLY =
      HttpResponse.ofError(
          403,
          "ForbiddenException",
          "This catalog is read-only. Write with Tablelog's Java API, command line or connectors");

  private final EnginePool pool;
  private final RequestGate gate;
  private final LoadingCache<String, TableExporter> exporters;

  private final ExportThreads threads = ExportThreads.createExecutor();
  private final ScanPlanner planner;

  public IcebergEndpoint(
      EnginePool pool, RecordCommitter committer, RequestGate gate, Scheduler scheduler) {
    this.pool = pool;
    this.gate = gate;
    this.planner = new ScanPlanner(this::getPositionDeletes, threads, scheduler.getScanExecutor());
    this.exporters =
        CacheBuilder.newBuilder()
            .expireAfterAccess(ExportLease.TIMEOUT)
            .maximumSize(10_000)
            .build(
                CacheLoader.from(
                    table -> new TableExporter(pool, committer, table, scheduler, threads)));
  }

  /** Serves the catalog on {@code listener}. */
  public void addRoutes(HttpListener listener) {
    String namespace = "/v1/namespaces/{namespace}";
    String table = namespace + "/tables/{table}";
    HttpEndpoint acknowledgeRequest = request -> completedFuture(NO_CONTENT);
    ImmutableTable.<String, String, HttpEndpoint>builder()
        .put("GET", "/v1/config", IcebergEndpoint::getConfiguration)
        .put("HEAD", "/v1/config", IcebergEndpoint::getConfiguration)
        .put("GET", "/v1/namespaces", IcebergEndpoint::listNamespaces)
        .put("GET", namespace, IcebergEndpoint::describeNamespace)
        .put("HEAD", namespace, acknowledgeRequest)
        .put("GET", namespace + "/tables", this::listTables)
        .put("GET", table, request -> loadTable(getTable(request)))
        .put("HEAD", table, this::checkTable)
        .put("POST", table + "/plan", this::planScan)
        .put("POST", table + "/tasks", this::fetchTasks)
        // A plan holds nothing that its cancellation could free.
        .put("DELETE", table + "/plan/{plan}", acknowledgeRequest)
        .put("POST", table + "/metrics", acknowledgeRequest)
        .put("POST", table + "/export", this::exportTable)
        .buildOrThrow()
        .columnMap()
        .forEach(
            (template, methods) ->
                listener.addEndpoint(PATH + template, request -> serveRequest(request, methods)));
    listener.addDefaultEndpoint(PATH, request -> serveRequest(request, Map.of()));
  }

  @Override
  public void close() {
    threads.close();
  }

  private CompletableFuture<HttpResponse> serveRequest(
      HttpRequest request, Map<String, HttpEndpoint> endpointsByMethod) {
    HttpEndpoint endpoint =
        endpointsByMethod.getOrDefault(request.method(), IcebergEndpoint::refuseRequest);
    return Futures.recoverFailure(
        Futures.callOperation(() -> checkAndHandleRequest(request, endpoint)),
        NoSuchTableException.class,
        missing ->
            completedFuture(
                HttpResponse.ofError(
                    404, "NoSuchTableException", String.valueOf(missing.getMessage()))));
  }

  private CompletableFuture<HttpResponse> checkAndHandleRequest(
      HttpRequest request, HttpEndpoint endpoint) {
    gate.getReadiness().checkReady();
    if (!request.method().equals("DELETE")) {
      checkParameters(request);
    }
    String table = getTable(request);
    String namespace =
        request.pathParameters().getOrDefault("namespace", getParameter(request, "parent"));
    if (!namespace.isEmpty() && !namespace.equals(NAMESPACE)) {
      // A client looks for a metadata table, such as default.T.files, only after a missing table.
      return completedFuture(
          HttpResponse.ofError(
              404,
              table.isEmpty() ? "NoSuchNamespaceException" : "NoSuchTableException",
              "The only namespace is " + NAMESPACE));
    }
    if (!table.isEmpty()) {
      if (!TableNames.isValid(table)) {
        throw new NoSuchTableException("No table can have this name");
      }
      gate.checkAdmission(request.caller(), table, Right.READ);
    }
    return endpoint.handleRequest(request);
  }

  private void checkParameters(HttpRequest request) {
    for (String name : request.queryParameters().getNames()) {
      checkArgument(
          QUERY_PARAMETERS.contains(name),
          "This catalog does not support the parameter '%s'",
          name);
    }
    String warehouse = getParameter(request, "warehouse");
    checkArgument(
        warehouse.isEmpty()
            || List.of(warehouse, warehouse + "/").contains(pool.getStore().getLocation("")),
        "This catalog does not serve warehouse '%s'; omit the setting, or give the server's warehouse location",
        warehouse);
  }

  private static String getParameter(HttpRequest request, String name) {
    return Strings.nullToEmpty(request.queryParameters().getValue(name));
  }

  private static String getTable(HttpRequest request) {
    return request.pathParameters().getOrDefault("table", "");
  }

  /**
   * Confirms the head first, so the export includes every commit acknowledged before the request. A
   * client therefore never sees an older version after a newer one, whichever servers it asks.
   */
  private CompletableFuture<HttpResponse> loadTable(String table) {
    return pool.getEngine(table)
        .confirmHead()
        .thenCompose(
            head -> {
              TableExporter.requireTable(table, head.getHeader().hasDefinition());
              return exporters.getUnchecked(table).exportHead(head);
            })
        .thenApply(export -> wrapJson(export.loadResponse()));
  }

  private static CompletableFuture<HttpResponse> getConfiguration(HttpRequest request) {
    return completedFuture(
        HttpResponse.ofJson(
            200, Map.of("defaults", Map.of(), "overrides", OVERRIDES, "endpoints", ENDPOINTS)));
  }

  private static CompletableFuture<HttpResponse> listNamespaces(HttpRequest request) {
    boolean hasParent = !getParameter(request, "parent").isEmpty();
    return completedFuture(
        HttpResponse.ofJson(
            200, Map.of("namespaces", hasParent ? List.of() : List.of(List.of(NAMESPACE)))));
  }

  private static CompletableFuture<HttpResponse> describeNamespace(HttpRequest request) {
    return completedFuture(
        HttpResponse.ofJson(200, Map.of("namespace", List.of(NAMESPACE), "properties", Map.of())));
  }

  private CompletableFuture<HttpResponse> checkTable(HttpRequest request) {
    return hasTable(getTable(request)).thenApply(exists -> exists ? NO_CONTENT : NOT_FOUND);
  }

  private CompletableFuture<HttpResponse> planScan(HttpRequest request) {
    return planner
        .planScan(pool.getEngine(getTable(request)), request.body(), request.context())
        .thenApply(IcebergEndpoint::wrapJson);
  }

  private CompletableFuture<HttpResponse> fetchTasks(HttpRequest request) {
    return planner
        .fetchTasks(pool.getEngine(getTable(request)), request.body(), request.context())
        .thenApply(IcebergEndpoint::wrapJson);
  }

  private PositionDeletes getPositionDeletes(TableEngine engine) {
    TableState state = engine.findState().orElseThrow();
    return exporters.getUnchecked(engine.getName()).getPositionDeletes(state).join();
  }

  private CompletableFuture<HttpResponse> exportTable(HttpRequest request) {
    String table = getTable(request);
    gate.checkAdmission(request.caller(), table, Right.ADMIN);
    return CompletableFuture.supplyAsync(
        () -> wrapJson(StandaloneExport.exportHead(pool.getEngine(table), threads.encoders())),
        threads.updates());
  }

  private CompletableFuture<HttpResponse> listTables(HttpRequest request) {
    return pool.getStore()
        .listDirectories("")
        .thenCompose(
            names ->
                Futures.mapConcurrently(
                    names, LISTING_CONCURRENCY, name -> findIdentifier(name, request.caller())))
        .thenApply(
            identifiers ->
                HttpResponse.ofJson(
                    200,
                    Map.of(
                        "identifiers", identifiers.stream().flatMap(Optional::stream).toList())));
  }

  private CompletableFuture<Optional<Map<String, Object>>> findIdentifier(
      String name, Caller caller) {
    if (!TableNames.isValid(name) || !caller.hasRight(name, Right.READ)) {
      return completedFuture(Optional.empty());
    }
    Map<String, Object> identifier = Map.of("namespace", List.of(NAMESPACE), "name", name);
    return hasTable(name).thenApply(exists -> exists ? Optional.of(identifier) : Optional.empty());
  }

  private CompletableFuture<Boolean> hasTable(String table) {
    return pool.getEngine(table)
        .confirmHead()
        .thenApply(state -> state.getHeader().hasDefinition());
  }

  private static CompletableFuture<HttpResponse> refuseRequest(HttpRequest request) {
    return completedFuture(
        Set.of("GET", "HEAD").contains(request.method()) ? NOT_FOUND : READ_ONLY);
  }

  private static HttpResponse wrapJson(byte[] json) {
    return new HttpResponse(200, "application/json", json);
  }
}
