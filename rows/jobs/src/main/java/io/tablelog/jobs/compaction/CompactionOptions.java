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
 * @param targetByteCount the approximate size of an output file, or 0 for the table's {@code
 *     target-file-size}
 * @param sortColumns the order of rows in the output, or empty for the table's {@code sort-by}, or
 *     else its primary key
 */
public record CompactionOptions(
    Predicate filter, long targetByteCount, List<String> sortColumns, CompactionScope scope)
    implements Serializable {
  public static final CompactionOptions DEFAULT =
      new CompactionOptions(Predicates.alwaysTrue(), 0, List.of(), CompactionScope.SMALL_FILES);

  public CompactionOptions {
    if (targetByteCount != 0) {
      checkTargetByteCount(targetByteCount);
    }
    sortColumns = List.copyOf(sortColumns);
  }

  public CompactionOptions withFilter(Predicate predicate) {
    return new CompactionOptions(predicate, targetByteCount, sortColumns, scope);
  }

  public CompactionOptions withTargetByteCount(long byteCount) {
    checkTargetByteCount(byteCount);
    return new CompactionOptions(filter, byteCount, sortColumns, scope);
  }

  public CompactionOptions withSortColumns(List<String> columns) {
    return new CompactionOptions(filter, targetByteCount, columns, scope);
  }

  public CompactionOptions withScope(CompactionScope value) {
    return new CompactionOptions(filter, targetByteCount, sortColumns, value);
  }

  /** Sets whether to rewrite files of any size, for example to sort them. */
  public CompactionOptions withRewriteAll(boolean enabled) {
    return withScope(enabled ? CompactionScope.ALL : CompactionScope.SMALL_FILES);
  }

  /**
   * Takes the target size and the sort order from the table, unless these options have them.
   *
   * @throws IllegalArgumentException if a sort column is not a scalar column of the table
   */
  CompactionOptions withDefaultsOf(TableDefinition definition) {
    for (String name : sortColumns) {
      checkArgument(
          !definition.getSchema().getField(name).type().isNested(),
          "Cannot sort by '%s', which is a struct, list or map",
          name);
    }
    return new CompactionOptions(
        filter,
        targetByteCount == 0 ? TableProperties.getTargetByteCount(definition) : targetByteCount,
        sortColumns.isEmpty()
            ? Lists.transform(listSortFields(definition), Field::name)
            : sortColumns,
        scope);
  }

  private static List<Field> listSortFields(TableDefinition definition) {
    List<Field> declared = TableProperties.listColumns(definition, TableProperties.SORT_BY);
    return declared.isEmpty() ? definition.getKeyFields() : declared;
  }

  private static void checkTargetByteCount(long byteCount) {
    checkArgument(
        byteCount > 0 && byteCount <= TableProperties.MAX_TARGET_BYTE_COUNT,
        "targetByteCount=%s is not between 1 and 2^40",
        byteCount);
  }
}
