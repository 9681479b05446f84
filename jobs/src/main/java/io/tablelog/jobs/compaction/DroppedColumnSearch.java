package io.tablelog.jobs.compaction;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.core.cleanup.DroppedColumns;
import io.tablelog.core.file.DataFile;
import io.tablelog.parquet.format.ParquetFooter;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.parquet.store.Transfers;
import io.tablelog.storage.ObjectStore;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Finds the files that store a dropped column or struct member. */
record DroppedColumnSearch(DroppedColumns columns, ObjectStore tableStore, FileStores fileStores) {
  private static final int CONCURRENT_READ_COUNT = 32;

  List<DataFile> selectFiles(List<DataFile> files) {
    if (columns.fieldIds().isEmpty()) {
      return List.of();
    }
    List<Boolean> matches =
        Transfers.runConcurrently(files, CONCURRENT_READ_COUNT, this::storesColumn);
    return IntStream.range(0, files.size()).filter(matches::get).mapToObj(files::get).toList();
  }

  /** A late commit and a format upgrade both add a file after the drop, so its footer decides. */
  private CompletableFuture<Boolean> storesColumn(DataFile file) {
    if (columns.mayBeStoredIn(file)) {
      return completedFuture(true);
    }
    if (!file.hasFieldIds()) {
      return completedFuture(false);
    }
    FileStores.StoredFile stored = fileStores.resolvePath(tableStore, file.getPhysicalPath());
    return ParquetFooter.readObject(stored.store(), stored.key(), file.getByteCount())
        .thenApply(
            footer ->
                footer.getMetadata().getSchema().stream()
                    .anyMatch(field -> columns.fieldIds().contains(field.getField_id())))
        // The rewrite reports an unreadable file, and continues with the others.
        .exceptionally(failure -> true);
  }
}
