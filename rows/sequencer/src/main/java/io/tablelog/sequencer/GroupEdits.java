package io.tablelog.sequencer;

import io.tablelog.core.file.DataFile;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The files that a group removes and adds. A file with a new vector is in both lists. */
record GroupEdits(List<DataFile> removed, List<DataFile> added) {
  static final GroupEdits NONE = new GroupEdits(List.of(), List.of());

  /** Predicts the files after these edits. {@code files} may already include them. */
  Collection<DataFile> applyToFiles(List<DataFile> files) {
    Map<String, DataFile> filesByPath = new HashMap<>();
    files.forEach(file -> filesByPath.put(file.getPhysicalPath(), file));
    removed.forEach(file -> filesByPath.remove(file.getPhysicalPath()));
    added.forEach(file -> filesByPath.putIfAbsent(file.getPhysicalPath(), file));
    return filesByPath.values();
  }
}
