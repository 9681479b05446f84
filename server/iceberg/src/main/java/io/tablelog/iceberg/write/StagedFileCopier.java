package io.tablelog.iceberg.write;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Lists;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.Partition;
import io.tablelog.core.file.Upload;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.PartitionField;
import io.tablelog.core.schema.PartitionSpec;
import io.tablelog.core.schema.Schema;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.Type;
import io.tablelog.core.schema.Value;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.parquet.batch.ScalarVector;
import io.tablelog.parquet.copy.FileCopier;
import io.tablelog.parquet.format.ExactFileNames;
import io.tablelog.parquet.format.FileProfile;
import io.tablelog.parquet.format.FileRanges;
import io.tablelog.parquet.format.ParquetField;
import io.tablelog.parquet.format.ParquetFooter;
import io.tablelog.parquet.format.ParquetTypes;
import io.tablelog.parquet.read.DataFileReader;
import io.tablelog.parquet.read.TableReader;
import io.tablelog.parquet.store.DamagedObjectException;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.parquet.store.ScratchDirectory;
import io.tablelog.parquet.store.Transfers;
import io.tablelog.parquet.write.WriterOptions;
import io.tablelog.storage.ObjectNotFoundException;
import io.tablelog.storage.ObjectStore;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.iceberg.avro.AvroSchemaUtil;
import org.jspecify.annotations.Nullable;

/**
 * Checks staged files and copies them into an upload. It rewrites a file that a reader would
 * misread, and trusts nothing that a manifest states.
 */
record StagedFileCopier(
    TableDefinition definition, ObjectStore store, FileStores stores, Path temporaryDirectory) {
  private static final long REWRITE_MEMORY_BYTE_COUNT = 16 << 20;

  /**
   * Blocks, and throws {@link IllegalArgumentException} if the table cannot have the file.
   *
   * @param partitionColumnIds the columns for which the file's manifest entry has a partition value
   */
  DataFile copyFile(
      String stagedKey, Set<Integer> partitionColumnIds, Upload upload, String uniqueId) {
    Path local = temporaryDirectory.resolve(uniqueId + ".parquet");
    try {
      Transfers.awaitResult(store.downloadFile(stagedKey, local));
      ParquetFooter footer = ParquetFooter.readFile(local);
      checkChildren(footer, footer.getRoot(), Schema.ROOT_ID, definition.getSchema().getFields());
      checkPartitionColumns(footer, partitionColumnIds);
      boolean isExact = FileProfile.checkForeignFile(footer, FileRanges.ofFile(local)).isExact();
      Partition partition =
          computePartition(footer.describeFile(definition).setPath(local.toString()).build());
      DataFile.Builder file =
          footer
              .describeFile(definition.withPartitionSpec(partition.getSpec()))
              .setPartition(partition);
      if (!isExact && footer.getRowCount() > 0) {
        return rewriteFile(file.setPath(local.toString()).build(), upload.createDataKey(uniqueId));
      }
      String key = ExactFileNames.derivePath(upload.createDataKey(uniqueId));
      Transfers.awaitResult(store.uploadFile(key, local));
      return file.setPath(key).build();
    } catch (ObjectNotFoundException missing) {
      throw new MissingObjectException(stagedKey, store.getLocation(stagedKey));
    } catch (IllegalArgumentException | DamagedObjectException failure) {
      throw new IllegalArgumentException(
          "Cannot append " + store.getLocation(stagedKey) + ": " + failure.getMessage(), failure);
    } finally {
      ScratchDirectory.deleteDirectory(local);
    }
  }

  private DataFile rewriteFile(DataFile file, String key) {
    WriterOptions options =
        WriterOptions.DEFAULT
            .withTemporaryDirectory(temporaryDirectory)
            .withTargetByteCount(Long.MAX_VALUE)
            .withMemoryByteCount(REWRITE_MEMORY_BYTE_COUNT);
    return new FileCopier(new TableReader(definition, store, stores), store, () -> key, options)
        .copyLiveRows(List.of(file), List.of(), 1)
        .outputs()
        .get(0);
  }

  /**
   * Iceberg's readers would take such a column from the manifest, which the table does not keep.
   */
  private void checkPartitionColumns(ParquetFooter footer, Set<Integer> partitionColumnIds) {
    for (Field column : definition.getSchema().getFields()) {
      checkArgument(
          !partitionColumnIds.contains(column.id())
              || footer
                  .getRoot()
                  .findChild(column, definition, /* hasFieldIds= */ true)
                  .isPresent(),
          "partition column '%s' has a value only in the manifest; store it in the file",
          column.name());
    }
  }

  /** Matches by field id, because the writer may have loaded an earlier schema. */
  private void checkChildren(
      ParquetFooter footer, ParquetField parent, int parentId, List<Field> fields) {
    Set<Integer> storedIds = new HashSet<>();
    for (ParquetField stored : parent.children()) {
      int id = stored.getFieldId().orElse(0);
      checkArgument(
          id > 0 && id <= definition.getLastFieldId() && storedIds.add(id),
          "column '%s' has a missing, unknown or repeated field id",
          stored.getName());
      Field field = definition.getSchema().findField(id).orElse(null);
      if (field == null) {
        // Iceberg's writers store a name in the form that Avro allows.
        checkArgument(
            fields.stream()
                .flatMap(
                    live -> Stream.of(live.name(), AvroSchemaUtil.makeCompatibleName(live.name())))
                .noneMatch(stored.getName()::equalsIgnoreCase),
            "column '%s' has been replaced since the file was written; load the table again, and write new files",
            stored.getName());
        continue;
      }
      Type type = ParquetTypes.convertField(stored).type();
      checkArgument(
          fields.contains(field)
              && (type.isNested()
                  ? type.getClass() == field.type().getClass()
                  : type.equals(field.type()) || type.canWidenTo(field.type())),
          "column '%s' has type %s, expected %s",
          field.name(),
          type,
          field.type());
      checkArgument(
          field.nullable()
              || !stored.isNullable()
              || (parentId == Schema.ROOT_ID
                  && !type.isNested()
                  && footer.computeStatistics(stored, id).nullCount() == 0),
          "required column '%s' may contain nulls",
          field.name());
      checkChildren(footer, stored, id, field.type().getChildren());
    }
    for (Field field : fields) {
      checkArgument(
          field.nullable() || storedIds.contains(field.id()),
          "required column '%s' is missing",
          field.name());
    }
  }

  /** Prefers the current specification. The writer may have begun under any other. */
  private Partition computePartition(DataFile file) {
    return Stream.concat(
            Stream.of(definition.getPartitionSpec()),
            Lists.reverse(definition.getPartitioning().specs()).stream())
        .distinct()
        .flatMap(spec -> findPartition(file, spec).stream())
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("its rows belong to several partitions"));
  }

  private Optional<Partition> findPartition(DataFile file, PartitionSpec spec) {
    Map<Integer, @Nullable Value> sourceValues = new HashMap<>();
    TableReader table = new TableReader(definition, store, stores);
    for (PartitionField field : spec.fields()) {
      DataFileReader reader =
          Transfers.awaitResult(
              table.openFile(file, List.of(definition.getSchema().getField(field.sourceId()))));
      Set<@Nullable Value> results = new HashSet<>();
      for (RowBatch batch = reader.readBatch(); batch != null; batch = reader.readBatch()) {
        ScalarVector column = (ScalarVector) batch.getColumn(0);
        sourceValues.put(field.sourceId(), column.isNull(0) ? null : column.getValue(0));
        for (int index = 0; index < batch.getRowCount(); index++) {
          results.add(column.isNull(index) ? null : field.applyTransform(column.getValue(index)));
        }
        if (results.size() > 1) {
          return Optional.empty();
        }
      }
    }
    return Optional.of(
        Partition.computePartition(definition, spec, column -> sourceValues.get(column.id())));
  }
}
