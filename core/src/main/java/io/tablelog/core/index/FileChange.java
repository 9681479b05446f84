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

  boolean isStaged() {
    return added.getPartsCount() + removed.getPartsCount() > 0;
  }
}
