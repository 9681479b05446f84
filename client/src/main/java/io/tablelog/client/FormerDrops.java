package io.tablelog.client;

import static io.tablelog.client.Blocking.awaitResult;

import io.tablelog.core.catalog.CatalogLog;
import io.tablelog.core.catalog.DirectoryHead;
import io.tablelog.core.cleanup.ErasureQueries;
import io.tablelog.core.format.DirectoryEntry;
import io.tablelog.core.format.TableNaming;
import io.tablelog.core.service.TableNames;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.slf4j.LoggerFactory;

/**
 * Finds the dropped tables whose directories a successor has taken to another name. Internal to
 * Tablelog's modules.
 */
public final class FormerDrops {
  private FormerDrops() {}

  /**
   * Returns, by directory, the version of the last drop of a table named {@code name} that erasure
   * has not passed.
   */
  public static Map<String, Long> findDropVersions(
      Catalog catalog, String name, Set<String> excludedDirectories) {
    String normalizedName = TableNames.normalizeName(name);
    Map<String, Long> versionsByDirectory = new TreeMap<>();
    for (DirectoryEntry entry :
        awaitResult(catalog.getAsync().createClient().readStateIfAllowed()).listEntries()) {
      String directory = entry.getDirectory();
      // The entry of an unpromoted replica has neither flag.
      if ((entry.getExists() || entry.getIsDropped())
          && !excludedDirectories.contains(directory)
          && (DirectoryHead.mayHaveRenamedSuccessor(entry)
              || entry.getName().equals(normalizedName))) {
        long version = findDropVersion(catalog, entry, normalizedName);
        if (version > 0) {
          versionsByDirectory.put(directory, version);
        }
      }
    }
    return versionsByDirectory;
  }

  private static long findDropVersion(Catalog catalog, DirectoryEntry entry, String name) {
    String directory = entry.getDirectory();
    try {
      return awaitResult(
          catalog
              .getAsync()
              .retryDuringOutage(
                  () -> ErasureQueries.findUnerasedDrop(catalog.getEngine(directory), name)));
    } catch (TablelogException failure) {
      if (failure instanceof TableUnavailableException) {
        throw failure;
      }
      // Most re-created tables were never renamed, and their damage must not fail another's purge.
      String initialName =
          TableNames.resolveNaming(directory, TableNaming.getDefaultInstance()).getName();
      if (entry.getName().equals(initialName) && !initialName.equals(name)) {
        LoggerFactory.getLogger(FormerDrops.class)
            .warn(
                "Cannot search {}/ for a table that was dropped as {}: {}",
                directory,
                name,
                failure.getMessage());
        return 0;
      }
      if (MissingObjects.isMissingObject(failure) || CatalogLog.isDenial(failure)) {
        throw failure;
      }
      throw new TablelogException(
          "Cannot tell whether %s/ holds a table that was dropped as %s; repair it, or name a DIRECTORY/ instead. %s"
              .formatted(directory, name, failure.getMessage()),
          failure);
    }
  }
}
