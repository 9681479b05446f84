package io.tablelog.client;

import static io.tablelog.client.Blocking.awaitResult;

import io.tablelog.core.catalog.DirectoryHead;
import io.tablelog.core.cleanup.ErasureQueries;
import io.tablelog.core.format.DirectoryEntry;
import io.tablelog.core.service.TableNames;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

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
    AsyncCatalog async = catalog.getAsync();
    Map<String, Long> versionsByDirectory = new TreeMap<>();
    for (DirectoryEntry entry :
        awaitResult(async.createClient().readStateIfAllowed()).listEntries()) {
      String directory = entry.getDirectory();
      // The entry of an unpromoted replica has neither flag.
      if ((entry.getExists() || entry.getIsDropped())
          && !excludedDirectories.contains(directory)
          && DirectoryHead.mayHaveHadName(entry, normalizedName)) {
        long version =
            awaitResult(
                async.retryDuringOutage(
                    () ->
                        ErasureQueries.findUnerasedDrop(
                            catalog.getEngine(directory), normalizedName)));
        if (version > 0) {
          versionsByDirectory.put(directory, version);
        }
      }
    }
    return versionsByDirectory;
  }
}
