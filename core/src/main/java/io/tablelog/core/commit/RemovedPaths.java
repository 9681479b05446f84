package io.tablelog.core.commit;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileList;
import io.tablelog.core.runtime.LazyValues;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Finds the removed file that an added one replaces. Thread-safe. */
final class RemovedPaths {
  private final long[] pathHashes;

  /** Most changes replace no file, so paths are decoded only once a hash matches. */
  private final Supplier<Map<String, DataFile>> filesByPath;

  RemovedPaths(List<FileList> removedLists) {
    pathHashes = FileList.sortPathHashes(removedLists);
    filesByPath =
        LazyValues.memoizeResult(
            () -> Maps.uniqueIndex(Iterables.concat(removedLists), DataFile::getPhysicalPath));
  }

  /** Returns the removed file with the path of {@code added}, or null. */
  @Nullable DataFile findReplaced(DataFile added) {
    return pathHashes.length > 0 && Arrays.binarySearch(pathHashes, added.computePathHash()) >= 0
        ? filesByPath.get().get(added.getPhysicalPath())
        : null;
  }
}
