package io.tablelog.flink;

import io.tablelog.client.BatchId;
import io.tablelog.client.CommittedBatch;
import io.tablelog.client.Table;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Tracks the random writer ids of earlier releases, which do not show their job. Such an id is
 * registered once the table has the fingerprint of its job, or the job is known to have none.
 */
final class EarlierReleaseWriters {
  private static final String PREFIX = "flink-";
  private static final String REGISTRATION_SUFFIX = "-registered";
  private static final Pattern RANDOM_ID =
      Pattern.compile(
          "flink-(\\p{XDigit}{32}/)?\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");

  private EarlierReleaseWriters() {}

  /** Does nothing unless an earlier release has generated {@code writerId}. */
  static void registerWriter(Table table, String writerId) {
    if (RANDOM_ID.matcher(writerId).matches()) {
      DerivedWriter.commitEmptyBatch(table, BatchId.of(writerId + REGISTRATION_SUFFIX, 0));
    }
  }

  /**
   * Returns the last batch of each unregistered writer that its job has not replaced. A single
   * final batch counts too, because a short job with checkpoints has the same history as one in
   * batch mode.
   */
  static List<CommittedBatch> listUnregisteredWriters(Table table) {
    Set<String> writerIds = new LinkedHashSet<>(table.listWriterIds(PREFIX));
    return writerIds.stream()
        .filter(RANDOM_ID.asMatchPredicate())
        .filter(id -> !writerIds.contains(id + REGISTRATION_SUFFIX))
        .flatMap(id -> table.findLastBatch(id).stream())
        .filter(last -> !last.batch().sourceId().startsWith(PendingBatch.FENCE_SOURCE_PREFIX))
        .toList();
  }
}
