package io.tablelog.jobs.compaction;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import io.tablelog.client.Table;
import io.tablelog.client.TablelogException;
import io.tablelog.client.Transaction;
import io.tablelog.jobs.ProgressListener;
import io.tablelog.parquet.copy.FileCopier;
import io.tablelog.parquet.copy.FileCopy;
import io.tablelog.parquet.read.TableReader;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.parquet.store.Transfers;
import io.tablelog.parquet.write.WriterOptions;
import io.tablelog.storage.ObjectStore;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * Copies groups of files on threads of this process. Thread-safe: concurrent calls share the
 * threads, and the heap.
 */
public final class LocalGroupCopier implements GroupCopier {
  /** A small group mostly waits for the store, so several of them share a processor. */
  private static final int PERMITS_PER_THREAD = 8;

  private static final long PERMIT_BYTE_COUNT = 1 << 20;
  private static final long BATCH_BYTE_COUNT_PER_THREAD = 300 << 20;

  private static final long MIN_HEAP_BYTE_COUNT_PER_THREAD = 768 << 20;

  /** What a reader prefetches of wide files with row groups of 128 MiB, as other writers make. */
  private static final long READER_BYTE_COUNT = 256 << 20;

  /**
   * The sorter and the writer each have a buffer that grows by doubling, and leave a third free.
   */
  private static final int BUFFER_DIVISOR = 6;

  private static final long MIN_BUFFER_BYTE_COUNT = 16 << 20;
  private static final long MAX_MEDIUM_BUFFER_BYTE_COUNT = 64 << 20;
  private static final long MAX_BUFFER_BYTE_COUNT = 1 << 30;
  private static final long HEAP_BYTE_COUNT = Runtime.getRuntime().maxMemory();

  private final FileStores fileStores;
  private final ProgressListener progress;
  private final WriterOptions writerOptions;
  private final int threadCount;

  /** Separate for each size of group, so that a short copy never waits for a long one. */
  private final Map<WorkKind, Semaphore> permitsByKind;

  public LocalGroupCopier(
      FileStores fileStores,
      WriterOptions writerOptions,
      int maxThreadCount,
      ProgressListener progress) {
    this.fileStores = fileStores;
    this.progress = progress;
    this.threadCount = computeThreadCount(maxThreadCount);
    this.writerOptions = writerOptions;
    this.permitsByKind =
        Maps.toMap(
            EnumSet.allOf(WorkKind.class),
            kind -> new Semaphore(threadCount * PERMITS_PER_THREAD, true));
  }

  /** Returns how many of {@code maxThreadCount} copying threads fit in the heap. */
  public static int computeThreadCount(int maxThreadCount) {
    return (int)
        Longs.constrainToRange(HEAP_BYTE_COUNT / MIN_HEAP_BYTE_COUNT_PER_THREAD, 1, maxThreadCount);
  }

  @Override
  public long getBatchByteCount() {
    return threadCount * BATCH_BYTE_COUNT_PER_THREAD;
  }

  @Override
  public List<FileCopy> copyGroups(
      Table table, Transaction transaction, List<FileGroup> groups, CompactionOptions options) {
    ObjectStore store = table.getObjectStore();
    TableReader reader = new TableReader(transaction.getDefinition(), store, fileStores);
    long totalByteCount = 1 + groups.stream().mapToLong(FileGroup::sumLiveByteCounts).sum();
    AtomicLong completedCount = new AtomicLong();
    return Transfers.runOnThreads(
        groups.stream()
            .sorted(Comparator.comparingLong(FileGroup::sumLiveByteCounts).reversed())
            .toList(),
        threadCount * PERMITS_PER_THREAD,
        group -> {
          // A group gets the share of the threads and of the memory that it has of the bytes.
          long byteCount = group.sumLiveByteCounts();
          int groupThreadCount =
              (int) Math.max(1, Math.round((double) threadCount * byteCount / totalByteCount));
          WriterOptions groupOptions =
              writerOptions
                  .withTargetByteCount(group.computeOutputLimit(options.targetByteCount()))
                  .withMemoryByteCount(computeBufferByteCount(groupThreadCount, byteCount));
          FileCopier copier =
              new FileCopier(
                  reader, store, transaction.getFileAllocator()::allocatePath, groupOptions);
          int permitCount =
              (int)
                  Math.min(
                      (long) groupThreadCount * PERMITS_PER_THREAD,
                      1 + byteCount / PERMIT_BYTE_COUNT);
          FileCopy copy =
              runWithPermits(
                  group,
                  permitCount,
                  () ->
                      copier.copyLiveRows(
                          group.files(),
                          options.sortColumns(),
                          Math.max(1, permitCount / PERMITS_PER_THREAD)));
          progress.reportProgress(
              "Copying groups", completedCount.incrementAndGet(), groups.size());
          return copy;
        });
  }

  private long computeBufferByteCount(int groupThreadCount, long groupByteCount) {
    long heapByteCount = HEAP_BYTE_COUNT / threadCount * groupThreadCount;
    return Longs.constrainToRange(
        (heapByteCount - READER_BYTE_COUNT) / BUFFER_DIVISOR,
        MIN_BUFFER_BYTE_COUNT,
        groupByteCount <= WorkKind.MAX_MEDIUM_BYTE_COUNT
            ? MAX_MEDIUM_BUFFER_BYTE_COUNT
            : MAX_BUFFER_BYTE_COUNT);
  }

  private FileCopy runWithPermits(FileGroup group, int permitCount, Supplier<FileCopy> copyGroup) {
    Semaphore permits = requireNonNull(permitsByKind.get(WorkKind.classifyCompaction(group)));
    permits.acquireUninterruptibly(permitCount);
    try {
      return copyGroup.get();
    } catch (OutOfMemoryError e) {
      throw new TablelogException(
          "A heap of %s MiB is too small to rewrite %s; raise -Xmx"
              .formatted(HEAP_BYTE_COUNT >> 20, group.files().get(0).getPhysicalPath()),
          e);
    } finally {
      permits.release(permitCount);
    }
  }
}
