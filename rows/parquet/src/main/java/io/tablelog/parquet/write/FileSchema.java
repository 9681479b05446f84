package io.tablelog.parquet.write;

import io.tablelog.core.schema.DecimalType;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.ListType;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.StructType;
import io.tablelog.parquet.batch.BinaryVector;
import io.tablelog.parquet.batch.ScalarVector;
import java.util.ArrayList;
import java.util.List;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.DateType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.MicroSeconds;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.StringType;
import org.apache.parquet.format.TimeUnit;
import org.apache.parquet.format.TimestampType;
import org.apache.parquet.format.Type;

/** The standard Parquet encoding of a list of columns, with an id on every field. Immutable. */
public final class FileSchema {
  private final List<Field> columns;
  private final List<SchemaElement> elements = new ArrayList<>();
  private final List<Leaf> leaves = new ArrayList<>();

  /** A scalar at any depth, whose {@code path} starts with the name of its top-level column. */
  record Leaf(
      Field field,
      Type physicalType,
      List<String> path,
      int maxRepetitionLevel,
      int maxDefinitionLevel) {}

  public FileSchema(List<Field> columns) {
    this.columns = List.copyOf(columns);
    elements.add(new SchemaElement("table").setNum_children(columns.size()));
    columns.forEach(column -> addField(column, List.of(), 0, 0));
  }

  public List<Field> getColumns() {
    return columns;
  }

  List<SchemaElement> getElements() {
    return elements;
  }

  List<Leaf> getLeaves() {
    return leaves;
  }

  private void addField(
      Field field, List<String> parentPath, int repetitionLevel, int parentDefinitionLevel) {
    SchemaElement element =
        new SchemaElement(field.name())
            .setField_id(field.id())
            .setRepetition_type(
                field.nullable() ? FieldRepetitionType.OPTIONAL : FieldRepetitionType.REQUIRED);
    elements.add(element);
    int definitionLevel = parentDefinitionLevel + (field.nullable() ? 1 : 0);
    List<String> path = new ArrayList<>(parentPath);
    path.add(field.name());
    List<Field> children = field.type().getChildren();
    if (children.isEmpty()) {
      Type physicalType =
          field.type() instanceof DecimalType decimal
              ? annotateDecimal(element, decimal)
              : annotatePrimitive(element, (PrimitiveType) field.type());
      element.setType(physicalType);
      leaves.add(new Leaf(field, physicalType, path, repetitionLevel, definitionLevel));
    } else if (field.type() instanceof StructType) {
      element.setNum_children(children.size());
      children.forEach(child -> addField(child, path, repetitionLevel, definitionLevel));
    } else {
      String groupName = annotateCollection(element, field.type() instanceof ListType);
      elements.add(
          new SchemaElement(groupName)
              .setRepetition_type(FieldRepetitionType.REPEATED)
              .setNum_children(children.size()));
      path.add(groupName);
      children.forEach(child -> addField(child, path, repetitionLevel + 1, definitionLevel + 1));
    }
  }

  /** Returns the name of the repeated group. */
  private static String annotateCollection(SchemaElement element, boolean isList) {
    element
        .setNum_children(1)
        .setConverted_type(isList ? ConvertedType.LIST : ConvertedType.MAP)
        .setLogicalType(
            isList
                ? LogicalType.LIST(new org.apache.parquet.format.ListType())
                : LogicalType.MAP(new org.apache.parquet.format.MapType()));
    return isList ? "list" : "key_value";
  }

  private static Type annotatePrimitive(SchemaElement element, PrimitiveType type) {
    return switch (type) {
      case BOOLEAN -> Type.BOOLEAN;
      case INT -> Type.INT32;
      case BIGINT -> Type.INT64;
      case FLOAT -> Type.FLOAT;
      case DOUBLE -> Type.DOUBLE;
      case BINARY -> Type.BYTE_ARRAY;
      case STRING -> {
        element
            .setConverted_type(ConvertedType.UTF8)
            .setLogicalType(LogicalType.STRING(new StringType()));
        yield Type.BYTE_ARRAY;
      }
      case DATE -> {
        element
            .setConverted_type(ConvertedType.DATE)
            .setLogicalType(LogicalType.DATE(new DateType()));
        yield Type.INT32;
      }
      case TIMESTAMP, TIMESTAMP_NTZ -> {
        TimestampType timestamp =
            new TimestampType(type == PrimitiveType.TIMESTAMP, TimeUnit.MICROS(new MicroSeconds()));
        element
            .setConverted_type(ConvertedType.TIMESTAMP_MICROS)
            .setLogicalType(LogicalType.TIMESTAMP(timestamp));
        yield Type.INT64;
      }
    };
  }

  private static Type annotateDecimal(SchemaElement element, DecimalType type) {
    element
        .setConverted_type(ConvertedType.DECIMAL)
        .setPrecision(type.precision())
        .setScale(type.scale())
        .setLogicalType(
            LogicalType.DECIMAL(
                new org.apache.parquet.format.DecimalType(type.scale(), type.precision())));
    if (type.precision() <= ScalarVector.MAX_LONG_PRECISION) {
      return type.precision() <= 9 ? Type.INT32 : Type.INT64;
    }
    element.setType_length(BinaryVector.DECIMAL_BYTE_COUNT);
    return Type.FIXED_LEN_BYTE_ARRAY;
  }
}
