package io.tablelog.jobs.importing;

import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.TableDefinition;
import java.time.ZoneId;
import java.util.List;
import java.util.Optional;

/** Runs {@link FileInspector} on all files of an import, in this process or in a cluster. */
public interface SourceInspector {
  /**
   * Describes every file of {@code source}.
   *
   * @throws IllegalArgumentException if a table with {@code definition} would misread a file
   */
  List<DataFile> inspectFiles(ImportSource source, TableDefinition definition);

  /** Returns the zone of the timestamps in directory names that have no offset. */
  Optional<ZoneId> findTimeZone();

  /** Inspects every file, and returns those that have rows. */
  default List<DataFile> inspectNonEmptyFiles(ImportSource source, TableDefinition definition) {
    return inspectFiles(source, definition).stream()
        .filter(file -> file.getPhysicalRowCount() > 0)
        .toList();
  }

  /** Deletes what was saved for resuming the import of {@code source}, which is committed. */
  default void discardProgress(ImportSource source) {}
}
