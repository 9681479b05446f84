package io.tablelog.jobs.feed;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.Field;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.parquet.read.DataFileReader;
import io.tablelog.parquet.read.TableReader;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Reads rows from the store at each request, in bounded memory, and prefetches later files. */
record StoredRows(TableReader reader) implements RowSource {
  /** The number of files whose deletion vectors are read and held together. */
  private static final int GROUP_FILE_COUNT = 256;

  @Override
  public BatchReader openRows(List<FileRows> files, List<Field> columns) {
    Iterator<DataFileReader> readers =
        Iterators.concat(
            Iterators.transform(
                Lists.partition(files, GROUP_FILE_COUNT).iterator(),
                group -> openFiles(group, columns)));
    return new BatchReader() {
      private @Nullable DataFileReader currentReader;

      @Override
      public @Nullable RowBatch readBatch() {
        RowBatch batch = currentReader == null ? null : currentReader.readBatch();
        while (batch == null && readers.hasNext()) {
          currentReader = readers.next();
          batch = currentReader.readBatch();
        }
        return batch;
      }
    };
  }

  private Iterator<DataFileReader> openFiles(List<FileRows> files, List<Field> columns) {
    Map<DataFile, RoaringBitmap> positionsByFile = new LinkedHashMap<>();
    ChangedPositions.readPositions(reader.getVectorReader(), files)
        .forEach((rows, positions) -> positionsByFile.put(rows.file(), positions));
    return reader.openFiles(
        List.copyOf(positionsByFile.keySet()),
        columns,
        file -> requireNonNull(positionsByFile.get(file)));
  }
}
