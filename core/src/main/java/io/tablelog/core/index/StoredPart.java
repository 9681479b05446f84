package io.tablelog.core.index;

import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.format.FilePartSummary;
import io.tablelog.core.format.PartReference;
import io.tablelog.core.part.PartStore;
import java.util.Arrays;
import java.util.Comparator;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A checkpoint's part, or a staged part of an entry in the log tail. */
final class StoredPart implements Source {
  static final Comparator<StoredPart> START_ORDER =
      (left, right) -> Arrays.compareUnsigned(left.range.start(), right.range.start());

  private final PartReference reference;
  private final boolean isNegated;
  private final KeyRange range;
  // Decoded on first use. Concurrent decoding is harmless, because the result is immutable.
  private @Nullable DataFile statistics;

  /** {@code isNegated} is true for a staged part that lists an entry's removed files. */
  StoredPart(PartReference reference, boolean isNegated) {
    this.reference = reference;
    this.isNegated = isNegated;
    FilePartSummary summary = reference.getFiles();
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
    return (long) reference.getFiles().getAddedByteCount()
        + reference.getFiles().getRemovedByteCount();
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
    return store.findCached(reference, PartCodec.FILES) != null;
  }

  @Override
  public CompletableFuture<FilePart> loadFiles(PartStore store) {
    CompletableFuture<FilePart> files = PartCodec.loadPart(reference, store);
    return isNegated ? files.thenApply(FilePart::negateFiles) : files;
  }
}
