package io.tablelog.server.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.DeletionVector;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.parquet.deletion.DeletionVectorReader;
import io.tablelog.parquet.store.ScratchDirectory;
import io.tablelog.parquet.write.FileEncoder;
import io.tablelog.parquet.write.FileSchema;
import io.tablelog.parquet.write.WriterOptions;
import io.tablelog.storage.ObjectStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.Metrics;
import org.roaringbitmap.RoaringBitmap;

/**
 * Converts deletion vectors to the position-delete files of Iceberg format 2, one for each data
 * file. The exports and plans under one lease share the results. Thread-safe; blocks.
 */
final class PositionDeletes {
  private static final Field PATH =
      new Field(
          MetadataColumns.DELETE_FILE_PATH.fieldId(), "file_path", PrimitiveType.STRING, false);
  private static final Field POSITION =
      new Field(MetadataColumns.DELETE_FILE_POS.fieldId(), "pos", PrimitiveType.BIGINT, false);
  private static final FileSchema SCHEMA = new FileSchema(List.of(PATH, POSITION));

  /** About 50 MB of heap. An evicted vector is converted again when a plan needs it. */
  private static final int MAX_CACHED_COUNT = 100_000;

  private static final int MAX_LOADED_VECTOR_COUNT = 256;

  private record VectorKey(String dataLocation, DeletionVector vector) {}

  private record StoredDeletes(String location, long byteCount) {}

  private final DeletionVectorReader vectors;
  private final Supplier<ExportFiles> createFiles;
  private final AsyncCache<VectorKey, StoredDeletes> conversions =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(MAX_CACHED_COUNT).buildAsync();

  PositionDeletes(ObjectStore tableStore, Supplier<ExportFiles> createFiles) {
    this.vectors = new DeletionVectorReader(tableStore);
    this.createFiles = createFiles;
  }

  /** Returns a stored delete file for each of {@code files} that has a vector, in their order. */
  List<DeleteFile> convertVectors(Iterable<DataFile> files, IcebergLayout layout) {
    Map<VectorKey, DataFile> filesByKey =
        Maps.uniqueIndex(
            Iterables.filter(files, file -> file.findDeletionVector().isPresent()),
            file ->
                new VectorKey(layout.getLocation(file), file.findDeletionVector().orElseThrow()));
    Map<VectorKey, StoredDeletes> stored =
        conversions.getAll(filesByKey.keySet(), missing -> writeFiles(missing, filesByKey)).join();
    return filesByKey.entrySet().stream()
        .map(
            entry ->
                describeFile(
                    entry.getKey(),
                    requireNonNull(stored.get(entry.getKey())),
                    entry.getValue(),
                    layout))
        .toList();
  }

  private Map<VectorKey, StoredDeletes> writeFiles(
      Set<? extends VectorKey> keys, Map<VectorKey, DataFile> filesByKey) {
    ExportFiles output = createFiles.get();
    Map<VectorKey, StoredDeletes> stored = new HashMap<>();
    for (List<? extends VectorKey> group : Iterables.partition(keys, MAX_LOADED_VECTOR_COUNT)) {
      Iterator<RoaringBitmap> positions =
          vectors.readVectors(group.stream().map(filesByKey::get).toList()).join().iterator();
      for (VectorKey key : group) {
        byte[] bytes = encodeFile(key.dataLocation(), positions.next());
        String location = output.allocateLocation(".parquet");
        output.writeFile(location, bytes);
        stored.put(key, new StoredDeletes(location, bytes.length));
      }
    }
    output.awaitWrites();
    return stored;
  }

  private static byte[] encodeFile(String dataLocation, RoaringBitmap positions) {
    RowBatch batch = new RowBatch(SCHEMA.getColumns());
    try (var scratch = new ScratchDirectory(WriterOptions.DEFAULT.temporaryDirectory())) {
      FileEncoder encoder = new FileEncoder(SCHEMA, scratch::getPath);
      for (List<Integer> group : Iterables.partition(positions, RowBatch.TARGET_ROW_COUNT)) {
        batch.clearRows();
        group.forEach(position -> batch.appendRow(new Object[] {dataLocation, (long) position}));
        encoder.writeBatch(batch);
      }
      Path file = encoder.finishLocalFile();
      return Files.readAllBytes(file);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static DeleteFile describeFile(
      VectorKey key, StoredDeletes stored, DataFile dataFile, IcebergLayout layout) {
    // Readers that predate referenced_data_file find the data file by these bounds.
    Map<Integer, ByteBuffer> bounds =
        Map.of(PATH.id(), ByteBuffer.wrap(key.dataLocation().getBytes(UTF_8)));
    return FileMetadata.deleteFileBuilder(layout.getSpec())
        .ofPositionDeletes()
        .withFormat(FileFormat.PARQUET)
        .withPath(stored.location())
        .withFileSizeInBytes(stored.byteCount())
        .withPartition(layout.createFileConverter().apply(dataFile).partition())
        .withReferencedDataFile(key.dataLocation())
        .withMetrics(
            new Metrics(key.vector().cardinality(), null, null, null, null, bounds, bounds))
        .build();
  }
}
