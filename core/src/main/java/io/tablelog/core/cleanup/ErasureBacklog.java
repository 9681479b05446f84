package io.tablelog.core.cleanup;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/**
 * The erasure that a table still owes for removed files and recorded predicates. It does not cover
 * the deleted rows of live files, which wait for a compaction.
 *
 * @param version the head's version
 * @param erasableSequence the newest log object that made any values unnecessary
 * @param erasedSequence the values that became unnecessary up to this log object are in no object
 * @param oldestDeadline when the oldest remaining ones must be gone. It assumes that their file was
 *     rewritten for a delete at the last moment.
 * @param retention how long the table keeps a superseded version
 */
public record ErasureBacklog(
    long version,
    long erasableSequence,
    long erasedSequence,
    Optional<Instant> oldestDeadline,
    Duration retention,
    List<ErasureDelay> delays) {
  /** Returns the number of log objects that erasure has yet to pass. */
  public long countLogObjects() {
    return Math.max(0, erasableSequence - erasedSequence);
  }
}
