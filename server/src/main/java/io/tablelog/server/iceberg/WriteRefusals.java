package io.tablelog.server.iceberg;

import static io.tablelog.iceberg.metadata.CatalogNames.NAMESPACE;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.databind.JsonNode;
import io.tablelog.core.service.Caller;
import io.tablelog.iceberg.metadata.CatalogNames;
import io.tablelog.iceberg.plan.RequestBodies;
import io.tablelog.server.http.HttpRequest;
import io.tablelog.server.http.HttpResponse;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.apache.iceberg.exceptions.AlreadyExistsException;
import org.apache.iceberg.util.JsonUtil;

/**
 * Refuses writes. One that a writable catalog would also refuse gets that catalog's error, on which
 * statements with IF EXISTS and IF NOT EXISTS depend.
 *
 * @param isReadable whether a table exists, and the caller may know that
 */
record WriteRefusals(BiFunction<String, Caller, CompletableFuture<Boolean>> isReadable) {
  static final HttpResponse READ_ONLY =
      HttpResponse.ofError(
          403,
          "ForbiddenException",
          "This catalog is read-only. Write with Tablelog's Java API, command line or connectors");

  static CompletableFuture<HttpResponse> refuseNamespaceCreation(HttpRequest request) {
    if (getNamespace(RequestBodies.parseObject(request.body())).equals(NAMESPACE)) {
      throw new AlreadyExistsException("Namespace already exists: %s", NAMESPACE);
    }
    return completedFuture(READ_ONLY);
  }

  CompletableFuture<HttpResponse> refuseTableCreation(HttpRequest request) {
    String name = JsonUtil.getString("name", RequestBodies.parseObject(request.body()));
    return isReadable
        .apply(name, request.caller())
        .thenApply(
            exists -> {
              if (exists) {
                throw new AlreadyExistsException("Table already exists: %s.%s", NAMESPACE, name);
              }
              return READ_ONLY;
            });
  }

  CompletableFuture<HttpResponse> refuseRename(HttpRequest request) {
    JsonNode source = JsonUtil.get("source", RequestBodies.parseObject(request.body()));
    String name = JsonUtil.getString("name", source);
    CatalogNames.requireTable(getNamespace(source), name, getNamespace(source).equals(NAMESPACE));
    return refuseChange(name, request);
  }

  CompletableFuture<HttpResponse> refuseChange(String name, HttpRequest request) {
    return isReadable
        .apply(name, request.caller())
        .thenApply(
            exists -> {
              CatalogNames.requireTable(NAMESPACE, name, exists);
              return READ_ONLY;
            });
  }

  private static String getNamespace(JsonNode json) {
    return String.join(".", JsonUtil.getStringList("namespace", json));
  }
}
