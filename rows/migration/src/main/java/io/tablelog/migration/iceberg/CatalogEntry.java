package io.tablelog.migration.iceberg;

import static com.google.common.base.Preconditions.checkState;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.apache.iceberg.CatalogProperties;
import org.apache.iceberg.CatalogUtil;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.catalog.Catalog;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.ForbiddenException;
import org.apache.iceberg.exceptions.NoSuchTableException;

/** A table of an Iceberg catalog. A rename fences it, because each commit names its table. */
record CatalogEntry(String name, Map<String, String> properties, Map<String, String> environment) {
  private static final String FENCE_SUFFIX = "_adopted_by_tablelog";

  /** Loads the table, under its fenced name if that has {@code expectedUuid}. */
  TableMetadata loadMetadata(Optional<String> expectedUuid) {
    return callCatalog(
        catalog ->
            expectedUuid
                .flatMap(
                    uuid ->
                        findMetadata(catalog, getFencedName())
                            .filter(metadata -> uuid.equals(metadata.uuid())))
                .or(() -> findMetadata(catalog, name))
                .orElseThrow(
                    () ->
                        new IllegalArgumentException("the Iceberg catalog has no table " + name)));
  }

  void renameTable(String uuid) {
    boolean isFenced =
        callCatalog(
            catalog -> {
              if (findMetadata(catalog, getFencedName()).isEmpty()) {
                try {
                  catalog.renameTable(
                      TableIdentifier.parse(name), TableIdentifier.parse(getFencedName()));
                } catch (ForbiddenException | UnsupportedOperationException e) {
                  throw new UnsupportedOperationException(
                      "its catalog does not rename it: " + e.getMessage(), e);
                }
              }
              return findMetadata(catalog, getFencedName())
                  .filter(metadata -> uuid.equals(metadata.uuid()))
                  .isPresent();
            });
    checkState(
        isFenced,
        "Cannot fence Iceberg table %s, because %s is another table",
        name,
        getFencedName());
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
    Catalog catalog =
        CatalogUtil.buildIcebergCatalog(properties.getOrDefault("name", "default"), settings, null);
    try (Closeable unused = catalog instanceof Closeable closeable ? closeable : null) {
      return action.apply(catalog);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
