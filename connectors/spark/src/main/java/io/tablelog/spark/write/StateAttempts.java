package io.tablelog.spark.write;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Multiset;
import io.tablelog.spark.checkpoint.StateAttemptLog;
import io.tablelog.spark.checkpoint.StateAttemptLog.Entry;
import java.util.ArrayList;
import java.util.List;
import org.apache.hadoop.fs.Path;
import org.apache.spark.sql.execution.streaming.checkpointing.CheckpointFileManager;
import org.apache.spark.sql.execution.streaming.runtime.StreamExecution;
import org.jspecify.annotations.Nullable;

/**
 * One run's part in the {@link StateAttemptLog}. A replay adds an entry before it stores state that
 * can differ, and the attempt that commits the output adds the next. If two drivers want one entry,
 * the state files may come from both, and the loser fails. Thread-safe.
 */
final class StateAttempts {
  private static final Cache<StreamExecution, StateAttempts> BY_QUERY =
      Caffeine.newBuilder().weakKeys().build();

  private final StateAttemptLog log;
  private final String runId;

  /** The entries of {@link #batch} that this run has read or added. */
  private final List<Entry> entries = new ArrayList<>();

  private @Nullable MicroBatch batch;
  private boolean hasOtherAttempt;

  private StateAttempts(StreamExecution query) {
    Path root = new Path(query.resolvedCheckpointRoot());
    log =
        new StateAttemptLog(
            CheckpointFileManager.create(root, query.sparkSession().sessionState().newHadoopConf()),
            root);
    runId = query.runId().toString();
  }

  /** Returns the attempts of the stateful micro-batch that {@code query} is running. */
  static StateAttempts of(StreamExecution query) {
    StateAttempts attempts = BY_QUERY.get(query, StateAttempts::new);
    attempts.moveToMicroBatch(MicroBatch.of(query));
    return attempts;
  }

  private synchronized void moveToMicroBatch(MicroBatch current) {
    if (batch == null) {
      loadEntries(current);
    } else if (batch.epoch() != current.epoch()) {
      log.deleteEntries(batch.epoch(), entries.size());
      entries.clear();
      hasOtherAttempt = false;
    }
    batch = current;
  }

  /** Deletes the entries of other micro-batches, whose epochs recur in a rewound checkpoint. */
  private void loadEntries(MicroBatch current) {
    Multiset<Long> epochs = log.listEpochs();
    for (long epoch : epochs.elementSet()) {
      List<Entry> stored = epoch == current.epoch() ? log.readEntries(epoch) : List.of();
      if (stored.isEmpty() || !stored.get(0).microBatchId().equals(current.getSourceId())) {
        log.deleteEntries(epoch, epochs.count(epoch));
      } else if (current.replayed()) {
        entries.addAll(stored);
        hasOtherAttempt = !isCommitted();
      }
    }
  }

  /** Returns whether an earlier replay may have replaced state files without a commit. */
  synchronized boolean hasOtherAttempt() {
    return hasOtherAttempt;
  }

  synchronized boolean isEmpty() {
    return entries.isEmpty();
  }

  /** Returns whether the state files are recorded as those of the committed output. */
  synchronized boolean isCommitted() {
    return !entries.isEmpty() && getLastEntry().isCommitted();
  }

  /** Returns whether another run has recorded that. */
  synchronized boolean isCommittedByOtherRun() {
    return isCommitted() && !getLastEntry().runId().equals(runId);
  }

  /** Must precede the tasks of a replay. Later calls do nothing. */
  synchronized void beginReplay() {
    if (entries.isEmpty() || !getLastEntry().runId().equals(runId)) {
      addEntry(/* isCommitted= */ false);
    }
  }

  /** Records that the state files belong to the committed output. Later calls do nothing. */
  synchronized void recordCommit() {
    if (!isCommitted()) {
      addEntry(/* isCommitted= */ true);
    }
  }

  private Entry getLastEntry() {
    return entries.get(entries.size() - 1);
  }

  private void addEntry(boolean isCommitted) {
    MicroBatch current = requireNonNull(batch);
    Entry entry = new Entry(current.getSourceId(), runId, isCommitted);
    checkState(
        log.addEntry(current.epoch(), entries.size(), entry),
        "Another driver is running micro-batch %s of query %s, and may have replaced its state. Stop all drivers but one",
        current.epoch(),
        current.queryId());
    entries.add(entry);
  }
}
