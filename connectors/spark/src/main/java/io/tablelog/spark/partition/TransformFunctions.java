package io.tablelog.spark.partition;

import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.PartitionField;
import io.tablelog.core.schema.PartitionTransform;
import io.tablelog.core.schema.Type;
import io.tablelog.core.schema.Value;
import io.tablelog.spark.convert.SparkSchemas;
import io.tablelog.spark.convert.SparkValues;
import java.util.Arrays;
import java.util.Set;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.analysis.NoSuchFunctionException;
import org.apache.spark.sql.connector.catalog.FunctionCatalog;
import org.apache.spark.sql.connector.catalog.Identifier;
import org.apache.spark.sql.connector.catalog.functions.BoundFunction;
import org.apache.spark.sql.connector.catalog.functions.ScalarFunction;
import org.apache.spark.sql.connector.catalog.functions.UnboundFunction;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.Decimal;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.unsafe.types.UTF8String;
import org.jspecify.annotations.Nullable;

/** Resolves partition transforms, so that Spark can shuffle the rows of a write by partition. */
public interface TransformFunctions extends FunctionCatalog {
  @Override
  default Identifier[] listFunctions(String[] namespace) {
    return new Identifier[0];
  }

  @Override
  default UnboundFunction loadFunction(Identifier identifier) throws NoSuchFunctionException {
    if (identifier.namespace().length > 0
        || !Set.of("years", "months", "days", "hours", "bucket", "truncate")
            .contains(identifier.name())) {
      throw new NoSuchFunctionException(identifier);
    }
    return new Unbound(identifier.name());
  }

  /** A transform whose arguments are any parameter, and then the source column. */
  record Unbound(String name) implements UnboundFunction {
    @Override
    public BoundFunction bind(StructType arguments) {
      DataType sourceType = arguments.fields()[arguments.size() - 1].dataType();
      Field source = new Field(1, "argument", Type.parseText(sourceType.simpleString()), true);
      return new Bound(
          name,
          arguments,
          source.type(),
          PartitionField.ofTransform(name, arguments.size() - 1, source).transform());
    }

    @Override
    public String description() {
      return "Iceberg's partition transform " + name;
    }
  }

  /** A transform of one source type. */
  record Bound(String name, StructType arguments, Type sourceType, PartitionTransform transform)
      implements ScalarFunction<Object> {
    @Override
    public DataType[] inputTypes() {
      return Arrays.stream(arguments.fields()).map(StructField::dataType).toArray(DataType[]::new);
    }

    @Override
    public DataType resultType() {
      return SparkSchemas.toSparkType(transform.getResultType(sourceType));
    }

    @Override
    public String canonicalName() {
      return "tablelog." + name + "(" + sourceType + ")";
    }

    @Override
    public @Nullable Object produceResult(InternalRow row) {
      int sourceIndex = row.numFields() - 1;
      if (row.isNullAt(sourceIndex)) {
        return null;
      }
      PartitionField field = new PartitionField(1, transform, sourceIndex == 0 ? 0 : row.getInt(0));
      Value source = convertValue(row.get(sourceIndex, arguments.fields()[sourceIndex].dataType()));
      try {
        return SparkValues.toInternal(
            transform.getResultType(sourceType), field.applyTransform(source));
      } catch (ArithmeticException outOfRange) {
        // The task that writes this row refuses it, and can name its column.
        return null;
      }
    }

    private static Value convertValue(Object value) {
      if (value instanceof UTF8String text) {
        return Value.fromBytes(text.getBytes());
      } else if (value instanceof Decimal decimal) {
        return Value.ofBigInteger(decimal.toJavaBigDecimal().unscaledValue());
      }
      return value instanceof byte[] bytes
          ? Value.fromBytes(bytes)
          : Value.ofLong(((Number) value).longValue());
    }
  }
}
