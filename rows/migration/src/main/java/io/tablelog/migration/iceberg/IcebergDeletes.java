package io.tablelog.migration.iceberg;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.Streams;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.Schema;
import io.tablelog.migration.source.SourceRoot;
import io.tablelog.migration.source.SourceStorage;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.util.ContentFileUtil;
import org.apache.iceberg.util.PartitionMap;
import org.roaringbitmap.RoaringBitmap;

/** Finds the deleted rows of the data files of one snapshot. Thread-safe. */
final class IcebergDeletes {
  private static final long MAX_CACHED_BYTE_COUNT = 256 << 20;
  private static final int ENTRY_BYTE_COUNT = 512;
  private static final Schema POSITION_SCHEMA =
      new Schema(
          List.of(
              new Field(
                  MetadataColumns.DELETE_FILE_PATH.fieldId(),
                  "file_path",
                  PrimitiveType.STRING,
                  true),
              new Field(
                  MetadataColumns.DELETE_FILE_POS.fieldId(), "pos", PrimitiveType.BIGINT, true)));

  private final SourceStorage storage;
  private final Map<String, List<DeleteFile>> deletesByPath = new HashMap<>();
  private final PartitionMap<List<DeleteFile>> deletesByPartition;

  /** For a specification whose partitions cannot be compared. */
  private final Map<Integer, List<DeleteFile>> deletesBySpecId = new HashMap<>();

  /** By the identity of a position delete file, its positions in each data file. */
  private final LoadingCache<DeleteFile, Map<String, RoaringBitmap>> positions =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(MAX_CACHED_BYTE_COUNT)
          .<DeleteFile, Map<String, RoaringBitmap>>weigher(
              (file, bitmaps) ->
                  bitmaps.values().stream()
                      .mapToInt(bitmap -> ENTRY_BYTE_COUNT + bitmap.getSizeInBytes())
                      .sum())
          .build(CacheLoader.from(this::readPositions));

  IcebergDeletes(SourceStorage storage, TableMetadata metadata, Collection<DeleteFile> deletes) {
    this.storage = storage;
    deletesByPartition = PartitionMap.create(metadata.specsById());
    for (DeleteFile delete : deletes) {
      checkArgument(
          delete.content() == FileContent.POSITION_DELETES,
          "it has equality deletes, such as %s; apply and remove them with rewrite_data_files and its option remove-dangling-deletes",
          delete.location());
      String path = ContentFileUtil.referencedDataFileLocation(delete);
      List<DeleteFile> group =
          path != null
              ? deletesByPath.computeIfAbsent(path, unused -> new ArrayList<>())
              : hasDroppedColumn(metadata, delete.specId())
                  ? deletesBySpecId.computeIfAbsent(delete.specId(), unused -> new ArrayList<>())
                  : deletesByPartition.computeIfAbsent(
                      delete.specId(), delete.partition(), ArrayList::new);
      group.add(delete);
    }
  }

  /**
   * Returns whether the specification has a field of a dropped column. Iceberg replaces its values
   * with null in each manifest that it rewrites, so a file and its deletes may then differ in it.
   */
  static boolean hasDroppedColumn(TableMetadata metadata, int specId) {
    return metadata.spec(specId).fields().stream()
        .anyMatch(field -> metadata.schema().findField(field.sourceId()) == null);
  }

  /** Returns the delete files that may apply to {@code file}. */
  List<DeleteFile> listDeletes(ContentFile<?> file) {
    if (deletesByPath.isEmpty() && deletesByPartition.isEmpty() && deletesBySpecId.isEmpty()) {
      return List.of();
    }
    return Streams.concat(
            Stream.ofNullable(deletesByPath.get(file.location())),
            Stream.ofNullable(deletesBySpecId.get(file.specId())),
            Stream.ofNullable(deletesByPartition.get(file.specId(), file.partition())))
        .flatMap(List::stream)
        .filter(delete -> delete.dataSequenceNumber() >= file.dataSequenceNumber())
        .toList();
  }

  /** A deletion vector includes the rows of all position deletes of its file. */
  RoaringBitmap readDeletedPositions(ContentFile<?> file) {
    List<DeleteFile> deletes = listDeletes(file);
    List<DeleteFile> vectors = deletes.stream().filter(ContentFileUtil::isDV).toList();
    checkArgument(
        vectors.size() <= 1, "file %s has %s deletion vectors", file.location(), vectors.size());
    if (!vectors.isEmpty()) {
      DeleteFile vector = vectors.get(0);
      IcebergFiles.checkFormat(vector, FileFormat.PUFFIN);
      return vector.recordCount() == 0
          ? new RoaringBitmap()
          : storage.readVector(
              vector.location(), vector.contentOffset(), vector.contentSizeInBytes());
    }
    RoaringBitmap deleted = new RoaringBitmap();
    for (DeleteFile delete : deletes) {
      IcebergFiles.checkFormat(delete, FileFormat.PARQUET);
      deleted.or(positions.getUnchecked(delete).getOrDefault(file.location(), new RoaringBitmap()));
    }
    return deleted;
  }

  private Map<String, RoaringBitmap> readPositions(DeleteFile delete) {
    DataFile file =
        DataFile.builder()
            .setPath(SourceRoot.normalizeLocation(delete.location()))
            .setByteCount(delete.fileSizeInBytes())
            .setRowCount(delete.recordCount())
            .build();
    Map<String, RoaringBitmap> bitmaps = new HashMap<>();
    storage
        .openRows(file, POSITION_SCHEMA, RoaringBitmap.bitmapOfRange(0, delete.recordCount()))
        .readRows(
            (row, index) -> {
              if (!(row[0] instanceof String path && row[1] instanceof Long position)) {
                throw new IllegalArgumentException(
                    "position delete file " + delete.location() + " lacks file_path or pos");
              }
              bitmaps
                  .computeIfAbsent(path, unused -> new RoaringBitmap())
                  .add(Math.toIntExact(position));
            });
    return bitmaps;
  }
}
