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
import org.jspecify.annotations.Nullable;

/** Checks staged files and copies them into an upload. It trusts nothing that a manifest states. */
record StagedFileCopier(
    TableDefinition definition, ObjectStore store, FileStores stores, Path temporaryDirectory) {
  /** Blocks, and throws {@link IllegalArgumentException} if the table cannot have the file. */
  DataFile copyFile(String stagedKey, Upload upload, String uniqueId) {
    Path local = temporaryDirectory.resolve(uniqueId + ".parquet");
    try {
      Transfers.awaitResult(store.downloadFile(stagedKey, local));
      ParquetFooter footer = ParquetFooter.readFile(local);
      checkChildren(footer, footer.getRoot(), Schema.ROOT_ID, definition.getSchema().getFields());
      boolean isExact = FileProfile.checkForeignFile(footer, FileRanges.ofFile(local)).isExact();
      Partition partition =
          computePartition(footer.describeFile(definition).setPath(local.toString()).build());
      String key =
          isExact
              ? ExactFileNames.derivePath(upload.createDataKey(uniqueId))
              : upload.createDataKey(uniqueId);
      Transfers.awaitResult(store.uploadFile(key, local));
      return footer.describeFile(definition).setPath(key).setPartition(partition).build();
    } catch (ObjectNotFoundException missing) {
      throw new MissingObjectException(stagedKey, store.getLocation(stagedKey));
    } catch (IllegalArgumentException | DamagedObjectException failure) {
      throw new IllegalArgumentException(
          "Cannot append " + store.getLocation(stagedKey) + ": " + failure.getMessage(), failure);
    } finally {
      ScratchDirectory.deleteDirectory(local);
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
