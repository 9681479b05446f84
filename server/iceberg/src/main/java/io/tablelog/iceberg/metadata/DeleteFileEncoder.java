package io.tablelog.iceberg.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.parquet.batch.BinaryVector;
import io.tablelog.parquet.batch.LongVector;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.parquet.store.ScratchDirectory;
import io.tablelog.parquet.write.FileEncoder;
import io.tablelog.parquet.write.FileSchema;
import io.tablelog.parquet.write.WriterOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.inmemory.InMemoryOutputFile;
import org.apache.iceberg.puffin.Blob;
import org.apache.iceberg.puffin.Puffin;
import org.apache.iceberg.puffin.PuffinWriter;
import org.apache.iceberg.puffin.StandardBlobTypes;
import org.roaringbitmap.IntIterator;
import org.roaringbitmap.RoaringBitmap;

/** Encodes the delete file of one data file. */
final class DeleteFileEncoder {
  /** The only blob of a Puffin object follows the magic number. */
  static final int BLOB_OFFSET = 4;

  private static final FileSchema SCHEMA =
      new FileSchema(
          List.of(
              new Field(
                  MetadataColumns.DELETE_FILE_PATH.fieldId(),
                  "file_path",
                  PrimitiveType.STRING,
                  false),
              new Field(
                  MetadataColumns.DELETE_FILE_POS.fieldId(), "pos", PrimitiveType.BIGINT, false)));

  private DeleteFileEncoder() {}

  /** Returns a position-delete file of Iceberg format 2. */
  static byte[] encodePositions(String dataLocation, RoaringBitmap positions) {
    byte[] path = dataLocation.getBytes(UTF_8);
    RowBatch batch = new RowBatch(SCHEMA.getColumns());
    try (var scratch = new ScratchDirectory(WriterOptions.DEFAULT.temporaryDirectory())) {
      FileEncoder encoder = new FileEncoder(SCHEMA, scratch::getPath);
      for (IntIterator iterator = positions.getIntIterator(); iterator.hasNext(); ) {
        batch.clearRows();
        while (iterator.hasNext() && batch.getRowCount() < RowBatch.TARGET_ROW_COUNT) {
          ((BinaryVector) batch.getColumn(0)).appendBytes(path, 0, path.length);
          ((LongVector) batch.getColumn(1)).appendLong(iterator.next());
          batch.finishRows(1);
        }
        encoder.writeBatch(batch);
      }
      return encoder.finishBytes();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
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
