package io.tablelog.jobs.importing;

import com.google.common.collect.ImmutableSet;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.Partition;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.PartitionField;
import io.tablelog.core.schema.PartitionSpec;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.Value;
import io.tablelog.parquet.format.FileProfile;
import io.tablelog.parquet.format.FileRanges;
import io.tablelog.parquet.format.ParquetFooter;
import io.tablelog.parquet.store.DamagedObjectException;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.parquet.store.Transfers;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Describes a file again as a migration did, without the metadata of its source. */
public final class MigratedFiles {
  private MigratedFiles() {}

  /**
   * Returns the descriptions that a file may have got under one of {@code definitions}. Blocks.
   *
   * @param key the file's path below {@code root}
   * @param timeZone the zone of a timestamp in {@code key} that has no offset
   */
  public static List<DataFile> listDescriptions(
      FileStores stores,
      List<TableDefinition> definitions,
      String root,
      String key,
      long byteCount,
      ZoneId timeZone) {
    FileStores.StoredFile stored = stores.resolveLocation(root + "/" + key);
    ParquetFooter footer =
        Transfers.awaitResult(ParquetFooter.readObject(stored.store(), stored.key(), byteCount));
    boolean lacksNan =
        !FileProfile.inspectFile(
                footer, FileRanges.ofObject(stored.store(), stored.key(), byteCount))
            .columnsByDefect()
            .containsKey(FileProfile.Defect.NAN_OUTSIDE_BOUNDS);
    List<DataFile> descriptions = new ArrayList<>();
    for (boolean hasFieldIds : List.of(false, true)) {
      DataFile.Builder file =
          DataFile.builder()
              .setPath(root + "/" + key)
              .setByteCount(byteCount)
              .setRowCount(footer.getRowCount())
              .setHasFieldIds(hasFieldIds);
      for (TableDefinition definition : definitions) {
        ValueChecks values = new ValueChecks(stores, definition, file.build(), footer, lacksNan);
        for (PartitionSpec spec : definition.getPartitioning().specs()) {
          try {
            for (Partition partition : listPartitions(values, spec, key, timeZone)) {
              file.setPartition(partition);
              descriptions.add(
                  new ValueChecks(stores, definition, file.build(), footer, lacksNan)
                      .correctStatistics());
            }
          } catch (IllegalArgumentException | DamagedObjectException ignored) {
            // The file was described under another definition or specification.
          }
        }
      }
    }
    return descriptions;
  }

  /** Returns the file's partition in an Iceberg source, and in a Delta source if that differs. */
  private static Set<Partition> listPartitions(
      ValueChecks values, PartitionSpec spec, String key, ZoneId timeZone) {
    Partition icebergPartition = Partition.EMPTY;
    Partition deltaPartition = Partition.EMPTY;
    for (PartitionField field : spec.fields()) {
      Field column = values.definition().getSchema().getField(field.sourceId());
      Value value =
          values.findStoredColumn(column).isPresent() && values.footer().getRowCount() > 0
              ? values.readFirstValue(column)
              : HivePaths.parseValue(
                  column, getDirectoryText(values.definition(), column, key), timeZone);
      Value transformed = value == null ? null : field.applyTransform(value);
      icebergPartition = icebergPartition.appendValue(field, transformed);
      deltaPartition =
          deltaPartition.appendValue(
              field, ValueChecks.isConvertedToNull(column, value) ? null : transformed);
    }
    return ImmutableSet.of(icebergPartition, deltaPartition);
  }

  private static String getDirectoryText(TableDefinition definition, Field column, String key) {
    return HivePaths.parsePartitionTexts(key).entrySet().stream()
        .filter(
            entry ->
                definition.getImportedNames(column.id()).stream()
                    .anyMatch(entry.getKey()::equalsIgnoreCase))
        .map(Map.Entry::getValue)
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("The path lacks column " + column.name()));
  }
}
