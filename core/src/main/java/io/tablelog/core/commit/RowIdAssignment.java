package io.tablelog.core.commit;

import io.tablelog.core.file.FileList;
import io.tablelog.core.file.UnnumberedFiles;
import io.tablelog.core.format.DataChange;
import io.tablelog.core.format.FileSet;
import io.tablelog.core.format.Lineage;
import io.tablelog.core.index.LoadedSet;
import java.util.List;

/**
 * Gives row ids to the added files that have none. It is prepared outside the commit loop, which
 * then rewrites the inline files and visits no staged one. Immutable.
 */
final class RowIdAssignment {
  static final RowIdAssignment NONE = new RowIdAssignment(LoadedSet.EMPTY);

  private final FileList inlineFiles;

  /** One element for each staged part, and a last one for the inline files. */
  private final List<UnnumberedFiles> groups;

  RowIdAssignment(LoadedSet added) {
    inlineFiles = added.inlineFiles();
    groups = added.listGroups().stream().map(UnnumberedFiles::new).toList();
  }

  long countRowIds() {
    return groups.stream().mapToLong(UnnumberedFiles::getRowCount).sum();
  }

  /** Numbers the added files of {@code change}, whose entry has {@code version}. */
  void assignRowIds(DataChange.Builder change, long firstRowId, long version) {
    long nextRowId = firstRowId;
    for (int index = 0; index < groups.size(); index++) {
      UnnumberedFiles group = groups.get(index);
      if (group.isEmpty()) {
        continue;
      }
      Lineage lineage =
          Lineage.newBuilder().setFirstRowId(nextRowId).setAddedVersion(version).build();
      FileSet.Builder added = change.getAddedBuilder();
      if (index < added.getPartsCount()) {
        added.getPartsBuilder(index).getEditBuilder().setLineage(lineage);
      } else {
        added.setInlineFiles(
            UnnumberedFiles.assignLineage(List.of(inlineFiles), lineage).get(0).toBytes());
      }
      long digest = group.computeDigest(lineage);
      added
          .setDigest(added.getDigest() + digest)
          .setLineageDigest(added.getLineageDigest() + digest);
      nextRowId += group.getRowCount();
    }
    change.setAssignedRowIdCount(nextRowId - firstRowId);
  }
}
