package io.tablelog.parquet.deletion;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Streams;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.DeletionVector;
import io.tablelog.core.runtime.Futures;
import io.tablelog.parquet.store.ByteRange;
import io.tablelog.parquet.store.DamagedObjectException;
import io.tablelog.parquet.store.FileStores.StoredFile;
import io.tablelog.parquet.store.RangeReader;
import io.tablelog.storage.ObjectStore;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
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
    return readPositions(files, file -> List.of())
        .thenApply(vectors -> vectors.stream().map(DeletionVectorReader::mergeParts).toList());
  }

  /**
   * Returns the positions of each of {@code files}, and reads only the parts that {@code getKnown}
   * lacks.
   */
  public CompletableFuture<List<DeletedPositions>> readPositions(
      List<DataFile> files, Function<DataFile, List<DeletedPositions>> getKnown) {
    List<List<DeletionVector.Part>> vectors =
        files.stream().map(DataFile::listVectorParts).toList();
    Map<DeletionVector.Part, RoaringBitmap> bitmaps = new ConcurrentHashMap<>();
    Set<DeletionVector.Part> unreadParts = new LinkedHashSet<>();
    for (int index = 0; index < files.size(); index++) {
      for (DeletedPositions known : getKnown.apply(files.get(index))) {
        Streams.forEachPair(known.parts().stream(), known.bitmaps().stream(), bitmaps::put);
      }
      for (DeletionVector.Part part : vectors.get(index)) {
        if (!bitmaps.containsKey(part)) {
          unreadParts.add(part);
        }
      }
    }
    return readParts(unreadParts)
        .thenAccept(bitmaps::putAll)
        .thenApply(
            unused ->
                vectors.stream()
                    .map(
                        parts ->
                            new DeletedPositions(parts, parts.stream().map(bitmaps::get).toList()))
                    .toList());
  }

  /** Returns the positions of each of {@code parts}. Close parts of one object share a request. */
  public CompletableFuture<Map<DeletionVector.Part, RoaringBitmap>> readParts(
      Set<DeletionVector.Part> parts) {
    Map<String, List<DeletionVector.Part>> partsByPath = new LinkedHashMap<>();
    for (DeletionVector.Part part : parts) {
      partsByPath.computeIfAbsent(part.path(), path -> new ArrayList<>()).add(part);
    }
    Map<DeletionVector.Part, RoaringBitmap> bitmaps = new ConcurrentHashMap<>();
    return Futures.mapConcurrently(
            List.copyOf(partsByPath.entrySet()),
            OBJECT_CONCURRENCY,
            object -> readObject(object.getKey(), object.getValue(), bitmaps))
        .thenApply(unused -> bitmaps);
  }

  /** Returns a new bitmap with the positions of all parts, and checks that they are disjoint. */
  public static RoaringBitmap mergeParts(DeletedPositions positions) {
    RoaringBitmap union = positions.computeUnion();
    checkState(
        union.getLongCardinality()
            == positions.parts().stream().mapToLong(DeletionVector.Part::cardinality).sum(),
        "The parts %s of a deletion vector are not disjoint",
        positions.parts());
    return union;
  }

  private CompletableFuture<Void> readObject(
      String path,
      List<DeletionVector.Part> parts,
      Map<DeletionVector.Part, RoaringBitmap> bitmaps) {
    List<ByteRange> ranges =
        parts.stream().map(part -> ByteRange.ofLength(part.offset(), part.byteCount())).toList();
    return DamagedObjectException.explainFailure(
        "Deletion vector " + path,
        Futures.collectResults(new RangeReader(new StoredFile(store, path)).readRanges(ranges))
            .thenApply(List::iterator)
            .thenAccept(
                blobs -> parts.forEach(part -> bitmaps.put(part, decodePart(part, blobs.next())))));
  }

  private static RoaringBitmap decodePart(DeletionVector.Part part, ByteBuffer blob) {
    RoaringBitmap positions = DeletionVectorCodec.decodeBlob(blob);
    checkArgument(
        positions.getLongCardinality() == part.cardinality(),
        "the blob has %s positions, but was committed with %s",
        positions.getLongCardinality(),
        part.cardinality());
    return positions;
  }
}
