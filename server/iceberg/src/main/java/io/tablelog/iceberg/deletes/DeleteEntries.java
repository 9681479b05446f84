package io.tablelog.iceberg.deletes;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tablelog.core.file.DataFile;
import io.tablelog.iceberg.metadata.IcebergLayout;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.StructLike;

/** Describes stored vectors as the entries of manifests and plans, one for each data file. */
public final class DeleteEntries {
  private DeleteEntries() {}

  /** Polars finds the data file of an entry only by its bounds. */
  public static List<DeleteFile> describeForManifest(
      List<DataFile> files, List<StoredVector> vectors, IcebergLayout layout) {
    return describeVectors(files, vectors, layout, /* hasBounds= */ true);
  }

  /** A task refers to its entry, and the bounds of a Puffin object would only double its size. */
  public static List<DeleteFile> describeForPlan(
      List<DataFile> files, List<StoredVector> vectors, IcebergLayout layout) {
    return describeVectors(files, vectors, layout, /* hasBounds= */ !layout.hasDeletionVectors());
  }

  private static List<DeleteFile> describeVectors(
      List<DataFile> files, List<StoredVector> vectors, IcebergLayout layout, boolean hasBounds) {
    List<FileMetadata.Builder> builders =
        layout.getSpecs().stream()
            .map(spec -> FileMetadata.deleteFileBuilder(spec).ofPositionDeletes())
            .toList();
    Function<DataFile, StructLike> partitions = layout.createPartitionConverter();
    Map<String, String> locationsByKey = new HashMap<>();
    List<DeleteFile> entries = new ArrayList<>();
    for (DataFile file : files) {
      StoredVector vector = vectors.get(entries.size());
      String dataLocation = layout.getLocation(file);
      Map<Integer, ByteBuffer> bounds =
          hasBounds
              ? Map.of(
                  MetadataColumns.DELETE_FILE_PATH.fieldId(),
                  ByteBuffer.wrap(dataLocation.getBytes(UTF_8)))
              : null;
      FileMetadata.Builder entry =
          builders
              .get(layout.getSpec(file).specId())
              .withPath(locationsByKey.computeIfAbsent(vector.key(), layout::getLocation))
              .withFormat(layout.hasDeletionVectors() ? FileFormat.PUFFIN : FileFormat.PARQUET)
              .withFileSizeInBytes(vector.objectByteCount())
              .withPartition(partitions.apply(file))
              .withReferencedDataFile(dataLocation)
              .withMetrics(
                  new Metrics(file.getDeletedRowCount(), null, null, null, null, bounds, bounds));
      if (layout.hasDeletionVectors()) {
        entry.withContentOffset(vector.blobOffset()).withContentSizeInBytes(vector.blobByteCount());
      }
      entries.add(entry.build());
    }
    return entries;
  }
}
