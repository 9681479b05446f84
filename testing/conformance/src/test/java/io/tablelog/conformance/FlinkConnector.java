package io.tablelog.conformance;

import com.google.common.collect.ObjectArrays;
import io.tablelog.client.Table;
import io.tablelog.core.schema.DecimalType;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.ListType;
import io.tablelog.core.schema.MapType;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.StructType;
import io.tablelog.core.schema.Type;
import io.tablelog.flink.TablelogSink;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.types.Row;

/** A bounded Flink job on a local cluster that listens on the loopback interface only. */
record FlinkConnector(Path warehouse) implements TableWriter {
  private static final Rows.Representation REPRESENTATION =
      new Rows.Representation(
          values -> Row.of(values.toArray()),
          (type, elements) ->
              elements.toArray(
                  ObjectArrays.newArray(describeType(type.element().type()).getTypeClass(), 0)),
          entries -> entries);

  static StreamExecutionEnvironment createEnvironment() {
    Configuration configuration = new Configuration();
    configuration.setString("rest.bind-port", "0");
    for (String key :
        List.of(
            "rest.address",
            "rest.bind-address",
            "jobmanager.bind-host",
            "taskmanager.bind-host",
            "taskmanager.host")) {
      configuration.setString(key, "127.0.0.1");
    }
    return StreamExecutionEnvironment.createLocalEnvironment(1, configuration);
  }

  @Override
  public void appendRows(Table table, List<List<Object>> rows) throws Exception {
    List<Field> columns = Engines.getColumns(table);
    StreamExecutionEnvironment environment = createEnvironment();
    environment
        .fromData(
            rows.stream().map(row -> (Row) REPRESENTATION.encodeRow(columns, row)).toList(),
            describeRow(columns))
        .sinkTo(
            TablelogSink.builder(warehouse.toString(), table.getName())
                .setWriterId(UUID.randomUUID().toString())
                .build())
        .uid("sink");
    environment.execute();
  }

  static TypeInformation<Row> describeRow(List<Field> fields) {
    return Types.ROW_NAMED(
        fields.stream().map(Field::name).toArray(String[]::new),
        fields.stream()
            .map(field -> describeType(field.type()))
            .toArray(TypeInformation<?>[]::new));
  }

  private static TypeInformation<?> describeType(Type type) {
    if (type instanceof ListType list) {
      return Types.OBJECT_ARRAY(describeType(list.element().type()));
    } else if (type instanceof MapType map) {
      return Types.MAP(describeType(map.key().type()), describeType(map.value().type()));
    } else if (type instanceof StructType struct) {
      return describeRow(struct.fields());
    } else if (type instanceof DecimalType) {
      return Types.BIG_DEC;
    }
    return switch ((PrimitiveType) type) {
      case BOOLEAN -> Types.BOOLEAN;
      case INT -> Types.INT;
      case BIGINT -> Types.LONG;
      case FLOAT -> Types.FLOAT;
      case DOUBLE -> Types.DOUBLE;
      case STRING -> Types.STRING;
      case BINARY -> Types.PRIMITIVE_ARRAY(Types.BYTE);
      case DATE -> Types.LOCAL_DATE;
      case TIMESTAMP -> Types.INSTANT;
      case TIMESTAMP_NTZ -> Types.LOCAL_DATE_TIME;
    };
  }

  @Override
  public String toString() {
    return "Flink";
  }
}
