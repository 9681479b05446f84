package io.tablelog.flink;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.tablelog.core.schema.Schema;
import io.tablelog.jobs.parquet.MessageTypes;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.Map;
import org.apache.hadoop.conf.Configuration;
import org.apache.parquet.conf.ParquetConfiguration;
import org.apache.parquet.hadoop.api.WriteSupport;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.io.api.RecordConsumer;
import org.apache.parquet.schema.GroupType;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.Type;
import org.jspecify.annotations.Nullable;

/** Encodes the rows that {@link RowConverter} returns. */
final class ValuesWriteSupport extends WriteSupport<@Nullable Object[]> {
  private final MessageType schema;
  private @Nullable RecordConsumer consumer;

  ValuesWriteSupport(Schema schema) {
    this.schema = MessageTypes.convertSchema(schema);
  }

  @Override
  @SuppressWarnings("deprecation") // The only abstract overload.
  public WriteContext init(Configuration ignored) {
    return new WriteContext(schema, Map.of());
  }

  @Override
  public WriteContext init(ParquetConfiguration ignored) {
    return new WriteContext(schema, Map.of());
  }

  @Override
  public void prepareForWrite(RecordConsumer recordConsumer) {
    consumer = recordConsumer;
  }

  @Override
  public void write(@Nullable Object[] values) {
    RecordConsumer output = requireNonNull(consumer);
    output.startMessage();
    writeFields(output, schema, values);
    output.endMessage();
  }

  private static void writeFields(
      RecordConsumer output, GroupType group, @Nullable Object[] values) {
    for (int index = 0; index < values.length; index++) {
      Object value = values[index];
      if (value != null) {
        Type type = group.getType(index);
        output.startField(type.getName(), index);
        if (type.isPrimitive()) {
          writeScalar(output, type.asPrimitiveType(), value);
        } else {
          writeGroup(output, type.asGroupType(), (Object[]) value);
        }
        output.endField(type.getName(), index);
      }
    }
  }

  private static void writeGroup(
      RecordConsumer output, GroupType group, @Nullable Object[] values) {
    output.startGroup();
    if (!group.getType(0).isRepetition(Type.Repetition.REPEATED)) {
      writeFields(output, group, values);
    } else if (values.length > 0) {
      GroupType entryType = group.getType(0).asGroupType();
      output.startField(entryType.getName(), 0);
      for (Object entry : values) {
        output.startGroup();
        writeFields(
            output,
            entryType,
            entryType.getFieldCount() == 1
                ? new Object[] {entry}
                : (Object[]) requireNonNull(entry));
        output.endGroup();
      }
      output.endField(entryType.getName(), 0);
    }
    output.endGroup();
  }

  private static void writeScalar(RecordConsumer output, PrimitiveType type, Object value) {
    switch (type.getPrimitiveTypeName()) {
      case BOOLEAN -> output.addBoolean((Boolean) value);
      case INT32 -> output.addInteger(((Number) value).intValue());
      case INT64 -> output.addLong(((Number) value).longValue());
      case FLOAT -> output.addFloat((Float) value);
      case DOUBLE -> output.addDouble((Double) value);
      case BINARY ->
          output.addBinary(
              Binary.fromConstantByteArray(
                  value instanceof String text ? text.getBytes(UTF_8) : (byte[]) value));
      case FIXED_LEN_BYTE_ARRAY, INT96 ->
          output.addBinary(encodeDecimal((BigInteger) value, type.getTypeLength()));
    }
  }

  private static Binary encodeDecimal(BigInteger unscaled, int length) {
    byte[] minimal = unscaled.toByteArray();
    byte[] padded = new byte[length];
    Arrays.fill(padded, (byte) (unscaled.signum() < 0 ? -1 : 0));
    System.arraycopy(minimal, 0, padded, length - minimal.length, minimal.length);
    return Binary.fromConstantByteArray(padded);
  }
}
