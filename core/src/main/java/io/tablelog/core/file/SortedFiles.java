package io.tablelog.core.file;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.tablelog.core.schema.Field;
import java.util.List;
import java.util.Optional;

/**
 * Names and recognizes the files that a compaction has sorted. The name has a hash of the sort
 * columns' field ids, and the id of its <em>run</em>: the files that one sort wrote. It is only a
 * hint for planning, on which no result may depend.
 */
public final class SortedFiles {
  private static final String EXTENSION = ".parquet";

  private SortedFiles() {}

  /** Returns the path for rows in the order of {@code fields}, given an allocated path. */
  public static String derivePath(String dataPath, List<Field> fields, int runId) {
    return dataPath.substring(0, dataPath.lastIndexOf(EXTENSION))
        + createInfix(fields)
        + Integer.toHexString(runId)
        + EXTENSION;
  }

  /**
   * Returns the run of {@code file}, or empty unless it is known to be sorted by {@code fields}.
   */
  public static Optional<String> findRunId(DataFile file, List<Field> fields) {
    String path = file.getPhysicalPath();
    String infix = createInfix(fields);
    int index = path.lastIndexOf(infix);
    return index < 0 ? Optional.empty() : Optional.of(path.substring(index + infix.length()));
  }

  private static String createInfix(List<Field> fields) {
    Hasher hasher = Hashing.farmHashFingerprint64().newHasher();
    fields.forEach(field -> hasher.putInt(field.id()));
    return ".sorted-" + Integer.toHexString(hasher.hash().asInt()) + "-";
  }
}
