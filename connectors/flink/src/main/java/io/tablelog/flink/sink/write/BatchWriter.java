package io.tablelog.flink.sink.write;

import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.parquet.write.TableWriter;
import io.tablelog.parquet.write.WriterOptions;
import io.tablelog.storage.ObjectStore;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.flink.types.Row;

/** Uploads the records that one subtask receives between two checkpoints. */
public interface BatchWriter extends Closeable {
  /** Creates the writer of each checkpoint. */
  interface Factory {
    /** {@code rowListener} receives each written row once. */
    BatchWriter createWriter(
        ObjectStore store, Supplier<String> allocatePath, Consumer<RowBatch> rowListener);
  }

  void writeRecord(Row record);

  /** Returns the uploaded objects, once all of them are durable. */
  List<DataFile> finishFiles() throws IOException;

  /** Returns a factory of writers of data files. */
  static Factory createAppendFactory(
      TableDefinition definition, BiConsumer<TableWriter, Row> writeRecord) {
    return (store, allocatePath, rowListener) -> {
      TableWriter files = new TableWriter(definition, store, allocatePath, WriterOptions.DEFAULT);
      files.shareMemoryLimit();
      files.setBatchListener(rowListener);
      return new BatchWriter() {
        @Override
        public void writeRecord(Row record) {
          writeRecord.accept(files, record);
        }

        @Override
        public List<DataFile> finishFiles() throws IOException {
          return files.finishFiles();
        }

        @Override
        public void close() throws IOException {
          files.close();
        }
      };
    };
  }
}
