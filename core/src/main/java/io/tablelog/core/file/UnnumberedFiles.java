package io.tablelog.core.file;

import com.google.common.collect.Iterables;
import io.tablelog.core.format.Lineage;
import java.util.ArrayList;
import java.util.List;

/**
 * The sums over the files of a list that have no row ids. They give the effect of numbering those
 * files in constant time. Immutable.
 */
public final class UnnumberedFiles {
  private long fileCount;
  private long rowCount;
  private long rowIdFactorSum;
  private long versionFactorSum;

  /** The lineage digest if the first row id and the added version are 0. */
  private long baseDigest;

  /** Sums over the concatenation of {@code lists}. */
  public UnnumberedFiles(List<FileList> lists) {
    for (DataFile file : Iterables.concat(lists)) {
      if (!file.hasLineage()) {
        long contentHash = file.computeContentHash();
        long rowIdFactor = FileAttributes.computeRowIdFactor(contentHash);
        long versionFactor = FileAttributes.computeVersionFactor(contentHash);
        baseDigest += rowIdFactor * (rowCount + 1) + versionFactor;
        rowIdFactorSum += rowIdFactor;
        versionFactorSum += versionFactor;
        rowCount += file.getPhysicalRowCount();
        fileCount++;
      }
    }
  }

  /** Returns {@code lists} with consecutive ranges of row ids in the files that had none. */
  public static List<FileList> assignLineage(List<FileList> lists, Lineage lineage) {
    List<FileList> numberedLists = new ArrayList<>();
    long nextRowId = lineage.getFirstRowId();
    ByteWriter encoding = new ByteWriter(128);
    for (FileList list : lists) {
      FileList.Builder numbered = new FileList.Builder(list.getEncodedByteCount() * 5 / 4);
      for (DataFile file : list) {
        if (file.hasLineage()) {
          numbered.addFile(file);
        } else {
          encoding.length = 0;
          file.writeWithAttributes(
              file.getAttributes()
                  .withFirstRowId(nextRowId)
                  .withAddedVersion(lineage.getAddedVersion()),
              encoding);
          numbered.addEncoding(encoding.bytes, 0, encoding.length);
          nextRowId += file.getPhysicalRowCount();
        }
      }
      numberedLists.add(numbered.build());
    }
    return numberedLists;
  }

  public boolean isEmpty() {
    return fileCount == 0;
  }

  /** Returns the number of row ids that the files need. */
  public long getRowCount() {
    return rowCount;
  }

  /** Returns what {@link #assignLineage} adds to the digest of the files. */
  public long computeDigest(Lineage lineage) {
    return baseDigest
        + rowIdFactorSum * lineage.getFirstRowId()
        + versionFactorSum * lineage.getAddedVersion();
  }
}
