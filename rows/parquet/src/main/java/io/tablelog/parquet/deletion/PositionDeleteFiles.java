package io.tablelog.parquet.deletion;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tablelog.client.internal.support.ScratchDirectory;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.parquet.batch.BinaryVector;
import io.tablelog.parquet.batch.LongVector;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.parquet.write.FileEncoder;
import io.tablelog.parquet.write.FileSchema;
import io.tablelog.parquet.write.WriterOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import org.roaringbitmap.IntIterator;
import org.roaringbitmap.RoaringBitmap;

/** Deletion vectors as the position-delete files of an export in Iceberg format 2. */
public final class PositionDeleteFiles {
  /** The field ids are those of Iceberg's specification. */
  private static final FileSchema SCHEMA =
      new FileSchema(
          List.of(
              new Field(2147483546, "file_path", PrimitiveType.STRING, false),
              new Field(2147483545, "pos", PrimitiveType.BIGINT, false)));

  private PositionDeleteFiles() {}

  /** Returns one delete file for several data files, in the order of their locations. */
  public static byte[] encodeFile(SortedMap<String, RoaringBitmap> positionsByLocation) {
    RowBatch batch = new RowBatch(SCHEMA.getColumns());
    try (var scratch = new ScratchDirectory(WriterOptions.DEFAULT.temporaryDirectory())) {
      FileEncoder encoder = new FileEncoder(SCHEMA, scratch::getPath);
      for (Map.Entry<String, RoaringBitmap> vector : positionsByLocation.entrySet()) {
        byte[] path = vector.getKey().getBytes(UTF_8);
        for (IntIterator iterator = vector.getValue().getIntIterator(); iterator.hasNext(); ) {
          batch.clearRows();
          while (iterator.hasNext() && batch.getRowCount() < RowBatch.TARGET_ROW_COUNT) {
            ((BinaryVector) batch.getColumn(0)).appendBytes(path, 0, path.length);
            ((LongVector) batch.getColumn(1)).appendLong(iterator.next());
            batch.finishRows(1);
          }
          encoder.writeBatch(batch);
        }
      }
      return encoder.finishBytes();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
