package io.tablelog.jobs.markers;

import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.MarkerFiles;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.parquet.batch.LongVector;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.parquet.read.TableReader;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/** Reads the markers of the table's current key, from files with keys and with digests alike. */
public final class MarkerReader {
  /** Receives one marker. */
  public interface MarkerConsumer {
    void acceptMarker(DataFile file, int position, long digest, long sequence);
  }

  private MarkerReader() {}

  public static void readMarkers(
      TableReader reader, List<DataFile> files, MarkerConsumer consumer) {
    TableDefinition definition = reader.getDefinition();
    KeyDigests hasher = new KeyDigests(definition.getKeyFields());
    for (boolean holdsDigests : new boolean[] {false, true}) {
      List<Field> columns =
          holdsDigests ? KeyDigests.COLUMNS : MarkerWriter.listMarkerColumns(definition);
      reader
          .openFiles(
              files.stream()
                  .filter(file -> MarkerFiles.holdsDigests(file) == holdsDigests)
                  .toList(),
              columns,
              file -> RoaringBitmap.bitmapOfRange(0, file.getPhysicalRowCount()))
          .forEachRemaining(
              rows -> {
                for (RowBatch batch = rows.readBatch(); batch != null; batch = rows.readBatch()) {
                  LongVector sequences = (LongVector) batch.getColumn(columns.size() - 1);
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
              });
    }
  }
}
