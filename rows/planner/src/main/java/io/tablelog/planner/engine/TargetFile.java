package io.tablelog.planner.engine;

import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.Field;
import java.util.List;

/** A file of the target that a task examines. */
public interface TargetFile {
  /** Returns the file without its deletion vector. */
  DataFile getDataFile();

  /**
   * Implements {@link RowEngine#scanKeys} for keys that are plain columns, with the hashes of
   * {@link KeyHashes#hashValues}.
   */
  void scanKeyColumns(List<Field> keyFields, BoundPredicate filter, RowEngine.KeyConsumer consumer);
}
