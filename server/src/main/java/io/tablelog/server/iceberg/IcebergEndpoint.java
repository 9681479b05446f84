package io.tablelog.server.iceberg;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Strings;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import io.tablelog.core.engine.EnginePool;
import io.tablelog.core.engine.TableEngine;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.service.Caller;
import io.tablelog.core.service.Right;
import io.tablelog.core.service.TableNames;
import io.tablelog.core.state.TableState;
import io.tablelog.server.http.HttpEndpoint;
import io.tablelog.server.http.HttpRequest;
import io.tablelog.server.http.HttpResponse;
import io.tablelog.server.request.RecordCommitter;
import io.tablelog.server.request.RequestGate;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.hc.core5.http.NameValuePair;
import org.apache.hc.core5.net.URIBuilder;
import org.apache.iceberg.exceptions.NoSuchTableException;

/** Routes the requests of the Iceberg REST protocol. All tables are in the namespace "default". */
public final class IcebergEndpoint implements HttpEndpoint, AutoCloseable {
  /** The path of the catalog's URI. */
  public static final String PATH = "/iceberg";

  private static final String NAMESPACE = "default";
  private static final Pattern NAMESPACE_PATH =
      Pattern.compile(
          "/v1/namespaces/(?<namespace>[^/]+)(?<tables>/tables(?:/(?<table>[^/]+)(?<action>/.+)?)?)?");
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

  private final EnginePool pool;
  private final RequestGate gate;
  private final LoadingCache<String, TableExporter> exporters;

  private final ExportThreads threads = ExportThreads.createExecutor();
  private final ScanPlanner planner = new ScanPlanner(this::getPositionDeletes);

  public IcebergEndpoint(
      EnginePool pool, RecordCommitter committer, RequestGate gate, Scheduler scheduler) {
    this.pool = pool;
    this.gate = gate;
    this.exporters =
        CacheBuilder.newBuilder()
            .expireAfterAccess(ExportLease.TIMEOUT)
            .maximumSize(10_000)
            .build(
                CacheLoader.from(
                    table -> new TableExporter(pool, committer, table, scheduler, threads)));
  }

  @Override
  public CompletableFuture<HttpResponse> handleRequest(HttpRequest request) {
    return Futures.recoverFailure(
        Futures.callOperation(() -> routeRequest(request)),
        NoSuchTableException.class,
        missing ->
            completedFuture(
                HttpResponse.ofError(
                    404, "NoSuchTableException", String.valueOf(missing.getMessage()))));
  }

  @Override
  public void close() {
    threads.close();
  }

  private CompletableFuture<HttpResponse> routeRequest(HttpRequest request) {
    if (!request.method().equals("DELETE")) {
      checkParameters(request);
    }
    String path = request.uri().getPath().substring(PATH.length());
    Matcher match = NAMESPACE_PATH.matcher(path);
    String namespace = match.matches() ? match.group("namespace") : getParameter(request, "parent");
    if (!namespace.isEmpty() && !namespace.equals(NAMESPACE)) {
      // A client looks for a metadata table, such as default.T.files, only after a missing table.
      boolean namesTable = match.matches() && match.group("table") != null;
      return completedFuture(
          HttpResponse.ofError(
              404,
              namesTable ? "NoSuchTableException" : "NoSuchNamespaceException",
              "The only namespace is " + NAMESPACE));
    } else if (!match.matches() || match.group("table") == null) {
      return completedFuture(serveCatalog(request, path, match));
    }
    String table = match.group("table");
    if (!TableNames.isValid(table)) {
      throw new NoSuchTableException("No table can have this name");
    }
    gate.checkAdmission(request.caller(), table, Right.READ);
    String action = request.method() + Strings.nullToEmpty(match.group("action"));
    return action.equals("GET")
        ? loadTable(table)
        : completedFuture(serveTable(request, table, action));
  }

  private void checkParameters(HttpRequest request) {
    for (NameValuePair parameter : new URIBuilder(request.uri()).getQueryParams()) {
      checkArgument(
          QUERY_PARAMETERS.contains(parameter.getName()),
          "This catalog does not support the parameter '%s'",
          parameter.getName());
    }
    String warehouse = getParameter(request, "warehouse");
    checkArgument(
        warehouse.isEmpty()
            || List.of(warehouse, warehouse + "/").contains(pool.getStore().getLocation("")),
        "This catalog does not serve warehouse '%s'; omit the setting, or give the server's warehouse location",
        warehouse);
  }

  private static String getParameter(HttpRequest request, String name) {
    NameValuePair parameter = new URIBuilder(request.uri()).getFirstQueryParam(name);
    return parameter == null ? "" : Strings.nullToEmpty(parameter.getValue());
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

  private HttpResponse serveCatalog(HttpRequest request, String path, Matcher match) {
    boolean matches = match.matches();
    if (!request.method().equals("GET") && !request.method().equals("HEAD")) {
      return refuseWrite();
    } else if (matches && match.group("tables") != null) {
      return HttpResponse.ofJson(200, Map.of("identifiers", listTables(request.caller())));
    } else if (matches) {
      return request.method().equals("HEAD")
          ? NO_CONTENT
          : HttpResponse.ofJson(
              200, Map.of("namespace", List.of(NAMESPACE), "properties", Map.of()));
    } else if (path.equals("/v1/config")) {
      return HttpResponse.ofJson(
          200, Map.of("defaults", Map.of(), "overrides", OVERRIDES, "endpoints", ENDPOINTS));
    } else if (path.equals("/v1/namespaces")) {
      boolean hasParent = !getParameter(request, "parent").isEmpty();
      return HttpResponse.ofJson(
          200, Map.of("namespaces", hasParent ? List.of() : List.of(List.of(NAMESPACE))));
    }
    return NOT_FOUND;
  }

  private PositionDeletes getPositionDeletes(TableEngine engine) {
    TableState state = engine.findState().orElseThrow();
    return exporters.getUnchecked(engine.getName()).getPositionDeletes(state).join();
  }

  private HttpResponse serveTable(HttpRequest request, String table, String action) {
    return switch (action) {
      case "HEAD" -> hasTable(table).join() ? NO_CONTENT : HttpResponse.ofText(404, "");
      case "POST/plan" -> wrapJson(planner.planScan(pool.getEngine(table), request.body()));
      case "POST/tasks" -> wrapJson(planner.fetchTasks(pool.getEngine(table), request.body()));
      case "POST/metrics" -> NO_CONTENT;
      case "POST/export" -> {
        gate.checkAdmission(request.caller(), table, Right.ADMIN);
        yield wrapJson(StandaloneExport.exportHead(pool.getEngine(table), threads.encoders()));
      }
      // A plan holds nothing that its cancellation could free.
      default ->
          action.startsWith("DELETE/plan/")
              ? NO_CONTENT
              : action.startsWith("GET") ? NOT_FOUND : refuseWrite();
    };
  }

  private List<Map<String, Object>> listTables(Caller caller) {
    List<String> names =
        pool.getStore().listDirectories("").join().stream()
            .filter(name -> TableNames.isValid(name) && caller.hasRight(name, Right.READ))
            .toList();
    List<Boolean> existence =
        Futures.mapConcurrently(names, LISTING_CONCURRENCY, this::hasTable).join();
    return IntStream.range(0, names.size())
        .filter(existence::get)
        .mapToObj(
            index ->
                Map.<String, Object>of("namespace", List.of(NAMESPACE), "name", names.get(index)))
        .toList();
  }

  private CompletableFuture<Boolean> hasTable(String table) {
    return pool.getEngine(table)
        .confirmHead()
        .thenApply(state -> state.getHeader().hasDefinition());
  }

  private static HttpResponse refuseWrite() {
    return HttpResponse.ofError(
        403,
        "ForbiddenException",
        "This catalog is read-only. Write with Tablelog's Java API, command line or connectors");
  }

  private static HttpResponse wrapJson(byte[] json) {
    return new HttpResponse(200, "application/json", json);
  }
}
