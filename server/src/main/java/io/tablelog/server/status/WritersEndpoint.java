package io.tablelog.server.status;

import io.tablelog.client.AsyncCatalog;
import io.tablelog.client.AsyncTable;
import io.tablelog.client.TableNotFoundException;
import io.tablelog.client.TablelogException;
import io.tablelog.client.WriterInfo;
import io.tablelog.client.internal.connection.ServiceCatalogs;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.service.Right;
import io.tablelog.server.http.HttpEndpoint;
import io.tablelog.server.http.HttpRequest;
import io.tablelog.server.http.HttpResponse;
import io.tablelog.server.request.RequestGate;
import io.tablelog.storage.ObjectStore;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** Lists the last batch of each writer of one table. It reads the log, so every server agrees. */
public record WritersEndpoint(RequestGate gate, ObjectStore warehouse, Scheduler scheduler)
    implements HttpEndpoint {
  /** The query parameter {@code table} is the table's directory. */
  public static final String PATH = "/writers.json";

  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(4);

  /** The batch number is text, because JavaScript rounds large integers. */
  public record WriterStatus(String writerId, String batch, long version, long ageMs) {}

  @Override
  public CompletableFuture<HttpResponse> handleRequest(HttpRequest request) {
    String directory = Objects.requireNonNullElse(request.queryParameters().getValue("table"), "");
    return Futures.recoverFailure(
        gate.authorizeCaller(request.caller(), directory, Right.READ)
            .thenCompose(authorization -> listWriters(request, directory)),
        TablelogException.class,
        failure ->
            CompletableFuture.completedFuture(
                HttpResponse.ofError(
                    failure instanceof TableNotFoundException ? 404 : 503,
                    failure.getClass().getSimpleName(),
                    String.valueOf(failure.getMessage()))));
  }

  private CompletableFuture<HttpResponse> listWriters(HttpRequest request, String directory) {
    AsyncCatalog catalog =
        ServiceCatalogs.openCatalog(
            scheduler, warehouse, gate.createService(request.caller()), REQUEST_TIMEOUT);
    return catalog
        .loadTable(directory + "/")
        .thenCompose(AsyncTable::listWriters)
        .thenApply(
            writers ->
                HttpResponse.ofJson(200, writers.stream().map(this::describeWriter).toList()))
        .whenComplete(
            (response, failure) -> {
              var unused = catalog.close();
            });
  }

  private WriterStatus describeWriter(WriterInfo writer) {
    return new WriterStatus(
        writer.lastBatch().batch().writerId(),
        Long.toString(writer.lastBatch().batch().batchNumber()),
        writer.lastBatch().version(),
        Duration.between(writer.committedAt(), scheduler.getWallTime()).toMillis());
  }
}
