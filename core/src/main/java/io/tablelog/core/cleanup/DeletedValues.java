package io.tablelog.core.cleanup;

import io.tablelog.core.file.DataFile;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Where the values that were deleted up to a version may still be stored.
 *
 * @param headSequence the last log object that was searched
 * @param erasedSequence the last log object that erasure had passed by then
 * @param sequence no object but a live file holds them once erasure has passed this log object
 * @param expiryTime when the retention stops protecting the versions before that object
 * @param imports the imported files that may hold them
 * @param hasLiveFiles whether a file of the head may hold them, other than as digests
 * @param digestExpiryTime if delete markers of the head have digests of such keys, when those
 *     markers and then the versions with them will have expired
 */
public record DeletedValues(
    long headSequence,
    long erasedSequence,
    long sequence,
    Instant expiryTime,
    RemovedImports imports,
    boolean hasLiveFiles,
    Optional<Instant> digestExpiryTime) {
  /**
   * The parameters of a search.
   *
   * @param version the last version whose deletions count
   * @param droppedColumnCheck yields whether a file stores a column that was dropped up to {@code
   *     version}; null if there is no such column
   * @param previous an earlier result for {@code version}, whose removed files need no second check
   */
  public record Query(
      long version,
      @Nullable Function<DataFile, CompletableFuture<Boolean>> droppedColumnCheck,
      @Nullable DeletedValues previous) {}

  /** Returns whether the values have left all committed objects. */
  public boolean isErased() {
    return isErasedExceptForDigests() && digestExpiryTime.isEmpty();
  }

  /** Like {@link #isErased}, but ignores the digests in the head's delete markers. */
  public boolean isErasedExceptForDigests() {
    return !hasLiveFiles && sequence <= erasedSequence;
  }
}
