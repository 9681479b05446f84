package io.tablelog.jobs.importing;

import com.google.common.collect.ImmutableList;
import io.tablelog.core.file.DataFile;
import java.util.ArrayList;
import java.util.List;

/**
 * The non-empty files of an import, divided by its {@link ImportMode}.
 *
 * @param needsServerPlanning whether Iceberg's Java reader misreads one of {@code keptFiles}
 */
record ImportPlan(
    List<DataFile> keptFiles, List<DataFile> copiedFiles, boolean needsServerPlanning) {
  /** Throws {@link IllegalArgumentException} if {@code mode} refuses one of {@code files}. */
  static ImportPlan createPlan(List<InspectedFile> files, ImportMode mode) {
    List<DataFile> keptFiles = new ArrayList<>();
    List<InspectedFile> misread = new ArrayList<>();
    for (InspectedFile inspected : files) {
      if (!inspected.isExact()) {
        misread.add(inspected);
      } else if (inspected.file().getPhysicalRowCount() > 0) {
        keptFiles.add(inspected.file());
      }
    }
    List<DataFile> misreadFiles = misread.stream().map(InspectedFile::file).toList();
    if (misread.isEmpty() || mode == ImportMode.REWRITE) {
      return new ImportPlan(keptFiles, misreadFiles, false);
    }
    if (mode == ImportMode.STRICT) {
      throw new IllegalArgumentException(
          "Cannot import %s: %s, so Iceberg's Spark reader would miss rows. %d of %d files have such a column. Pass --rewrite to copy only those, or --in-place to import them unchanged (in Java, an ImportMode; in Spark, rewrite => true or in_place => true)"
              .formatted(
                  misreadFiles.get(0).getPhysicalPath(),
                  misread.get(0).defects(),
                  misread.size(),
                  files.size()));
    }
    keptFiles.addAll(misreadFiles);
    return new ImportPlan(keptFiles, List.of(), true);
  }

  static ImportPlan copyAllFiles(List<InspectedFile> files) {
    return new ImportPlan(
        List.of(),
        files.stream()
            .map(InspectedFile::file)
            .filter(file -> file.getPhysicalRowCount() > 0)
            .toList(),
        false);
  }

  /** Writes the copies, and returns all files to commit. */
  List<DataFile> prepareFiles(SourceInspector inspector, CopyTarget target) {
    return copiedFiles.isEmpty()
        ? keptFiles
        : ImmutableList.<DataFile>builder()
            .addAll(keptFiles)
            .addAll(inspector.copyFiles(copiedFiles, target))
            .build();
  }
}
