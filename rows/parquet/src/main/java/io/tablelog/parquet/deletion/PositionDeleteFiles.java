package io.tablelog.parquet.deletion;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ImmutableSortedMap;
import io.tablelog.client.internal.support.ScratchDirectory;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.state.ExportKeys;
import io.tablelog.parquet.batch.BinaryVector;
import io.tablelog.parquet.batch.LongVector;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.parquet.store.Transfers;
import io.tablelog.parquet.write.FileEncoder;
import io.tablelog.parquet.write.FileSchema;
import io.tablelog.parquet.write.WriterOptions;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.StorageException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import org.roaringbitmap.IntIterator;
import org.roaringbitmap.RoaringBitmap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Deletion vectors as the position-delete files of an export in Iceberg format 2. */
public final class PositionDeleteFiles {
  /**
   * A writer of this many vectors creates their delete files before it commits, so that no load
   * waits for them. A server converts fewer in one round of requests.
   */
  public static final int MIN_PRECONVERTED_COUNT = 256;

  private static final Logger LOG = LoggerFactory.getLogger(PositionDeleteFiles.class);
  private static final int ICEBERG_FORMAT = 2;

  /** Each of a statement's tasks sends this many writes at once. */
  private static final int CONCURRENCY = 16;

  /** The field ids are those of Iceberg's specification. */
  private static final FileSchema SCHEMA =
      new FileSchema(
          List.of(
              new Field(2147483546, "file_path", PrimitiveType.STRING, false),
              new Field(2147483545, "pos", PrimitiveType.BIGINT, false)));

  private PositionDeleteFiles() {}

  /** Returns whether the table has an export that needs such files. Blocks. */
  public static boolean hasExport(ObjectStore tableStore) {
    try {
      return !Transfers.awaitResult(
              tableStore.listDirectories(ExportKeys.getFormatPrefix(ICEBERG_FORMAT)))
          .isEmpty();
    } catch (StorageException failure) {
      LOG.warn("Cannot list the table's exports; a server will write their delete files", failure);
      return false;
    }
  }

  /**
   * Stores the delete file of each data file's vector. The vectors must be uploaded first, because
   * cleanup deletes a delete file without one. Blocks.
   */
  public static void createFiles(
      ObjectStore tableStore, Map<DataFile, RoaringBitmap> positionsByFile) {
    try {
      Transfers.runOnThreads(
          List.copyOf(positionsByFile.entrySet()),
          CONCURRENCY,
          entry -> {
            DataFile file = entry.getKey();
            String location = DeletionVectorWriter.getLocation(tableStore, file);
            String key =
                ExportKeys.getDeleteFileKey(
                    file.findDeletionVector().orElseThrow(), location, ICEBERG_FORMAT);
            return Transfers.awaitResult(
                tableStore.createIfAbsent(key, encodeFile(location, entry.getValue())));
          });
    } catch (StorageException failure) {
      LOG.warn("Cannot write Iceberg's delete files; a server will write them", failure);
    }
  }

  /** Returns the delete file of the data file at {@code dataLocation}. */
  public static byte[] encodeFile(String dataLocation, RoaringBitmap positions) {
    return encodeFile(ImmutableSortedMap.of(dataLocation, positions));
  }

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
