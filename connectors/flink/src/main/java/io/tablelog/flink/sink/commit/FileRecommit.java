package io.tablelog.flink.sink.commit;

import io.tablelog.client.BatchId;
import io.tablelog.client.Committed;
import io.tablelog.client.DefinitionCheck;
import io.tablelog.client.DurableLease;
import io.tablelog.client.FileAllocator;
import io.tablelog.client.Table;
import io.tablelog.client.internal.support.ScratchDirectory;
import io.tablelog.core.file.DataFile;
import io.tablelog.parquet.store.Transfers;
import io.tablelog.parquet.write.WriterOptions;
import io.tablelog.storage.ObjectStore;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** Commits a batch that was pending when its table was dropped, which closed its leases. */
final class FileRecommit {
  private static final int COPY_THREAD_COUNT = 8;

  private FileRecommit() {}

  /** Copies {@code files} to a new lease, and commits the copies as {@code id}. */
  static Committed commitCopies(Table table, String formerId, List<DataFile> files, BatchId id) {
    table.getIdentity().checkSinkState(formerId, Optional.empty(), files);
    try (DurableLease lease = table.openLease(table.getLeaseTimeout())) {
      FileAllocator allocator = lease.createFileAllocator();
      List<DataFile> copies =
          Transfers.runOnThreads(
              files,
              COPY_THREAD_COUNT,
              file -> copyFile(table.getObjectStore(), file, allocator.allocatePath()));
      Committed committed = table.commitFiles(copies, id, DefinitionCheck.NONE);
      table.releaseLease(lease.getId());
      return committed;
    }
  }

  private static DataFile copyFile(ObjectStore store, DataFile file, String newPath) {
    try (ScratchDirectory scratch =
        new ScratchDirectory(WriterOptions.DEFAULT.temporaryDirectory())) {
      Path localCopy = scratch.getPath().resolve("copy.parquet");
      Transfers.awaitResult(store.downloadFile(file.getPath(), localCopy));
      Transfers.awaitResult(store.uploadFile(newPath, localCopy));
    }
    return file.toBuilder().setPath(newPath).build();
  }
}
