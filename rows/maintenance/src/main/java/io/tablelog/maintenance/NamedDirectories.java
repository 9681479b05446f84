package io.tablelog.maintenance;

import io.tablelog.client.Catalog;
import io.tablelog.client.TableNotFoundException;
import io.tablelog.client.TableUnavailableException;
import io.tablelog.client.TablelogException;
import io.tablelog.client.internal.catalog.FormerDrops;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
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
   *
   * @param searchedDirectories as for {@link FormerDrops#findDirectories}
   */
  static List<String> listDirectories(
      Catalog catalog, WorkerSettings settings, Set<String> searchedDirectories) {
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
    Optional<Map<String, OptionalLong>> dropped;
    try {
      dropped = findDroppedDirectories(catalog, name, directory, searchedDirectories);
    } catch (TableUnavailableException outage) {
      throw outage;
    } catch (TablelogException failure) {
      // Damage in a table that once had the name must not stop the maintenance of this one.
      LOG.warn("Cannot find the tables that were dropped as {}: {}", name, failure.getMessage());
      return List.of(directory);
    }
    if (dropped.isEmpty()) {
      LOG.warn(describeDenial(name));
    }
    return Stream.concat(Stream.of(directory), dropped.orElse(Map.of()).keySet().stream()).toList();
  }

  /** Runs {@link FormerDrops#findDirectories} for a worker's periodic search. */
  static Optional<Map<String, OptionalLong>> findDroppedDirectories(
      Catalog catalog, String name, String excludedDirectory, Set<String> searchedDirectories) {
    return UnpinnedSteps.runStep(
        () ->
            FormerDrops.findDirectories(
                catalog,
                name,
                excludedDirectory,
                searchedDirectories,
                /* searchesReusedDirectories= */ false));
  }

  static String describeDenial(String name) {
    return "A table that was dropped as %s may be in another directory, and the storage role lacks access to catalog.log/, the listing of the warehouse or a directory that may have it"
        .formatted(name);
  }
}
