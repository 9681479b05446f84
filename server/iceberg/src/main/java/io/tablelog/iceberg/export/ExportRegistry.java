package io.tablelog.iceberg.export;

import io.tablelog.core.state.TableState;
import io.tablelog.iceberg.metadata.ExportFiles;
import java.util.List;
import java.util.Optional;

/** Holds a table's base export, from which loads derive their snapshots. Thread-safe; blocks. */
interface ExportRegistry {
  /** Writes the successor of a base export. */
  @FunctionalInterface
  interface Update {
    /**
     * Returns {@code previous}, if there is one, and then each new export. None is newer than
     * {@code head}.
     */
    List<Export> exportVersions(Optional<Export> previous, TableState head, ExportFiles output);
  }

  /** Returns a number that grows whenever the base export is replaced. Does not block. */
  long getGeneration(TableState head);

  /** Returns the base export as of {@code head}. */
  Optional<Export> findExport(TableState head);

  /** Returns whether the base export must be replaced even if the table has not changed. */
  boolean isExpiring(TableState head);

  /** Returns whether this server publishes without waiting for another one to do so. */
  boolean isPreferredPublisher(TableState head);

  /** Replaces the base export, unless another server does so first. Calls must not overlap. */
  void replaceExport(Update update);
}
