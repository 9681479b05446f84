package io.tablelog.jobs.feed;

import io.tablelog.core.schema.Field;
import io.tablelog.parquet.batch.RowBatch;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Supplies the rows that splits name. */
interface RowSource {
  /** Not thread-safe. */
  interface BatchReader {
    /** Returns at least one row, or null after the last. It may reuse the previous batch. */
    @Nullable RowBatch readBatch();
  }

  /** Opens the rows of {@code files} in order, and those of each file by position. */
  BatchReader openRows(List<FileRows> files, List<Field> columns);
}
