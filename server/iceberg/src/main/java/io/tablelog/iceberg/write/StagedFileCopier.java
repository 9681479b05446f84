package io.tablelog.iceberg.write;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import io.tablelog.client.internal.support.ScratchDirectory;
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
import io.tablelog.parquet.store.Transfers;
import io.tablelog.parquet.store.WorkingMemory;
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
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.iceberg.avro.AvroSchemaUtil;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.RowGroup;
import org.jspecify.annotations.Nullable;

/**
 * Checks staged files and copies them into an upload. It rewrites a file that a reader would
 * misread, and trusts nothing that a manifest states.
 */
record StagedFileCopier(
    TableDefinition definition, ObjectStore store, FileStores stores, Path temporaryDirectory) {
  private static final long REWRITE_MEMORY_BYTE_COUNT = 16 << 20;

  /** For the pages that the checks and rewrites of all requests hold. */
  private static final WorkingMemory HEAP = new WorkingMemory(Runtime.getRuntime().maxMemory() / 8);

  /** For the downloads of all requests. It is allocated before {@link #HEAP}. */
  private static final WorkingMemory DISK = new WorkingMemory(2L << 30);

  private record CheckedFile(boolean isExact, Partition partition) {}

  /** Blocks, and throws {@link IllegalArgumentException} if the table cannot have the file. */
  DataFile copyFile(ManifestEntry entry, Upload upload, String uniqueId) {
    return callWithBudget(DISK, entry.byteCount(), () -> checkAndCopy(entry, upload, uniqueId));
  }

  private DataFile checkAndCopy(ManifestEntry entry, Upload upload, String uniqueId) {
    String stagedKey = entry.object().key();
    Path local = temporaryDirectory.resolve(uniqueId + ".parquet");
    try {
      Transfers.awaitResult(store.downloadFile(stagedKey, local));
      ParquetFooter footer = ParquetFooter.readFile(local);
      checkArgument(
          footer.getByteCount() == entry.byteCount() && footer.getRowCount() == entry.rowCount(),
          "it has %s bytes and %s rows, but its manifest states %s bytes and %s rows",
          footer.getByteCount(),
          footer.getRowCount(),
          entry.byteCount(),
          entry.rowCount());
      checkChildren(footer, footer.getRoot(), Schema.ROOT_ID, definition.getSchema().getFields());
      checkPartitionColumns(footer, entry.partitionColumnIds());
      CheckedFile checked =
          callWithBudget(HEAP, estimateCheckByteCount(footer), () -> checkValues(footer, local));
      DataFile.Builder file =
          footer
              .describeFile(definition.withPartitionSpec(checked.partition().getSpec()))
              .setPartition(checked.partition());
      if (!checked.isExact() && footer.getRowCount() > 0) {
        return callWithBudget(
            HEAP,
            estimateRewriteByteCount(footer),
            () ->
                rewriteFile(
                    file.setPath(local.toString()).build(), upload.createDataKey(uniqueId)));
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

  private CheckedFile checkValues(ParquetFooter footer, Path local) {
    return new CheckedFile(
        FileProfile.checkForeignFile(footer, FileRanges.ofFile(local)).isExact(),
        computePartition(footer.describeFile(definition).setPath(local.toString()).build()));
  }

  private static <T> T callWithBudget(WorkingMemory budget, long byteCount, Supplier<T> work) {
    WorkingMemory.Allocation allocation = budget.allocateBytes(byteCount);
    try (allocation) {
      return work.get();
    }
  }

  /** A check reads one chunk at a time, and a page or dictionary can be as large as its chunk. */
  private static long estimateCheckByteCount(ParquetFooter footer) {
    return footer.getMetadata().getRow_groups().stream()
        .flatMapToLong(StagedFileCopier::estimateChunkByteCounts)
        .max()
        .orElse(0);
  }

  private static long estimateRewriteByteCount(ParquetFooter footer) {
    return REWRITE_MEMORY_BYTE_COUNT
        + footer.getMetadata().getRow_groups().stream()
            .mapToLong(group -> estimateChunkByteCounts(group).sum())
            .max()
            .orElse(0);
  }

  /** A long page is copied once while it is read. A damaged footer may state any size. */
  private static LongStream estimateChunkByteCounts(RowGroup group) {
    return group.getColumns().stream()
        .filter(ColumnChunk::isSetMeta_data)
        .map(ColumnChunk::getMeta_data)
        .mapToLong(
            chunk -> chunk.getTotal_uncompressed_size() + 2 * chunk.getTotal_compressed_size())
        .map(byteCount -> Longs.constrainToRange(byteCount, 0, HEAP.getByteCount()));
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
