package io.tablelog.jobs.markers;

import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.MarkerFiles;
import io.tablelog.core.schema.PrimaryKey;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.TableProperties;
import java.util.Collection;

/**
 * The <em>insert bound</em> is the highest sequence value among a table's expired markers. Only
 * times are comparable between keys, so only a table whose sequence column is a time has one.
 */
public final class InsertBounds {
  /** Is below every sequence value. */
  public static final long NO_BOUND = Long.MIN_VALUE;

  private InsertBounds() {}

  /**
   * Returns the bound that inserts must respect, without I/O. {@code files} include all that match
   * {@link MarkerWriter#matchDigestFiles}.
   */
  public static long findBound(TableDefinition definition, Collection<DataFile> files) {
    PrimaryKey key = definition.findPrimaryKey().orElseThrow();
    if (key.sequenceFieldId() == 0 || TableProperties.allowsLateInserts(definition)) {
      return NO_BOUND;
    }
    return files.stream()
        .filter(file -> MarkerFiles.holdsBound(file) && MarkerFiles.holdsMarkersOf(file, key))
        .mapToLong(MarkerFiles::getBound)
        .max()
        .orElse(NO_BOUND);
  }
}
