package io.tablelog.iceberg.deletes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.core.file.DataFile;
import io.tablelog.core.state.ExportKeys;
import io.tablelog.iceberg.metadata.IcebergLayout;
import io.tablelog.storage.CreateResult;
import io.tablelog.storage.ObjectStore;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.roaringbitmap.RoaringBitmap;

/**
 * Writes and checks the delete files that hold one vector each, for one table and Iceberg format.
 */
record DeleteFileStore(IcebergLayout layout) {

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
    EncodedVectors encoded =
        EncodedVectors.encodeVectors(List.of(file), List.of(positions), layout);
    return storeFile(file, encoded.bytes(), encoded.blobByteCounts().get(0));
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
        .getRange(key, EncodedVectors.FIRST_BLOB_OFFSET, Integer.BYTES)
        .thenApply(length -> ByteBuffer.wrap(length).getInt() + 2 * Integer.BYTES);
  }
}
