package io.tablelog.jobs.compaction;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Streams;
import io.tablelog.core.cleanup.DroppedColumns;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.parquet.format.ParquetField;
import io.tablelog.parquet.format.ParquetFooter;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.parquet.store.Transfers;
import io.tablelog.storage.ObjectStore;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Finds the files that store a column or struct member that {@code definition} has dropped.
 *
 * @param columns what the log tells, which saves reading some footers
 */
record DroppedColumnSearch(
    TableDefinition definition,
    DroppedColumns columns,
    ObjectStore tableStore,
    FileStores fileStores) {
  private static final int CONCURRENT_READ_COUNT = 32;

  List<DataFile> selectFiles(List<DataFile> files) {
    if (!DroppedColumns.mayExistIn(definition)) {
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
    FileStores.StoredFile stored = fileStores.resolvePath(tableStore, file.getPhysicalPath());
    return ParquetFooter.readObject(stored.store(), stored.key(), file.getByteCount())
        .thenApply(
            footer ->
                file.hasFieldIds()
                    ? hasDroppedId(footer)
                    : hasUnmatchedChild(footer.getRoot(), definition.getSchema().getFields()))
        // The rewrite reports an unreadable file, and continues with the others.
        .exceptionally(failure -> true);
  }

  private boolean hasDroppedId(ParquetFooter footer) {
    Set<Integer> liveIds = definition.getSchema().getFieldsById().keySet();
    return footer.getMetadata().getSchema().stream()
        .mapToInt(element -> element.getField_id())
        .anyMatch(id -> id > 0 && id <= definition.getLastFieldId() && !liveIds.contains(id));
  }

  private boolean hasUnmatchedChild(ParquetField parent, List<Field> fields) {
    if (parent.shape() != ParquetField.Shape.STRUCT) {
      return Streams.zip(
              parent.children().stream(),
              fields.stream(),
              (child, field) -> hasUnmatchedChild(child, field.type().getChildren()))
          .anyMatch(Boolean::booleanValue);
    }
    long matchedCount =
        fields.stream()
            .flatMap(
                field ->
                    parent
                        .findChild(field, definition, /* hasFieldIds= */ false)
                        .filter(child -> !hasUnmatchedChild(child, field.type().getChildren()))
                        .stream())
            .count();
    return matchedCount < parent.children().size();
  }
}
