package io.tablelog.parquet.read;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Lists;
import io.tablelog.client.internal.support.ExternalStores;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.parquet.deletion.DeletionVectorReader;
import io.tablelog.parquet.format.ParquetFooter;
import io.tablelog.parquet.store.ByteRange;
import io.tablelog.parquet.store.DamagedObjectException;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.parquet.store.FileStores.StoredFile;
import io.tablelog.parquet.store.RangeReader;
import io.tablelog.parquet.store.Transfers;
import io.tablelog.storage.ObjectStore;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Opens the data files of one table. Thread-safe.
 *
 * <p>The columns to read are top-level fields of the table's schema, or those of {@link
 * io.tablelog.parquet.format.RowLineage}, in any order. A partition column has the file's partition
 * value, and a column that the file lacks has its inherited lineage, or null.
 */
public final class TableReader {
  /** A smaller file is read with one request. */
  private static final int WHOLE_FILE_BYTE_COUNT = 1 << 20;

  /** Usually holds the footer and the page indexes. */
  private static final int TAIL_BYTE_COUNT = 64 << 10;

  private static final int MAX_PREFETCHED_FILE_COUNT = 256;
  private static final long MAX_PREFETCHED_BYTE_COUNT = 32 << 20;

  private final TableDefinition definition;
  private final Set<Integer> hiddenFieldIds;
  private final Function<String, StoredFile> resolvePath;
  private final DeletionVectorReader vectors;
  private final SmallFileCache cache;

  /** Lets several readers share the request for a small file of the table. Thread-safe. */
  public interface SmallFileCache {
    SmallFileCache NONE = (file, read) -> read.get();

    /** {@code read} yields a reader that has all of {@code file} in memory. */
    CompletableFuture<RangeReader> readFile(
        DataFile file, Supplier<CompletableFuture<RangeReader>> read);
  }

  /** Creates a reader of files in {@code tableStore}, and of imported ones in {@code stores}. */
  public TableReader(TableDefinition definition, ObjectStore tableStore, FileStores stores) {
    this(definition, tableStore, stores, SmallFileCache.NONE);
  }

  public TableReader(
      TableDefinition definition, ObjectStore tableStore, FileStores stores, SmallFileCache cache) {
    this.cache = cache;
    this.definition = definition;
    this.hiddenFieldIds = Set.of();
    this.resolvePath = path -> stores.resolvePath(tableStore, path);
    this.vectors = new DeletionVectorReader(tableStore);
  }

  private TableReader(
      TableReader original, TableDefinition definition, Set<Integer> hiddenFieldIds) {
    this.cache = original.cache;
    this.definition = definition;
    this.hiddenFieldIds = hiddenFieldIds;
    this.resolvePath = original.resolvePath;
    this.vectors = original.vectors;
  }

  /** Returns a reader that maps stored names as {@link TableDefinition#withNameMappingOf} does. */
  public TableReader withNameMappingOf(TableDefinition other, boolean hasFixedNames) {
    return new TableReader(
        this, definition.withNameMappingOf(other, hasFixedNames), hiddenFieldIds);
  }

  /** Returns a reader that yields null for the columns and struct members with {@code fieldIds}. */
  public TableReader withHiddenFields(Set<Integer> fieldIds) {
    return new TableReader(this, definition, Set.copyOf(fieldIds));
  }

  public TableDefinition getDefinition() {
    return definition;
  }

  public DeletionVectorReader getVectorReader() {
    return vectors;
  }

  /** Returns the positions of {@code file} that are not among {@code deletedPositions}. */
  public static RoaringBitmap getLivePositions(DataFile file, RoaringBitmap deletedPositions) {
    checkArgument(
        file.getPhysicalRowCount() <= Integer.MAX_VALUE,
        "%s has more than %s rows",
        file,
        Integer.MAX_VALUE);
    return RoaringBitmap.flip(deletedPositions, 0, file.getPhysicalRowCount());
  }

  /** Opens the live rows of {@code file}. Its vector and its footer are read concurrently. */
  public CompletableFuture<DataFileReader> openFile(DataFile file, List<Field> columns) {
    return openFile(
        file,
        columns,
        vectors.readVector(file).thenApply(deleted -> getLivePositions(file, deleted)));
  }

  /**
   * Opens the rows at {@code positions}, whether they are deleted or not. Pages without such a row
   * are not decompressed, and are not fetched if the file has page indexes.
   */
  public CompletableFuture<DataFileReader> openFile(
      DataFile file, List<Field> columns, RoaringBitmap positions) {
    return openFile(file, columns, CompletableFuture.completedFuture(positions));
  }

  private CompletableFuture<DataFileReader> openFile(
      DataFile file, List<Field> columns, CompletableFuture<RoaringBitmap> positions) {
    return DamagedObjectException.explainFailure(
        "Data file " + file.getPhysicalPath(),
        readFooter(file)
            .thenCombine(positions, (opened, selected) -> openRows(opened, columns, selected)));
  }

  /** Opens the live rows of each file in order. The iterator blocks, and prefetches later files. */
  public Iterator<DataFileReader> openFiles(List<DataFile> files, List<Field> columns) {
    // Neighbors' vectors are read together, because they often share an object.
    List<List<DataFile>> groups = Lists.partition(files, MAX_PREFETCHED_FILE_COUNT);
    Map<Integer, CompletableFuture<List<RoaringBitmap>>> vectorsByGroup = new HashMap<>();
    return prefetchFiles(
        files,
        columns,
        index -> {
          int groupIndex = index / MAX_PREFETCHED_FILE_COUNT;
          vectorsByGroup.keySet().remove(groupIndex - 1);
          return vectorsByGroup
              .computeIfAbsent(groupIndex, unused -> vectors.readVectors(groups.get(groupIndex)))
              .thenApply(
                  bitmaps ->
                      getLivePositions(
                          files.get(index), bitmaps.get(index % MAX_PREFETCHED_FILE_COUNT)));
        });
  }

  /** Like {@link #openFiles(List, List)}, for the rows at given positions, deleted or not. */
  public Iterator<DataFileReader> openFiles(
      List<DataFile> files, List<Field> columns, Function<DataFile, RoaringBitmap> getPositions) {
    return prefetchFiles(
        files,
        columns,
        index -> CompletableFuture.completedFuture(getPositions.apply(files.get(index))));
  }

  /** Reads the footer of {@code file}, and all of a small file, usually with one request. */
  public CompletableFuture<OpenedFile> readFooter(DataFile file) {
    long byteCount = file.getByteCount();
    boolean isSmall = byteCount <= WHOLE_FILE_BYTE_COUNT;
    ByteRange range = new ByteRange(isSmall ? 0 : byteCount - TAIL_BYTE_COUNT, byteCount);
    RangeReader reader = new RangeReader(resolvePath.apply(file.getPhysicalPath()));
    // The owner of an imported file can replace it.
    boolean isShared = isSmall && !ExternalStores.isAbsolute(file.getPhysicalPath());
    return DamagedObjectException.explainFailure(
        "Data file " + file.getPhysicalPath(),
        (isShared ? cache : SmallFileCache.NONE)
            .readFile(file, () -> reader.cacheRange(range))
            .thenCompose(
                ranges ->
                    ParquetFooter.readObject(ranges, byteCount)
                        .thenApply(footer -> new OpenedFile(file, footer, ranges))));
  }

  /** Returns the rows, deleted or not, whose row group and pages may match {@code predicate}. */
  public CompletableFuture<RoaringBitmap> selectPositions(
      OpenedFile source, BoundPredicate predicate) {
    return DamagedObjectException.explainFailure(
        "Data file " + source.file().getPhysicalPath(),
        Futures.callOperation(
            () -> new StatisticsFilter(definition, source, predicate).selectPositions()));
  }

  /** Opens the rows at {@code positions}, deleted or not, without reading the footer again. */
  public DataFileReader openRows(OpenedFile source, List<Field> columns, RoaringBitmap positions) {
    return new DataFileReader(definition, hiddenFieldIds, source, columns, positions);
  }

  private Iterator<DataFileReader> prefetchFiles(
      List<DataFile> files,
      List<Field> columns,
      IntFunction<CompletableFuture<RoaringBitmap>> readPositions) {
    // Only the requested columns of a file are fetched.
    long maxByteCount =
        MAX_PREFETCHED_BYTE_COUNT
            * definition.getSchema().getFields().size()
            / Math.max(1, columns.size());
    return new AbstractIterator<>() {
      private final Deque<CompletableFuture<DataFileReader>> pending = new ArrayDeque<>();
      private int nextIndex;
      private long pendingByteCount;

      @Override
      protected @Nullable DataFileReader computeNext() {
        while (nextIndex < files.size()
            && pending.size() < MAX_PREFETCHED_FILE_COUNT
            && (pending.size() < 2 || pendingByteCount < maxByteCount)) {
          DataFile file = files.get(nextIndex);
          pending.add(openFile(file, columns, readPositions.apply(nextIndex++)));
          pendingByteCount += file.getByteCount();
        }
        if (pending.isEmpty()) {
          return endOfData();
        }
        DataFileReader reader = Transfers.awaitResult(pending.remove());
        pendingByteCount -= reader.getFile().getByteCount();
        return reader;
      }
    };
  }
}
