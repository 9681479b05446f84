package io.tablelog.spark.write;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.tablelog.client.BatchId;
import io.tablelog.client.Committed;
import io.tablelog.client.CommittedBatch;
import io.tablelog.client.PreviousBatch;
import io.tablelog.client.Table;
import io.tablelog.jobs.DefaultStream;
import io.tablelog.spark.session.TableVersion;
import io.tablelog.spark.session.VersionedTable;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.spark.sql.connector.read.streaming.ReportsSinkMetrics;
import org.apache.spark.sql.execution.streaming.runtime.StreamExecution;
import org.apache.spark.sql.streaming.OutputMode;
import org.apache.spark.sql.types.StructType;
import org.jspecify.annotations.Nullable;

/**
 * The sink's state during one run of a streaming query. Before the run's first commit, it checks
 * that the query's checkpoint and the table agree on which micro-batches have been written.
 */
public final class SinkRun {
  private @Nullable String writerId;
  private @Nullable TableVersion target;
  private PreviousBatch previousBatch = PreviousBatch.NONE;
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
    Optional<SinkCheckpoint> stored = SinkCheckpoint.FILE.readContent(query);
    List<SinkWriter> chain =
        SinkWriter.loadChain(table, stored.orElse(new SinkCheckpoint(batch.getQueryWriterId(), 0)));
    SinkWriter writer = selectWriter(chain, batch);
    if (batch.replayed() && !writer.getId().equals(batch.getQueryWriterId())) {
      // After a rollback, the first release has ignored the stored writer id.
      Optional<Committed> duplicate = findOwnCommit(table, batch, batch.getQueryWriterId());
      if (duplicate.isPresent()) {
        return duplicate;
      }
    }
    boolean hasWriterId = stored.isPresent() || chain.size() > 1;
    boolean isPromoted = table.getIdentity().isPromoted();
    if (isPromoted) {
      RewoundState.checkNoLaterVersion(query);
    }
    Optional<SinkWriter> formerWriter = Optional.empty();
    // The complete mode replaces all rows, so a new checkpoint cannot add its input twice.
    boolean startsAppending =
        !hasWriterId && batch.epoch() == 0 && !query.outputMode().equals(OutputMode.Complete());
    if (requestedId.isPresent() ? !requestedId.get().equals(writer.getId()) : startsAppending) {
      Optional<Committed> duplicate = finishWriter(writer, batch);
      if (duplicate.isPresent()) {
        return duplicate;
      }
      checkState(
          !hasWriterId || query.commitLog().get(batch.epoch()).isEmpty(),
          "Another driver has completed micro-batch %s",
          batch.epoch());
      if (requestedId.isPresent()) {
        formerWriter = findFormerWriter(chain, batch, hasWriterId);
      }
      String newId = requestedId.orElseGet(() -> assignWriterId(query, table, batch));
      writer = SinkWriter.loadWriter(table, new SinkCheckpoint(newId, batch.epoch()));
    } else if (isPromoted) {
      long nextEpoch = writer.findNextEpochAfterPromotion(batch);
      checkState(
          nextEpoch >= batch.epoch(),
          "Table %s lacks the micro-batches %s to %s, which the checkpoint records as written, because it was promoted from a replica without them. Rewind the checkpoint to micro-batch %s, or set a new writer-id to continue without those rows",
          table.getName(),
          nextEpoch,
          batch.epoch() - 1,
          nextEpoch);
    }
    Optional<Committed> duplicate = resumeWriter(writer, batch, operation);
    if (!hasWriterId && batch.replayed() && writer.lastBatch().isEmpty()) {
      FirstReleaseSinks.checkNoFormerWriter(query, table, batch);
    }
    if (formerWriter.isPresent()) {
      formerWriter.get().commitFence(batch, writer.getId());
    }
    if (!stored.equals(Optional.of(writer.start()))) {
      SinkCheckpoint.FILE.writeContent(query, writer.start(), /* overwrites= */ stored.isPresent());
    }
    writerId = writer.getId();
    previousBatch =
        writer
            .lastBatch()
            .map(commit -> PreviousBatch.of(commit.batch()))
            .orElse(PreviousBatch.NONE);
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

  /**
   * Returns the writer's batch before {@code batch}. The run ends if {@code batch} does not commit.
   */
  PreviousBatch advancePredecessor(BatchId batch) {
    PreviousBatch predecessor = previousBatch;
    previousBatch = PreviousBatch.of(batch);
    return predecessor;
  }

  void recordCommit(Committed committed) {
    metrics = CommitReports.describeCommit(committed);
  }

  /**
   * Returns the writer of {@code batch}. The sink file lags behind a fence if a driver died or was
   * paused before it wrote the file.
   */
  private static SinkWriter selectWriter(List<SinkWriter> chain, MicroBatch batch) {
    SinkWriter writer = chain.get(0);
    for (int index = 1; index < chain.size(); index++) {
      SinkWriter fenced = chain.get(index - 1);
      WriterFence fence = fenced.findFence().orElseThrow();
      if (fence.microBatchId().equals(batch.getSourceId())
          || (fenced.equals(writer) && fence.precedesMicroBatch(batch))) {
        writer = chain.get(index);
      }
    }
    return writer;
  }

  /** Returns the writer under which another driver of the query could still commit, if any. */
  private static Optional<SinkWriter> findFormerWriter(
      List<SinkWriter> chain, MicroBatch batch, boolean hasWriterId) {
    boolean belongsToQuery =
        chain.stream()
            .flatMap(writer -> writer.lastBatch().stream())
            .noneMatch(commit -> batch.namesOtherQuery(commit.batch()));
    boolean usesTable = chain.size() > 1 || chain.get(0).getNextEpoch() >= batch.epoch();
    return (hasWriterId || batch.replayed() || batch.epoch() > 0) && belongsToQuery && usesTable
        ? Optional.of(chain.get(chain.size() - 1))
        : Optional.empty();
  }

  /**
   * Returns the id of a new checkpoint without a writer id. Outside a pipeline, only the table's
   * first one is accepted.
   */
  private static String assignWriterId(StreamExecution query, Table table, MicroBatch batch) {
    Optional<PipelineFlow> flow = PipelineFlow.findFlow(query);
    if (flow.isPresent()) {
      return flow.get().beginGeneration(table, batch);
    }
    Optional<String> refusal = DefaultStream.findRefusal(table);
    // Another driver of this checkpoint can have committed since this one read the sink file.
    if (refusal.isPresent() && findOwnCommit(table, batch, DefaultStream.WRITER_ID).isEmpty()) {
      throw new IllegalStateException(refusal.get());
    }
    return DefaultStream.WRITER_ID;
  }

  /** Returns the commit of {@code batch} under {@code writerId}, if it is in effect. */
  private static Optional<Committed> findOwnCommit(Table table, MicroBatch batch, String writerId) {
    return table
        .findBatch(batch.getBatchId(writerId))
        .filter(commit -> batch.madeSinkCommit(table, commit))
        .filter(commit -> table.findUndoingRestore(commit.version()).isEmpty())
        .map(commit -> new Committed(commit.version(), true));
  }

  /** Returns the commit of {@code batch} under the query's former writer id, if it is in effect. */
  private static Optional<Committed> finishWriter(SinkWriter former, MicroBatch batch) {
    if (former.lastBatch().isEmpty()) {
      return Optional.empty();
    }
    Table table = former.table();
    if (batch.epoch() > 0 && former.findUndoingRestore(batch.epoch()).isPresent()) {
      table
          .findBatch(BatchId.of(former.getId(), batch.epoch() - 1))
          .ifPresent(
              predecessor ->
                  checkState(
                      table.findUndoingRestore(predecessor.version()).isEmpty(),
                      "The checkpoint resumes at micro-batch %s, but table %s was restored to before the preceding one. Restore version %s, or use an older checkpoint",
                      batch.epoch(),
                      table.getName(),
                      predecessor.version()));
    }
    return findOwnCommit(table, batch, former.getId());
  }

  /** Checks that the writer's last commit is {@code batch} itself or its predecessor. */
  private static Optional<Committed> resumeWriter(
      SinkWriter writer, MicroBatch batch, String operation) {
    Table table = writer.table();
    Optional<WriterFence> fence = writer.findFence();
    if (fence.isPresent()) {
      throw new IllegalStateException(
          "Cannot write micro-batch %s: writerId=%s was replaced by writerId=%s in version %s of table %s. Use the checkpoint and the writer id of that change, or set a new writer id to write all input from here on, including any that the table has"
              .formatted(
                  batch.epoch(),
                  writer.getId(),
                  fence.get().successor().writerId(),
                  fence.get().commit().version(),
                  table.getName()));
    }
    Optional<CommittedBatch> last = writer.lastBatch();
    long nextEpoch = writer.getNextEpoch();
    if (last.isPresent() && nextEpoch == batch.epoch() + 1) {
      return Optional.of(batch.confirmSinkDuplicate(table, last.get(), operation));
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
}
