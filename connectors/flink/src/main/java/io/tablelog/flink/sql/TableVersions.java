package io.tablelog.flink.sql;

import io.tablelog.flink.source.SourceSettings;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Lets all scans of a table in one SQL statement read one version. Flink passes no context from one
 * source to the next, but creates all of a statement's sources before it translates any.
 */
final class TableVersions {
  /** By warehouse and table id, the head that this thread has loaded last. */
  private static final ThreadLocal<Map<List<String>, Long>> LOADED_VERSIONS =
      ThreadLocal.withInitial(HashMap::new);

  private TableVersions() {}

  static void recordLoadedVersion(SourceSettings source) {
    LOADED_VERSIONS.get().put(createKey(source), source.version());
  }

  /** Returns {@code source} for the head that the statement's last source has loaded. */
  static SourceSettings advanceToLoadedVersion(SourceSettings source) {
    long version = LOADED_VERSIONS.get().getOrDefault(createKey(source), 0L);
    return source.endsAtHead() && version > source.version()
        ? source.withStart(source.start().extendToVersion(version))
        : source;
  }

  private static List<String> createKey(SourceSettings source) {
    return List.of(source.connection().warehouse(), source.start().tableId());
  }
}
