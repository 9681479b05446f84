package io.tablelog.spark.write;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.google.common.hash.Hashing;
import io.tablelog.client.BatchId;
import io.tablelog.client.Committed;
import io.tablelog.client.CommittedBatch;
import io.tablelog.client.Table;
import io.tablelog.core.batch.SourceIds;
import io.tablelog.jobs.DefaultStream;
import java.time.Duration;
import java.time.Instant;
import java.util.OptionalLong;
import java.util.UUID;
import org.apache.commons.lang3.reflect.MethodUtils;
import org.apache.spark.sql.connector.read.streaming.Offset;
import org.apache.spark.sql.execution.streaming.runtime.StreamExecution;
import org.apache.spark.sql.execution.streaming.runtime.StreamProgress;
import scala.Option;
import scala.jdk.javaapi.CollectionConverters;

/**
 * The identity of a micro-batch: the entry of the checkpoint's offset log that defines it. Offsets
 * alone do not identify it, because a file source's offset is a counter, and two queries can read
 * the same offsets.
 *
 * @param planningTime the entry's timestamp. A replay keeps it; an epoch that is planned again,
 *     after its entry was lost, gets a new one.
 * @param replayed whether an earlier run of the query planned it
 */
record MicroBatch(
    UUID queryId, long epoch, Instant planningTime, String offsetHash, boolean replayed) {
  private static final String SEPARATOR = "/";

  /** How far the driver's clock may be ahead of the committer's, for commits that name no query. */
  private static final Duration MAX_CLOCK_SKEW = Duration.ofSeconds(10);

  /** Returns the micro-batch that {@code query} is running. */
  static MicroBatch of(StreamExecution query) {
    // Spark registers a new run of a query before it stops the previous one.
    checkState(
        query.getLatestExecutionContext().batchId() >= 0,
        "Streaming query %s is being restarted",
        query.id());
    var context = query.getLatestExecutionContext();
    return new MicroBatch(
        query.id(),
        context.batchId(),
        getPlanningTime(invokeGetter(context, "offsetSeqMetadata")),
        hashOffsets(query.availableOffsets()),
        context.getDuration("walCommit").isEmpty());
  }

  /** Returns the micro-batch before the one that {@code query} is replaying. */
  static MicroBatch getPredecessor(StreamExecution query) {
    return new MicroBatch(
        query.id(),
        query.getLatestExecutionContext().batchId() - 1,
        getPlanningTime(((Option<?>) query.lastExecution().prevOffsetSeqMetadata()).get()),
        hashOffsets(query.committedOffsets()),
        true);
  }

  private static String hashOffsets(StreamProgress progress) {
    String offsets =
        CollectionConverters.asJava(progress.baseMap()).values().stream()
            .map(Offset::json)
            .sorted()
            .collect(joining("\n"));
    return Hashing.murmur3_128().hashString(offsets, UTF_8).toString();
  }

  private static Instant getPlanningTime(Object metadata) {
    return Instant.ofEpochMilli((Long) invokeGetter(metadata, "batchTimestampMs"));
  }

  /** Uses reflection, because the type of the metadata differs between Spark 4.1 and 4.2. */
  private static Object invokeGetter(Object receiver, String name) {
    try {
      return MethodUtils.invokeMethod(receiver, name);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Cannot read the timestamp of a micro-batch", e);
    }
  }

  /**
   * Returns the default writer id in complete mode, and that of the first release, which stored
   * none.
   */
  String getQueryWriterId() {
    return "spark-" + queryId;
  }

  String getSourceId() {
    return queryId
        + SEPARATOR
        + planningTime.toEpochMilli()
        + SEPARATOR
        + offsetHash.substring(0, 8);
  }

  BatchId getBatchId(String writerId) {
    return BatchId.of(writerId, epoch).withSourceId(getSourceId());
  }

  /** Returns whether an earlier attempt of this micro-batch made the commit {@code original}. */
  boolean madeCommit(Table table, CommittedBatch original) {
    String sourceId = original.batch().sourceId();
    if (!sourceId.isEmpty()
        && !sourceId.equals(offsetHash)
        && !sourceId.equals(SourceIds.ADOPTED)) {
      return sourceId.equals(getSourceId());
    }
    // The first release stored only the offsets' hash, and nothing in foreachBatch. An adopted
    // table and Iceberg's sink stored nothing. Such a commit is from this micro-batch only if that
    // was planned before it.
    Instant commitTime = table.readCommitTime(original);
    // Any batch job can have made a commit without a source id, so that case tolerates no skew.
    return (sourceId.isEmpty() && !isIcebergSinkCommit(original))
        ? planningTime.isBefore(commitTime)
        : replayed && mayPrecedeCommit(commitTime);
  }

  /** Like {@link #madeCommit}, for the sink, whose commits have a source id in every release. */
  boolean madeSinkCommit(Table table, CommittedBatch original) {
    return (!original.batch().sourceId().isEmpty() || isIcebergSinkCommit(original))
        && madeCommit(table, original);
  }

  /** A server commits the epochs of Iceberg's sink as appends without a source id. */
  private boolean isIcebergSinkCommit(CommittedBatch original) {
    return original.batch().sourceId().isEmpty()
        && original.batch().writerId().equals(getQueryWriterId());
  }

  /** Returns whether this micro-batch may have been planned before {@code commitTime}. */
  boolean mayPrecedeCommit(Instant commitTime) {
    return getEarliestCommitTime().isBefore(commitTime);
  }

  /** Returns a time that precedes the timestamp of every commit of this micro-batch. */
  Instant getEarliestCommitTime() {
    return planningTime.minus(MAX_CLOCK_SKEW);
  }

  /** Returns whether the source id or the writer id of {@code batch} names this query. */
  boolean namesQuery(BatchId batch) {
    return batch.sourceId().startsWith(queryId + SEPARATOR)
        || batch.writerId().equals(getQueryWriterId());
  }

  /** Returns whether the source id of {@code batch} shows that another stream committed it. */
  boolean namesOtherQuery(BatchId batch) {
    // The first release, whose source ids name no query, never used the default writer id.
    return (batch.sourceId().contains(SEPARATOR)
            || batch.writerId().equals(DefaultStream.WRITER_ID))
        && !batch.sourceId().startsWith(queryId + SEPARATOR);
  }

  /**
   * Returns {@code original} as the result of this micro-batch.
   *
   * @throws IllegalStateException if other work made that commit, or a restore has undone it
   */
  Committed confirmDuplicate(Table table, CommittedBatch original, String operation) {
    checkOwnCommit(table, original);
    boolean changesSink = isIcebergSinkCommit(original) && operation.equals("streaming append");
    return table.findDuplicate(original.batch(), changesSink ? "append" : operation).orElseThrow();
  }

  /** Like {@link #confirmDuplicate}, for the sink, which may have changed its operation since. */
  Committed confirmSinkDuplicate(Table table, CommittedBatch original, String operation) {
    if (!original.batch().sourceId().equals(getSourceId())) {
      return confirmDuplicate(table, original, operation);
    }
    checkOwnCommit(table, original);
    return new Committed(original.version(), /* duplicate= */ true);
  }

  private void checkOwnCommit(Table table, CommittedBatch original) {
    if (!madeCommit(table, original)) {
      throw createReuseError(table, original);
    }
    OptionalLong restore = table.findUndoingRestore(original.version());
    checkState(
        restore.isEmpty(),
        "Micro-batch %s was committed as version %s of table %s, which the restore in version %s undid. Set a new writer id to write it again",
        epoch,
        original.version(),
        table.getName(),
        restore.orElse(0));
  }

  IllegalStateException createReuseError(Table table, CommittedBatch original) {
    return new IllegalStateException(
        "Cannot write micro-batch %s: batch %s of writerId=%s was committed as version %s of table %s, and this query's checkpoint does not record it. The checkpoint is new or was rolled back, or two queries share the writer id. Use the checkpoint that wrote that version, or set a new writer id to write all input from here on, including any that the table has%s"
            .formatted(
                epoch,
                original.batch().batchNumber(),
                original.batch().writerId(),
                original.version(),
                table.getName(),
                original.batch().sourceId().isEmpty()
                    ? ". That commit has no source id; if this micro-batch made it in foreachBatch, set source-id to accept it as a duplicate"
                    : ""));
  }
}
