package io.tablelog.jobs.parquet;

import static org.apache.parquet.schema.LogicalTypeAnnotation.TimeUnit.MICROS;

import io.tablelog.core.schema.DecimalType;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.ListType;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.Schema;
import io.tablelog.core.schema.StructType;
import java.math.BigInteger;
import java.util.List;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type;
import org.apache.parquet.schema.Type.Repetition;
import org.apache.parquet.schema.Types;

/** Converts a schema for writers that use parquet-java, which their class path must supply. */
public final class MessageTypes {
  private MessageTypes() {}

  /** Returns the standard encoding of {@code schema}, with an id on every field. */
  public static MessageType convertSchema(Schema schema) {
    return new MessageType("table", convertFields(schema.getFields()));
  }

  private static Type[] convertFields(List<Field> fields) {
    return fields.stream().map(MessageTypes::convertField).toArray(Type[]::new);
  }

  public static Type convertField(Field field) {
    Repetition repetition = field.nullable() ? Repetition.OPTIONAL : Repetition.REQUIRED;
    if (field.type() instanceof PrimitiveType primitive) {
      return convertPrimitive(primitive, repetition).id(field.id()).named(field.name());
    }
    if (field.type() instanceof DecimalType decimal) {
      return convertDecimal(decimal.precision(), repetition)
          .as(LogicalTypeAnnotation.decimalType(decimal.scale(), decimal.precision()))
          .id(field.id())
          .named(field.name());
    }
    Type[] children = convertFields(field.type().getChildren());
    var group = Types.buildGroup(repetition).id(field.id());
    if (field.type() instanceof StructType) {
      return group.addFields(children).named(field.name());
    }
    boolean list = field.type() instanceof ListType;
    return group
        .as(list ? LogicalTypeAnnotation.listType() : LogicalTypeAnnotation.mapType())
        .addField(Types.repeatedGroup().addFields(children).named(list ? "list" : "key_value"))
        .named(field.name());
  }

  private static Types.PrimitiveBuilder<org.apache.parquet.schema.PrimitiveType> convertPrimitive(
      PrimitiveType type, Repetition repetition) {
    return switch (type) {
      case BOOLEAN -> Types.primitive(PrimitiveTypeName.BOOLEAN, repetition);
      case INT -> Types.primitive(PrimitiveTypeName.INT32, repetition);
      case BIGINT -> Types.primitive(PrimitiveTypeName.INT64, repetition);
      case FLOAT -> Types.primitive(PrimitiveTypeName.FLOAT, repetition);
      case DOUBLE -> Types.primitive(PrimitiveTypeName.DOUBLE, repetition);
      case BINARY -> Types.primitive(PrimitiveTypeName.BINARY, repetition);
      case STRING ->
          Types.primitive(PrimitiveTypeName.BINARY, repetition)
              .as(LogicalTypeAnnotation.stringType());
      case DATE ->
          Types.primitive(PrimitiveTypeName.INT32, repetition).as(LogicalTypeAnnotation.dateType());
      case TIMESTAMP, TIMESTAMP_NTZ ->
          Types.primitive(PrimitiveTypeName.INT64, repetition)
              .as(LogicalTypeAnnotation.timestampType(type == PrimitiveType.TIMESTAMP, MICROS));
    };
  }

  private static Types.PrimitiveBuilder<org.apache.parquet.schema.PrimitiveType> convertDecimal(
      int precision, Repetition repetition) {
    if (precision <= 18) {
      return Types.primitive(
          precision <= 9 ? PrimitiveTypeName.INT32 : PrimitiveTypeName.INT64, repetition);
    }
    int byteCount = BigInteger.TEN.pow(precision).bitLength() / 8 + 1;
    return Types.primitive(PrimitiveTypeName.FIXED_LEN_BYTE_ARRAY, repetition).length(byteCount);
  }
}
