package io.tablelog.maintenance;

import io.tablelog.client.Catalog;
import io.tablelog.client.TableNotFoundException;
import io.tablelog.client.TablelogException;
import io.tablelog.core.catalog.CatalogLog;
import io.tablelog.core.service.TableNames;
import io.tablelog.parquet.store.Transfers;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds the directories of a name. A rename onto a dropped table's name gives it several. */
final class NamedDirectories {
  private static final Logger LOG = LoggerFactory.getLogger(NamedDirectories.class);

  private NamedDirectories() {}

  /**
   * Returns the directory that the table name of {@code settings} resolves to, if any. A worker
   * that cleans up also gets those of the dropped tables.
   */
  static List<String> listDirectories(Catalog catalog, WorkerSettings settings) {
    String name = settings.tableName().orElseThrow();
    String directory;
    try {
      directory = catalog.resolveDirectory(name);
    } catch (TableNotFoundException absent) {
      return List.of();
    }
    if (!settings.runsCleanup()) {
      return List.of(directory);
    }
    Optional<List<String>> dropped = findDroppedDirectories(catalog, name, directory);
    if (dropped.isEmpty()) {
      LOG.warn(describeDenial(name));
    }
    return Stream.concat(Stream.of(directory), dropped.orElse(List.of()).stream()).toList();
  }

  /**
   * Returns those of the tables that were dropped as {@code name}, apart from {@code
   * excludedDirectory}; none for {@code DIRECTORY/}. The result is absent if there may be some, and
   * storage denies the search.
   */
  static Optional<List<String>> findDroppedDirectories(
      Catalog catalog, String name, String excludedDirectory) {
    if (TableNames.parseDirectoryReference(name).isPresent()) {
      return Optional.of(List.of());
    }
    try {
      return Optional.of(
          Transfers.awaitResult(catalog.getAsync().listDroppedNamesakes(name, excludedDirectory)));
    } catch (TablelogException failure) {
      if (CatalogLog.isDenial(failure)) {
        return Optional.empty();
      }
      throw failure;
    }
  }

  static String describeDenial(String name) {
    return "A table that was dropped as %s may be in another directory, and the storage role may not read catalog.log/ or list the warehouse to find it"
        .formatted(name);
  }
}
