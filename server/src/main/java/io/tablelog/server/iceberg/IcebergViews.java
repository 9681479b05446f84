package io.tablelog.server.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.tablelog.core.format.ViewEntry;
import io.tablelog.core.message.CatalogChange;
import io.tablelog.core.message.ViewChange;
import io.tablelog.core.service.Right;
import io.tablelog.core.service.TableNames;
import io.tablelog.iceberg.plan.RequestBodies;
import io.tablelog.server.http.HttpRequest;
import io.tablelog.server.http.HttpResponse;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.iceberg.exceptions.NoSuchViewException;
import org.apache.iceberg.rest.requests.CreateViewRequest;
import org.apache.iceberg.rest.requests.CreateViewRequestParser;
import org.apache.iceberg.rest.requests.UpdateTableRequest;
import org.apache.iceberg.rest.requests.UpdateTableRequestParser;
import org.apache.iceberg.util.JsonUtil;
import org.apache.iceberg.view.SQLViewRepresentation;
import org.apache.iceberg.view.ViewMetadata;
import org.apache.iceberg.view.ViewMetadataParser;

/**
 * Serves the views that Iceberg clients create. Other views have no schema, which Iceberg requires,
 * so it does not show them.
 */
record IcebergViews(IcebergNames names) {
  private static final String METADATA_PROPERTY = "iceberg.metadata";

  CompletableFuture<HttpResponse> listViews(HttpRequest request) {
    return names
        .readState()
        .thenApply(
            state ->
                IcebergNames.describeNames(
                    request,
                    state.listViews().stream()
                        .filter(view -> view.containsProperties(METADATA_PROPERTY))
                        .map(ViewEntry::getName)
                        .toList()));
  }

  CompletableFuture<HttpResponse> loadView(HttpRequest request) {
    return readView(request).thenApply(this::describeView);
  }

  CompletableFuture<HttpResponse> checkView(HttpRequest request) {
    return readView(request).thenApply(unused -> IcebergNames.NO_CONTENT);
  }

  CompletableFuture<HttpResponse> createView(HttpRequest request) {
    CreateViewRequest create =
        CreateViewRequestParser.fromJson(RequestBodies.parseObject(request.body()));
    ViewMetadata metadata =
        ViewMetadata.builder()
            .setLocation(getLocation())
            .setProperties(create.properties())
            .setCurrentVersion(create.viewVersion(), create.schema())
            .build();
    ViewEntry view =
        createEntry(
            TableNames.qualifyName(IcebergNames.getNamespace(request), create.name()), metadata);
    return submitChange(request, ViewChange.newBuilder().setNext(view), describeView(view));
  }

  CompletableFuture<HttpResponse> replaceView(HttpRequest request) {
    UpdateTableRequest update =
        UpdateTableRequestParser.fromJson(RequestBodies.parseObject(request.body()));
    return readView(request)
        .thenCompose(
            previous -> {
              ViewMetadata base =
                  ViewMetadataParser.fromJson(previous.getPropertiesOrThrow(METADATA_PROPERTY));
              ViewMetadata.Builder metadata = ViewMetadata.buildFrom(base);
              update.requirements().forEach(requirement -> requirement.validate(base));
              update.updates().forEach(change -> change.applyTo(metadata));
              ViewEntry next = createEntry(previous.getName(), metadata.build());
              return submitChange(
                  request,
                  ViewChange.newBuilder().setPrevious(previous).setNext(next),
                  describeView(next));
            });
  }

  CompletableFuture<HttpResponse> dropView(HttpRequest request) {
    return readView(request)
        .thenCompose(
            view ->
                submitChange(
                    request, ViewChange.newBuilder().setPrevious(view), IcebergNames.NO_CONTENT));
  }

  CompletableFuture<HttpResponse> renameView(HttpRequest request) {
    JsonNode body = RequestBodies.parseObject(request.body());
    JsonNode source = JsonUtil.get("source", body);
    JsonNode destination = JsonUtil.get("destination", body);
    String newNamespace = IcebergNames.getNamespace(destination);
    return names
        .requireNamespace(newNamespace)
        .thenCompose(
            unused ->
                readView(
                    request, IcebergNames.getNamespace(source), JsonUtil.getString("name", source)))
        .thenCompose(
            view -> {
              String newName =
                  TableNames.qualifyName(newNamespace, JsonUtil.getString("name", destination));
              return submitChange(
                  request,
                  ViewChange.newBuilder()
                      .setPrevious(view)
                      .setNext(view.toBuilder().setName(newName)),
                  IcebergNames.NO_CONTENT);
            });
  }

  private CompletableFuture<ViewEntry> readView(HttpRequest request) {
    return readView(
        request,
        IcebergNames.getNamespace(request),
        request.pathParameters().getOrDefault("view", ""));
  }

  private CompletableFuture<ViewEntry> readView(
      HttpRequest request, String namespace, String simpleName) {
    Optional<String> name = IcebergNames.findName(namespace, simpleName);
    name.ifPresent(valid -> request.caller().checkRight(valid, Right.READ));
    return names
        .readState()
        .thenApply(
            state ->
                name.flatMap(state::findView)
                    .filter(view -> view.containsProperties(METADATA_PROPERTY))
                    .orElseThrow(
                        () ->
                            new NoSuchViewException(
                                "View does not exist: %s.%s", namespace, simpleName)))
        .thenCompose(names::loadView);
  }

  private ViewEntry createEntry(String name, ViewMetadata metadata) {
    SQLViewRepresentation query =
        metadata.currentVersion().representations().stream()
            .filter(SQLViewRepresentation.class::isInstance)
            .map(SQLViewRepresentation.class::cast)
            .findFirst()
            .orElseThrow(
                () -> new IllegalArgumentException("View " + name + " has no SQL representation"));
    // The prefix keeps engines from running the query without the metadata's default namespace.
    return ViewEntry.newBuilder()
        .setName(name)
        .setId(names.scheduler().nextRandomLong())
        .setDialect("iceberg/" + query.dialect())
        .setSql(query.sql())
        .putProperties(METADATA_PROPERTY, ViewMetadataParser.toJson(metadata))
        .build();
  }

  private HttpResponse describeView(ViewEntry view) {
    return HttpResponse.ofJson(
        200,
        Map.of(
            // Clients only compare this location, to detect a change.
            "metadata-location", "%s/%x.metadata.json".formatted(getLocation(), view.getId()),
            "metadata",
                RequestBodies.parseObject(
                    view.getPropertiesOrThrow(METADATA_PROPERTY).getBytes(UTF_8))));
  }

  /** Returns a location that holds nothing, so an engine may delete under it. */
  private String getLocation() {
    return names.pool().getStore().getLocation("views.empty");
  }

  private CompletableFuture<HttpResponse> submitChange(
      HttpRequest request, ViewChange.Builder change, HttpResponse response) {
    return names
        .submitChange(request, CatalogChange.newBuilder().setChangeView(change))
        .thenApply(IcebergNames::requireAccepted)
        .thenApply(unused -> response);
  }
}
