package io.tablelog.jobs.markers;

import com.google.common.collect.Lists;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.MarkerFiles;
import io.tablelog.core.schema.Field;
import io.tablelog.parquet.batch.LongVector;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.parquet.read.DataFileReader;
import io.tablelog.parquet.read.TableReader;
import io.tablelog.parquet.store.Transfers;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.roaringbitmap.RoaringBitmap;

/** Reads the markers of the table's current key, from files with keys and with digests alike. */
public final class MarkerReader {
  private static final int CONCURRENT_FILE_COUNT = 32;

  /** Receives one marker. */
  public interface MarkerConsumer {
    void acceptMarker(DataFile file, int position, long digest, long sequence);
  }

  private MarkerReader() {}

  /** Skips the pages of keys that cannot match {@code filter}. Digests are never skipped. */
  public static void readMarkers(
      TableReader reader, List<DataFile> files, BoundPredicate filter, MarkerConsumer consumer) {
    KeyDigests hasher = new KeyDigests(reader.getDefinition().getKeyFields());
    for (List<DataFile> group : Lists.partition(files, CONCURRENT_FILE_COUNT)) {
      List<CompletableFuture<DataFileReader>> readers =
          group.stream().map(file -> openFile(reader, file, filter)).toList();
      readers.forEach(rows -> readFile(Transfers.awaitResult(rows), hasher, consumer));
    }
  }

  private static CompletableFuture<DataFileReader> openFile(
      TableReader reader, DataFile file, BoundPredicate filter) {
    if (MarkerFiles.holdsDigests(file)) {
      return reader.openFile(
          file, KeyDigests.COLUMNS, RoaringBitmap.bitmapOfRange(0, file.getPhysicalRowCount()));
    }
    List<Field> columns = MarkerWriter.listMarkerColumns(reader.getDefinition());
    return reader
        .readFooter(file)
        .thenCompose(
            opened ->
                reader
                    .selectPositions(opened, filter)
                    .thenApply(positions -> reader.openRows(opened, columns, positions)));
  }

  private static void readFile(DataFileReader rows, KeyDigests hasher, MarkerConsumer consumer) {
    boolean holdsDigests = MarkerFiles.holdsDigests(rows.getFile());
    for (RowBatch batch = rows.readBatch(); batch != null; batch = rows.readBatch()) {
      LongVector sequences = (LongVector) batch.getColumn(batch.getFields().size() - 1);
      for (int index = 0; index < batch.getRowCount(); index++) {
        consumer.acceptMarker(
            rows.getFile(),
            rows.getPosition(index),
            holdsDigests
                ? ((LongVector) batch.getColumn(0)).getLong(index)
                : hasher.computeDigest(batch, index),
            sequences.getLong(index));
      }
    }
  }
}
