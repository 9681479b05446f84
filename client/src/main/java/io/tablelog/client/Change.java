package io.tablelog.client;

import io.tablelog.core.file.DataFile;
import java.util.List;

/**
 * One commit, with those of its files that may match the reader's predicate.
 *
 * @param isRedacted whether erasure has passed this expired commit. Its files then lack statistics,
 *     and those that were removed before erasure's horizon also lack partition values.
 */
public record Change(
    HistoryEntry entry,
    List<DataFile> addedFiles,
    List<DataFile> removedFiles,
    boolean isRedacted) {
  public Change {
    addedFiles = List.copyOf(addedFiles);
    removedFiles = List.copyOf(removedFiles);
  }

  /** Creates a change that is not redacted. */
  public Change(HistoryEntry entry, List<DataFile> addedFiles, List<DataFile> removedFiles) {
    this(entry, addedFiles, removedFiles, /* isRedacted= */ false);
  }
}
