package io.tablelog.sequencer;

import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.PartitionField;
import io.tablelog.core.schema.Schema;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.Value;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Checks single rows for the partition values that a file's writer would refuse later. Internal to
 * Tablelog's modules.
 */
public final class PartitionValues {
  private final Schema schema;
  private final List<PartitionField> fields;
  private final int[] columnIndexes;

  /** {@code columns} has the table's columns in the order of a row's values. */
  public PartitionValues(TableDefinition definition, List<Field> columns) {
    schema = definition.getSchema();
    fields =
        definition.getPartitionSpec().fields().stream()
            .filter(field -> !field.isIdentity())
            .toList();
    columnIndexes =
        fields.stream()
            .mapToInt(field -> columns.indexOf(schema.getField(field.sourceId())))
            .toArray();
  }

  /**
   * Throws {@link IllegalArgumentException} if a partition value of {@code row} is out of range.
   */
  public void checkRow(@Nullable Object[] row) {
    for (int index = 0; index < columnIndexes.length; index++) {
      PartitionField field = fields.get(index);
      Object source = row[columnIndexes[index]];
      if (source != null) {
        Value value = Value.of(schema.getField(field.sourceId()).type(), source);
        field.checkResult(field.applyTransform(value), schema);
      }
    }
  }
}
