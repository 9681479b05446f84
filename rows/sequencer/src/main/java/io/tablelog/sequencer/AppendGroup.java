package io.tablelog.sequencer;

import io.tablelog.client.Append;
import io.tablelog.client.BatchGroups;
import io.tablelog.client.Committed;
import io.tablelog.client.DefinitionCheck;
import io.tablelog.client.FileAllocator;
import io.tablelog.client.GroupedBatch;
import io.tablelog.client.Table;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.jobs.JobResult;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.parquet.store.Transfers;
import io.tablelog.parquet.write.TableWriter;
import io.tablelog.parquet.write.WriterOptions;
import io.tablelog.storage.ObjectStore;
import java.util.List;
import java.util.function.BiConsumer;

/** Small appends that commit as one entry, with one file for each partition. */
record AppendGroup(TableDefinition definition, List<RowBatch> rows, List<GroupedBatch> members) {
  /** Commits the group without a position in a sequencer's order. */
  JobResult commitDirectly(Table table) {
    try (Append write = table.beginAppend()) {
      List<DataFile> files =
          writeFiles(table.getObjectStore(), write.getFileAllocator(), (file, content) -> {});
      write.addFiles(files);
      write.setDefinitionCheck(createCheck());
      Committed committed = Transfers.awaitResult(BatchGroups.commitAppend(write, members));
      return JobResult.createResult(committed, files, List.of(), 1);
    }
  }

  DefinitionCheck createCheck() {
    return DefinitionCheck.requireDefinition(definition);
  }

  List<DataFile> writeFiles(
      ObjectStore store, FileAllocator allocator, BiConsumer<DataFile, byte[]> smallFileListener) {
    try (TableWriter writer =
        new TableWriter(definition, store, allocator::allocatePath, WriterOptions.DEFAULT)) {
      writer.shareMemoryLimit();
      writer.setSmallFileListener(smallFileListener);
      for (RowBatch batch : rows) {
        writer.writeBatch(batch);
        NewRowWriter.checkPartitionCount(writer);
      }
      return writer.finishFiles();
    }
  }
}
