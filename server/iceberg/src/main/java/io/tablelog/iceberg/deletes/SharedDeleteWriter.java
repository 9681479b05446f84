package io.tablelog.iceberg.deletes;

import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Streams;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.DeletionVector;
import io.tablelog.core.format.DeleteObject;
import io.tablelog.core.runtime.Futures;
import io.tablelog.iceberg.metadata.ExportFiles;
import io.tablelog.iceberg.metadata.IcebergLayout;
import io.tablelog.parquet.deletion.DeletedPositions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import org.roaringbitmap.RoaringBitmap;

/**
 * Writes the vectors of many data files to few objects. Thread-safe; blocks, but not for writes.
 */
public final class SharedDeleteWriter {
  /** pyiceberg and Polars fetch and decode a whole Puffin object for one vector. */
  private static final double TARGET_BYTE_COUNT = 1 << 20;

  /** Trino reads a whole Parquet file for each of its data files. */
  private static final double TARGET_POSITION_COUNT = 1 << 17;

  private static final int FOOTER_BYTE_COUNT_PER_BLOB = 300;

  /** A smaller object is merged with its changed neighbours, so that objects stay few. */
  private static final double MIN_REUSED_FRACTION = 0.25;

  /** Bounds the memory of the objects that are being read or encoded. */
  private final Semaphore permits = new Semaphore(64, true);

  private final PositionCache positions = new PositionCache();
  private final Executor encoders;

  /** Some {@code objects}, and the {@code vectors} in them in the order of their files. */
  public record Result(List<DeleteObject> objects, List<StoredVector> vectors) {}

  public SharedDeleteWriter(Executor encoders) {
    this.encoders = encoders;
  }

  /**
   * Returns objects that hold exactly the vectors of the distinct {@code files}.
   *
   * @param reusable each is kept if all of its files are unchanged, and still consecutive
   */
  public Result writeVectors(
      List<DataFile> files, List<DeleteObject> reusable, IcebergLayout layout, ExportFiles output) {
    Map<Long, DeleteObject> reusableByFirstHash = new HashMap<>();
    reusable.stream()
        .filter(object -> object.getBlobByteCountsCount() > 0)
        .forEach(object -> reusableByFirstHash.put(object.getFirstFileHash(), object));
    List<CompletableFuture<DeleteObject>> objects = new ArrayList<>();
    int start = 0;
    double fraction = 0;
    for (int index = 0; index < files.size(); ) {
      DeleteObject kept = reusableByFirstHash.get(files.get(index).computeHash());
      boolean isKept = kept != null && hasFiles(kept, files.subList(index, files.size()));
      double addedFraction = estimateFraction(files.get(index), layout);
      if (index > start && (isKept || fraction + addedFraction > 1)) {
        objects.add(writeObject(files.subList(start, index), layout, output));
        start = index;
        fraction = 0;
      }
      if (kept != null && isKept) {
        objects.add(completedFuture(kept));
        index += kept.getBlobByteCountsCount();
        start = index;
      } else {
        fraction += addedFraction;
        index++;
      }
    }
    if (start < files.size()) {
      objects.add(writeObject(files.subList(start, files.size()), layout, output));
    }
    return describeObjects(Futures.collectResults(objects).join(), files, layout);
  }

  private static boolean hasFiles(DeleteObject object, List<DataFile> remainingFiles) {
    int fileCount = object.getBlobByteCountsCount();
    return fileCount <= remainingFiles.size()
        && computeDigest(remainingFiles.subList(0, fileCount)) == object.getDigest();
  }

  private static long computeDigest(List<DataFile> files) {
    return files.stream().mapToLong(DataFile::computeHash).sum();
  }

  /** Returns the share of an object that the vector of {@code file} takes. */
  private static double estimateFraction(DataFile file, IcebergLayout layout) {
    return layout.hasDeletionVectors()
        ? (FOOTER_BYTE_COUNT_PER_BLOB
                + file.listVectorParts().stream().mapToLong(DeletionVector.Part::byteCount).sum())
            / TARGET_BYTE_COUNT
        : file.getDeletedRowCount() / TARGET_POSITION_COUNT;
  }

  private CompletableFuture<DeleteObject> writeObject(
      List<DataFile> files, IcebergLayout layout, ExportFiles output) {
    permits.acquireUninterruptibly();
    return Futures.callOperation(() -> positions.readPositions(files, layout))
        .thenApplyAsync(
            vectors -> {
              EncodedVectors encoded =
                  EncodedVectors.encodeVectors(
                      files,
                      Streams.zip(files.stream(), vectors.stream(), SharedDeleteWriter::mergeParts)
                          .toList(),
                      layout);
              return DeleteObject.newBuilder()
                  .setKey(
                      output.startWrite(
                          layout.hasDeletionVectors() ? ".puffin" : ".parquet", encoded.bytes()))
                  .setByteCount(encoded.bytes().length)
                  .setFirstFileHash(files.get(0).computeHash())
                  .setDigest(computeDigest(files))
                  .addAllBlobByteCounts(encoded.blobByteCounts())
                  .build();
            },
            encoders)
        .whenComplete((object, failure) -> permits.release());
  }

  private static RoaringBitmap mergeParts(DataFile file, DeletedPositions vector) {
    RoaringBitmap union =
        vector.bitmaps().size() == 1 ? vector.bitmaps().get(0) : vector.computeUnion();
    checkState(
        union.getLongCardinality() == file.getDeletedRowCount(),
        "The parts %s of a deletion vector are not disjoint",
        vector.parts());
    return union;
  }

  private static Result describeObjects(
      List<DeleteObject> objects, List<DataFile> files, IcebergLayout layout) {
    Result result = new Result(new ArrayList<>(), new ArrayList<>());
    for (DeleteObject object : objects) {
      int start = result.vectors().size();
      result
          .vectors()
          .addAll(
              StoredVector.listVectors(
                  object.getKey(), object.getByteCount(), object.getBlobByteCountsList()));
      double fraction =
          files.subList(start, result.vectors().size()).stream()
              .mapToDouble(file -> estimateFraction(file, layout))
              .sum();
      result
          .objects()
          .add(
              fraction >= MIN_REUSED_FRACTION
                  ? object
                  : DeleteObject.newBuilder()
                      .setKey(object.getKey())
                      .setByteCount(object.getByteCount())
                      .build());
    }
    return result;
  }
}
