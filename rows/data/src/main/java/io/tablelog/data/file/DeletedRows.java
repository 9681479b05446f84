package io.tablelog.data.file;

import com.google.common.collect.Lists;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.data.engine.Sql;
import io.tablelog.parquet.batch.LongVector;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.parquet.deletion.DeletionVectorReader;
import io.tablelog.parquet.store.Transfers;
import io.tablelog.parquet.write.FileEncoder;
import io.tablelog.parquet.write.FileSchema;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import org.roaringbitmap.RoaringBitmap;

/** Removes deleted rows from a scan, by an anti-join with a local file of their positions. */
final class DeletedRows {
  private static final List<Field> COLUMNS =
      List.of(new Field(1, "deleted_key", PrimitiveType.BIGINT, false));

  /** Bounds the bitmaps in memory. */
  private static final int MAX_VECTOR_COUNT = 1000;

  private DeletedRows() {}

  /** Returns the join that follows a {@code read_parquet} of {@code files}, in their order. */
  static String formatAntiJoin(
      List<DataFile> files,
      Function<DataFile, LocalFile> getLocalFile,
      DeletionVectorReader vectors,
      Path directory) {
    FileEncoder encoder = new FileEncoder(new FileSchema(COLUMNS), () -> directory);
    RowBatch batch = new RowBatch(COLUMNS);
    long fileIndex = 0;
    for (List<DataFile> group : Lists.partition(files, MAX_VECTOR_COUNT)) {
      Iterator<RoaringBitmap> bitmaps =
          Transfers.awaitResult(vectors.readVectors(group)).iterator();
      for (DataFile file : group) {
        long firstKey = fileIndex++ << 32;
        getLocalFile
            .apply(file)
            .translatePositions(
                bitmaps.next(), rowNumber -> addKey(firstKey + rowNumber, batch, encoder));
      }
    }
    flushKeys(batch, encoder);
    try {
      return " ANTI JOIN read_parquet(%s, hive_partitioning = false) AS deleted ON deleted_key = CAST(f.file_index AS BIGINT) * %s + f.file_row_number"
          .formatted(Sql.formatPaths(List.of(encoder.finishLocalFile())), 1L << 32);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void addKey(long key, RowBatch batch, FileEncoder encoder) {
    ((LongVector) batch.getColumn(0)).appendLong(key);
    batch.finishRows(1);
    if (batch.getRowCount() == RowBatch.TARGET_ROW_COUNT) {
      flushKeys(batch, encoder);
    }
  }

  private static void flushKeys(RowBatch batch, FileEncoder encoder) {
    try {
      encoder.writeBatch(batch);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    batch.clearRows();
  }
}
