package io.tablelog.maintenance;

import io.tablelog.client.Catalog;
import io.tablelog.client.DroppedTable;
import io.tablelog.client.TableNotFoundException;
import io.tablelog.core.service.TableNames;
import java.util.List;
import java.util.stream.Stream;

/** Finds the directories of a name. A rename onto a dropped table's name gives it several. */
final class NamedDirectories {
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
    List<String> dropped =
        settings.runsCleanup() ? listDroppedDirectories(catalog, name) : List.of();
    return Stream.concat(Stream.of(directory), dropped.stream()).distinct().toList();
  }

  /** Returns those of the tables that were dropped as {@code name}; none for {@code DIRECTORY/}. */
  static List<String> listDroppedDirectories(Catalog catalog, String name) {
    if (TableNames.parseDirectoryReference(name).isPresent()) {
      return List.of();
    }
    String normalizedName = TableNames.normalizeName(name);
    return catalog.listDroppedTables().stream()
        .filter(dropped -> dropped.name().equals(normalizedName))
        .map(DroppedTable::directory)
        .toList();
  }
}
