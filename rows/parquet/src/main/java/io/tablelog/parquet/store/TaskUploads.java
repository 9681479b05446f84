package io.tablelog.parquet.store;

import static com.google.common.base.Preconditions.checkState;

import io.tablelog.core.file.DataFile;
import io.tablelog.storage.ObjectStore;
import java.util.Collection;
import java.util.List;

/** Detects tasks for which a table's location names another store than it does for their driver. */
public final class TaskUploads {
  private static final int REQUEST_CONCURRENCY = 64;

  private TaskUploads() {}

  /**
   * Checks that {@code store} has one object of each task.
   *
   * @param filesByTask the files that each task has written, or has given a new deletion vector
   */
  public static void checkUploads(ObjectStore store, Collection<List<DataFile>> filesByTask) {
    List<String> paths =
        filesByTask.stream()
            .flatMap(files -> files.stream().limit(1))
            .map(
                file ->
                    file.findDeletionVector()
                        .map(vector -> vector.path())
                        .orElseGet(file::getPhysicalPath))
            .toList();
    var objects = Transfers.runConcurrently(paths, REQUEST_CONCURRENCY, store::headObject);
    for (int index = 0; index < paths.size(); index++) {
      checkState(
          objects.get(index).isPresent(),
          "A task wrote %s, but the driver does not find it; nothing was committed. Executors must use the same storage endpoint or shared directory as the driver. If they do, the job's lease has expired; run it again",
          store.getLocation(paths.get(index)));
    }
  }
}
