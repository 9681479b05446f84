package io.tablelog.core.file;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import java.util.Collection;
import java.util.List;
import java.util.TreeSet;

/**
 * The columns whose statistics a reader needs.
 *
 * @param fieldIds ascending and distinct; empty if {@code includesAll}
 */
public record StatisticsSelection(boolean includesAll, List<Integer> fieldIds) {
  public static final StatisticsSelection ALL = new StatisticsSelection(true, List.of());
  public static final StatisticsSelection NONE = new StatisticsSelection(false, List.of());

  public StatisticsSelection {
    fieldIds = includesAll || fieldIds.isEmpty() ? List.of() : List.copyOf(new TreeSet<>(fieldIds));
  }

  /** Selects the columns with {@code fieldIds}. */
  public static StatisticsSelection of(Collection<Integer> fieldIds) {
    return new StatisticsSelection(false, List.copyOf(fieldIds));
  }

  /** Returns a selection that also includes {@code addedFieldIds}. */
  public StatisticsSelection withFields(Collection<Integer> addedFieldIds) {
    return addedFieldIds.isEmpty()
        ? this
        : new StatisticsSelection(
            includesAll, ImmutableList.copyOf(Iterables.concat(fieldIds, addedFieldIds)));
  }

  /** Returns whether {@code file} may have been added with selected statistics that it omits. */
  public boolean isOmittedFrom(DataFile file) {
    return file.omitsStatistics()
        && (includesAll
            || Iterables.any(
                fieldIds,
                fieldId ->
                    !file.seekStatistics().seekField(fieldId)
                        && file.getPartition().indexOf(fieldId) < 0));
  }

  /** Returns {@code file} without the statistics of other columns. */
  public DataFile projectFile(DataFile file) {
    if (includesAll) {
      return file;
    }
    return fieldIds.isEmpty() ? file.omitStatistics() : file.retainStatistics(fieldIds::contains);
  }
}
