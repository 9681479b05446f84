package io.tablelog.server.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.tablelog.core.engine.EnginePool;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.service.TableNames;
import io.tablelog.server.access.Caller;
import io.tablelog.server.access.Right;
import io.tablelog.server.http.HttpEndpoint;
import io.tablelog.server.http.HttpRequest;
import io.tablelog.server.http.HttpResponse;
import io.tablelog.server.request.RequestGate;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.iceberg.exceptions.NoSuchTableException;
import org.apache.iceberg.rest.responses.LoadTableResponse;
import org.apache.iceberg.rest.responses.LoadTableResponseParser;
import org.apache.iceberg.util.JsonUtil;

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
  private static final int LISTING_CONCURRENCY = 32;
  private static final HttpResponse NO_CONTENT = HttpResponse.ofText(204, "");

  private final EnginePool pool;
  private final RequestGate gate;
  private final LoadingCache<String, TableExporter> exporters;

  /** A quarter of the processors, so that a full export does not delay commits. */
  private final ExecutorService encoders =
      createThreads(Math.max(1, Runtime.getRuntime().availableProcessors() / 4));

  private final ExecutorService replacements = createThreads(1);

  public IcebergEndpoint(EnginePool pool, RequestGate gate, Scheduler scheduler) {
    this.pool = pool;
    this.gate = gate;
    this.exporters =
        CacheBuilder.newBuilder()
            .expireAfterAccess(TableExporter.LEASE_TIMEOUT)
            .maximumSize(10_000)
            .build(
                CacheLoader.from(
                    table -> new TableExporter(pool, table, scheduler, encoders, replacements)));
  }

  @Override
  public HttpResponse handleRequest(HttpRequest request) throws IOException {
    try {
      return route(request, request.uri().getPath().substring(PATH.length()));
    } catch (NoSuchTableException missing) {
      return HttpResponse.ofError(
          404, "NoSuchTableException", String.valueOf(missing.getMessage()));
    } catch (JsonProcessingException malformed) {
      throw new IllegalArgumentException(
          "The request is not valid JSON: " + malformed.getOriginalMessage(), malformed);
    }
  }

  @Override
  public void close() {
    replacements.shutdownNow();
    encoders.shutdownNow();
  }

  private HttpResponse route(HttpRequest request, String path) throws IOException {
    boolean reads = request.method().equals("GET") || request.method().equals("HEAD");
    Matcher match = NAMESPACE_PATH.matcher(path);
    boolean matches = match.matches();
    if (matches && !match.group("namespace").equals(NAMESPACE)) {
      return HttpResponse.ofError(
          404, "NoSuchNamespaceException", "The only namespace is " + NAMESPACE);
    } else if (matches && match.group("table") != null) {
      return serveTable(
          request,
          match.group("table"),
          match.group("action") == null ? "" : match.group("action"));
    } else if (!reads) {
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
          200, Map.of("defaults", Map.of(), "overrides", Map.of(), "endpoints", ENDPOINTS));
    } else if (path.equals("/v1/namespaces")) {
      boolean hasParent = String.valueOf(request.uri().getQuery()).matches("(.*&)?parent=[^&].*");
      return HttpResponse.ofJson(
          200, Map.of("namespaces", hasParent ? List.of() : List.of(List.of(NAMESPACE))));
    }
    return HttpResponse.ofError(404, "NotFoundException", "The catalog has no such resource");
  }

  private HttpResponse serveTable(HttpRequest request, String table, String action)
      throws IOException {
    if (!TableNames.isValid(table)) {
      throw new NoSuchTableException("No table can have this name");
    }
    gate.checkAdmission(request.caller(), table, Right.READ);
    return switch (request.method() + action) {
      case "GET" ->
          wrapJson(
              LoadTableResponseParser.toJson(
                  LoadTableResponse.builder()
                      .withTableMetadata(exporters.getUnchecked(table).exportHead().metadata())
                      .build()));
      case "HEAD" -> exists(table).join() ? NO_CONTENT : HttpResponse.ofText(404, "");
      case "POST/plan" -> wrapJson(ScanPlanner.planScan(pool.getEngine(table), parseBody(request)));
      case "POST/tasks" ->
          wrapJson(ScanPlanner.fetchTasks(pool.getEngine(table), parseBody(request)));
      case "POST/metrics" -> NO_CONTENT;
      // A plan holds nothing that its cancellation could free.
      default ->
          action.startsWith("/plan/") && request.method().equals("DELETE")
              ? NO_CONTENT
              : refuseWrite();
    };
  }

  private List<Map<String, Object>> listTables(Caller caller) {
    List<String> names =
        pool.getStore().listDirectories("").join().stream()
            .filter(name -> TableNames.isValid(name) && caller.hasRight(name, Right.READ))
            .toList();
    List<Boolean> existence =
        Futures.mapConcurrently(names, LISTING_CONCURRENCY, this::exists).join();
    return IntStream.range(0, names.size())
        .filter(existence::get)
        .mapToObj(
            index ->
                Map.<String, Object>of("namespace", List.of(NAMESPACE), "name", names.get(index)))
        .toList();
  }

  private CompletableFuture<Boolean> exists(String table) {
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

  private static JsonNode parseBody(HttpRequest request) throws IOException {
    return JsonUtil.mapper().readTree(request.body());
  }

  private static HttpResponse wrapJson(String json) {
    return new HttpResponse(200, "application/json", json.getBytes(UTF_8));
  }

  private static ExecutorService createThreads(int threadCount) {
    return Executors.newFixedThreadPool(
        threadCount,
        new ThreadFactoryBuilder().setDaemon(true).setNameFormat("tablelog-export-%d").build());
  }
}
