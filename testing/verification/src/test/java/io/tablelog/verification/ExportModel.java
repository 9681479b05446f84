package io.tablelog.verification;

import io.tablelog.core.format.ExportReference;
import io.tablelog.core.format.ExportRoot;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Tracks which objects of the exports in one Iceberg format a reader may still need. */
final class ExportModel {
  private final EventLoop loop;
  private final StoredTable stored;

  /** For each generation, the keys that it uses, with the newest version that does. */
  private final List<Map<String, Long>> generations = new ArrayList<>(List.of(Map.of()));

  private final Map<Long, Integer> generationsByLeaseId = new HashMap<>();

  ExportModel(EventLoop loop, StoredTable stored) {
    this.loop = loop;
    this.stored = stored;
  }

  int getGeneration() {
    return generations.size() - 1;
  }

  void openLease(long leaseId) {
    generationsByLeaseId.put(leaseId, getGeneration());
  }

  void applyDrop() {
    if (getGeneration() > 0) {
      generations.add(Map.of());
    }
  }

  void publishExport(ExportReference export) {
    Map<String, Long> keys = new HashMap<>();
    if (export.hasRoot()) {
      ExportRoot root = stored.readExport(export);
      keys.putAll(root.getHistoryKeysMap());
      keys.put(export.getRoot().getKey(), Long.MAX_VALUE);
      keys.put(root.getSnapshots(0).getManifestListKey(), Long.MAX_VALUE);
      root.getSegmentsList()
          .forEach(segment -> keys.put(segment.getData().getKey(), Long.MAX_VALUE));
    }
    for (String key : keys.keySet()) {
      loop.checkInvariant(
          parseGeneration(key) == getGeneration() + 1
              || generations.get(getGeneration()).containsKey(key),
          "an export builds on a superseded one",
          key);
    }
    generations.add(keys);
  }

  boolean protectsKey(String key, Set<Long> openLeaseIds, long retainedVersion) {
    int oldestGeneration =
        openLeaseIds.stream()
            .mapToInt(id -> generationsByLeaseId.getOrDefault(id, getGeneration()))
            .min()
            .orElse(getGeneration());
    return parseGeneration(key) > getGeneration()
        || generations.stream()
            .skip(oldestGeneration)
            .anyMatch(keys -> keys.getOrDefault(key, -1L) >= retainedVersion);
  }

  private static int parseGeneration(String key) {
    return Integer.parseInt(key.split("/")[2]);
  }
}
