package io.tablelog.spark.write;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.tablelog.client.BatchId;
import io.tablelog.client.CommittedBatch;
import io.tablelog.client.Table;
import io.tablelog.client.TableIdentity;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import org.apache.spark.sql.execution.streaming.runtime.StreamExecution;

/**
 * The writer ids and tables of a foreachBatch function, which the checkpoint records so that a
 * restart detects the micro-batches that a promotion has lost. An instance belongs to one run of a
 * query. Thread-safe.
 */
final class FunctionWriters {
  private static final CheckpointFile<Content> FILE =
      new CheckpointFile<>("tablelog-function-writers", Content.class);
  private static final Cache<StreamExecution, FunctionWriters> BY_QUERY =
      Caffeine.newBuilder().weakKeys().build();

  /**
   * @param unrecordedEpochCount the micro-batches whose writes, by an earlier release, {@code
   *     writers} lacks
   */
  record Content(long unrecordedEpochCount, List<Writer> writers) {}

  /**
   * @param firstEpoch the first micro-batch that wrote with {@code writerId} under {@code tableId}
   */
  record Writer(String tableId, String writerId, long firstEpoch) {}

  private final Set<List<String>> checkedWriters = new HashSet<>();

  private FunctionWriters() {}

  static FunctionWriters of(StreamExecution query) {
    return BY_QUERY.get(query, unused -> new FunctionWriters());
  }

  /**
   * Must precede the commit of {@code batch}. Does I/O only for a writer's first batch of the run.
   */
  synchronized void checkWriter(StreamExecution query, Table table, BatchId batch) {
    List<String> key = List.of(table.getLocation(), batch.writerId());
    if (checkedWriters.contains(key)) {
      return;
    }
    long epoch = MicroBatch.of(query).epoch();
    Content content =
        FILE.readContent(query)
            .orElseGet(
                () ->
                    new Content(
                        ForeachBatchRetries.mayHaveEarlierWrites(query) ? epoch : 0, List.of()));
    TableIdentity identity = table.getIdentity();
    OptionalLong promotedVersion = identity.findPromotedVersion();
    List<Writer> records =
        content.writers().stream()
            .filter(
                writer ->
                    writer.writerId().equals(batch.writerId()) && identity.hasId(writer.tableId()))
            .toList();
    if (promotedVersion.isPresent()) {
      RewoundState.checkNoLaterVersion(query);
    }
    if (promotedVersion.isPresent() && epoch > 0) {
      Optional<CommittedBatch> last = table.findLastBatch(batch.writerId());
      long nextNumber = last.map(commit -> commit.batch().batchNumber() + 1).orElse(0L);
      boolean mayHaveWrittenSource =
          records.stream()
                  .anyMatch(
                      writer ->
                          writer.firstEpoch() < epoch && !writer.tableId().equals(identity.getId()))
              || (last.isPresent()
                  ? content.unrecordedEpochCount() > 0
                  : epoch <= content.unrecordedEpochCount());
      if (mayHaveWrittenSource
          && nextNumber < batch.batchNumber()
          && last.filter(commit -> commit.version() > promotedVersion.getAsLong()).isEmpty()) {
        ReplayChecks.of(query).refuseGap(table, batch, nextNumber);
      }
    }
    if (records.stream().noneMatch(writer -> writer.tableId().equals(identity.getId()))) {
      List<Writer> writers = new ArrayList<>(content.writers());
      writers.add(new Writer(identity.getId(), batch.writerId(), epoch));
      FILE.writeContent(
          query, new Content(content.unrecordedEpochCount(), writers), /* overwrites= */ true);
    }
    checkedWriters.add(key);
  }
}
