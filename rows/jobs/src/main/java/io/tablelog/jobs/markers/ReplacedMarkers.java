package io.tablelog.jobs.markers;

import io.tablelog.client.FileAllocator;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.parquet.deletion.DeletionVectorWriter;
import io.tablelog.parquet.read.TableReader;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.parquet.store.Transfers;
import io.tablelog.storage.ObjectStore;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.roaringbitmap.RoaringBitmap;

/**
 * Removes the markers that a later delete with a lower sequence value replaces. That happens only
 * after an append or a statement has added a row below its key's marker.
 */
public final class ReplacedMarkers {
  private ReplacedMarkers() {}

  /**
   * Returns the uploaded files that take the place of the marker file {@code file}, without any
   * marker of the keys at {@code positions}. They have digests, because only such a copy expires
   * when its original would.
   */
  public static List<DataFile> rewriteFile(
      TableDefinition definition,
      ObjectStore store,
      FileAllocator allocator,
      DataFile file,
      RoaringBitmap positions,
      Instant now) {
    // A marker file is never outside the table.
    TableReader reader = new TableReader(definition, store, new FileStores(Map.of()));
    Set<Long> replacedDigests = new HashSet<>();
    MarkerReader.readMarkers(
        reader,
        List.of(file),
        BoundPredicate.ALWAYS_TRUE,
        (unused, position, digest, sequence) -> {
          if (positions.contains(position)) {
            replacedDigests.add(digest);
          }
        });
    try (var markers = MarkerWriter.createForDigests(definition, store, allocator)) {
      MarkerReader.readMarkers(
          reader,
          List.of(file),
          BoundPredicate.ALWAYS_TRUE,
          (unused, position, digest, sequence) -> {
            if (!replacedDigests.contains(digest)) {
              markers.writeDigest(digest, sequence);
            }
          });
      var vectors = new DeletionVectorWriter(store, allocator::allocateVectorPath);
      List<DataFile> files =
          markers.finishFiles(
              vectors, new MarkerTimes(store).resolveDeletionTime(file, now).toEpochMilli());
      Transfers.awaitResult(vectors.uploadVectors());
      return files;
    }
  }
}
