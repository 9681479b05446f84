package io.tablelog.connectorfaults;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.tablelog.client.HistoryEntry;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Computes the rows that the jobs produce if they run one at a time, in the order of their commits.
 * It takes only versions and row counts from the log, and reads no data file.
 */
final class SerialExecution {
  record Event(String writer, long id, int p, int revision) {
    static Event of(String writer, long id, int revision) {
      return new Event(writer, id, (int) (id % 3), revision);
    }
  }

  private final Multiset<Event> rows = HashMultiset.create();

  private SerialExecution() {}

  static Multiset<Event> computeRows(EventsTable events, long inputRowCount, List<Merge> merges) {
    SerialExecution execution = new SerialExecution();
    SortedMap<Long, Runnable> commits = new TreeMap<>();
    for (String writer : EventsTable.WRITERS) {
      long rowCount = 0;
      for (HistoryEntry append : events.readAppends(writer, 0)) {
        long startId = rowCount;
        long endId = startId + append.added().rowCount();
        commits.put(append.version(), () -> execution.applyAppend(writer, startId, endId));
        rowCount = endId;
      }
      assertThat(rowCount).as("the rows that %s appended", writer).isEqualTo(inputRowCount);
    }
    for (Merge merge : merges) {
      commits.put(events.getMergeVersion(merge), () -> execution.applyMerge(merge));
    }
    commits.values().forEach(Runnable::run);
    return execution.rows;
  }

  private void applyAppend(String writer, long startId, long endId) {
    for (long id = startId; id < endId; id++) {
      rows.add(Event.of(writer, id, 0));
    }
  }

  /** A key has two rows if a stream appended it after a merge had inserted it. Both are updated. */
  private void applyMerge(Merge merge) {
    for (String writer : EventsTable.WRITERS) {
      for (long id = merge.startId(); id < merge.endId(); id += 2) {
        int matchCount = 0;
        for (int revision = 0; revision < merge.revision(); revision++) {
          matchCount += rows.setCount(Event.of(writer, id, revision), 0);
        }
        rows.add(Event.of(writer, id, merge.revision()), Math.max(1, matchCount));
      }
    }
  }
}
