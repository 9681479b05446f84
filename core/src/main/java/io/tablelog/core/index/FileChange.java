package io.tablelog.core.index;

import io.tablelog.core.format.FileSet;

/**
 * The files that one entry adds and removes.
 *
 * @param priorDigest the digest of the files that were live before the entry
 */
record FileChange(long version, long priorDigest, FileSet added, FileSet removed) {
  int getInlineByteCount() {
    return added.getInlineFiles().size() + removed.getInlineFiles().size();
  }

  /** Returns false only if no added file inherits its statistics from a removed one. */
  boolean mayInheritStatistics() {
    return added.getDeletedRowCount() > 0 && removed.getFileCount() > 0;
  }

  boolean isStaged() {
    return added.getPartsCount() + removed.getPartsCount() > 0;
  }
}
