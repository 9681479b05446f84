package io.tablelog.core.cleanup;

import io.tablelog.core.engine.TableEngine;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.part.DamagedPartException;
import io.tablelog.core.runtime.Futures;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Where the deleted rows that match a filter, and their earlier versions, may still be stored,
 * outside the live files.
 *
 * @param sequence no object of the table holds them once erasure has passed this log object
 * @param expiryTime when the retention stops protecting the versions before that object
 * @param imports the imported files that may hold them
 * @param hasUnmatchedLiveFiles whether a live file that does not match the filter may hold an
 *     earlier version of such a row behind its deletion vector
 */
public record DeletedValues(
    long sequence, Instant expiryTime, RemovedImports imports, boolean hasUnmatchedLiveFiles) {
  /** The operation of the compactions that a purge commits. */
  public static final String PURGE_OPERATION = "compact: purge";

  /**
   * The operation of a compaction that has found no dropped column in the footers of its inputs.
   * Any other compaction of a table with dropped columns may have removed their values.
   */
  public static final String CHECKED_COMPACTION_OPERATION = "compact: no dropped column";

  /**
   * Names the imported files that the head's versions no longer list once the values are erased.
   */
  public CompletableFuture<Optional<ErasureDelay>> describeImportedFiles(TableEngine engine) {
    return imports.describeDelay(engine, sequence);
  }

  /**
   * Searches the log that erasure has yet to pass, under the retention that {@code options} select.
   */
  public static CompletableFuture<DeletedValues> findValues(
      TableEngine engine, CleanupOptions options, Predicate filter) {
    return BacklogReader.openReader(engine, options)
        .thenCompose(
            reader ->
                Futures.recoverFailure(
                    new DeletedValueSearch(reader, filter).findValues(),
                    DamagedPartException.class,
                    // A concurrent redaction deletes staged lists, and a lost one may have named
                    // any file.
                    damage -> new DeletedValueSearch(reader, filter).assumeAllValues()));
  }
}
