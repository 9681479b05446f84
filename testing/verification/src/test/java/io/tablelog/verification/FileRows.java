package io.tablelog.verification;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.DeletionVector;
import io.tablelog.storage.ObjectNotFoundException;
import io.tablelog.storage.ObjectStore;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * The content of a data file and of its deletion vector, whose blob is a plain bit set.
 *
 * @param rows by position, deleted ones included
 */
record FileRows(DataFile file, List<TrackedRow> rows, BitSet deletedPositions) {
  /**
   * Fails with {@link ObjectNotFoundException} if an object is missing. An imported file is empty.
   */
  static CompletableFuture<FileRows> readFile(ObjectStore store, DataFile file) {
    String path = file.getPhysicalPath();
    if (!path.startsWith("data/")) {
      return completedFuture(new FileRows(file, List.of(), new BitSet()));
    }
    return readObject(store, path)
        .thenCombine(
            readParts(store, file.listVectorParts()),
            (bytes, positions) -> new FileRows(file, decodeRows(file, bytes), positions));
  }

  List<TrackedRow> listLiveRows() {
    return IntStream.range(0, rows.size())
        .filter(position -> !deletedPositions.get(position))
        .mapToObj(rows::get)
        .toList();
  }

  /** Returns the same description with more positions, for which a vector has yet to be written. */
  FileRows deleteRows(Set<TrackedRow> deletedRows) {
    BitSet positions = (BitSet) deletedPositions.clone();
    IntStream.range(0, rows.size())
        .filter(position -> deletedRows.contains(rows.get(position)))
        .forEach(positions::set);
    return new FileRows(file, rows, positions);
  }

  private static List<TrackedRow> decodeRows(DataFile file, byte[] bytes) {
    List<String> lines = new String(bytes, StandardCharsets.UTF_8).lines().toList();
    return IntStream.range(0, lines.size())
        .mapToObj(
            position -> TrackedRow.parseLine(lines.get(position)).inheritLineage(file, position))
        .toList();
  }

  /** Returns the union of {@code parts}. */
  static CompletableFuture<BitSet> readParts(ObjectStore store, List<DeletionVector.Part> parts) {
    CompletableFuture<BitSet> union = completedFuture(new BitSet());
    for (DeletionVector.Part part : parts) {
      union =
          union.thenCombine(
              readObject(store, part.path()),
              (positions, bytes) -> {
                positions.or(
                    BitSet.valueOf(
                        ByteBuffer.wrap(bytes, (int) part.offset(), (int) part.byteCount())));
                return positions;
              });
    }
    return union;
  }

  private static CompletableFuture<byte[]> readObject(ObjectStore store, String path) {
    return store
        .getObject(path)
        .thenApply(object -> object.orElseThrow(() -> new ObjectNotFoundException(path)).bytes());
  }
}
