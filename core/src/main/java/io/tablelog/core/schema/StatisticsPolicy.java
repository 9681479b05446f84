package io.tablelog.core.schema;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Streams;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Chooses the columns whose statistics a writer puts in a new file's description. */
public final class StatisticsPolicy {
  private StatisticsPolicy() {}

  /** Returns a definition whose files also get statistics for {@code columnNames}. */
  public static TableDefinition includeColumns(
      TableDefinition definition, List<String> columnNames) {
    String key = TableProperties.STATISTICS_COLUMNS;
    String names =
        Stream.concat(
                TableProperties.listColumns(definition, key).stream().map(Field::name),
                columnNames.stream())
            .filter(TableProperties::isListable)
            .collect(Collectors.joining(","));
    return columnNames.isEmpty() ? definition : definition.withProperties(Map.of(key, names));
  }

  /**
   * Returns the field ids of the primary key, the sources of current and former partition fields,
   * the sort order, the columns that {@link TableProperties#STATISTICS_COLUMNS} names, and then the
   * first columns of the schema. Nested columns get no statistics, and an identity partition value
   * is its column's exact statistic.
   */
  public static Set<Integer> listFieldIds(TableDefinition definition) {
    return listFieldIds(definition, Long.MAX_VALUE);
  }

  /**
   * Like the other form, but takes at most {@code maxLeadingCount} of the schema's first columns.
   */
  public static Set<Integer> listFieldIds(TableDefinition definition, long maxLeadingCount) {
    long leadingCount =
        Math.min(maxLeadingCount, TableProperties.getStatisticsColumnCount(definition));
    Predicate<Field> isEligible =
        field ->
            !field.type().isNested() && !definition.getPartitionSpec().hasIdentityField(field.id());
    return Streams.concat(
            definition.getKeyFields().stream(),
            definition.getPartitioning().listFields().stream()
                .map(field -> definition.getSchema().getField(field.sourceId())),
            TableProperties.listColumns(definition, TableProperties.SORT_BY).stream(),
            TableProperties.listColumns(definition, TableProperties.STATISTICS_COLUMNS).stream(),
            definition.getSchema().getFields().stream().filter(isEligible).limit(leadingCount))
        .filter(isEligible)
        .map(Field::id)
        .collect(ImmutableSet.toImmutableSet());
  }
}
