package io.tablelog.core.index;

import io.tablelog.core.file.FileList;

/**
 * The difference between the results of one scan at two versions. Both lists ascend.
 *
 * @param removed has no statistics, and may include files that the earlier result lacks
 */
public record FileDelta(FileList added, FileList removed) {
  public static final FileDelta EMPTY = new FileDelta(FileList.EMPTY, FileList.EMPTY);

  public int getEncodedByteCount() {
    return added.getEncodedByteCount() + removed.getEncodedByteCount();
  }
}
