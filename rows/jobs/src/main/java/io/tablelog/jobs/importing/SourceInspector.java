package io.tablelog.jobs.importing;

import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.TableDefinition;
import java.time.ZoneId;
import java.util.List;
import java.util.Optional;

/** Inspects and copies the files of an import, in this process or in a cluster. */
public interface SourceInspector {
  /**
   * Describes every file of {@code source}.
   *
   * @throws IllegalArgumentException if a table with {@code definition} would misread a file
   */
  List<InspectedFile> inspectFiles(ImportSource source, TableDefinition definition);

  /** Returns the zone of the timestamps in directory names that have no offset. */
  Optional<ZoneId> findTimeZone();

  /** Calls {@link CopyTarget#copyFile} for each of {@code files}, and returns all new files. */
  List<DataFile> copyFiles(List<DataFile> files, CopyTarget target);

  /** Deletes what was saved for resuming the import of {@code source}, which is committed. */
  default void discardProgress(ImportSource source) {}
}
