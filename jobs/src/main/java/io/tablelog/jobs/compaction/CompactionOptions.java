package io.tablelog.jobs.compaction;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Lists;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.TableProperties;
import java.io.Serializable;
import java.util.List;

/**
 * What a compaction rewrites.
 *
 * @param filter selects the files that may match
 * @param targetByteCount the approximate size of an output file
 * @param sortColumns the order of rows in the output, or empty for the table's {@code sort-by}
 * @param rewriteAll whether to rewrite files of any size, for example to sort them
 */
public record CompactionOptions(
    Predicate filter, long targetByteCount, List<String> sortColumns, boolean rewriteAll)
    implements Serializable {
  public static final long DEFAULT_TARGET_BYTE_COUNT = 128L << 20;
  public static final CompactionOptions DEFAULT =
      new CompactionOptions(Predicates.alwaysTrue(), DEFAULT_TARGET_BYTE_COUNT, List.of(), false);

  public CompactionOptions {
    checkArgument(
        targetByteCount > 0 && targetByteCount <= 1L << 40,
        "targetByteCount=%s is not between 1 and 2^40",
        targetByteCount);
    sortColumns = List.copyOf(sortColumns);
  }

  public CompactionOptions withFilter(Predicate predicate) {
    return new CompactionOptions(predicate, targetByteCount, sortColumns, rewriteAll);
  }

  public CompactionOptions withTargetByteCount(long byteCount) {
    return new CompactionOptions(filter, byteCount, sortColumns, rewriteAll);
  }

  public CompactionOptions withSortColumns(List<String> columns) {
    return new CompactionOptions(filter, targetByteCount, columns, rewriteAll);
  }

  public CompactionOptions withRewriteAll(boolean enabled) {
    return new CompactionOptions(filter, targetByteCount, sortColumns, enabled);
  }

  /** Uses the sort order of the table's properties, unless these options have one. */
  CompactionOptions withDefaultsOf(TableDefinition definition) {
    return sortColumns.isEmpty()
        ? withSortColumns(
            Lists.transform(
                TableProperties.listColumns(definition, TableProperties.SORT_BY), Field::name))
        : this;
  }
}
