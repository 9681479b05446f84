package io.tablelog.promisecheck.check;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.tablelog.promisecheck.history.Batch;
import io.tablelog.promisecheck.history.Call;
import io.tablelog.promisecheck.history.History;
import io.tablelog.promisecheck.history.KeyedRequest.Revert;
import io.tablelog.promisecheck.history.LogEntry;
import io.tablelog.promisecheck.history.Request;
import io.tablelog.promisecheck.history.Request.Restore;
import io.tablelog.promisecheck.history.Request.Write;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Executes the clients' requests in the order of the log, which has one entry for each batch of a
 * version. It reads no file of the table.
 */
final class KeyedModel {
  private final ListMultimap<String, Call> callsByBatchKey = ArrayListMultimap.create();
  private final Map<String, Long> versionsByBatchKey = new HashMap<>();
  private final List<KeyedState> states = new ArrayList<>();
  private final List<Long> earliestCommitNanos = new ArrayList<>(List.of(Long.MIN_VALUE));

  /** Requires that the log's versions start at 1 and have no holes. */
  KeyedModel(History history, boolean hasSequenceColumn) {
    for (Call call : history.calls()) {
      if (call.request() instanceof Write write) {
        callsByBatchKey.put(write.batch().getKey(), call);
      }
    }
    states.add(new KeyedState(hasSequenceColumn, List.of(), Map.of()));
    history.summary().log().forEach(this::applyEntry);
  }

  long getHeadVersion() {
    return states.size() - 1L;
  }

  boolean hasVersion(long version) {
    return version >= 0 && version <= getHeadVersion();
  }

  KeyedState getState(long version) {
    return states.get((int) version);
  }

  /** Returns the first version that has {@code batch}, or 0. */
  long getVersion(Batch batch) {
    return versionsByBatchKey.getOrDefault(batch.getKey(), 0L);
  }

  /** Returns the calls that sent {@code batch}, in the order of their start. */
  List<Call> getCalls(Batch batch) {
    return callsByBatchKey.get(batch.getKey());
  }

  /** Returns a time at which {@code version} had not been committed. */
  long getEarliestCommitNanos(long version) {
    return earliestCommitNanos.get((int) version);
  }

  private void applyEntry(LogEntry entry) {
    int index = (int) entry.version();
    if (index == states.size()) {
      states.add(states.get(index - 1));
      earliestCommitNanos.add(earliestCommitNanos.get(index - 1));
    }
    List<Call> calls = getCalls(entry.batch());
    if (calls.isEmpty() || versionsByBatchKey.containsKey(entry.batch().getKey())) {
      return;
    }
    versionsByBatchKey.put(entry.batch().getKey(), entry.version());
    earliestCommitNanos.set(
        index, Math.max(earliestCommitNanos.get(index), calls.get(0).startNanos()));
    states.set(index, executeRequest(calls.get(0).request(), index));
  }

  private KeyedState executeRequest(Request request, long version) {
    if (request instanceof Restore restore && restore.version() < version) {
      return getState(restore.version());
    } else if (request instanceof Revert revert && revert.version() < version) {
      return getState(version)
          .revertChange(getState(revert.version() - 1), getState(revert.version()));
    }
    return getState(version).executeRequest(request);
  }
}
