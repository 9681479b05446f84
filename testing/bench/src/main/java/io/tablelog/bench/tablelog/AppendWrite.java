package io.tablelog.bench.tablelog;

import io.tablelog.client.Append;
import io.tablelog.client.BatchId;
import io.tablelog.client.Committed;
import io.tablelog.client.FileAllocator;
import io.tablelog.core.file.DataFile;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A blind append. */
final class AppendWrite extends TablelogWrite {
  private final Append append;

  AppendWrite(BenchSchema schema, Append append) {
    super(schema);
    this.append = append;
  }

  @Override
  FileAllocator getFileAllocator() {
    return append.getFileAllocator();
  }

  @Override
  void addDataFiles(List<DataFile> files) {
    append.addFiles(files);
  }

  @Override
  CompletableFuture<Committed> sendCommit(BatchId batch) {
    return append.commitBatchAsync(batch);
  }

  @Override
  public void close() {
    append.close();
  }
}
