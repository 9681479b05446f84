package io.tablelog.core.index;

import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.format.FilePartSummary;
import io.tablelog.core.format.PartReference;
import io.tablelog.core.part.CacheEntry;
import io.tablelog.core.part.LoadPriority;
import io.tablelog.core.part.PartStore;
import java.util.Arrays;
import java.util.Comparator;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A checkpoint's part, or a staged part of an entry in the log tail. */
final class StoredPart implements Source {
  static final Comparator<StoredPart> START_ORDER =
      (left, right) -> Arrays.compareUnsigned(left.range.start(), right.range.start());

  private record CachedBounds(
      PartStore.Variant<PartBounds> variant, CacheEntry<PartBounds> entry) {}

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

  boolean isResident(PartStore store) {
    return findStoredFiles(store) != null;
  }

  /** Returns the cached bounds indexes of the stored sides, or null. */
  @Nullable PartBounds findBounds(PartStore.Variant<PartBounds> variant, PartStore store) {
    CachedBounds last = cachedBounds;
    PartBounds bounds =
        last != null && last.variant().equals(variant) ? last.entry().findValue() : null;
    if (bounds != null) {
      return bounds;
    }
    CacheEntry<PartBounds> entry = store.findEntry(reference, variant);
    if (entry == null) {
      return null;
    }
    cachedBounds = new CachedBounds(variant, entry);
    return entry.findValue();
  }

  @Override
  public CompletableFuture<FilePart> loadFiles(PartStore store, LoadPriority priority) {
    FilePart cached = findStoredFiles(store);
    CompletableFuture<FilePart> files =
        cached != null
            ? CompletableFuture.completedFuture(cached)
            : PartCodec.loadPart(reference, store, priority);
    return isNegated ? files.thenApply(FilePart::negateFiles) : files;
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
