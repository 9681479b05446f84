package io.tablelog.flink;

import io.tablelog.client.Table;
import io.tablelog.client.Transaction;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.jobs.ProgressListener;
import io.tablelog.jobs.compaction.CompactionOptions;
import io.tablelog.jobs.compaction.CompactionScope;
import io.tablelog.jobs.compaction.Compactors;
import io.tablelog.jobs.compaction.LocalGroupCopier;
import io.tablelog.parquet.read.TableReader;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.parquet.write.TableWriter;
import io.tablelog.parquet.write.WriterOptions;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/** Changes a table whose first of three columns is {@code id bigint}, without a query engine. */
record TableChanges(Table table) {
  /** Appends the ids in [{@code start}, {@code end}), with {@code id % tagCount} as the tag. */
  void appendRows(long start, long end, int tagCount) {
    commitRows(
        WriterOptions.DEFAULT,
        (transaction, writer) -> {
          for (long id = start; id < end; id++) {
            writer.writeRow(new Object[] {id, "" + id % tagCount, null});
          }
        });
  }

  /** Has the effect of {@code UPDATE SET id = id + 1}, which keeps row ids. */
  void incrementIds() {
    commitRows(
        WriterOptions.DEFAULT.withLineage(true),
        (transaction, writer) -> {
          List<DataFile> files = transaction.scanFiles(Predicates.alwaysTrue());
          transaction.removeFiles(files);
          try (FileStores stores = new FileStores(Map.of())) {
            new TableReader(table.getDefinition(), table.getObjectStore(), stores)
                .openFiles(files, writer.getColumns())
                .forEachRemaining(
                    file ->
                        file.readRows(
                            (row, position) ->
                                writer.writeRow(
                                    new Object[] {
                                      (Long) row[0] + 1, row[1], row[2], row[3], null
                                    })));
          }
        });
  }

  void compactFiles() {
    try (FileStores stores = new FileStores(Map.of())) {
      CompactionOptions options = CompactionOptions.DEFAULT.withScope(CompactionScope.ALL);
      var unused =
          Compactors.createCompactor(
                  table,
                  stores,
                  options,
                  new LocalGroupCopier(stores, WriterOptions.DEFAULT, 1, ProgressListener.NONE),
                  ProgressListener.NONE)
              .runPass();
    }
  }

  private void commitRows(WriterOptions options, BiConsumer<Transaction, TableWriter> writeRows) {
    try (Transaction transaction = table.beginTransaction();
        TableWriter writer =
            new TableWriter(
                transaction.getDefinition(),
                table.getObjectStore(),
                transaction.getFileAllocator()::allocatePath,
                options)) {
      writeRows.accept(transaction, writer);
      transaction.addFiles(writer.finishFiles());
      transaction.commitWithoutBatchId();
    }
  }
}
