package io.tablelog.spark.upsert;

import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.SequenceGroup;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.spark.convert.SparkSchemas;
import java.io.Serializable;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;

/**
 * The row format of a change: the table columns that the input has, an operation code, and a value
 * of the order column. The last two are constants if the write declares no such column.
 *
 * @param columns the written columns, in the table's order
 * @param operationColumn the input's name for it, for error messages
 */
public record ChangeLayout(
    TableDefinition definition,
    List<Field> columns,
    String operationColumn,
    StructField orderColumn,
    boolean allowsIgnoredChanges)
    implements Serializable {

  /** Returns {@link #columns}, all nullable, because a delete needs no values. */
  public StructType getColumnTypes() {
    StructType types = new StructType();
    for (Field column : columns) {
      types = types.add(column.name(), SparkSchemas.toSparkType(column.type()));
    }
    return types;
  }

  /** Returns the size of the nulls that a change batch stores for one row's omitted columns. */
  public long computeOmittedByteCount() {
    List<Field> omitted =
        definition.getSchema().getFields().stream()
            .filter(field -> !columns.contains(field))
            .toList();
    RowBatch nulls = new RowBatch(omitted);
    nulls.appendRow(new Object[omitted.size()]);
    return nulls.getByteCount();
  }

  /** Names the fields by ordinal, so that none needs quoting or occurs twice. */
  StructType getRowType() {
    StructType row = new StructType();
    for (StructField field :
        getColumnTypes().add(operationColumn, DataTypes.StringType).add(orderColumn).fields()) {
      row = row.add("c" + row.length(), field.dataType());
    }
    return row;
  }

  int getOperationOrdinal() {
    return columns.size();
  }

  int getFieldCount() {
    return columns.size() + 2;
  }

  List<Integer> listKeyOrdinals() {
    return definition.getKeyFields().stream().map(columns::indexOf).toList();
  }

  /** Returns the sequence groups whose sequence column the input has. */
  List<SequenceGroup> listWrittenGroups() {
    return definition.findPrimaryKey().orElseThrow().sequenceGroups().stream()
        .filter(
            group -> columns.stream().anyMatch(column -> column.id() == group.sequenceFieldId()))
        .toList();
  }

  /** Returns the fields that order the changes of one key, the most significant first. */
  List<Integer> listOrderOrdinals() {
    Optional<Field> sequence =
        definition.findPrimaryKey().orElseThrow().findSequenceField(definition.getSchema());
    return Stream.concat(
            sequence.stream().filter(columns::contains).map(columns::indexOf),
            Stream.of(getFieldCount() - 1))
        .toList();
  }
}
