package io.tablelog.jobs.feed;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.Field;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.parquet.deletion.DeletionVectorReader;
import io.tablelog.parquet.read.DataFileReader;
import io.tablelog.parquet.read.TableReader;
import io.tablelog.parquet.store.Transfers;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Reads a list of {@link FileRows} in order, and prefetches later files. Not thread-safe. */
final class FileRowsReader {
  /** The number of files whose deletion vectors are read and held together. */
  private static final int GROUP_FILE_COUNT = 256;

  private final Iterator<DataFileReader> readers;
  private @Nullable DataFileReader currentReader;

  FileRowsReader(TableReader reader, List<FileRows> files, List<Field> columns) {
    readers =
        Iterators.concat(
            Iterators.transform(
                Lists.partition(files, GROUP_FILE_COUNT).iterator(),
                group -> openFiles(reader, group, columns)));
  }

  /** Returns the next rows, or null after the last. It may reuse the previous batch. */
  @Nullable RowBatch readBatch() {
    RowBatch batch = currentReader == null ? null : currentReader.readBatch();
    while (batch == null && readers.hasNext()) {
      currentReader = readers.next();
      batch = currentReader.readBatch();
    }
    return batch;
  }

  private static Iterator<DataFileReader> openFiles(
      TableReader reader, List<FileRows> files, List<Field> columns) {
    Map<DataFile, RoaringBitmap> positions = readPositions(reader.getVectorReader(), files);
    return reader.openFiles(
        List.copyOf(positions.keySet()), columns, file -> requireNonNull(positions.get(file)));
  }

  private static Map<DataFile, RoaringBitmap> readPositions(
      DeletionVectorReader vectors, List<FileRows> files) {
    CompletableFuture<List<RoaringBitmap>> pendingVectors =
        vectors.readVectors(files.stream().map(FileRows::file).toList());
    Iterator<RoaringBitmap> excludedVectors =
        Transfers.awaitResult(
                vectors.readVectors(
                    files.stream().map(FileRows::excluded).filter(Objects::nonNull).toList()))
            .iterator();
    Iterator<RoaringBitmap> fileVectors = Transfers.awaitResult(pendingVectors).iterator();
    Map<DataFile, RoaringBitmap> positionsByFile = new LinkedHashMap<>();
    for (FileRows rows : files) {
      RoaringBitmap positions =
          rows.excluded() == null
              ? TableReader.getLivePositions(rows.file(), fileVectors.next())
              : RoaringBitmap.andNot(excludedVectors.next(), fileVectors.next());
      checkState(
          positions.getLongCardinality() <= rows.maxRowCount(),
          "The new deletion vector of %s omits positions of the previous one, which only a restore may do",
          rows.file().getPhysicalPath());
      if (!positions.isEmpty()) {
        positionsByFile.put(rows.file(), positions);
      }
    }
    return positionsByFile;
  }
}
