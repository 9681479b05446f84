package io.tablelog.sequencer;

import io.tablelog.client.internal.support.ScratchDirectory;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.parquet.read.DataFileReader;
import io.tablelog.parquet.read.TableReader;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.parquet.store.Transfers;
import io.tablelog.parquet.write.FileEncoder;
import io.tablelog.parquet.write.FileSchema;
import io.tablelog.parquet.write.WriterOptions;
import io.tablelog.storage.MemoryObjectStore;
import io.tablelog.storage.ObjectStore;
import java.io.IOException;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;

/** Carries rows in a request, as one Parquet file. */
final class EncodedRows {
  private EncodedRows() {}

  /** Throws {@link IllegalArgumentException} if a column cannot hold one of its values. */
  static byte[] encodeRows(RowBatch rows) throws IOException {
    try (ScratchDirectory scratch =
        new ScratchDirectory(WriterOptions.DEFAULT.temporaryDirectory())) {
      FileEncoder encoder = new FileEncoder(new FileSchema(rows.getFields()), scratch::getPath);
      encoder.writeBatch(rows);
      return encoder.finishBytes();
    }
  }

  static DataFileReader openRows(
      TableDefinition definition, List<Field> columns, int rowCount, byte[] content) {
    DataFile file =
        DataFile.builder()
            .setPath("batch")
            .setByteCount(content.length)
            .setRowCount(rowCount)
            .build();
    ObjectStore memory = new MemoryObjectStore(InstantSource.system());
    Transfers.awaitResult(memory.putObject(file.getPath(), content));
    return Transfers.awaitResult(
        new TableReader(definition, memory, new FileStores(Map.of())).openFile(file, columns));
  }
}
