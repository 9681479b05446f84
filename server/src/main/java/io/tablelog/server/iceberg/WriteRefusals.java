package io.tablelog.server.iceberg;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.iceberg.metadata.CatalogNames;
import io.tablelog.iceberg.plan.RequestBodies;
import io.tablelog.server.http.HttpRequest;
import io.tablelog.server.http.HttpResponse;
import java.util.concurrent.CompletableFuture;
import org.apache.iceberg.exceptions.AlreadyExistsException;
import org.apache.iceberg.util.JsonUtil;

/**
 * Refuses writes to tables. One that a writable catalog would also refuse gets that catalog's
 * error, on which statements with IF EXISTS and IF NOT EXISTS depend.
 */
record WriteRefusals(IcebergNames names) {
  static final HttpResponse READ_ONLY =
      HttpResponse.ofError(
          403,
          "ForbiddenException",
          "This catalog is read-only. Write with Tablelog's Java API, command line or connectors");

  CompletableFuture<HttpResponse> refuseTableCreation(HttpRequest request) {
    String name = JsonUtil.getString("name", RequestBodies.parseObject(request.body()));
    return isReadable(name, request)
        .thenApply(
            exists -> {
              if (exists) {
                throw new AlreadyExistsException(
                    "Table already exists: %s.%s", IcebergNames.getNamespace(request), name);
              }
              return READ_ONLY;
            });
  }

  /**
   * Refuses a change of the table in {@code directory}, to which the request's name has resolved.
   */
  CompletableFuture<HttpResponse> refuseChange(String directory) {
    return names
        .pool()
        .getEngine(directory)
        .confirmHead()
        .thenApply(
            head -> {
              CatalogNames.requireTable(directory, head.getHeader().hasDefinition());
              return READ_ONLY;
            });
  }

  private CompletableFuture<Boolean> isReadable(String simpleName, HttpRequest request) {
    return IcebergNames.findName(IcebergNames.getNamespace(request), simpleName)
        .map(name -> names.isReadable(name, request.caller()))
        .orElse(completedFuture(false));
  }
}
