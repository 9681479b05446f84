package io.tablelog.spark.write;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.tablelog.client.BatchId;
import io.tablelog.client.Committed;
import io.tablelog.client.CommittedBatch;
import io.tablelog.client.Table;
import io.tablelog.spark.session.TableVersion;
import io.tablelog.spark.session.VersionedTable;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.spark.sql.connector.read.streaming.ReportsSinkMetrics;
import org.apache.spark.sql.execution.streaming.runtime.StreamExecution;
import org.apache.spark.sql.types.StructType;
import org.jspecify.annotations.Nullable;

/**
 * The sink's state during one run of a streaming query. Before the run's first commit, it checks
 * that the query's checkpoint and the table agree on which micro-batches have been written.
 */
public final class SinkRun {
  private @Nullable String writerId;
  private @Nullable TableVersion target;
  private volatile Map<String, String> metrics = Map.of();

  /** A table as the sink of a query. Spark keeps one such object for the whole run. */
  public interface SinkTable extends VersionedTable, ReportsSinkMetrics {
    SinkRun getSinkRun();

    /** Adds and widens columns until the table can store {@code input}, and returns its head. */
    TableVersion mergeColumns(StructType input);

    @Override
    default Map<String, String> metrics() {
      return getSinkRun().metrics;
    }
  }

  /**
   * Returns the commit of the query's current micro-batch, if an earlier run made one. Otherwise
   * {@link #getBatchId} is valid afterwards.
   *
   * @throws IllegalStateException if writing the micro-batch could lose or repeat rows
   */
  Optional<Committed> beginMicroBatch(
      StreamExecution query, Table table, Optional<String> requestedId, String operation) {
    if (isStarted()) {
      return Optional.empty();
    }
    MicroBatch batch = MicroBatch.of(query);
    Optional<SinkCheckpoint> stored = SinkCheckpoint.readFile(query);
    SinkCheckpoint previous = stored.orElse(new SinkCheckpoint("spark-" + query.id(), 0));
    SinkCheckpoint current = previous;
    if (requestedId
        .map(id -> !id.equals(previous.writerId()))
        .orElse(stored.isEmpty() && batch.epoch() == 0)) {
      Optional<Committed> duplicate = finishWriter(table, batch, previous.writerId());
      if (duplicate.isPresent()) {
        return duplicate;
      }
      String nextId =
          requestedId.or(() -> deriveWriterId(query, table)).orElse(previous.writerId());
      current = new SinkCheckpoint(nextId, batch.epoch());
    }
    Optional<Committed> duplicate = resumeWriter(table, batch, current, operation);
    if (!stored.equals(Optional.of(current))) {
      current.writeFile(query);
    }
    writerId = current.writerId();
    return duplicate;
  }

  /** Returns whether the checkpoint has been compared with the table. */
  boolean isStarted() {
    return writerId != null;
  }

  /** Returns the version whose schema the whole run writes. The first call loads it. */
  TableVersion resolveTarget(Supplier<TableVersion> loadTarget) {
    if (target == null) {
      target = loadTarget.get();
    }
    return target;
  }

  BatchId getBatchId(StreamExecution query) {
    return MicroBatch.of(query).getBatchId(requireNonNull(writerId));
  }

  void recordCommit(Committed committed) {
    metrics = CommitReports.describeCommit(committed);
  }

  /** Returns the commit of {@code batch} under the query's former writer id, if it is in effect. */
  private static Optional<Committed> finishWriter(Table table, MicroBatch batch, String formerId) {
    if (batch.epoch() == 0 && !batch.replayed()) {
      return Optional.empty();
    }
    Optional<CommittedBatch> original = table.findBatch(batch.getBatchId(formerId));
    if (original.isEmpty()) {
      return Optional.empty();
    }
    if (table.findUndoingRestore(original.get().version()).isEmpty()) {
      return original
          .filter(commit -> batch.madeCommit(table, commit))
          .map(commit -> new Committed(commit.version(), true));
    }
    if (batch.epoch() > 0) {
      table
          .findBatch(BatchId.of(formerId, batch.epoch() - 1))
          .ifPresent(
              predecessor ->
                  checkState(
                      table.findUndoingRestore(predecessor.version()).isEmpty(),
                      "The checkpoint resumes at micro-batch %s, but table %s was restored to before the preceding one. Restore version %s, or use an older checkpoint",
                      batch.epoch(),
                      table.getName(),
                      predecessor.version()));
    }
    return Optional.empty();
  }

  /** Checks that the writer's last commit is {@code batch} itself or its predecessor. */
  private static Optional<Committed> resumeWriter(
      Table table, MicroBatch batch, SinkCheckpoint checkpoint, String operation) {
    Optional<CommittedBatch> last = table.findLastBatch(checkpoint.writerId());
    long nextEpoch =
        last.map(commit -> commit.batch().batchNumber() + 1).orElse(checkpoint.firstEpoch());
    if (last.isPresent() && nextEpoch == batch.epoch() + 1) {
      return Optional.of(batch.confirmDuplicate(table, last.get(), operation));
    }
    if (last.isPresent()
        && (nextEpoch > batch.epoch() || batch.namesOtherQuery(last.get().batch()))) {
      throw batch.createReuseError(table, last.get());
    }
    checkState(
        nextEpoch >= batch.epoch(),
        "Table %s lacks the micro-batches %s to %s, which the checkpoint records as written. The table was dropped, or the checkpoint belongs to another sink. Use a new checkpoint location to write all input, or set a new writer-id to continue without those rows",
        table.getName(),
        nextEpoch,
        batch.epoch() - 1);
    return Optional.empty();
  }

  /**
   * Derives a new query's writer id from its fingerprint, so that the same query cannot add its
   * rows a second time from another checkpoint. Once those rows are gone, it takes the next
   * generation.
   */
  private static Optional<String> deriveWriterId(StreamExecution query, Table table) {
    return QueryFingerprints.computeFingerprint(query)
        .map(fingerprint -> findUnusedWriterId(table, "spark-" + fingerprint + "-"));
  }

  private static String findUnusedWriterId(Table table, String prefix) {
    Optional<CommittedBatch> newest = Optional.empty();
    for (int generation = 0; ; generation++) {
      Optional<CommittedBatch> first = table.findBatch(BatchId.of(prefix + generation, 0));
      if (first.isEmpty()) {
        newest.ifPresent(
            commit ->
                checkState(
                    table.getSnapshot().getRowCount() == 0
                        || table.findUndoingRestore(commit.version()).isPresent(),
                    "The same query has written to table %s from another checkpoint, starting in version %s, and would write its input again. Use that checkpoint, empty the table, or set a new writer-id to write the input again",
                    table.getName(),
                    commit.version()));
        return prefix + generation;
      }
      newest = first;
    }
  }
}
