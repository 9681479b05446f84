package io.tablelog.jobs.compaction;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.tablelog.client.Transaction;
import io.tablelog.core.file.DataFile;
import io.tablelog.jobs.FileGroups;
import io.tablelog.jobs.ProgressListener;
import io.tablelog.parquet.copy.FileCopier;
import io.tablelog.parquet.copy.FileCopy;
import io.tablelog.parquet.read.TableReader;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.parquet.store.Transfers;
import io.tablelog.parquet.write.WriterOptions;
import io.tablelog.storage.ObjectStore;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;

/** Copies groups of files on threads of this process, in about half of its heap. */
public final class LocalGroupCopier implements Compactor.GroupCopier {
  /** A small group mostly waits for the store, so several of them share a processor. */
  private static final int SMALL_GROUPS_PER_THREAD = 8;

  private static final long SMALL_GROUP_BYTE_COUNT = 1 << 20;

  /** A copy needs the writer's memory limit for each of reading, sorting and writing. */
  private static final int BUFFERS_PER_COPY = 3;

  private static final long MIN_BUFFER_BYTE_COUNT = 32 << 20;
  private static final long MAX_BUFFER_BYTE_COUNT = 1 << 30;
  private static final long TOTAL_BUFFER_BYTE_COUNT =
      Runtime.getRuntime().maxMemory() / 2 / BUFFERS_PER_COPY;

  private final ObjectStore store;
  private final FileStores fileStores;
  private final ProgressListener progress;
  private final WriterOptions writerOptions;
  private final int threadCount;

  public LocalGroupCopier(
      ObjectStore store,
      FileStores fileStores,
      WriterOptions writerOptions,
      int maxThreadCount,
      ProgressListener progress) {
    this.store = store;
    this.fileStores = fileStores;
    this.progress = progress;
    this.threadCount =
        (int)
            Longs.constrainToRange(
                TOTAL_BUFFER_BYTE_COUNT / MIN_BUFFER_BYTE_COUNT, 1, maxThreadCount);
    this.writerOptions = writerOptions;
  }

  @Override
  public List<FileCopy> copyGroups(
      Transaction transaction, List<List<DataFile>> groups, CompactionOptions options) {
    long bufferByteCount =
        TOTAL_BUFFER_BYTE_COUNT / Ints.constrainToRange(groups.size(), 1, threadCount);
    FileCopier copier =
        new FileCopier(
            new TableReader(transaction.getDefinition(), store, fileStores),
            store,
            transaction.getFileAllocator()::allocatePath,
            writerOptions
                .withTargetByteCount(options.targetByteCount())
                .withMemoryByteCount(Math.min(MAX_BUFFER_BYTE_COUNT, bufferByteCount)));
    Semaphore permits = new Semaphore(threadCount * SMALL_GROUPS_PER_THREAD, true);
    AtomicLong completedCount = new AtomicLong();
    return Transfers.runOnThreads(
        groups,
        threadCount * SMALL_GROUPS_PER_THREAD,
        group -> {
          int permitCount =
              (int)
                  Math.min(
                      SMALL_GROUPS_PER_THREAD,
                      1 + FileGroups.sumByteCounts(group) / SMALL_GROUP_BYTE_COUNT);
          permits.acquireUninterruptibly(permitCount);
          try {
            FileCopy copy = copier.copyLiveRows(group, options.sortColumns());
            progress.reportProgress(
                "Copying groups", completedCount.incrementAndGet(), groups.size());
            return copy;
          } finally {
            permits.release(permitCount);
          }
        });
  }
}
