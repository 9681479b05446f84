package io.tablelog.iceberg.deletes;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.groupingBy;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.state.ExportKeys;
import io.tablelog.iceberg.deletes.DeleteFileStore.Sizes;
import io.tablelog.iceberg.metadata.IcebergLayout;
import io.tablelog.parquet.deletion.DeletionVectorReader;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.StoredObject;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericRecord;
import org.roaringbitmap.RoaringBitmap;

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

  /** A listing costs about as much as this many requests for sizes. */
  private static final int MIN_LISTED_COUNT = 12;

  /** A listing only saves writes, so a load does not wait for a slow one. */
  private static final Duration LISTING_TIMEOUT = Duration.ofSeconds(2);

  /** The vectors of a batch that are close in one object share a read. */
  private static final int BATCH_SIZE = 64;

  /** The sizes of each delete file that is stored or being converted, by location. */
  private final AsyncCache<String, Sizes> sizesByLocation =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumSize(MAX_CACHED_COUNT)
          .expireAfterWrite(MAX_CACHE_AGE)
          .buildAsync();

  /** It is fair, so a load's few vectors do not wait for all those of a large commit. */
  private final Semaphore permits = new Semaphore(MAX_CONCURRENT_COUNT, true);

  private final Executor encoders;

  private record Conversion(DataFile file, CompletableFuture<Sizes> result) {}

  public VectorConverter(Executor encoders) {
    this.encoders = encoders;
  }

  /** Returns those of {@code files} that an export lists with a delete file. */
  public static List<DataFile> listFilesWithVectors(Collection<DataFile> files) {
    return files.stream().filter(ExportKeys::hasDeleteFile).toList();
  }

  /**
   * Starts to convert those vectors of {@code addedFiles} that share an object with many others.
   * One listing for each object finds the delete files that their writer or another server has
   * stored. Blocks.
   */
  public void convertNewVectors(
      Collection<DataFile> addedFiles, IcebergLayout layout, Runnable countWrite) {
    List<List<DataFile>> groups =
        groupByObject(listUnknownFiles(listFilesWithVectors(addedFiles), layout)).stream()
            .filter(files -> files.size() >= MIN_LISTED_COUNT)
            .toList();
    Futures.mapConcurrently(
            groups, MAX_CONCURRENT_COUNT, files -> listUnconvertedFiles(files, layout))
        .join()
        .forEach(
            files ->
                startConversions(
                    files, layout, file -> completedFuture(Optional.empty()), countWrite));
  }

  /**
   * Returns a stored delete file for each of {@code files}, which all have a vector. Blocks.
   *
   * @param countWrite runs for each delete file that this call writes
   */
  public List<StoredVector> convertVectors(
      List<DataFile> files, IcebergLayout layout, Runnable countWrite) {
    DeleteFileStore store = new DeleteFileStore(layout);
    Map<DataFile, CompletableFuture<Sizes>> conversions =
        startConversions(files, layout, store::findFile, countWrite);
    List<StoredVector> vectors = new ArrayList<>();
    for (DataFile file : files) {
      Sizes sizes = requireNonNull(conversions.get(file)).join();
      vectors.add(
          new StoredVector(
              store.getKey(file),
              sizes.byteCount(),
              EncodedVectors.FIRST_BLOB_OFFSET,
              sizes.blobByteCount()));
    }
    return vectors;
  }

  /**
   * Takes the sizes of delete files from an earlier delete manifest, unless those of {@code files}
   * are cached. That saves a request for each of them. Blocks.
   */
  public void prefetchByteCounts(List<DataFile> files, String manifestKey, IcebergLayout layout) {
    if (listUnknownFiles(files, layout).size() > MIN_PREFETCHED_COUNT) {
      layout.getStore().getObject(manifestKey).join().ifPresent(this::cacheByteCounts);
    }
  }

  /** Discards the cached sizes of one table's delete files. */
  public void invalidateTable(ObjectStore tableStore) {
    String prefix = tableStore.getLocation(ExportKeys.DELETES_PREFIX);
    sizesByLocation.asMap().keySet().removeIf(location -> location.startsWith(prefix));
  }

  private void cacheByteCounts(StoredObject manifest) {
    try (var entries =
        new DataFileStream<GenericRecord>(
            new ByteArrayInputStream(manifest.bytes()), new GenericDatumReader<>())) {
      for (GenericRecord entry : entries) {
        GenericRecord file = (GenericRecord) entry.get("data_file");
        Sizes sizes =
            new Sizes(
                (Long) file.get("file_size_in_bytes"),
                file.hasField("content_size_in_bytes")
                    ? (Long) file.get("content_size_in_bytes")
                    : 0);
        sizesByLocation.put(file.get("file_path").toString(), completedFuture(sizes));
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private List<DataFile> listUnknownFiles(List<DataFile> files, IcebergLayout layout) {
    return files.stream()
        .filter(file -> sizesByLocation.getIfPresent(getLocation(file, layout)) == null)
        .toList();
  }

  private static Collection<List<DataFile>> groupByObject(List<DataFile> files) {
    return files.stream()
        .collect(groupingBy(file -> file.findDeletionVector().orElseThrow().path()))
        .values();
  }

  /** Also caches the sizes of the listed files, unless a manifest needs those of their blobs. */
  private CompletableFuture<List<DataFile>> listUnconvertedFiles(
      List<DataFile> filesOfObject, IcebergLayout layout) {
    DeleteFileStore store = new DeleteFileStore(layout);
    return store
        .listSiblings(filesOfObject.get(0), "")
        .completeOnTimeout(Map.of(), LISTING_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .thenApply(
            byteCounts -> {
              List<DataFile> unconverted = new ArrayList<>();
              for (DataFile file : filesOfObject) {
                Long byteCount = byteCounts.get(store.getKey(file));
                if (byteCount == null) {
                  unconverted.add(file);
                } else if (!layout.hasDeletionVectors()) {
                  sizesByLocation.put(
                      getLocation(file, layout), completedFuture(new Sizes(byteCount, 0)));
                }
              }
              return unconverted;
            });
  }

  @CanIgnoreReturnValue
  private Map<DataFile, CompletableFuture<Sizes>> startConversions(
      List<DataFile> files,
      IcebergLayout layout,
      Function<DataFile, CompletableFuture<Optional<Sizes>>> findFile,
      Runnable countWrite) {
    Map<DataFile, CompletableFuture<Sizes>> conversions = new HashMap<>();
    for (List<DataFile> filesOfObject : groupByObject(files)) {
      for (List<DataFile> batch : Lists.partition(filesOfObject, BATCH_SIZE)) {
        List<Conversion> started = new ArrayList<>();
        for (DataFile file : batch) {
          CompletableFuture<Sizes> result = new CompletableFuture<>();
          CompletableFuture<Sizes> shared =
              sizesByLocation.get(getLocation(file, layout), (location, executor) -> result);
          conversions.put(file, shared);
          if (shared == result) {
            started.add(new Conversion(file, result));
          }
        }
        if (!started.isEmpty()) {
          convertBatch(started, layout, findFile, countWrite);
        }
      }
    }
    return conversions;
  }

  private void convertBatch(
      List<Conversion> batch,
      IcebergLayout layout,
      Function<DataFile, CompletableFuture<Optional<Sizes>>> findFile,
      Runnable countWrite) {
    permits.acquireUninterruptibly(batch.size());
    Supplier<CompletableFuture<List<RoaringBitmap>>> vectors =
        Suppliers.memoize(
            () ->
                new DeletionVectorReader(layout.getStore())
                    .readVectors(Lists.transform(batch, Conversion::file)));
    for (int index = 0; index < batch.size(); index++) {
      Conversion conversion = batch.get(index);
      int vectorIndex = index;
      Function<List<RoaringBitmap>, CompletableFuture<Sizes>> createFile =
          bitmaps -> {
            countWrite.run();
            return new DeleteFileStore(layout)
                .createFile(conversion.file(), bitmaps.get(vectorIndex));
          };
      Futures.observeOutcome(
          Futures.callOperation(() -> findFile.apply(conversion.file()))
              .thenCompose(
                  stored ->
                      stored.isPresent()
                          ? completedFuture(stored.get())
                          : vectors.get().thenComposeAsync(createFile, encoders))
              .whenComplete((sizes, failure) -> permits.release()),
          conversion.result()::complete,
          conversion.result()::completeExceptionally);
    }
  }

  private static String getLocation(DataFile file, IcebergLayout layout) {
    return layout.getLocation(new DeleteFileStore(layout).getKey(file));
  }
}
