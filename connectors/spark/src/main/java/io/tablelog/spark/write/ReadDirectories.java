package io.tablelog.spark.write;

import io.tablelog.client.Table;
import io.tablelog.spark.session.Warehouse;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Detects a rename between two attempts of a micro-batch, whose read versions are stored by table
 * name. The keys of its maps are results of {@link ReplayChecks#getLocation}. Thread-safe.
 */
final class ReadDirectories {
  private final Map<String, String> currentDirectories = new HashMap<>();
  private final Map<String, String> originalDirectories = new HashMap<>();
  private final Set<String> renamedTables = new TreeSet<>();

  /**
   * Records the tables that a committed write has read.
   *
   * @param directories the stored result of {@link #getCurrentDirectories}, or null in a checkpoint
   *     of an earlier release, where each name was a directory
   */
  synchronized void addOriginalReads(
      Collection<String> locations, @Nullable Map<String, String> directories) {
    for (String location : locations) {
      originalDirectories.put(
          location, directories == null ? location : directories.getOrDefault(location, location));
    }
  }

  /**
   * Returns false if a committed write has read another table of this name, or another name of it.
   */
  synchronized boolean recordRead(Table table) {
    String location = ReplayChecks.getLocation(table);
    String directory = Warehouse.resolveTableLocation(table.getCatalog(), table.getDirectory());
    currentDirectories.put(location, directory);
    String original = originalDirectories.get(location);
    if (original == null
        ? originalDirectories.containsValue(directory)
        : !original.equals(directory)) {
      renamedTables.add(location);
    }
    return !renamedTables.contains(location);
  }

  synchronized Map<String, String> getCurrentDirectories() {
    return Map.copyOf(currentDirectories);
  }

  synchronized List<String> listRenamedTables() {
    return List.copyOf(renamedTables);
  }
}
