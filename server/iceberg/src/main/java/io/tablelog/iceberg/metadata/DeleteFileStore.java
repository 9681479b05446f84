package io.tablelog.iceberg.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.core.file.DataFile;
import io.tablelog.core.state.ExportKeys;
import io.tablelog.parquet.deletion.DeletionVectorCodec;
import io.tablelog.parquet.deletion.PositionDeleteFiles;
import io.tablelog.storage.CreateResult;
import io.tablelog.storage.ObjectStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.inmemory.InMemoryOutputFile;
import org.apache.iceberg.puffin.Blob;
import org.apache.iceberg.puffin.Puffin;
import org.apache.iceberg.puffin.PuffinWriter;
import org.apache.iceberg.puffin.StandardBlobTypes;
import org.roaringbitmap.RoaringBitmap;

/** Writes and checks the delete files of one table in one Iceberg format. */
record DeleteFileStore(IcebergLayout layout) {
  /** The only blob of a Puffin object follows the magic number. */
  static final int BLOB_OFFSET = 4;

  /**
   * The sizes that a manifest states for a delete file.
   *
   * @param blobByteCount that of the vector in a Puffin object, or 0 for a Parquet file
   */
  record Sizes(long byteCount, long blobByteCount) {}

  String getKey(DataFile file) {
    return ExportKeys.getDeleteFileKey(
        file.findDeletionVector().orElseThrow(), layout.getLocation(file), layout.getFormat());
  }

  /** Returns, by key, the sizes of the delete files whose vectors share an object with this one. */
  CompletableFuture<Map<String, Long>> listSiblings(DataFile file, String startAfter) {
    String key = getKey(file);
    return layout
        .getStore()
        .listObjects(key.substring(0, key.lastIndexOf('/') + 1), startAfter)
        .thenCompose(
            page ->
                (page.truncated()
                        ? listSiblings(file, page.objects().get(page.objects().size() - 1).key())
                        : completedFuture(new HashMap<String, Long>()))
                    .thenApply(
                        byteCounts -> {
                          page.objects()
                              .forEach(object -> byteCounts.put(object.key(), object.byteCount()));
                          return byteCounts;
                        }));
  }

  /** Returns empty if the delete file of {@code file} is absent or truncated. */
  CompletableFuture<Optional<Sizes>> findFile(DataFile file) {
    String key = getKey(file);
    return layout
        .getStore()
        .headObject(key)
        .thenCompose(
            stored ->
                stored.isEmpty()
                    ? completedFuture(Optional.empty())
                    : checkFile(key, stored.get().byteCount()));
  }

  /**
   * Encodes the delete file of {@code file} on the calling thread, and stores it. An intact file
   * stays, because it may be of another release, which encodes other bytes.
   */
  CompletableFuture<Sizes> createFile(DataFile file, RoaringBitmap positions) {
    String location = layout.getLocation(file);
    if (!layout.hasDeletionVectors()) {
      return storeFile(file, PositionDeleteFiles.encodeFile(location, positions), 0);
    }
    byte[] blob = DeletionVectorCodec.encodeBlob(positions);
    return storeFile(
        file, encodePuffin(location, blob, positions.getLongCardinality()), blob.length);
  }

  private CompletableFuture<Sizes> storeFile(DataFile file, byte[] bytes, int blobByteCount) {
    ObjectStore store = layout.getStore();
    String key = getKey(file);
    Sizes sizes = new Sizes(bytes.length, blobByteCount);
    return store
        .createIfAbsent(key, bytes)
        .thenCompose(
            result ->
                result == CreateResult.CREATED
                    ? completedFuture(Optional.of(sizes))
                    : checkExistingFile(key, sizes))
        .thenCompose(
            stored ->
                stored.isPresent()
                    ? completedFuture(stored.get())
                    : store.putObject(key, bytes).thenApply(unused -> sizes));
  }

  private CompletableFuture<Optional<Sizes>> checkExistingFile(String key, Sizes expected) {
    return layout
        .getStore()
        .headObject(key)
        .thenApply(stored -> stored.orElseThrow().byteCount())
        .thenCompose(
            byteCount ->
                byteCount == expected.byteCount()
                    ? completedFuture(Optional.of(expected))
                    : checkFile(key, byteCount));
  }

  private CompletableFuture<Optional<Sizes>> checkFile(String key, long byteCount) {
    byte[] magic = (layout.hasDeletionVectors() ? "PFA1" : "PAR1").getBytes(UTF_8);
    if (byteCount < 2L * magic.length) {
      return completedFuture(Optional.empty());
    }
    return layout
        .getStore()
        .getRange(key, byteCount - magic.length, magic.length)
        .thenCombine(
            layout.hasDeletionVectors() ? readBlobByteCount(key) : completedFuture(0),
            (lastBytes, blobByteCount) ->
                Arrays.equals(lastBytes, magic)
                    ? Optional.of(new Sizes(byteCount, blobByteCount))
                    : Optional.empty());
  }

  /** A blob starts with its length, which excludes that field and the checksum. */
  private CompletableFuture<Integer> readBlobByteCount(String key) {
    return layout
        .getStore()
        .getRange(key, BLOB_OFFSET, Integer.BYTES)
        .thenApply(length -> ByteBuffer.wrap(length).getInt() + 2 * Integer.BYTES);
  }

  /**
   * Returns a Puffin object with one deletion vector, for Iceberg format 3. The table's own object
   * may also hold withdrawn vectors, and pyiceberg 0.11 applies every vector in an object.
   */
  static byte[] encodePuffin(String dataLocation, byte[] blob, long cardinality) {
    InMemoryOutputFile buffer = new InMemoryOutputFile();
    try (PuffinWriter writer = Puffin.write(buffer).build()) {
      writer.add(
          new Blob(
              StandardBlobTypes.DV_V1,
              List.of(MetadataColumns.ROW_POSITION.fieldId()),
              /* snapshotId= */ -1,
              /* sequenceNumber= */ -1,
              ByteBuffer.wrap(blob),
              /* requestedCompression= */ null,
              Map.of(
                  "referenced-data-file",
                  dataLocation,
                  "cardinality",
                  Long.toString(cardinality))));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return buffer.toByteArray();
  }
}
