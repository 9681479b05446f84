package io.tablelog.sequencer.index;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Iterables;
import io.tablelog.client.Snapshot;
import io.tablelog.client.Table;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.MarkerFiles;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.PrimaryKey;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.parquet.format.RowLineage;
import io.tablelog.parquet.read.DataFileReader;
import io.tablelog.parquet.read.OpenedFile;
import io.tablelog.parquet.read.TableReader;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.parquet.store.Transfers;
import io.tablelog.storage.ObjectStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.roaringbitmap.RoaringBitmap;

/**
 * Caches the keys of whole files in memory. Each search takes the files that may hold its keys from
 * the snapshot, and reads only those files and vectors that it has not seen. The index therefore
 * follows any other writer without interpreting its commits. A file that does not fit in memory is
 * read for each search.
 */
public final class HashKeyIndex implements KeyIndex {
  private static final int READ_THREAD_COUNT = 16;
  private static final int MAX_PREFETCHED_FILE_COUNT = 64;
  private static final int ESTIMATED_ROW_BYTE_COUNT = 48;

  private final ObjectStore store;
  private final FileStores fileStores;
  private final IndexMemory memory;

  /** By path, least recently used first. */
  private final Map<String, FileKeys> cachedFiles = new LinkedHashMap<>(16, 0.75f, true);

  private final Map<String, CompletableFuture<OpenedFile>> prefetchedFiles =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumSize(MAX_PREFETCHED_FILE_COUNT)
          .<String, CompletableFuture<OpenedFile>>build()
          .asMap();

  private volatile TableReader reader;

  /** The key columns, any sequence column, and the row id. */
  private List<Field> columns = List.of();

  private KeyHashTable hashTable = new KeyHashTable(0);

  public HashKeyIndex(Table table, FileStores fileStores, IndexMemory memory) {
    this.store = table.getObjectStore();
    this.fileStores = fileStores;
    this.memory = memory;
    this.reader = new TableReader(table.getDefinition(), store, fileStores);
  }

  @Override
  public List<StoredRow> findRows(Snapshot snapshot, KeySet keys, Predicate predicate) {
    TableDefinition definition = snapshot.getDefinition();
    PrimaryKey key = definition.findPrimaryKey().orElseThrow();
    adoptDefinition(definition, key);
    Map<String, DataFile> files = new HashMap<>();
    for (DataFile file : snapshot.scanFiles(predicate)) {
      if (file.getLiveRowCount() > 0 || MarkerFiles.holdsMarkersOf(file, key)) {
        files.put(file.getPhysicalPath(), file);
      }
    }
    BoundPredicate bound = predicate.bindToSchema(definition.getSchema());
    evictFiles(
        cached -> !files.containsKey(cached.file.getPhysicalPath()) && bound.mayMatch(cached.file));
    updateCachedFiles(files);
    List<StoredRow> matches = new ArrayList<>();
    hashTable.findRows(keys, matches);

    List<DataFile> uncached =
        files.values().stream()
            .filter(file -> !cachedFiles.containsKey(file.getPhysicalPath()))
            .toList();
    long requiredByteCount = uncached.stream().mapToLong(HashKeyIndex::estimateByteCount).sum();
    evictFiles(
        cached ->
            memory.getFreeByteCount() < requiredByteCount
                && !files.containsKey(cached.file.getPhysicalPath()));
    searchFiles(uncached, keys, bound, matches);
    return matches;
  }

  @Override
  public void prefetchFiles(List<DataFile> files) {
    for (DataFile file : Iterables.limit(files, MAX_PREFETCHED_FILE_COUNT)) {
      if (estimateByteCount(file) <= memory.getFreeByteCount()) {
        var unused =
            prefetchedFiles.computeIfAbsent(
                file.getPhysicalPath(), path -> reader.readFooter(file));
      }
    }
  }

  @Override
  public void cacheVector(DataFile file, RoaringBitmap deletedPositions) {
    FileKeys cached = cachedFiles.get(file.getPhysicalPath());
    if (cached != null) {
      cached.file = file;
      cached.deletedPositions = deletedPositions;
    }
  }

  @Override
  public void clearCache() {
    evictFiles(cached -> true);
    prefetchedFiles.clear();
  }

  private void adoptDefinition(TableDefinition definition, PrimaryKey key) {
    List<Field> fields = new ArrayList<>(definition.getKeyFields());
    key.findSequenceField(definition.getSchema()).ifPresent(fields::add);
    fields.add(RowLineage.ROW_ID);
    if (!fields.equals(columns)
        || !reader.getDefinition().findPrimaryKey().equals(Optional.of(key))) {
      clearCache();
      columns = fields;
      hashTable = new KeyHashTable(key.fieldIds().size());
    }
    reader = new TableReader(definition, store, fileStores);
  }

  /**
   * Reads the vectors that changed, and evicts each file whose rows a restore revived or
   * renumbered.
   */
  private void updateCachedFiles(Map<String, DataFile> files) {
    List<DataFile> changed = new ArrayList<>();
    files.forEach(
        (path, file) -> {
          FileKeys cached = cachedFiles.get(path);
          if (cached != null && cached.file.compareTo(file) != 0) {
            changed.add(file);
          }
        });
    Iterator<RoaringBitmap> vectors =
        Transfers.awaitResult(reader.getVectorReader().readVectors(changed)).iterator();
    Set<FileKeys> invalid = new HashSet<>();
    for (DataFile file : changed) {
      FileKeys cached = requireNonNull(cachedFiles.get(file.getPhysicalPath()));
      RoaringBitmap deleted = vectors.next();
      if (deleted.contains(cached.deletedPositions)
          && file.getAttributes().firstRowId().equals(cached.file.getAttributes().firstRowId())) {
        cacheVector(copyDescription(file), deleted);
      } else {
        invalid.add(cached);
      }
    }
    evictFiles(invalid::contains);
  }

  private void searchFiles(
      List<DataFile> files, KeySet keys, BoundPredicate predicate, List<StoredRow> matches) {
    Queue<FileKeys> loaded = new ConcurrentLinkedQueue<>();
    try {
      Transfers.runOnThreads(
              files, READ_THREAD_COUNT, file -> searchFile(file, keys, predicate, loaded))
          .forEach(matches::addAll);
      List<FileKeys> complete = loaded.stream().filter(file -> !file.isEvicted).toList();
      if (hashTable.addPages(complete.stream().flatMap(file -> file.pages.stream()).toList())) {
        complete.forEach(cached -> cachedFiles.put(cached.file.getPhysicalPath(), cached));
        loaded.clear();
      }
    } finally {
      loaded.forEach(this::releaseFile);
    }
  }

  /**
   * Returns the matches in {@code file}, and adds its keys to {@code loaded} while memory lasts.
   */
  private List<StoredRow> searchFile(
      DataFile file, KeySet keys, BoundPredicate predicate, Queue<FileKeys> loaded) {
    CompletableFuture<RoaringBitmap> vector = reader.getVectorReader().readVector(file);
    OpenedFile opened = openFile(file);
    FileKeys fileKeys = new FileKeys(copyDescription(file), Transfers.awaitResult(vector));
    loaded.add(fileKeys);
    RoaringBitmap positions =
        fileKeys.holdsMarkers
            ? fileKeys.deletedPositions
            : TableReader.getLivePositions(file, fileKeys.deletedPositions);
    // The reservation covers a vector with one bit for each row.
    if (estimateByteCount(file) > memory.getFreeByteCount()
        || !reserveBytes(
            fileKeys, FileKeys.OVERHEAD_BYTE_COUNT + file.getPhysicalRowCount() / Byte.SIZE)) {
      releaseFile(fileKeys);
      positions =
          RoaringBitmap.and(
              positions, Transfers.awaitResult(reader.selectPositions(opened, predicate)));
    }
    List<StoredRow> matches = new ArrayList<>();
    DataFileReader rows = reader.openRows(opened, columns, positions);
    for (RowBatch batch = rows.readBatch(); batch != null; batch = rows.readBatch()) {
      FileKeys.Page page = fileKeys.new Page(rows, batch);
      for (int rowIndex = 0; rowIndex < batch.getRowCount(); rowIndex++) {
        int keyNumber = keys.findKey(batch, rowIndex);
        if (keyNumber >= 0) {
          matches.add(page.describeRow(rowIndex, keys, keyNumber));
        }
      }
      if (!fileKeys.isEvicted && reserveBytes(fileKeys, page.getByteCount())) {
        fileKeys.pages.add(page);
      } else {
        releaseFile(fileKeys);
      }
    }
    return matches;
  }

  private OpenedFile openFile(DataFile file) {
    CompletableFuture<OpenedFile> prefetched = prefetchedFiles.remove(file.getPhysicalPath());
    OpenedFile opened =
        Transfers.awaitResult(
            prefetched == null || prefetched.isCompletedExceptionally()
                ? reader.readFooter(file)
                : prefetched);
    // A file gets its row ids when it commits, which is after the prefetch.
    return new OpenedFile(file, opened.footer(), opened.ranges());
  }

  private boolean reserveBytes(FileKeys file, long byteCount) {
    boolean isReserved = memory.tryReserveBytes(byteCount);
    file.reservedByteCount += isReserved ? byteCount : 0;
    return isReserved;
  }

  private void evictFiles(java.util.function.Predicate<FileKeys> isEvicted) {
    List<FileKeys.Page> pages = new ArrayList<>();
    for (Iterator<FileKeys> files = cachedFiles.values().iterator(); files.hasNext(); ) {
      FileKeys file = files.next();
      if (isEvicted.test(file)) {
        files.remove();
        pages.addAll(file.pages);
        releaseFile(file);
      }
    }
    hashTable.removePages(pages);
  }

  private void releaseFile(FileKeys file) {
    memory.releaseBytes(file.reservedByteCount);
    file.reservedByteCount = 0;
    file.isEvicted = true;
    file.pages.clear();
  }

  private static long estimateByteCount(DataFile file) {
    return ESTIMATED_ROW_BYTE_COUNT
        * (MarkerFiles.isMarkerFile(file) ? file.getPhysicalRowCount() : file.getLiveRowCount());
  }

  /** A scanned description would keep the scan's whole list in memory. */
  private static DataFile copyDescription(DataFile file) {
    return DataFile.fromBytes(file.toBytes());
  }
}
