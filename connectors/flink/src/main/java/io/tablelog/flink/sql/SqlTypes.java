package io.tablelog.flink.sql;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.core.schema.DecimalType;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.ListType;
import io.tablelog.core.schema.MapType;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.StructType;
import io.tablelog.core.schema.Type;
import java.util.List;
import org.apache.flink.table.api.DataTypes;
import org.apache.flink.table.types.DataType;
import org.apache.flink.table.types.logical.LogicalType;
import org.apache.flink.table.types.logical.LogicalTypeFamily;
import org.apache.flink.table.types.logical.RowType;
import org.apache.flink.table.types.logical.utils.LogicalTypeChecks;

/** Converts between the types of tables and those of Flink SQL. */
final class SqlTypes {
  private static final int TIMESTAMP_PRECISION = 6;

  private SqlTypes() {}

  static DataType toRowType(List<Field> fields) {
    return DataTypes.ROW(
        fields.stream().map(field -> DataTypes.FIELD(field.name(), toSqlType(field))).toList());
  }

  private static DataType toSqlType(Field field) {
    DataType type = toSqlType(field.type());
    return field.nullable() ? type : type.notNull();
  }

  static DataType toSqlType(Type type) {
    if (type instanceof DecimalType decimal) {
      return DataTypes.DECIMAL(decimal.precision(), decimal.scale());
    } else if (type instanceof StructType struct) {
      return toRowType(struct.fields());
    } else if (type instanceof ListType list) {
      return DataTypes.ARRAY(toSqlType(list.element()));
    } else if (type instanceof MapType map) {
      return DataTypes.MAP(toSqlType(map.key()), toSqlType(map.value()));
    }
    return switch ((PrimitiveType) type) {
      case BOOLEAN -> DataTypes.BOOLEAN();
      case INT -> DataTypes.INT();
      case BIGINT -> DataTypes.BIGINT();
      case FLOAT -> DataTypes.FLOAT();
      case DOUBLE -> DataTypes.DOUBLE();
      case STRING -> DataTypes.STRING();
      case BINARY -> DataTypes.BYTES();
      case DATE -> DataTypes.DATE();
      case TIMESTAMP -> DataTypes.TIMESTAMP_LTZ(TIMESTAMP_PRECISION);
      case TIMESTAMP_NTZ -> DataTypes.TIMESTAMP(TIMESTAMP_PRECISION);
    };
  }

  /** Returns fields without ids, each with the narrowest type that holds all of its SQL values. */
  static List<Field> fromRowType(RowType row) {
    return row.getFields().stream()
        .map(field -> createField(field.getName(), field.getType()))
        .toList();
  }

  private static Field createField(String name, LogicalType sqlType) {
    checkArgument(
        !sqlType.is(LogicalTypeFamily.TIMESTAMP)
            || LogicalTypeChecks.getPrecision(sqlType) <= TIMESTAMP_PRECISION,
        "Field '%s' has the type %s, but a table stores timestamps with a precision of %s",
        name,
        sqlType,
        TIMESTAMP_PRECISION);
    List<LogicalType> children = sqlType.getChildren();
    Type type =
        switch (sqlType.getTypeRoot()) {
          case BOOLEAN -> PrimitiveType.BOOLEAN;
          case TINYINT, SMALLINT, INTEGER -> PrimitiveType.INT;
          case BIGINT -> PrimitiveType.BIGINT;
          case FLOAT -> PrimitiveType.FLOAT;
          case DOUBLE -> PrimitiveType.DOUBLE;
          case DECIMAL ->
              new DecimalType(
                  LogicalTypeChecks.getPrecision(sqlType), LogicalTypeChecks.getScale(sqlType));
          case CHAR, VARCHAR -> PrimitiveType.STRING;
          case BINARY, VARBINARY -> PrimitiveType.BINARY;
          case DATE -> PrimitiveType.DATE;
          case TIMESTAMP_WITH_LOCAL_TIME_ZONE -> PrimitiveType.TIMESTAMP;
          case TIMESTAMP_WITHOUT_TIME_ZONE -> PrimitiveType.TIMESTAMP_NTZ;
          case ROW -> new StructType(fromRowType((RowType) sqlType));
          case ARRAY -> new ListType(createField(name, children.get(0)));
          case MAP ->
              new MapType(createField(name, children.get(0)), createField(name, children.get(1)));
          default ->
              throw new IllegalArgumentException(
                  "Field '%s' has the type %s, which a table cannot store"
                      .formatted(name, sqlType));
        };
    return new Field(0, name, type, sqlType.isNullable());
  }
}
