package io.tablelog.jobs.feed;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.parquet.format.RowLineage;
import java.util.List;
import java.util.stream.Stream;

/**
 * The values that a reader takes from the feed.
 *
 * @param columns the columns of each row, as {@link io.tablelog.parquet.read.TableReader} takes
 * @param keyColumns empty for a feed with preimages. Otherwise the only columns that a deleted row
 *     has, and an update that changes one of them is a delete and an insert.
 */
public record FeedColumns(List<Field> columns, List<Field> keyColumns) {
  public FeedColumns {
    columns = List.copyOf(columns);
    keyColumns = List.copyOf(keyColumns);
  }

  /** Selects both images of an updated row, and all {@code columns} of a deleted one. */
  public static FeedColumns withPreimages(List<Field> columns) {
    return new FeedColumns(columns, List.of());
  }

  /** Returns the {@link #keyColumns} of a feed without preimages, or throws if there is no key. */
  public static List<Field> getKeyColumns(String tableName, TableDefinition definition) {
    checkArgument(
        definition.findPrimaryKey().isPresent(),
        "A change feed without preimages identifies rows by the primary key, and table %s has none;"
            + " declare a key, or read the feed with preimages",
        tableName);
    // A row may be older than the key's constraint.
    return definition.getKeyFields().stream().map(ChangeFeed::toNullable).toList();
  }

  boolean hasPreimages() {
    return keyColumns.isEmpty();
  }

  /** Returns the columns by which a row is matched: its lineage, and then the key columns. */
  List<Field> listMatchedColumns() {
    List<Field> all = RowLineage.appendColumns(addMissing(keyColumns, columns));
    return addMissing(all.subList(all.size() - 2, all.size()), keyColumns);
  }

  /** Returns the {@link #columns} that have values on one side of a commit. */
  List<Field> listValueColumns(boolean isBefore) {
    return isBefore && !hasPreimages()
        ? columns.stream().filter(column -> findIndex(keyColumns, column) >= 0).toList()
        : columns;
  }

  /** Returns the {@link #listMatchedColumns}, and then the other {@link #listValueColumns}. */
  List<Field> listReadColumns(boolean isBefore) {
    return addMissing(listMatchedColumns(), listValueColumns(isBefore));
  }

  /** Returns the index of the field with the id of {@code column}, or -1. */
  static int findIndex(List<Field> fields, Field column) {
    for (int index = 0; index < fields.size(); index++) {
      if (fields.get(index).id() == column.id()) {
        return index;
      }
    }
    return -1;
  }

  private static List<Field> addMissing(List<Field> first, List<Field> second) {
    return Stream.concat(
            first.stream(), second.stream().filter(column -> findIndex(first, column) < 0))
        .toList();
  }
}
