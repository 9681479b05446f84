package io.tablelog.core.index;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.core.file.FileList;
import io.tablelog.core.file.UnnumberedFiles;
import io.tablelog.core.format.PartEdit;
import io.tablelog.core.format.PartReference;
import java.util.ArrayList;
import java.util.List;

/** Turns a staged part into the files that its entry adds or removes. */
final class PartEdits {
  private PartEdits() {}

  static PartReference clearEdit(PartReference reference) {
    return reference.toBuilder().clearEdit().build();
  }

  /** Throws {@link IllegalArgumentException} if {@code edit} does not fit {@code part}. */
  static FilePart applyEdit(FilePart part, PartEdit edit) {
    SortedFiles files = part.added();
    List<FileList> slices = new ArrayList<>();
    int nextIndex = 0;
    for (int skippedIndex : edit.getSkippedIndexesList()) {
      checkArgument(
          skippedIndex >= nextIndex && skippedIndex < files.getFileCount(),
          "skippedIndex=%s is out of order, or outside a part with fileCount=%s",
          skippedIndex,
          files.getFileCount());
      files.collectSlices(nextIndex, skippedIndex, slices);
      nextIndex = skippedIndex + 1;
    }
    files.collectSlices(nextIndex, files.getFileCount(), slices);
    return new FilePart(
        new SortedFiles(
            edit.hasLineage() ? UnnumberedFiles.assignLineage(slices, edit.getLineage()) : slices),
        SortedFiles.EMPTY);
  }
}
