package io.tablelog.iceberg.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.DeletionVector;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.state.ExportKeys;
import io.tablelog.parquet.deletion.DeletionVectorReader;
import io.tablelog.storage.CreateResult;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.StoredObject;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericRecord;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.StructLike;

/**
 * Converts deletion vectors to Iceberg's delete files, one for each data file. The key of a delete
 * file follows from its vector, so all servers, exports and plans share one conversion.
 * Thread-safe.
 */
public final class VectorConverter {
  /** About 50 MB of heap. */
  private static final int MAX_CACHED_COUNT = 200_000;

  /** At 110 ms for each, this stays below the 3,500 writes a second that S3 allows on a prefix. */
  private static final int MAX_CONCURRENT_COUNT = 256;

  /** Fewer concurrent requests for sizes take no longer than reading a manifest. */
  private static final int MIN_PREFETCHED_COUNT = 32;

  /** Bounds how long a plan names a delete file that the store has lost. */
  private static final Duration MAX_CACHE_AGE = Duration.ofHours(1);

  /** The size of each delete file that is stored or being converted, by location. */
  private final AsyncCache<String, Long> byteCounts =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumSize(MAX_CACHED_COUNT)
          .expireAfterWrite(MAX_CACHE_AGE)
          .buildAsync();

  /** It is fair, so a load's few vectors do not wait for all those of a large commit. */
  private final Semaphore permits = new Semaphore(MAX_CONCURRENT_COUNT, true);

  private final Executor encoders;

  public VectorConverter(Executor encoders) {
    this.encoders = encoders;
  }

  /** Returns those of {@code files} that have a deletion vector. */
  public static List<DataFile> listFilesWithVectors(List<DataFile> files) {
    return files.stream().filter(file -> file.findDeletionVector().isPresent()).toList();
  }

  /** Returns a stored delete file for each of {@code files}, which all have a vector. Blocks. */
  public List<DeleteFile> convertVectors(List<DataFile> files, IcebergLayout layout) {
    List<String> keys = files.stream().map(file -> getKey(file, layout)).toList();
    List<CompletableFuture<Long>> conversions = new ArrayList<>();
    for (int index = 0; index < files.size(); index++) {
      conversions.add(getByteCount(keys.get(index), files.get(index), layout));
    }
    List<Long> storedByteCounts = Futures.collectResults(conversions).join();
    List<FileMetadata.Builder> builders =
        layout.getSpecs().stream()
            .map(spec -> FileMetadata.deleteFileBuilder(spec).ofPositionDeletes())
            .toList();
    Function<DataFile, StructLike> partitions = layout.createPartitionConverter();
    List<DeleteFile> deleteFiles = new ArrayList<>();
    for (int index = 0; index < files.size(); index++) {
      FileMetadata.Builder builder = builders.get(layout.getSpec(files.get(index)).specId());
      builder
          .withPath(layout.getLocation(keys.get(index)))
          .withFileSizeInBytes(storedByteCounts.get(index))
          .withPartition(partitions.apply(files.get(index)));
      deleteFiles.add(describeVector(files.get(index), layout, builder));
    }
    return deleteFiles;
  }

  /**
   * Takes the sizes of delete files from an earlier delete manifest, unless those of {@code files}
   * are cached. That saves a request for each of them. Blocks.
   */
  public void prefetchByteCounts(List<DataFile> files, String manifestKey, IcebergLayout layout) {
    long unknownCount =
        files.stream()
            .filter(
                file -> byteCounts.getIfPresent(layout.getLocation(getKey(file, layout))) == null)
            .count();
    if (unknownCount > MIN_PREFETCHED_COUNT) {
      layout.getStore().getObject(manifestKey).join().ifPresent(this::cacheByteCounts);
    }
  }

  /** Discards the cached sizes of one table's delete files. */
  public void invalidateTable(ObjectStore tableStore) {
    String prefix = tableStore.getLocation(ExportKeys.DELETES_PREFIX);
    byteCounts.asMap().keySet().removeIf(location -> location.startsWith(prefix));
  }

  private void cacheByteCounts(StoredObject manifest) {
    try (var entries =
        new DataFileStream<GenericRecord>(
            new ByteArrayInputStream(manifest.bytes()), new GenericDatumReader<>())) {
      for (GenericRecord entry : entries) {
        GenericRecord file = (GenericRecord) entry.get("data_file");
        byteCounts.put(
            file.get("file_path").toString(),
            completedFuture((Long) file.get("file_size_in_bytes")));
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private CompletableFuture<Long> getByteCount(String key, DataFile file, IcebergLayout layout) {
    CompletableFuture<Long> conversion = new CompletableFuture<>();
    CompletableFuture<Long> shared =
        byteCounts.get(layout.getLocation(key), (location, executor) -> conversion);
    if (shared == conversion) {
      permits.acquireUninterruptibly();
      Futures.observeOutcome(
          Futures.callOperation(() -> findOrCreateFile(key, file, layout))
              .whenComplete((byteCount, failure) -> permits.release()),
          conversion::complete,
          conversion::completeExceptionally);
    }
    return shared;
  }

  private CompletableFuture<Long> findOrCreateFile(
      String key, DataFile file, IcebergLayout layout) {
    ObjectStore store = layout.getStore();
    return store
        .headObject(key)
        .thenCompose(
            stored ->
                stored.isPresent()
                    ? repairIfTruncated(key, stored.get().byteCount(), file, layout)
                    : encodeFile(file, layout).thenCompose(bytes -> createFile(store, key, bytes)));
  }

  private CompletableFuture<Long> repairIfTruncated(
      String key, long byteCount, DataFile file, IcebergLayout layout) {
    ObjectStore store = layout.getStore();
    byte[] magic = (layout.hasDeletionVectors() ? "PFA1" : "PAR1").getBytes(UTF_8);
    CompletableFuture<byte[]> lastBytes =
        byteCount <= magic.length
            ? completedFuture(new byte[0])
            : store.getRange(key, byteCount - magic.length, magic.length);
    return lastBytes.thenCompose(
        stored ->
            Arrays.equals(stored, magic)
                ? completedFuture(byteCount)
                : encodeFile(file, layout)
                    .thenCompose(
                        bytes ->
                            store.putObject(key, bytes).thenApply(unused -> (long) bytes.length)));
  }

  /** A concurrent server may be of another release, which encodes other bytes. */
  private static CompletableFuture<Long> createFile(ObjectStore store, String key, byte[] bytes) {
    return store
        .createIfAbsent(key, bytes)
        .thenCompose(
            result ->
                result == CreateResult.CREATED
                    ? completedFuture((long) bytes.length)
                    : store.headObject(key).thenApply(stored -> stored.orElseThrow().byteCount()));
  }

  private CompletableFuture<byte[]> encodeFile(DataFile file, IcebergLayout layout) {
    String location = layout.getLocation(file);
    if (!layout.hasDeletionVectors()) {
      return new DeletionVectorReader(layout.getStore())
          .readVector(file)
          .thenApplyAsync(
              positions -> DeleteFileEncoder.encodePositions(location, positions), encoders);
    }
    DeletionVector vector = file.findDeletionVector().orElseThrow();
    return layout
        .getStore()
        .getRange(vector.path(), vector.offset(), Math.toIntExact(vector.byteCount()))
        .thenApplyAsync(
            blob -> DeleteFileEncoder.encodePuffin(location, blob, vector.cardinality()), encoders);
  }

  private static String getKey(DataFile file, IcebergLayout layout) {
    return ExportKeys.getDeleteFileKey(
        file.findDeletionVector().orElseThrow(), layout.getLocation(file), layout.getFormat());
  }

  private static DeleteFile describeVector(
      DataFile file, IcebergLayout layout, FileMetadata.Builder builder) {
    DeletionVector vector = file.findDeletionVector().orElseThrow();
    String location = layout.getLocation(file);
    builder.withReferencedDataFile(location);
    if (layout.hasDeletionVectors()) {
      return builder
          .withFormat(FileFormat.PUFFIN)
          .withRecordCount(vector.cardinality())
          .withContentOffset(DeleteFileEncoder.BLOB_OFFSET)
          .withContentSizeInBytes(vector.byteCount())
          .build();
    }
    // Readers that predate referenced_data_file find the data file by these bounds.
    Map<Integer, ByteBuffer> bounds =
        Map.of(
            MetadataColumns.DELETE_FILE_PATH.fieldId(), ByteBuffer.wrap(location.getBytes(UTF_8)));
    return builder
        .withFormat(FileFormat.PARQUET)
        .withMetrics(new Metrics(vector.cardinality(), null, null, null, null, bounds, bounds))
        .build();
  }
}
