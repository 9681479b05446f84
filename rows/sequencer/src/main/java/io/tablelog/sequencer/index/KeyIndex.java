package io.tablelog.sequencer.index;

import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.tablelog.client.Table;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.MarkerFiles;
import io.tablelog.core.runtime.CallerRunsExecutor;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.parquet.deletion.DeletedPositions;
import io.tablelog.parquet.read.TableReader;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.parquet.store.Transfers;
import io.tablelog.storage.MemoryObjectStore;
import io.tablelog.storage.ObjectStore;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * Finds rows by primary key. The key columns of the data files are the index: this class caches
 * them by path, and vectors by the identity of their parts. A result therefore depends only on the
 * files that the caller passes, and no commit needs to be interpreted. Thread-safe.
 */
public final class KeyIndex {
  /** A thread that loads a segment needs up to this much of the heap. */
  private static final long HEAP_BYTES_PER_THREAD = 64 << 20;

  private static final int SEARCH_THREAD_COUNT =
      (int) Longs.constrainToRange(Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_THREAD, 4, 32);
  private static final Executor SEARCH_THREADS = createPool(SEARCH_THREAD_COUNT);
  private static final Executor PREFETCH_THREADS = createPool(SEARCH_THREAD_COUNT / 4);

  /** How long a prefetched file may stay absent from the table. */
  private static final Duration PREFETCH_TIMEOUT = Duration.ofMinutes(2);

  /** Evicting what the last searches used would miss on every segment of a cyclic working set. */
  private static final int PROTECTED_SEARCH_COUNT = 4;

  private final Supplier<TableDefinition> currentDefinition;
  private final ObjectStore tableStore;
  private final InstantSource clock;
  private final FileStores fileStores;
  private final IndexMemory memory;
  private final Map<String, IndexedFile> filesByPath = new ConcurrentHashMap<>();
  private final AtomicLong searchCount = new AtomicLong();

  public KeyIndex(Table table, FileStores fileStores, IndexMemory memory) {
    this(table::getDefinition, table.getObjectStore(), table.getClock(), fileStores, memory);
  }

  private KeyIndex(
      Supplier<TableDefinition> currentDefinition,
      ObjectStore tableStore,
      InstantSource clock,
      FileStores fileStores,
      IndexMemory memory) {
    this.currentDefinition = currentDefinition;
    this.tableStore = tableStore;
    this.clock = clock;
    this.fileStores = fileStores;
    this.memory = memory;
  }

  /**
   * Returns an index that caches no keys, for a process that has no connection to the table's log.
   */
  public static KeyIndex createUncached(
      TableDefinition definition, ObjectStore tableStore, FileStores fileStores) {
    return new KeyIndex(
        () -> definition, tableStore, InstantSource.system(), fileStores, new IndexMemory(0));
  }

  /** Returns a search for {@code keys}, which have the key columns of {@code definition}. */
  public KeySearch startSearch(TableDefinition definition, KeySet keys) {
    return startSearch(definition, keys, tableStore);
  }

  /** Like the other form, with a view of the table's store that may have further objects. */
  public KeySearch startSearch(TableDefinition definition, KeySet keys, ObjectStore store) {
    long searchNumber = searchCount.incrementAndGet();
    for (long age = searchNumber;
        age >= PROTECTED_SEARCH_COUNT && memory.isNearlyFull();
        age /= 2) {
      for (IndexedFile file : filesByPath.values()) {
        file.evictSegments(searchNumber - age);
      }
    }
    filesByPath.values().removeIf(IndexedFile::isEvicted);
    return new KeySearch(
        this, new TableReader(definition, store, fileStores), keys, searchNumber, SEARCH_THREADS);
  }

  /** Reads from {@code store} files that a later version will probably have. Does not block. */
  public CompletableFuture<Void> prefetchFiles(List<DataFile> files, ObjectStore store) {
    TableReader reader = new TableReader(currentDefinition.get(), store, fileStores);
    return CompletableFuture.allOf(
        files.stream()
            .map(file -> startLoad(file, reader, PREFETCH_THREADS))
            .toArray(CompletableFuture<?>[]::new));
  }

  /** Like {@link #prefetchFiles}, for a file whose bytes are {@code content}. */
  public void addFile(TableDefinition definition, DataFile file, byte[] content) {
    ObjectStore store = new MemoryObjectStore(clock);
    Transfers.awaitResult(store.putObject(file.getPhysicalPath(), content));
    var unused = startLoad(file, new TableReader(definition, store, fileStores), SEARCH_THREADS);
  }

  /** Supplies the content of a vector that {@code file} will probably get. */
  public void addVector(DataFile file, DeletedPositions positions) {
    IndexedFile indexed = filesByPath.get(file.getPhysicalPath());
    if (indexed != null) {
      indexed.writtenPositions = positions;
    }
  }

  /**
   * Evicts the files that have left the table, given all {@code liveFiles} of {@code version} that
   * may match {@code predicate}.
   */
  public void retainFiles(long version, BoundPredicate predicate, List<DataFile> liveFiles) {
    for (DataFile file : liveFiles) {
      IndexedFile indexed = filesByPath.get(file.getPhysicalPath());
      if (indexed != null) {
        indexed.lastSeenVersion = Math.max(version, indexed.lastSeenVersion);
      }
    }
    for (IndexedFile indexed : filesByPath.values()) {
      if (indexed.lastSeenVersion == 0
          ? indexed.getAge().compareTo(PREFETCH_TIMEOUT) > 0
          : (indexed.lastSeenVersion < version && predicate.mayMatch(indexed.getFile()))) {
        indexed.evictFile();
      }
    }
  }

  /** Returns the contents of recent vectors of {@code file}. */
  public List<DeletedPositions> listKnownVectors(DataFile file) {
    IndexedFile indexed = filesByPath.get(file.getPhysicalPath());
    return indexed == null ? List.of() : indexed.listKnownPositions();
  }

  /** Discards all cached data. */
  public void clearCache() {
    filesByPath.values().forEach(IndexedFile::evictFile);
    filesByPath.values().removeIf(IndexedFile::isEvicted);
  }

  IndexedFile getOrAddFile(DataFile file, IndexedColumns columns) {
    return filesByPath.compute(
        file.getPhysicalPath(),
        (path, cached) -> {
          if (cached != null && cached.isValidFor(file, columns)) {
            return cached;
          }
          if (cached != null) {
            cached.evictFile();
          }
          return new IndexedFile(file, columns, memory);
        });
  }

  /** A search repeats a load that fails, and reports its failure. */
  private CompletableFuture<?> startLoad(DataFile file, TableReader reader, Executor executor) {
    if (reader.getDefinition().findPrimaryKey().isPresent()
        && !MarkerFiles.holdsDigests(file)
        && file.getPhysicalRowCount() > 0
        && file.getPhysicalRowCount() * Long.BYTES < memory.getFreeByteCount()) {
      return getOrAddFile(file, IndexedColumns.of(reader.getDefinition()))
          .findMatches(null, DeletedPositions.NONE, searchCount.get(), reader, executor);
    }
    return CompletableFuture.completedFuture(null);
  }

  private static Executor createPool(int threadCount) {
    var pool =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            1,
            TimeUnit.MINUTES,
            new LinkedBlockingQueue<>(),
            new ThreadFactoryBuilder()
                .setDaemon(true)
                .setNameFormat("tablelog-key-index-%d")
                .build());
    pool.allowCoreThreadTimeOut(true);
    return new CallerRunsExecutor(pool);
  }
}
