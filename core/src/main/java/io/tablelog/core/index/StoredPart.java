package io.tablelog.core.index;

import com.google.common.collect.Iterables;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.StatisticsSelection;
import io.tablelog.core.format.ColumnSection;
import io.tablelog.core.format.FilePartSummary;
import io.tablelog.core.format.PartReference;
import io.tablelog.core.part.CacheEntry;
import io.tablelog.core.part.LoadPriority;
import io.tablelog.core.part.PartStore;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A checkpoint's part, or a staged part of an entry in the log tail. */
final class StoredPart implements Source {
  static final Comparator<StoredPart> START_ORDER =
      (left, right) -> Arrays.compareUnsigned(left.range.start(), right.range.start());

  private record CachedBounds(
      PartStore.Variant<BoundsIndex> variant, CacheEntry<BoundsIndex> entry) {}

  private final PartReference reference;
  private final boolean isNegated;
  private final KeyRange range;
  private final long byteCount;
  // Decoded on first use. Concurrent decoding is harmless, because the result is immutable.
  private @Nullable DataFile statistics;
  // The results of the last cache lookups. A race only repeats a lookup.
  private @Nullable CacheEntry<FilePart> filesEntry;
  private @Nullable CachedBounds cachedBounds;

  /** {@code isNegated} is true for a staged part that lists an entry's removed files. */
  StoredPart(PartReference reference, boolean isNegated) {
    this.reference = reference;
    this.isNegated = isNegated;
    FilePartSummary summary = reference.getFiles();
    byteCount = (long) summary.getAddedByteCount() + summary.getRemovedByteCount();
    range =
        KeyRange.coverPrefixes(
            summary.getFirstKey().toByteArray(), summary.getLastKey().toByteArray());
  }

  PartReference getReference() {
    return reference;
  }

  boolean isNegated() {
    return isNegated;
  }

  KeyRange getRange() {
    return range;
  }

  int getTier() {
    return reference.getFiles().getTier();
  }

  @Override
  public long getByteCount() {
    return byteCount;
  }

  @Override
  public long getRemovedByteCount() {
    FilePartSummary summary = reference.getFiles();
    return isNegated ? summary.getAddedByteCount() : summary.getRemovedByteCount();
  }

  /** Returns false only if {@code predicate} may match none of the part's files. */
  boolean mayMatch(BoundPredicate predicate) {
    DataFile summary = statistics;
    if (summary == null) {
      summary = DataFile.fromBytes(reference.getFiles().getStatistics().toByteArray());
      statistics = summary;
    }
    return predicate.mayMatch(summary);
  }

  @Override
  public PartLayout getLayout() {
    return reference.getFiles().hasBody() ? PartLayout.COLUMNS : PartLayout.ROWS;
  }

  /** Returns the uncompressed size without the statistics that are stored by column. */
  long getBodyByteCount() {
    return getLayout() == PartLayout.COLUMNS
        ? reference.getFiles().getBodyFileByteCount()
        : byteCount;
  }

  /** Estimates the uncompressed size of what {@link #loadFiles} reads for {@code statistics}. */
  long estimateByteCount(StatisticsSelection statistics) {
    // A column takes about half as much as the body.
    return statistics.includesAll()
        ? byteCount
        : Math.min(byteCount, getBodyByteCount() * (2 + statistics.fieldIds().size()) / 2);
  }

  /** Returns whether {@link #loadFiles} needs no download for {@code statistics}. */
  boolean isResident(StatisticsSelection statistics, PartStore store) {
    if (statistics.includesAll() && getLayout() == PartLayout.COLUMNS) {
      return ColumnarPartCodec.isCompleteCached(reference, store);
    }
    FilePart body = findStoredFiles(store);
    return body != null
        && Iterables.all(
            body.findColumnSections(statistics.fieldIds()),
            column -> ColumnarPartCodec.isColumnCached(reference, column, store));
  }

  /** Returns the change that a staged part makes, or null if the part is not cached. */
  @Nullable FilePart findCachedFiles(PartStore store) {
    FilePart files = findStoredFiles(store);
    return files != null && isNegated ? files.negateFiles() : files;
  }

  /** Returns the field ids of the statistics columns that are cached. */
  List<Integer> listResidentFieldIds(PartStore store) {
    FilePart body = findStoredFiles(store);
    return body == null
        ? List.of()
        : body.columnSections().stream()
            .filter(column -> ColumnarPartCodec.isColumnCached(reference, column, store))
            .map(ColumnSection::getFieldId)
            .toList();
  }

  /** Returns the cached bounds index of the added files, or null. */
  @Nullable BoundsIndex findBounds(PartStore.Variant<BoundsIndex> variant, PartStore store) {
    CachedBounds last = cachedBounds;
    BoundsIndex bounds =
        last != null && last.variant().equals(variant) ? last.entry().findValue() : null;
    if (bounds != null) {
      return bounds;
    }
    CacheEntry<BoundsIndex> entry = store.findEntry(reference, variant);
    if (entry == null) {
      return null;
    }
    cachedBounds = new CachedBounds(variant, entry);
    return entry.findValue();
  }

  @Override
  public CompletableFuture<FilePart> loadFiles(
      StatisticsSelection statistics, PartStore store, LoadPriority priority) {
    if (getLayout() == PartLayout.ROWS || statistics.equals(StatisticsSelection.NONE)) {
      CompletableFuture<FilePart> files = loadBody(store, priority);
      return isNegated ? files.thenApply(FilePart::negateFiles) : files;
    }
    return statistics.includesAll()
        ? ColumnarPartCodec.loadComplete(reference, store, priority)
        : loadBody(store, priority)
            .thenCompose(
                body ->
                    ColumnarPartCodec.loadColumns(
                        reference, body, statistics.fieldIds(), store, priority));
  }

  private CompletableFuture<FilePart> loadBody(PartStore store, LoadPriority priority) {
    FilePart cached = findStoredFiles(store);
    if (cached != null) {
      return CompletableFuture.completedFuture(cached);
    }
    return getLayout() == PartLayout.COLUMNS
        ? ColumnarPartCodec.loadBody(reference, store, priority)
        : PartCodec.loadPart(reference, store, priority);
  }

  private @Nullable FilePart findStoredFiles(PartStore store) {
    CacheEntry<FilePart> entry = filesEntry;
    FilePart files = entry == null ? null : entry.findValue();
    if (files != null) {
      return files;
    }
    entry = store.findEntry(reference, PartCodec.FILES);
    filesEntry = entry;
    return entry == null ? null : entry.findValue();
  }
}
