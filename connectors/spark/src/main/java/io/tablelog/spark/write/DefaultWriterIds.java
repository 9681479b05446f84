package io.tablelog.spark.write;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.ImmutableSet;
import io.tablelog.client.Append;
import io.tablelog.client.BatchId;
import io.tablelog.client.OperationMismatchException;
import io.tablelog.client.Table;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.spark.sql.execution.streaming.runtime.StreamExecution;
import org.apache.spark.sql.streaming.OutputMode;

/**
 * Tracks the generated writer ids that do not show the sources of their query: {@link
 * MicroBatch#getDefaultWriterId}, and those with one of the {@link SecondReleaseFingerprints}. Such
 * a writer is registered once the table has the fingerprints of its query, or the query is known to
 * have none. Earlier releases registered no writer.
 */
final class DefaultWriterIds {
  private static final Pattern DEFAULT_ID =
      Pattern.compile("spark-\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");
  private static final Pattern SECOND_RELEASE_ID = Pattern.compile("(spark-\\p{XDigit}{32})-\\d+");

  private DefaultWriterIds() {}

  /**
   * Registers the default writer of {@code query} and {@code storedWriterId}, each if it has
   * appended or is {@code currentWriterId}.
   */
  static void registerWriters(
      StreamExecution query,
      Table table,
      MicroBatch batch,
      String storedWriterId,
      String currentWriterId) {
    if (!query.outputMode().equals(OutputMode.Append())) {
      return;
    }
    for (String writerId : ImmutableSet.of(batch.getDefaultWriterId(), storedWriterId)) {
      BatchId registration = findRegistrationId(writerId).map(id -> BatchId.of(id, 0)).orElse(null);
      if (registration != null
          && (writerId.equals(currentWriterId) || hasAppended(table, writerId))
          && table.findBatch(registration).isEmpty()) {
        GeneratedWriterIds.storeFingerprints(query, table, batch, new SinkCheckpoint(writerId, 0));
        try (Append append = table.beginAppend()) {
          append.setOperation(WriterFence.OPERATION);
          append.commitBatch(registration);
        }
      }
    }
  }

  /** All generations of one fingerprint share a registration. */
  private static Optional<String> findRegistrationId(String writerId) {
    Matcher generation = SECOND_RELEASE_ID.matcher(writerId);
    return (generation.matches()
            ? Optional.of(generation.group(1))
            : Optional.of(writerId).filter(DEFAULT_ID.asMatchPredicate()))
        .map(prefix -> prefix + "-registered");
  }

  /**
   * Refuses a new checkpoint if the table may have rows of an unregistered writer, whose query may
   * be the same.
   */
  static void checkAllRegistered(Table table, MicroBatch batch) {
    if (table.getSnapshot().getRowCount() == 0) {
      return;
    }
    Set<String> writerIds = new LinkedHashSet<>(table.listWriterIds("spark-"));
    writerIds.remove(batch.getDefaultWriterId());
    for (String writerId : writerIds) {
      checkState(
          findRegistrationId(writerId).map(writerIds::contains).orElse(true)
              || !hasAppended(table, writerId)
              || SinkWriter.loadChain(table, new SinkCheckpoint(writerId, 0)).stream()
                  .allMatch(SinkWriter::isUndone),
          "A query has written to table %s from another checkpoint as writerId=%s, with a release that stored no fingerprint of its sources, so this query may write the same input again. If it is the same query, use that checkpoint or empty the table. Otherwise set a writer-id for this query",
          table.getName(),
          writerId);
    }
  }

  /** The history would not answer this for a commit that precedes a replacement of the table. */
  private static boolean hasAppended(Table table, String writerId) {
    try {
      return table.findDuplicate(BatchId.of(writerId, 0), "streaming append").isPresent();
    } catch (OperationMismatchException e) {
      return false;
    }
  }
}
