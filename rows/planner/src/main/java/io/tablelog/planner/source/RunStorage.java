package io.tablelog.planner.source;

import io.tablelog.client.FileAllocator;
import io.tablelog.planner.engine.RowEngine;
import io.tablelog.storage.ObjectStore;
import java.io.Serializable;

/** Where the tasks of one statement store their runs, and the size at which they do. */
record RunStorage(RowEngine engine, FileAllocator allocator, long runByteCount)
    implements Serializable {
  ObjectStore getStore() {
    return engine.getTableStore();
  }

  SortedRun writeRun(RowBlock rows) {
    return SortedRun.writeRun(getStore(), allocator, rows);
  }
}
