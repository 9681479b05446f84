package io.tablelog.spark.write;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import io.tablelog.client.BatchId;
import io.tablelog.client.CommittedBatch;
import io.tablelog.client.HistoryEntry;
import io.tablelog.client.Snapshot;
import io.tablelog.client.Table;
import io.tablelog.jobs.DefaultStream;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.spark.sql.execution.streaming.runtime.StreamExecution;

/**
 * A streaming flow of a declarative pipeline, which cannot set sink options. It commits as {@code
 * flow/NAME/GENERATION}. Each new checkpoint takes the next generation, and is accepted only if the
 * table has been emptied since the flow's last output, as a full refresh does.
 */
record PipelineFlow(String name) {
  /** Spark names the query after the flow, and numbers the flow's checkpoints. */
  private static final Pattern CHECKPOINT_PATH =
      Pattern.compile(".*/_checkpoints/.+/([^/]+)/\\d+/?");

  private static final int HISTORY_PAGE_SIZE = 1000;

  /** Returns empty for a query that is not part of a pipeline. */
  static Optional<PipelineFlow> findFlow(StreamExecution query) {
    Matcher path = CHECKPOINT_PATH.matcher(query.resolvedCheckpointRoot());
    return path.matches() && query.name() != null && query.name().endsWith("." + path.group(1))
        ? Optional.of(new PipelineFlow(path.group(1)))
        : Optional.empty();
  }

  /**
   * Returns the writer id of a new checkpoint, and ends the former one. Concurrent checkpoints get
   * the same id, so only one of them can commit its first micro-batch.
   *
   * @throws IllegalStateException if the table may have output of an earlier checkpoint
   */
  String beginGeneration(Table table, MicroBatch batch) {
    String prefix = "flow/" + name + "/";
    long generation =
        table.listWriterIds(prefix).stream()
            .flatMap(id -> Stream.ofNullable(Longs.tryParse(id.substring(prefix.length()))))
            .reduce(0L, Math::max);
    // The first generation follows the default stream, as which earlier releases ran every flow.
    SinkWriter former =
        SinkWriter.loadWriter(
            table,
            new SinkCheckpoint(generation == 0 ? DefaultStream.WRITER_ID : prefix + generation, 0));
    String writerId = prefix + (generation + 1);
    if (former.lastBatch().isEmpty()) {
      return writerId;
    }
    CommittedBatch last = former.lastBatch().get();
    boolean isFenced = former.findFence().isPresent();
    if (!isFenced && batch.namesQuery(last.batch())) {
      // Another driver of this checkpoint has committed since this one read the sink file.
      return former.getId();
    }
    long outputVersion =
        isFenced
            ? table
                .findBatch(BatchId.of(former.getId(), last.batch().batchNumber() - 1))
                .orElse(last)
                .version()
            : last.version();
    checkState(
        wasEmptiedAfter(table, outputVersion),
        "Flow %s has a new checkpoint, but table %s still has the rows that writerId=%s wrote up to version %s, so the flow may write them again. Use the pipeline's original storage, or run a full refresh of the table",
        name,
        table.getName(),
        former.getId(),
        outputVersion);
    if (!isFenced) {
      fenceWriter(former, batch, writerId, /* isShared= */ generation == 0);
    }
    return writerId;
  }

  /** All flows of a table follow its default stream, and one fence suffices. */
  private static void fenceWriter(
      SinkWriter former, MicroBatch batch, String successorId, boolean isShared) {
    try {
      former.commitFence(batch, successorId);
    } catch (IllegalStateException e) {
      if (!isShared
          || former
              .table()
              .findBatch(BatchId.of(former.getId(), former.getNextEpoch()))
              .flatMap(WriterFence::parseFence)
              .isEmpty()) {
        throw e;
      }
    }
  }

  /** Searches backward, because a full refresh directly precedes the start of its flows. */
  private static boolean wasEmptiedAfter(Table table, long version) {
    Snapshot head = table.getSnapshot();
    long firstVersion = Math.max(version, head.getIncarnation());
    long fileCount = head.getFileCount();
    for (long end = head.getVersion(); end >= firstVersion; end -= HISTORY_PAGE_SIZE) {
      List<HistoryEntry> page =
          Lists.newArrayList(
              table.readHistory(Math.max(firstVersion - 1, end - HISTORY_PAGE_SIZE), end));
      for (HistoryEntry entry : Lists.reverse(page)) {
        if (fileCount == 0 && table.findUndoingRestore(entry.version()).isEmpty()) {
          return true;
        }
        fileCount += entry.removed().fileCount() - entry.added().fileCount();
      }
    }
    return false;
  }
}
