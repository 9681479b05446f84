package io.tablelog.planner.source;

import io.tablelog.storage.ObjectStore;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;

/** The stored runs of a source's splits, each with the source index of its split's first row. */
record SplitRuns(List<SortedRun> runs, List<Integer> firstIndexes) implements Serializable {
  SplitRuns() {
    this(new ArrayList<>(), new ArrayList<>());
  }

  void addRun(SortedRun run, int firstIndex) {
    runs.add(run);
    firstIndexes.add(firstIndex);
  }

  /** Adds the rows in {@code range} to {@code target}, with their indexes in the whole source. */
  void readRange(ObjectStore store, SortKeyRange range, RowBlock target) {
    readPart(store, new RangePart(range, 0, 1), target);
  }

  void readPart(ObjectStore store, RangePart part, RowBlock target) {
    SortedRun.fetchPages(
        store,
        part.findPages(runs),
        (bytes, index) -> {
          RowBlock rows = new RowBlock(bytes.length);
          rows.addEncodedRows(bytes, part.range()::containsKey);
          target.copyRows(rows, firstIndexes.get(index));
        });
  }
}
