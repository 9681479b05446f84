package io.tablelog.client;

import io.tablelog.core.catalog.CatalogState;
import io.tablelog.core.catalog.NameSuccession;
import io.tablelog.core.service.TableNames;
import java.util.Optional;

/** Decides whether a name and a version identify one commit. Not part of the public API. */
public final class NamedVersions {
  private NamedVersions() {}

  /**
   * Returns why {@code version} of {@code name} need not be that of the table in {@code directory},
   * which has the name now. {@code DIRECTORY/} as the name declares that it is.
   */
  public static Optional<String> findRefusal(
      Catalog catalog, String name, String directory, long version) {
    if (version <= 0 || TableNames.parseDirectoryReference(name).isPresent()) {
      return Optional.empty();
    }
    long lastVersion = findPredecessorVersion(catalog, TableNames.normalizeName(name), directory);
    if (version <= lastVersion) {
      return Optional.of(
          "Version %d may belong to another table, which had the name %s %s"
              .formatted(
                  version,
                  name,
                  lastVersion == NameSuccession.UNKNOWN_VERSION
                      ? "up to a version that is unknown until `tablelog upgrade-warehouse` has run"
                      : "up to version " + lastVersion));
    }
    return ForcedPromotions.findVersionBefore(catalog, directory, version)
        .map(
            promotedVersion ->
                "Version %d may belong to another table, the source that %s replaced by a forced promotion at version %d"
                    .formatted(version, name, promotedVersion));
  }

  static long findPredecessorVersion(Catalog catalog, String name, String directory) {
    CatalogState state =
        Blocking.awaitResult(catalog.getAsync().createClient().readStateIfAllowed());
    return NameSuccession.findPredecessorVersion(state, directory, name);
  }
}
