package io.tablelog.migration.iceberg;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.io.Closer;
import io.tablelog.core.state.MigrationSources;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.iceberg.CatalogProperties;
import org.apache.iceberg.CatalogUtil;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.catalog.Catalog;
import org.apache.iceberg.catalog.SessionCatalog;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.AlreadyExistsException;
import org.apache.iceberg.exceptions.BadRequestException;
import org.apache.iceberg.exceptions.ForbiddenException;
import org.apache.iceberg.exceptions.NoSuchNamespaceException;
import org.apache.iceberg.exceptions.NoSuchTableException;
import org.apache.iceberg.exceptions.NotFoundException;
import org.apache.iceberg.exceptions.RESTException;
import org.apache.iceberg.rest.HTTPClient;
import org.apache.iceberg.rest.RESTSessionCatalog;
import org.apache.iceberg.rest.RESTUtil;
import org.apache.iceberg.util.LocationUtil;

/**
 * A table of an Iceberg catalog. A rename fences it, because each commit names its table. A {@link
 * FenceTable} then takes its name, because many writers create a table that is absent.
 */
public record CatalogEntry(
    String name, Map<String, String> properties, Map<String, String> environment) {
  private static final String FENCE_SUFFIX = "_adopted_by_tablelog";

  /**
   * Loads the table, under its fenced name if only that has {@code expectedUuid}. The caller may
   * lack the right to that name.
   */
  TableMetadata loadMetadata(Optional<String> expectedUuid) {
    return callCatalog(
        catalog -> {
          Optional<TableMetadata> named = findMetadata(catalog, name);
          return expectedUuid
              .filter(uuid -> !named.map(TableMetadata::uuid).equals(Optional.of(uuid)))
              .flatMap(
                  uuid ->
                      findMetadata(catalog, getFencedName())
                          .filter(metadata -> uuid.equals(metadata.uuid())))
              .or(() -> named)
              .orElseThrow(
                  () -> new IllegalArgumentException("the Iceberg catalog has no table " + name));
        });
  }

  /** Idempotent. Throws {@link UnsupportedOperationException} if the catalog refuses a step. */
  void fenceTable(String uuid) {
    runInCatalog(
        catalog -> {
          try {
            if (findMetadata(catalog, getFencedName()).isEmpty()) {
              checkState(
                  hasTable(catalog, name, uuid),
                  "Iceberg table %s was replaced during adopt",
                  name);
              renameSource(catalog);
            }
            checkState(
                hasTable(catalog, getFencedName(), uuid),
                "Cannot fence Iceberg table %s, because %s is another table",
                name,
                getFencedName());
            occupyName(catalog);
          } catch (RuntimeException e) {
            if (!isRefusal(e)) {
              throw e;
            }
            throw new UnsupportedOperationException(
                "its catalog does not let adopt create and rename tables: " + e.getMessage(), e);
          }
        });
  }

  /**
   * Keeps the catalog from deleting the files of the adopted table {@code uuid}, and writers from
   * creating another under its name. Idempotent. Returns a warning for each step that failed.
   */
  public List<String> protectAdoptedTable(String uuid) {
    List<String> warnings = new ArrayList<>();
    try {
      runInCatalog(
          catalog ->
              Stream.of(name, getFencedName())
                  .filter(tableName -> hasTable(catalog, tableName, uuid))
                  .findFirst()
                  .stream()
                  .map(tableName -> catalog.loadTable(TableIdentifier.parse(tableName)))
                  .filter(
                      table -> !"false".equals(table.properties().get(TableProperties.GC_ENABLED)))
                  .forEach(
                      table ->
                          table
                              .updateProperties()
                              .set(TableProperties.GC_ENABLED, "false")
                              .commit()));
    } catch (RuntimeException e) {
      warnings.add(
          "Cannot set gc.enabled=false on the adopted Iceberg table %s, so dropping it may delete the adopted files; run adopt again: %s"
              .formatted(name, e.getMessage()));
    }
    try {
      runInCatalog(
          catalog -> {
            if (!hasTable(catalog, name, uuid)) {
              occupyName(catalog);
            }
          });
    } catch (RuntimeException e) {
      warnings.add(
          "Writers may commit under the Iceberg name %s: %s".formatted(name, e.getMessage()));
    }
    return warnings;
  }

  /**
   * Creates the fence table first, so that a refusal changes nothing and the name is free briefly.
   */
  private void renameSource(Catalog catalog) {
    createSpareTable(catalog, name);
    try {
      catalog.renameTable(TableIdentifier.parse(name), TableIdentifier.parse(getFencedName()));
    } catch (RuntimeException e) {
      if (isRefusal(e)) {
        try {
          catalog.dropTable(getSpareName(), /* purge= */ false);
        } catch (RuntimeException dropFailure) {
          e.addSuppressed(dropFailure);
        }
      }
      throw e;
    }
  }

  private void occupyName(Catalog catalog) {
    if (findMetadata(catalog, name).isEmpty()) {
      createSpareTable(catalog, getFencedName());
      try {
        catalog.renameTable(getSpareName(), TableIdentifier.parse(name));
      } catch (AlreadyExistsException | NoSuchTableException ignored) {
        // Another run or a writer was faster, as the check shows.
      }
    }
    checkState(
        findMetadata(catalog, name).filter(FenceTable::isFenceTable).isPresent(),
        "Another Iceberg table has taken the name %s since the fence, and its rows are not migrated. Stop its writers, rename it, and run adopt again; then insert its rows",
        name);
  }

  /**
   * Creates the fence table in the catalog's default location. If that is not writable, it uses the
   * location of the table {@code sourceName}, which an adoption must write anyway.
   */
  private void createSpareTable(Catalog catalog, String sourceName) {
    try {
      FenceTable.createTable(catalog, getSpareName(), /* location= */ null);
    } catch (ForbiddenException e) {
      String root = findMetadata(catalog, sourceName).orElseThrow(() -> e).location();
      FenceTable.createTable(
          catalog,
          getSpareName(),
          LocationUtil.stripTrailingSlash(root) + "/" + MigrationSources.FENCE_DIRECTORY_NAME);
    }
  }

  /** Returns whether the request has had no effect, and would be refused again. */
  private static boolean isRefusal(RuntimeException failure) {
    return failure instanceof ForbiddenException
        || failure instanceof BadRequestException
        || failure instanceof NoSuchNamespaceException
        || failure instanceof NoSuchTableException
        || failure instanceof UnsupportedOperationException
        // Only its message has the status of a response that Iceberg's client has no type for.
        || (failure instanceof RESTException
            && String.valueOf(failure.getMessage()).matches("(?s).*\\(code: 40[56]\\b.*"));
  }

  private TableIdentifier getSpareName() {
    return TableIdentifier.parse(name + "_tablelog_fence");
  }

  /** The metadata of an adopted table may have been deleted. */
  private static boolean hasTable(Catalog catalog, String tableName, String uuid) {
    try {
      return findMetadata(catalog, tableName)
          .filter(metadata -> uuid.equals(metadata.uuid()))
          .isPresent();
    } catch (NotFoundException deleted) {
      return false;
    }
  }

  private void runInCatalog(Consumer<Catalog> action) {
    var unused =
        callCatalog(
            catalog -> {
              action.accept(catalog);
              return true;
            });
  }

  String getFencedName() {
    return name + FENCE_SUFFIX;
  }

  /** Omits the credentials. */
  @Override
  public String toString() {
    return name;
  }

  private static Optional<TableMetadata> findMetadata(Catalog catalog, String tableName) {
    try {
      return Optional.of(
          ((HasTableOperations) catalog.loadTable(TableIdentifier.parse(tableName)))
              .operations()
              .current());
    } catch (NoSuchTableException absent) {
      return Optional.empty();
    }
  }

  private <T> T callCatalog(Function<Catalog, T> action) {
    Map<String, String> settings = new HashMap<>(properties);
    settings.put(CatalogProperties.FILE_IO_IMPL, MetadataFileIo.class.getName());
    if (!settings.containsKey(CatalogProperties.CATALOG_IMPL)) {
      settings.putIfAbsent(CatalogUtil.ICEBERG_CATALOG_TYPE, CatalogUtil.ICEBERG_CATALOG_TYPE_REST);
    }
    environment.forEach(
        (variable, value) -> settings.put(MetadataFileIo.ENVIRONMENT_PREFIX + variable, value));
    String catalogName = properties.getOrDefault("name", "default");
    try (Closer closer = Closer.create()) {
      Catalog catalog =
          CatalogUtil.ICEBERG_CATALOG_TYPE_REST.equalsIgnoreCase(
                  settings.get(CatalogUtil.ICEBERG_CATALOG_TYPE))
              ? openRestCatalog(catalogName, settings, closer)
              : CatalogUtil.buildIcebergCatalog(catalogName, settings, null);
      if (catalog instanceof Closeable closeable) {
        closer.register(closeable);
      }
      return action.apply(catalog);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A REST catalog's responses could replace the property that names the file access. */
  private static Catalog openRestCatalog(
      String catalogName, Map<String, String> settings, Closer closer) {
    RESTSessionCatalog catalog =
        closer.register(
            new RESTSessionCatalog(
                config ->
                    HTTPClient.builder(config)
                        .uri(config.get(CatalogProperties.URI))
                        .withHeaders(RESTUtil.configHeaders(config))
                        .build(),
                (context, config) ->
                    CatalogUtil.loadFileIO(MetadataFileIo.class.getName(), settings, null)));
    catalog.initialize(catalogName, settings);
    return catalog.asCatalog(SessionCatalog.SessionContext.createEmpty());
  }
}
