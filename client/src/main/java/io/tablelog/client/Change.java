package io.tablelog.client;

import io.tablelog.core.file.DataFile;
import java.util.List;

/** One commit, with those of its files that may match the reader's predicate. */
public record Change(HistoryEntry entry, List<DataFile> addedFiles, List<DataFile> removedFiles) {
  public Change {
    addedFiles = List.copyOf(addedFiles);
    removedFiles = List.copyOf(removedFiles);
  }
}
