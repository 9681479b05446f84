package io.tablelog.jobs.compaction;

import io.tablelog.client.Snapshot;
import io.tablelog.client.Table;
import io.tablelog.client.internal.migration.MigrationStep;
import io.tablelog.core.cleanup.ColumnDrop;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.MarkerFiles;
import io.tablelog.core.log.LogCache;
import io.tablelog.core.log.LogReader;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.schema.Field;
import io.tablelog.parquet.format.ParquetField;
import io.tablelog.parquet.format.ParquetFooter;
import io.tablelog.parquet.format.StoredSchema;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.parquet.store.Transfers;
import io.tablelog.storage.ObjectStore;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Tells from a file's footer whether it stores a dropped column or struct member. The log cannot: a
 * writer may commit such a file after the drop, and a nested field has no statistics.
 *
 * @param drops oldest first
 * @param droppedIds the fields of all drops, also of those that are not among {@code drops}
 */
public record DroppedColumnSearch(
    List<ColumnDrop> drops,
    Set<Integer> droppedIds,
    ObjectStore tableStore,
    FileStores fileStores) {
  private static final int LOG_CACHE_BYTE_COUNT = 8 << 20;

  /**
   * Returns the search for those drops before {@code head} that have at most {@code maxVersion}.
   */
  public static DroppedColumnSearch loadDrops(
      Table table, Snapshot head, long maxVersion, FileStores fileStores) {
    LogReader log =
        new LogReader(table.getName(), table.getObjectStore(), new LogCache(LOG_CACHE_BYTE_COUNT));
    List<ColumnDrop> drops =
        new ArrayList<>(
            Transfers.awaitResult(
                ColumnDrop.listDrops(
                    log,
                    head.getLogSequence(),
                    head.getDefinitionVersion(),
                    head.getDefinition())));
    MigrationStep.findSource(head)
        .filter(source -> !source.getHasOnlyDeclaredFields())
        .map(
            source ->
                ColumnDrop.readSourceDrop(
                    log, head.getLogSequence(), source.getVersion(), head.getDefinition()))
        .map(Transfers::awaitResult)
        .ifPresent(drops::add);
    return new DroppedColumnSearch(
        drops.stream()
            .filter(drop -> drop.version() <= maxVersion)
            .sorted(Comparator.comparingLong(ColumnDrop::version))
            .toList(),
        drops.stream().flatMap(drop -> drop.fieldIds().stream()).collect(Collectors.toSet()),
        table.getObjectStore(),
        fileStores);
  }

  /**
   * Yields the oldest drop of a field that {@code file} stores. Fails if its footer is unreadable.
   */
  public CompletableFuture<Optional<ColumnDrop>> findOldestDrop(DataFile file) {
    // A marker has values only in the columns of a key, and expires before a later drop is due.
    if (MarkerFiles.isMarkerFile(file)) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    return Futures.callOperation(
            () -> {
              FileStores.StoredFile stored =
                  fileStores.resolvePath(tableStore, file.getPhysicalPath());
              return ParquetFooter.readObject(stored.store(), stored.key(), file.getByteCount());
            })
        .thenApply(
            footer ->
                drops.stream()
                    .filter(
                        drop ->
                            drop.fieldIds().isEmpty()
                                ? new StoredSchema(
                                        footer.getRoot(),
                                        file.hasFieldIds(),
                                        drop.previousDefinition())
                                    .hasUndeclaredField(droppedIds)
                                : storesDroppedField(
                                    footer.getRoot(),
                                    drop.previousDefinition().getSchema().getFields(),
                                    drop,
                                    file.hasFieldIds()))
                    .findFirst());
  }

  private static boolean storesDroppedField(
      ParquetField parent, List<Field> fields, ColumnDrop drop, boolean hasFieldIds) {
    for (int index = 0; index < fields.size(); index++) {
      Field field = fields.get(index);
      Optional<ParquetField> child =
          parent.shape() == ParquetField.Shape.STRUCT
              ? parent.findChild(field, drop.previousDefinition(), hasFieldIds)
              : parent.children().stream().skip(index).findFirst();
      if (child.isPresent()
          && (drop.fieldIds().contains(field.id())
              || storesDroppedField(child.get(), field.type().getChildren(), drop, hasFieldIds))) {
        return true;
      }
    }
    return false;
  }
}
