package io.tablelog.jobs.parquet;

import java.util.ArrayList;
import java.util.List;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;

/**
 * A scalar at any depth of a Parquet schema, with what a reader of its pages needs.
 *
 * @param columnName the name of the top-level column that contains it
 * @param columnIndex the index of that column
 */
record LeafColumn(
    ParquetField field,
    String columnName,
    int columnIndex,
    int maxRepetitionLevel,
    int maxDefinitionLevel) {
  /** Lists the scalars of a footer's schema, in the order of their column chunks. */
  static List<LeafColumn> listLeaves(List<SchemaElement> elements) {
    List<LeafColumn> leaves = new ArrayList<>();
    List<ParquetField> columns = ParquetField.parseGroups(elements).children();
    for (int index = 0; index < columns.size(); index++) {
      ParquetField column = columns.get(index);
      new LeafColumn(column, column.getName(), index, 0, 0).collectLeaves(column, leaves);
    }
    return leaves;
  }

  private void collectLeaves(ParquetField child, List<LeafColumn> leaves) {
    FieldRepetitionType repetition = child.element().getRepetition_type();
    int repetitionLevel = maxRepetitionLevel + (repetition == FieldRepetitionType.REPEATED ? 1 : 0);
    int definitionLevel = maxDefinitionLevel + (repetition == FieldRepetitionType.REQUIRED ? 0 : 1);
    LeafColumn node =
        new LeafColumn(child, columnName, columnIndex, repetitionLevel, definitionLevel);
    if (child.shape() == ParquetField.Shape.SCALAR) {
      leaves.add(node);
    }
    child.children().forEach(grandchild -> node.collectLeaves(grandchild, leaves));
  }

  boolean isInt96() {
    return field.element().getType() == Type.INT96;
  }
}
