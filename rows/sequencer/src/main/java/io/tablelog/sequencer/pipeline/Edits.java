package io.tablelog.sequencer.pipeline;

import io.tablelog.core.file.DataFile;
import java.util.List;

/** The files that an attempt removes and adds. A file with a new vector is in both lists. */
public record Edits(List<DataFile> removed, List<DataFile> added) {
  public static final Edits NONE = new Edits(List.of(), List.of());

  int getFileCount() {
    return removed.size() + added.size();
  }
}
