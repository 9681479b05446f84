package io.tablelog.parquet.deletion;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.DeletionVector;
import io.tablelog.core.runtime.Futures;
import io.tablelog.parquet.store.ByteRange;
import io.tablelog.parquet.store.DamagedObjectException;
import io.tablelog.parquet.store.FileStores.StoredFile;
import io.tablelog.parquet.store.RangeReader;
import io.tablelog.storage.ObjectStore;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.roaringbitmap.RoaringBitmap;

/** Reads the positions of files' deleted rows. Thread-safe. The caller owns each bitmap. */
public final class DeletionVectorReader {
  private static final int OBJECT_CONCURRENCY = 32;

  private final ObjectStore store;

  /** Creates a reader of vectors in a table's {@code store}, which must retry failed requests. */
  public DeletionVectorReader(ObjectStore store) {
    this.store = store;
  }

  /** Returns the deleted positions of {@code file}, without a request if it has no vector. */
  public CompletableFuture<RoaringBitmap> readVector(DataFile file) {
    return readVectors(List.of(file)).thenApply(bitmaps -> bitmaps.get(0));
  }

  /** Returns a bitmap for each of {@code files}. Close vectors of one object share a request. */
  public CompletableFuture<List<RoaringBitmap>> readVectors(List<DataFile> files) {
    RoaringBitmap[] bitmaps = new RoaringBitmap[files.size()];
    Map<String, Map<Integer, DeletionVector>> vectorsByPath = new LinkedHashMap<>();
    for (int index = 0; index < bitmaps.length; index++) {
      DeletionVector vector = files.get(index).findDeletionVector().orElse(null);
      if (vector == null) {
        bitmaps[index] = new RoaringBitmap();
      } else {
        vectorsByPath.computeIfAbsent(vector.path(), path -> new TreeMap<>()).put(index, vector);
      }
    }
    return Futures.mapConcurrently(
            List.copyOf(vectorsByPath.entrySet()),
            OBJECT_CONCURRENCY,
            object -> readObject(object.getKey(), object.getValue(), bitmaps))
        .thenApply(unused -> List.of(bitmaps));
  }

  private CompletableFuture<Void> readObject(
      String path, Map<Integer, DeletionVector> vectorsByIndex, RoaringBitmap[] bitmaps) {
    List<ByteRange> ranges =
        vectorsByIndex.values().stream()
            .map(vector -> ByteRange.ofLength(vector.offset(), vector.byteCount()))
            .toList();
    return DamagedObjectException.explainFailure(
        "Deletion vector " + path,
        Futures.collectResults(new RangeReader(new StoredFile(store, path)).readRanges(ranges))
            .thenApply(List::iterator)
            .thenAccept(
                blobs ->
                    vectorsByIndex.forEach(
                        (index, vector) -> bitmaps[index] = decodeVector(vector, blobs.next()))));
  }

  private static RoaringBitmap decodeVector(DeletionVector vector, ByteBuffer blob) {
    RoaringBitmap positions = DeletionVectorCodec.decodeBlob(blob);
    checkArgument(
        positions.getLongCardinality() == vector.cardinality(),
        "the blob has %s positions, but was committed with %s",
        positions.getLongCardinality(),
        vector.cardinality());
    return positions;
  }
}
