package io.tablelog.server.iceberg;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Strings;
import com.google.common.collect.HashBasedTable;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableTable;
import com.google.common.collect.Iterables;
import com.google.common.collect.Table;
import com.google.common.primitives.Longs;
import io.tablelog.core.catalog.NameSuccession;
import io.tablelog.core.engine.EnginePool;
import io.tablelog.core.engine.TableAccess;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.service.Right;
import io.tablelog.core.service.TableNames;
import io.tablelog.core.unit.Units;
import io.tablelog.iceberg.IcebergCatalog;
import io.tablelog.iceberg.TableReference;
import io.tablelog.iceberg.export.ReaderProfile;
import io.tablelog.iceberg.export.ReaderRules;
import io.tablelog.iceberg.metadata.CatalogNames;
import io.tablelog.iceberg.plan.PlannedTable;
import io.tablelog.iceberg.plan.RequestBodies;
import io.tablelog.iceberg.plan.ScanPlanner;
import io.tablelog.iceberg.plan.UnsupportedPlanException;
import io.tablelog.iceberg.write.IcebergAppender;
import io.tablelog.server.http.HttpEndpoint;
import io.tablelog.server.http.HttpListener;
import io.tablelog.server.http.HttpRequest;
import io.tablelog.server.http.HttpResponse;
import io.tablelog.server.request.RequestGate;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.iceberg.exceptions.AlreadyExistsException;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.exceptions.NamespaceNotEmptyException;
import org.apache.iceberg.exceptions.NoSuchNamespaceException;
import org.apache.iceberg.exceptions.NoSuchPlanIdException;
import org.apache.iceberg.exceptions.NoSuchPlanTaskException;
import org.apache.iceberg.exceptions.NoSuchTableException;
import org.apache.iceberg.exceptions.NoSuchViewException;
import org.apache.iceberg.exceptions.NoSuchWarehouseException;
import org.apache.iceberg.rest.requests.ReportMetricsRequestParser;

/** Routes the requests of the Iceberg REST protocol. */
public final class IcebergEndpoint {
  /** The path of the catalog's URI. */
  public static final String PATH = "/iceberg";

  /** The path of the catalog that has the same tables in Iceberg format 3. */
  public static final String FORMAT_3_PATH = "/iceberg-v3";

  private static final String TABLE_TEMPLATE = "/v1/{prefix}/namespaces/{namespace}/tables/{table}";
  private static final String VIEWS_TEMPLATE = "/v1/{prefix}/namespaces/{namespace}/views";
  private static final List<String> ENDPOINTS =
      List.of(
          "GET /v1/{prefix}/namespaces",
          "GET /v1/{prefix}/namespaces/{namespace}",
          "HEAD /v1/{prefix}/namespaces/{namespace}",
          "GET /v1/{prefix}/namespaces/{namespace}/tables",
          "GET " + TABLE_TEMPLATE,
          "HEAD " + TABLE_TEMPLATE,
          "POST /v1/{prefix}/namespaces",
          "DELETE /v1/{prefix}/namespaces/{namespace}",
          "POST /v1/{prefix}/tables/rename",
          "POST /v1/{prefix}/views/rename",
          "GET " + VIEWS_TEMPLATE,
          "POST " + VIEWS_TEMPLATE,
          "GET " + VIEWS_TEMPLATE + "/{view}",
          "HEAD " + VIEWS_TEMPLATE + "/{view}",
          "POST " + VIEWS_TEMPLATE + "/{view}",
          "DELETE " + VIEWS_TEMPLATE + "/{view}",
          // Listed so that a client's write gets this catalog's explanation.
          "POST /v1/{prefix}/namespaces/{namespace}/properties",
          "POST /v1/{prefix}/namespaces/{namespace}/register",
          "POST /v1/{prefix}/namespaces/{namespace}/tables",
          "POST " + TABLE_TEMPLATE,
          "DELETE " + TABLE_TEMPLATE);

  private static final List<String> PLAN_ENDPOINTS =
      List.of("POST " + TABLE_TEMPLATE + "/plan", "POST " + TABLE_TEMPLATE + "/tasks");

  /** pyiceberg's plan requests do not name the snapshot that it loaded. */
  private static final Map<String, String> OVERRIDES =
      Map.of("rest-scan-planning-enabled", "false");

  /** A listing is one page, so the last three change no response. */
  private static final Set<String> QUERY_PARAMETERS =
      Set.of("warehouse", "parent", "snapshots", "pageToken", "pageSize", "referenced-by");

  private static final String MAX_STALENESS_HEADER = "X-Tablelog-Max-Staleness";

  private static final HttpResponse NOT_FOUND =
      HttpResponse.ofError(404, "NotFoundException", "The catalog has no such resource");
  private static final HttpResponse NO_TOKEN_EXCHANGE =
      HttpResponse.ofJson(
          400,
          Map.of(
              "error",
              "unsupported_grant_type",
              "error_description",
              "This catalog issues no tokens; set the client's token instead of its credential"));

  private static final Map<Class<?>, Integer> STATUSES_BY_EXCEPTION =
      Map.of(
          NoSuchTableException.class,
          404,
          NoSuchNamespaceException.class,
          404,
          NoSuchWarehouseException.class,
          404,
          NoSuchPlanIdException.class,
          404,
          NoSuchPlanTaskException.class,
          404,
          AlreadyExistsException.class,
          409,
          NamespaceNotEmptyException.class,
          409,
          CommitFailedException.class,
          409,
          NoSuchViewException.class,
          404,
          RenamedTableException.class,
          410);

  private final IcebergCatalog catalog;
  private final int icebergFormat;
  private final EnginePool pool;
  private final RequestGate gate;
  private final ScanPlanner planner;
  private final IcebergNames names;
  private final WriteRefusals writes;

  public IcebergEndpoint(
      IcebergCatalog catalog,
      int icebergFormat,
      EnginePool pool,
      RequestGate gate,
      Scheduler scheduler) {
    this.catalog = catalog;
    this.icebergFormat = icebergFormat;
    this.pool = pool;
    this.gate = gate;
    this.planner = catalog.createPlanner(icebergFormat);
    this.names = new IcebergNames(pool, gate, scheduler);
    this.writes = new WriteRefusals(names);
  }

  /** Serves the catalog under {@code path} on {@code listener}. */
  public void addRoutes(HttpListener listener, String path) {
    addRoutes(
        listener,
        path,
        createRoutes(ImmutableList.copyOf(Iterables.concat(ENDPOINTS, PLAN_ENDPOINTS))));
  }

  private void addRoutes(
      HttpListener listener, String path, Table<String, String, HttpEndpoint> routes) {
    ImmutableTable.copyOf(routes)
        .columnMap()
        .forEach(
            (template, methods) ->
                listener.addEndpoint(path + template, request -> serveRequest(request, methods)));
    listener.addDefaultEndpoint(path, request -> serveRequest(request, Map.of()));
  }

  /** Serves the write-only catalog under {@link HttpListener#APPEND_CATALOG_PATH}. */
  public void addAppendRoutes(HttpListener listener, IcebergAppender appender) {
    String table = "/v1/namespaces/{namespace}/tables/{table}";
    IcebergAppends appends = new IcebergAppends(appender, gate, pool.getStore().getLocation(""));
    Table<String, String, HttpEndpoint> routes = HashBasedTable.create(createRoutes(ENDPOINTS));
    routes.put("GET", table, appends::loadTable);
    routes.put("POST", table, appends::commitWithoutSnapshot);
    for (String suffix : List.of("/plan", "/tasks", "/export")) {
      routes.put("POST", table + suffix, IcebergAppends::refuseRead);
    }
    Map<String, HttpEndpoint> tableMethods = Map.copyOf(routes.column(table));
    routes.column(table).clear();
    addRoutes(listener, HttpListener.APPEND_CATALOG_PATH, routes);
    HttpEndpoint serveByName = request -> serveRequest(request, tableMethods);
    listener.addEndpoint(
        HttpListener.APPEND_CATALOG_PATH + table,
        request ->
            request.method().equals("POST")
                ? appends.commitAppend(request, serveByName)
                : serveByName.handleRequest(request));
  }

  private Table<String, String, HttpEndpoint> createRoutes(List<String> endpoints) {
    String namespace = "/v1/namespaces/{namespace}";
    String table = namespace + "/tables/{table}";
    String view = namespace + "/views/{view}";
    IcebergViews views = new IcebergViews(names);

    return ImmutableTable.<String, String, HttpEndpoint>builder()
        .put("GET", "/v1/config", request -> describeCatalog(endpoints))
        .put("HEAD", "/v1/config", request -> describeCatalog(endpoints))
        .put(
            "GET",
            "/v1/namespaces",
            request -> names.listNamespaces(!getParameter(request, "parent").isEmpty()))
        .put(
            "GET",
            namespace,
            request ->
                completedFuture(IcebergNames.describeNamespace(IcebergNames.getNamespace(request))))
        .put("HEAD", namespace, request -> completedFuture(IcebergNames.NO_CONTENT))
        .put("GET", namespace + "/tables", names::listTables)
        .put("GET", table, this::loadTable)
        .put("HEAD", table, this::checkTable)
        .put("POST", table + "/plan", this::planScan)
        .put("POST", table + "/tasks", this::fetchTasks)
        .put("GET", table + "/plan/{plan}", IcebergEndpoint::accessPlan)
        .put("DELETE", table + "/plan/{plan}", IcebergEndpoint::accessPlan)
        .put("POST", table + "/metrics", IcebergEndpoint::discardMetrics)
        .put("POST", table + "/export", this::exportTable)
        .put("POST", table, request -> writes.refuseChange(getTable(request)))
        .put("DELETE", table, request -> writes.refuseChange(getTable(request)))
        .put("POST", namespace + "/tables", writes::refuseTableCreation)
        .put("POST", namespace + "/register", writes::refuseTableCreation)
        .put(
            "POST",
            namespace + "/properties",
            request -> refuseFeature("Namespaces have no properties"))
        .put(
            "POST",
            "/v1/transactions/commit",
            request -> refuseFeature("This catalog has no transactions over several tables"))
        .put("POST", "/v1/oauth/tokens", request -> completedFuture(NO_TOKEN_EXCHANGE))
        .put("POST", "/v1/namespaces", names::createNamespace)
        .put("DELETE", namespace, names::dropNamespace)
        .put("POST", "/v1/tables/rename", names::renameTable)
        .put("GET", namespace + "/views", views::listViews)
        .put("POST", namespace + "/views", views::createView)
        .put("GET", view, views::loadView)
        .put("HEAD", view, views::checkView)
        .put("POST", view, views::replaceView)
        .put("DELETE", view, views::dropView)
        .put("POST", "/v1/views/rename", views::renameView)
        .buildOrThrow();
  }

  private CompletableFuture<HttpResponse> serveRequest(
      HttpRequest request, Map<String, HttpEndpoint> endpointsByMethod) {
    HttpEndpoint endpoint =
        endpointsByMethod.getOrDefault(request.method(), IcebergEndpoint::refuseRequest);
    return Futures.recoverFailure(
        Futures.callOperation(() -> checkAndHandleRequest(request, endpoint)),
        RuntimeException.class,
        failure -> {
          if (failure instanceof UnsupportedPlanException) {
            return refuseFeature(String.valueOf(failure.getMessage()));
          }
          Integer status = STATUSES_BY_EXCEPTION.get(failure.getClass());
          String type = failure.getClass().getSimpleName();
          return status == null
              ? CompletableFuture.failedFuture(failure)
              : completedFuture(
                  HttpResponse.ofError(status, type, String.valueOf(failure.getMessage())));
        });
  }

  private CompletableFuture<HttpResponse> checkAndHandleRequest(
      HttpRequest request, HttpEndpoint endpoint) {
    gate.getReadiness().checkReady();
    if (!request.method().equals("DELETE")) {
      checkParameters(request);
    }
    String name = request.pathParameters().get("table");
    String namespace =
        request.pathParameters().getOrDefault("namespace", getParameter(request, "parent"));
    if (name == null) {
      return namespace.isEmpty()
          ? endpoint.handleRequest(request)
          : names
              .requireNamespace(namespace)
              .thenCompose(unused -> endpoint.handleRequest(request));
    }
    // A client looks for a metadata table, such as default.T.files, only after a missing table.
    CatalogNames.requireTable(namespace, name, TableNames.isNamespace(namespace));
    String tableName = IcebergNames.requireName(namespace, getTable(request));
    request.caller().checkRight(tableName, Right.READ);
    return names.serveTable(
        tableName,
        /* reportsRename= */ !request.method().equals("HEAD"),
        directory -> {
          gate.checkAdmission(request.caller(), directory, Right.READ);
          return endpoint.handleRequest(
              request.withPathParameter(
                  "table", directory + name.substring(getTable(request).length())));
        });
  }

  private void checkParameters(HttpRequest request) {
    for (String name : request.queryParameters().getNames()) {
      checkArgument(
          QUERY_PARAMETERS.contains(name),
          "This catalog does not support the parameter '%s'",
          name);
    }
    String warehouse = getParameter(request, "warehouse");
    if (!warehouse.isEmpty()
        && !List.of(warehouse, warehouse + "/").contains(pool.getStore().getLocation(""))) {
      throw new NoSuchWarehouseException(
          "This catalog does not serve warehouse '%s'; omit the setting, or give the server's warehouse location",
          warehouse);
    }
    String snapshots = getParameter(request, "snapshots");
    checkArgument(
        Set.of("", "all", "refs").contains(snapshots),
        "snapshots=%s is neither all nor refs",
        snapshots);
  }

  private static String getParameter(HttpRequest request, String name) {
    return Strings.nullToEmpty(request.queryParameters().getValue(name));
  }

  static TableReference getReference(HttpRequest request) {
    return TableReference.parseName(request.pathParameters().getOrDefault("table", ""));
  }

  /** Returns the simple name, or the directory once the request has reached its endpoint. */
  private static String getTable(HttpRequest request) {
    return getReference(request).table();
  }

  private CompletableFuture<HttpResponse> loadTable(HttpRequest request) {
    String staleness = request.headers().get(MAX_STALENESS_HEADER);
    Duration maxStaleness = staleness == null ? Duration.ZERO : Units.parseDuration(staleness);
    ReaderProfile reader = getReader(request);
    return catalog
        .loadTable(getReference(request), icebergFormat, reader, maxStaleness, request.context())
        .thenApply(response -> ReaderRules.adaptResponse(response, reader))
        .thenApply(
            response ->
                isPyiceberg(request)
                    ? response.disableDecimalPruning().omitReusedNameSnapshots()
                    : response)
        .thenApply(response -> getPlannedTable(request).adaptResponse(response))
        .thenApply(
            response ->
                getParameter(request, "snapshots").equals("refs")
                    ? response.retainCurrentSnapshot()
                    : response)
        .thenApply(response -> wrapJson(response.json()).withEtag(response.etag(), request));
  }

  private static boolean isPyiceberg(HttpRequest request) {
    return Stream.of("User-Agent", "X-Client-Version")
        .anyMatch(name -> Strings.nullToEmpty(request.headers().get(name)).startsWith("PyIceberg"));
  }

  private static ReaderProfile getReader(HttpRequest request) {
    return ReaderProfile.parseHeaders(
        name -> String.join(",", request.headers().getValuesList(name)));
  }

  private static CompletableFuture<HttpResponse> describeCatalog(List<String> endpoints) {
    return completedFuture(
        HttpResponse.ofJson(
            200, Map.of("defaults", Map.of(), "overrides", OVERRIDES, "endpoints", endpoints)));
  }

  private CompletableFuture<HttpResponse> checkTable(HttpRequest request) {
    return catalog
        .checkTable(getReference(request), icebergFormat, request.context())
        .thenApply(unused -> IcebergNames.NO_CONTENT);
  }

  /**
   * A plan completes in its first response, and holds nothing to fetch or free. Its id is a
   * version.
   */
  private static CompletableFuture<HttpResponse> accessPlan(HttpRequest request) {
    String planId = request.pathParameters().getOrDefault("plan", "");
    if (request.method().equals("DELETE") && Longs.tryParse(planId) != null) {
      return completedFuture(IcebergNames.NO_CONTENT);
    }
    throw new NoSuchPlanIdException("No pending plan has plan-id=%s", planId);
  }

  private CompletableFuture<HttpResponse> planScan(HttpRequest request) {
    return planner
        .planScan(getPlannedTable(request), request.body(), getReader(request), request.context())
        .thenApply(IcebergEndpoint::wrapJson);
  }

  private CompletableFuture<HttpResponse> fetchTasks(HttpRequest request) {
    return planner
        .fetchTasks(getPlannedTable(request), request.body(), getReader(request), request.context())
        .thenApply(IcebergEndpoint::wrapJson);
  }

  private PlannedTable getPlannedTable(HttpRequest request) {
    String directory = getTable(request);
    String name = new TableAccess(pool).getKnownName(directory);
    return new PlannedTable(
        pool.getEngine(directory),
        name,
        NameSuccession.findPredecessorVersion(
            pool.getCatalogLog().getKnownState(), directory, name));
  }

  private CompletableFuture<HttpResponse> exportTable(HttpRequest request) {
    String table = getTable(request);
    checkArgument(
        getReference(request).selector().isEmpty(), "A standalone export is always of the head");
    return gate.authorizeAtHead(request.caller(), table, Right.ADMIN)
        .thenCompose(
            unused ->
                catalog.exportTable(table, icebergFormat, getReader(request).acceptsAllFiles()))
        .thenApply(response -> wrapJson(response.json()));
  }

  /** Iceberg's parser throws {@link IllegalArgumentException} for an invalid report. */
  private static CompletableFuture<HttpResponse> discardMetrics(HttpRequest request) {
    var unused = ReportMetricsRequestParser.fromJson(RequestBodies.parseObject(request.body()));
    return completedFuture(IcebergNames.NO_CONTENT);
  }

  static CompletableFuture<HttpResponse> refuseFeature(String message) {
    return completedFuture(HttpResponse.ofError(406, "UnsupportedOperationException", message));
  }

  private static CompletableFuture<HttpResponse> refuseRequest(HttpRequest request) {
    return completedFuture(
        Set.of("GET", "HEAD").contains(request.method()) ? NOT_FOUND : WriteRefusals.READ_ONLY);
  }

  static HttpResponse wrapJson(byte[] json) {
    return new HttpResponse(200, "application/json", json);
  }
}
