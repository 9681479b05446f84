package io.tablelog.planner.source;

import io.tablelog.client.FileAllocator;
import io.tablelog.planner.engine.RowEngine;
import io.tablelog.storage.ObjectStore;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;

/** Where the tasks of one statement store their runs, and the size at which they do. */
record RunStorage(RowEngine engine, FileAllocator allocator, long runByteCount)
    implements Serializable {
  ObjectStore getStore() {
    return engine.getTableStore();
  }

  SortedRun writeRun(RowBlock rows) {
    return SortedRun.writeRun(getStore(), allocator, rows);
  }

  /**
   * Stores {@code rows} in runs that each exceed {@code runByteCount} by at most one record, which
   * bounds the copies that sorting and uploading make.
   */
  List<SortedRun> writeRuns(RowBlock rows) {
    List<SortedRun> runs = new ArrayList<>();
    int start = 0;
    for (int end = 1; end <= rows.getRowCount(); end++) {
      if (end == rows.getRowCount() || rows.getOffset(end) - rows.getOffset(start) > runByteCount) {
        runs.add(writeRun(rows.selectRows(start, end)));
        start = end;
      }
    }
    return runs;
  }
}
