package io.tablelog.iceberg.deletes;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Streams;
import com.google.common.primitives.Ints;
import io.tablelog.core.file.DataFile;
import io.tablelog.iceberg.metadata.IcebergLayout;
import io.tablelog.parquet.deletion.DeletedPositions;
import io.tablelog.parquet.deletion.DeletionVectorReader;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Reads whole deletion vectors, and keeps the parts of each data file's last one. The next vector
 * of that file then costs a read of only its new parts. Thread-safe.
 */
final class PositionCache {
  private static final int HEAP_DIVISOR = 16;
  private static final int PART_OVERHEAD_BYTE_COUNT = 400;

  private final Cache<String, DeletedPositions> positionsByLocation =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(Runtime.getRuntime().maxMemory() / HEAP_DIVISOR)
          .weigher((String location, DeletedPositions positions) -> estimateByteCount(positions))
          .build();

  /** Yields the parts of each of {@code files}, which all have a vector. */
  CompletableFuture<List<DeletedPositions>> readPositions(
      List<DataFile> files, IcebergLayout layout) {
    return new DeletionVectorReader(layout.getStore())
        .readPositions(
            files,
            file ->
                Stream.ofNullable(positionsByLocation.getIfPresent(layout.getLocation(file)))
                    .toList())
        .thenApply(
            vectors -> {
              Streams.forEachPair(
                  files.stream().map(layout::getLocation),
                  vectors.stream(),
                  positionsByLocation::put);
              return vectors;
            });
  }

  private static int estimateByteCount(DeletedPositions positions) {
    return Ints.saturatedCast(
        positions.parts().stream()
            .mapToLong(part -> PART_OVERHEAD_BYTE_COUNT + part.byteCount())
            .sum());
  }
}
