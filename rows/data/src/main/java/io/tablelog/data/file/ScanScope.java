package io.tablelog.data.file;

import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.parquet.format.ParquetFooter;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The part of each data file that a statement needs.
 *
 * @param columns top-level fields of {@code definition}; at least one
 * @param predicate matches every row that can affect the statement
 */
public record ScanScope(TableDefinition definition, List<Field> columns, BoundPredicate predicate) {
  /** Returns the scope of all rows of {@code columns}, or of the first column if there is none. */
  public static ScanScope ofColumns(TableDefinition definition, Collection<Field> columns) {
    List<Field> fields = definition.getSchema().getFields();
    return new ScanScope(
        definition,
        columns.isEmpty()
            ? fields.subList(0, 1)
            : fields.stream().filter(Set.copyOf(columns)::contains).toList(),
        BoundPredicate.ALWAYS_TRUE);
  }

  public ScanScope withPredicate(BoundPredicate value) {
    return new ScanScope(definition, columns, value);
  }

  /** Returns the indexes of the needed columns among those that {@code file} stores. */
  Set<Integer> findColumnIndexes(DataFile file, ParquetFooter footer) {
    return columns.stream()
        .flatMap(
            column -> footer.getRoot().findChild(column, definition, file.hasFieldIds()).stream())
        .map(footer.getRoot().children()::indexOf)
        .collect(Collectors.toSet());
  }
}
