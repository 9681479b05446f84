package io.tablelog.flink.sql;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.core.schema.DecimalType;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.ListType;
import io.tablelog.core.schema.MapType;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.Schema;
import io.tablelog.core.schema.StructType;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.Type;
import io.tablelog.flink.row.FieldMatching;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.apache.flink.table.catalog.ResolvedSchema;
import org.apache.flink.table.types.logical.ArrayType;
import org.apache.flink.table.types.logical.IntType;
import org.apache.flink.table.types.logical.LogicalType;
import org.apache.flink.table.types.logical.LogicalTypeFamily;
import org.apache.flink.table.types.logical.LogicalTypeRoot;
import org.apache.flink.table.types.logical.MultisetType;
import org.apache.flink.table.types.logical.RowType;

/**
 * Refuses, while a statement is planned, a SQL schema whose values {@code RowConverter} could never
 * store. Whether a single value fits its column is known only at run time.
 */
public final class SqlSchemaChecks {
  private SqlSchemaChecks() {}

  public static void checkRowType(RowType rowType, Schema schema) {
    checkStruct(rowType, schema.getFields());
  }

  /** Flink orders a changelog by the declared key, so that key must be the table's. */
  public static void checkPrimaryKey(ResolvedSchema declared, TableDefinition definition) {
    List<String> names = declared.getPrimaryKey().map(key -> key.getColumns()).orElse(List.of());
    List<Field> columns = definition.getSchema().getFields();
    Set<Field> keyFields = new HashSet<>();
    FieldMatching.matchNames(columns, names, (name, index) -> keyFields.add(columns.get(index)));
    checkArgument(
        keyFields.equals(Set.copyOf(definition.getKeyFields())),
        "The SQL schema has the PRIMARY KEY %s; expected the table's, %s. Declare that key to upsert, or set 'upsert' = 'false' to append",
        names,
        definition.getKeyFields().stream().map(Field::name).toList());
  }

  private static void checkStruct(RowType rowType, List<Field> fields) {
    Set<Field> omittedFields = new LinkedHashSet<>(fields);
    FieldMatching.matchNames(
        fields,
        rowType.getFieldNames(),
        (name, index) -> {
          omittedFields.remove(fields.get(index));
          checkField(rowType.getTypeAt(rowType.getFieldIndex(name)), fields.get(index));
        });
    for (Field field : omittedFields) {
      checkArgument(field.nullable(), "The SQL schema lacks the required field '%s'", field);
    }
  }

  private static void checkField(LogicalType sqlType, Field field) {
    Type type = field.type();
    if (type instanceof StructType struct && sqlType instanceof RowType row) {
      checkStruct(row, struct.fields());
    } else if (type instanceof ListType list && sqlType instanceof ArrayType array) {
      checkField(array.getElementType(), list.element());
    } else if (type instanceof MapType map && sqlType.is(LogicalTypeRoot.MAP)) {
      checkField(sqlType.getChildren().get(0), map.key());
      checkField(sqlType.getChildren().get(1), map.value());
    } else if (type instanceof MapType map && sqlType instanceof MultisetType multiset) {
      checkField(multiset.getElementType(), map.key());
      checkField(new IntType(), map.value());
    } else {
      checkArgument(
          acceptsScalar(type, sqlType),
          "Field '%s' cannot hold the SQL type %s%s",
          field,
          sqlType,
          sqlType.is(LogicalTypeFamily.TIMESTAMP)
              ? ". Declare timestamp as TIMESTAMP_LTZ and timestamp_ntz as TIMESTAMP"
              : "");
    }
  }

  private static boolean acceptsScalar(Type type, LogicalType sqlType) {
    if (!(type instanceof PrimitiveType primitive)) {
      return type instanceof DecimalType && sqlType.is(LogicalTypeFamily.NUMERIC);
    }
    return switch (primitive) {
      case INT, BIGINT, FLOAT, DOUBLE -> sqlType.is(LogicalTypeFamily.NUMERIC);
      case STRING -> sqlType.is(LogicalTypeFamily.CHARACTER_STRING);
      case BINARY -> sqlType.is(LogicalTypeFamily.BINARY_STRING);
      case BOOLEAN -> sqlType.is(LogicalTypeRoot.BOOLEAN);
      case DATE -> sqlType.is(LogicalTypeRoot.DATE);
      case TIMESTAMP -> sqlType.is(LogicalTypeRoot.TIMESTAMP_WITH_LOCAL_TIME_ZONE);
      case TIMESTAMP_NTZ -> sqlType.is(LogicalTypeRoot.TIMESTAMP_WITHOUT_TIME_ZONE);
    };
  }
}
