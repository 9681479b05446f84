package io.tablelog.flink.source;

import com.google.common.base.Throwables;
import io.tablelog.flink.connection.JobFailures;
import io.tablelog.flink.connection.TableClient;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.apache.flink.api.connector.source.SourceEvent;
import org.apache.flink.api.connector.source.SplitEnumerator;
import org.apache.flink.api.connector.source.SplitEnumeratorContext;
import org.apache.flink.api.connector.source.SupportsHandleExecutionAttemptSourceEvent;
import org.jspecify.annotations.Nullable;

/**
 * Assigns splits to idle readers. A split of a changelog goes only to the reader that has finished
 * its predecessor, so that one subtask emits all changes in order, also after rescaling.
 */
final class TableEnumerator
    implements SplitEnumerator<TableSplit, SourceState>, SupportsHandleExecutionAttemptSourceEvent {
  /** Sent by a reader without work. {@code lastSplitNumber} is -1 if it has finished no split. */
  record SplitRequest(long lastSplitNumber) implements SourceEvent {}

  /** Tells a reader that another subtask reads the whole changelog. */
  record IdleNotice() implements SourceEvent {}

  private final SourceSettings settings;
  private final @Nullable String startRefusal;
  private final SplitEnumeratorContext<TableSplit> context;
  private final NavigableMap<Long, TableSplit> pendingSplits = new TreeMap<>();

  /** The number of the last split of each idle subtask, in the order of their requests. */
  private final Map<Integer, Long> requests = new LinkedHashMap<>();

  /** The subtasks that wait for a changelog's first split, and still hold back its watermark. */
  private final Set<Integer> candidateSubtasks = new HashSet<>();

  private SourcePosition position;
  private long nextSplitNumber;
  private volatile boolean isRunning;
  private boolean isPlanning;
  private boolean isAtHead;

  // Only the context's worker thread sets these.
  private volatile @Nullable TableClient client;
  private @Nullable SplitPlanner planner;

  TableEnumerator(
      SourceSettings settings,
      SplitEnumeratorContext<TableSplit> context,
      @Nullable SourceState restored) {
    SourceState state =
        restored == null ? new SourceState(settings.start(), 0, List.of()) : restored;
    this.startRefusal = restored == null ? settings.startRefusal() : null;
    this.settings = settings;
    this.context = context;
    this.position = state.position();
    this.nextSplitNumber = state.nextSplitNumber();
    addPendingSplits(state.splits());
  }

  @Override
  public void start() {
    // Flink may lose a failure of restoreEnumerator. This thread takes no checkpoint meanwhile.
    if (startRefusal != null) {
      throw JobFailures.createPermanentFailure(startRefusal);
    }
    position = settings.resumePosition(position);
    isRunning = true;
    context.callAsync(
        () -> true,
        (unused, failure) -> {
          isAtHead = false;
          dispatchWork();
        },
        0,
        settings.pollInterval().toMillis());
  }

  @Override
  public void handleSourceEvent(int subtask, SourceEvent event) {
    requests.merge(subtask, ((SplitRequest) event).lastSplitNumber(), Math::max);
    if (position.isChangelog()) {
      candidateSubtasks.add(subtask);
    }
    dispatchWork();
  }

  @Override
  public void handleSourceEvent(int subtask, int attemptNumber, SourceEvent event) {
    handleSourceEvent(subtask, event);
  }

  @Override
  public void handleSplitRequest(int subtask, @Nullable String hostname) {
    throw new UnsupportedOperationException("Readers send a SplitRequest instead");
  }

  @Override
  public void addReader(int subtask) {}

  @Override
  public void addSplitsBack(List<TableSplit> splits, int subtask) {
    requests.remove(subtask);
    addPendingSplits(splits);
    dispatchWork();
  }

  private void addPendingSplits(List<TableSplit> splits) {
    splits.forEach(split -> pendingSplits.put(split.number(), split));
  }

  private void dispatchWork() {
    if (!isRunning) {
      return;
    }
    requests.keySet().retainAll(context.registeredReaders().keySet());
    requests.entrySet().removeIf(request -> tryAssignSplit(request.getKey(), request.getValue()));
    if (position.isAtEnd() && pendingSplits.isEmpty()) {
      requests.keySet().forEach(context::signalNoMoreSplits);
      requests.clear();
    }
    notifyIdleReaders();
    int queueSize = position.isChangelog() ? 1 : context.currentParallelism();
    if (!isPlanning && !isAtHead && !position.isAtEnd() && pendingSplits.size() < queueSize) {
      isPlanning = true;
      SourcePosition start = position;
      long splitNumber = nextSplitNumber;
      context.callAsync(() -> loadPlanner().planRound(start, splitNumber), this::applyRound);
    }
  }

  /** If all subtasks were idle, Flink would ignore this input when it advances a watermark. */
  private void notifyIdleReaders() {
    if (nextSplitNumber == 0 || pendingSplits.containsKey(0L)) {
      return;
    }
    for (int subtask : candidateSubtasks) {
      if (requests.getOrDefault(subtask, 0L) < 0) {
        for (int attempt :
            context.registeredReadersOfAttempts().getOrDefault(subtask, Map.of()).keySet()) {
          context.sendEventToSourceReader(subtask, attempt, new IdleNotice());
        }
      }
    }
    candidateSubtasks.clear();
  }

  private boolean tryAssignSplit(int subtask, long lastSplitNumber) {
    if (pendingSplits.isEmpty()
        || (position.isChangelog() && pendingSplits.firstKey() != lastSplitNumber + 1)) {
      return false;
    }
    context.assignSplit(pendingSplits.pollFirstEntry().getValue(), subtask);
    return true;
  }

  /** The position advances only together with its splits, so no checkpoint lacks one of them. */
  private void applyRound(SourceState round, @Nullable Throwable failure) {
    if (!isRunning) {
      return;
    }
    if (failure != null) {
      Throwables.throwIfUnchecked(failure);
      throw new IllegalStateException("Cannot plan splits of " + settings.connection(), failure);
    }
    isPlanning = false;
    isAtHead = round.position().equals(position);
    position = round.position();
    nextSplitNumber = round.nextSplitNumber();
    addPendingSplits(round.splits());
    dispatchWork();
  }

  private SplitPlanner loadPlanner() {
    if (planner == null) {
      TableClient opened = settings.openTable();
      client = opened;
      if (!isRunning) {
        opened.close();
      }
      planner = new SplitPlanner(settings, opened.table(), SplitPlanner.DEFAULT_ROUND_FILE_COUNT);
    }
    return planner;
  }

  @Override
  public SourceState snapshotState(long checkpointId) {
    return new SourceState(position, nextSplitNumber, List.copyOf(pendingSplits.values()));
  }

  @Override
  public void close() {
    isRunning = false;
    if (client != null) {
      client.close();
    }
  }
}
