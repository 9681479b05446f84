package io.tablelog.kafka;

import com.google.common.collect.Sets;
import io.tablelog.core.schema.DecimalType;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.ListType;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.StructType;
import io.tablelog.core.schema.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.kafka.connect.data.Decimal;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;

/**
 * The new row of a Debezium event, in any mode of the sink. Some rows are right for one source and
 * wrong for another, and fail the task until a setting declares which it is. The configuration is
 * at fault then, so {@code errors.tolerance} does not apply.
 *
 * @param fields those of the table that store the members of {@code row}
 * @param connector the event's {@code source.connector}, or null if it is unknown
 */
record DebeziumRow(
    SinkRecord record,
    Object row,
    List<Field> fields,
    @Nullable Object connector,
    boolean isSnapshot) {
  /** Debezium reports an update of the source's key as a delete, and a create with this header. */
  private static final String OLD_KEY_HEADER = "__debezium.oldkey";

  /** The header of that delete. */
  private static final String NEW_KEY_HEADER = "__debezium.newkey";

  /**
   * Throws if {@code record} is Debezium's, and needs a declaration that is absent.
   *
   * @param loggedNames as {@link #listLoggedNames} returns them
   */
  static void checkRecord(
      SinkSettings settings,
      SinkRecord record,
      List<Field> columns,
      Supplier<Set<String>> loggedNames) {
    if (settings.getMode() == SinkSettings.Mode.UPSERT && isFlattened(settings, record)) {
      settings.checkKeyIsNotDeferrable();
    }
    findRow(settings, record, columns)
        .ifPresent(row -> row.checkDeclarations(settings, loggedNames));
  }

  /**
   * Returns the columns that the source's log has in some event of {@code topic}. Those are not
   * generated, so an event that lacks one precedes its addition, or follows its drop.
   */
  static Set<String> listLoggedNames(List<PartitionBuffer> buffers, String topic) {
    return buffers.stream()
        .flatMap(buffer -> buffer.getRecords().stream())
        .filter(record -> record.originalTopic().equals(topic))
        .map(SinkRecord::value)
        .filter(
            event ->
                ConnectValues.findMember(event, "op") instanceof String operation
                    && !operation.equals("r"))
        .map(event -> ConnectValues.findMember(event, "after"))
        .filter(row -> row instanceof Struct || row instanceof Map)
        .flatMap(row -> ConnectValues.listMembers(row).keySet().stream())
        .collect(Collectors.toSet());
  }

  /** Debezium names the schemas of a table's key and row NAME.Key and NAME.Value. */
  static boolean isFlattened(SinkSettings settings, SinkRecord record) {
    Schema schema = record.valueSchema();
    return settings.getTransforms().flattensEvents()
        || (schema != null && schema.name() != null && schema.name().endsWith(".Value"))
        || hasOldKey(record)
        || record.headers().lastWithName(NEW_KEY_HEADER) != null;
  }

  static boolean hasOldKey(SinkRecord record) {
    return record.headers().lastWithName(OLD_KEY_HEADER) != null;
  }

  private static Optional<DebeziumRow> findRow(
      SinkSettings settings, SinkRecord record, List<Field> columns) {
    Object row = record.value();
    Object connector =
        ConnectValues.findMember(ConnectValues.findMember(row, "source"), "connector");
    boolean isSnapshot = "r".equals(ConnectValues.findMember(row, "op"));
    List<Field> fields = columns;
    if (settings.getMode() == SinkSettings.Mode.DEBEZIUM) {
      row = ConnectValues.findMember(row, "after");
    } else if (connector != null
        && Field.findByName(columns, "after").map(Field::type).orElse(null)
            instanceof StructType after) {
      row = ConnectValues.findMember(row, "after");
      fields = after.fields();
    } else if (!isFlattened(settings, record)) {
      return Optional.empty();
    }
    return row instanceof Struct || row instanceof Map
        ? Optional.of(new DebeziumRow(record, row, fields, connector, isSnapshot))
        : Optional.empty();
  }

  private void checkDeclarations(SinkSettings settings, Supplier<Set<String>> loggedNames) {
    boolean mayBePostgres = mayComeFrom("postgresql");
    boolean checksDecimals = mayBePostgres && !settings.declaresDecimalMode();
    boolean checksIntegers =
        (mayComeFrom("mysql") || mayComeFrom("mariadb")) && !settings.declaresUnsignedMode();
    Map<String, @Nullable Object> members = ConnectValues.listMembers(row);
    if (mayBePostgres
        && !isSnapshot
        && members.size() < fields.size()
        && !settings.declaresNoGeneratedColumns()) {
      checkAbsentFields(Sets.union(members.keySet(), loggedNames.get()));
    }
    members.forEach(
        (name, value) -> {
          if (checksDecimals && value == null) {
            Field.findByName(fields, name).ifPresent(field -> checkNull(name, field));
          } else if (checksIntegers && value instanceof Long number && number < 0) {
            Field.findByName(fields, name).ifPresent(field -> checkNegative(name, field, number));
          }
        });
  }

  private boolean mayComeFrom(String connectorName) {
    return connector == null || connector.equals(connectorName);
  }

  /** PostgreSQL's log omits a generated column, which a snapshot has. */
  private void checkAbsentFields(Set<String> presentNames) {
    List<Field> absent = new ArrayList<>(fields);
    presentNames.forEach(name -> Field.findByName(fields, name).ifPresent(absent::remove));
    if (absent.isEmpty()) {
      return;
    }
    throw new ConnectException(
        "The record at %s lacks the columns %s. PostgreSQL's log omits generated columns, so their values would be outdated or null: drop them from the table, and name them in Debezium's column.exclude.list. If the source generates no column of the table, set %s=false"
            .formatted(
                InvalidRecords.formatLocation(record),
                absent.stream().map(Field::name).toList(),
                SinkSettings.SOURCE_GENERATED_COLUMNS));
  }

  /** By default, Debezium sends null for a numeric, or an array, that has NaN or an infinity. */
  private void checkNull(String name, Field field) {
    Schema schema = ConnectValues.findMemberSchema(row, name);
    // The mode string keeps the special values of a number, but not those of an array.
    boolean isText = schema != null && schema.type() == Schema.Type.STRING;
    if ((hasDecimals(field.type()) && !isText) || (schema != null && hasDecimals(schema))) {
      throw new ConnectException(
          "Field '%s' of the record at %s is null, which may stand for NaN or an infinity of PostgreSQL. Give Debezium's connector decimal.handling.mode=string, and declare that with %s=string. If no numeric column has such a value, declare precise. An array with such an element is null in every mode, so the source must have none"
              .formatted(
                  name, InvalidRecords.formatLocation(record), SinkSettings.SOURCE_DECIMAL_MODE));
    }
  }

  private static boolean hasDecimals(Type type) {
    return type instanceof ListType list
        ? hasDecimals(list.element().type())
        : type instanceof DecimalType;
  }

  private static boolean hasDecimals(Schema schema) {
    return schema.type() == Schema.Type.ARRAY
        ? hasDecimals(schema.valueSchema())
        : Decimal.LOGICAL_NAME.equals(schema.name())
            || ColumnTypes.DEBEZIUM_DECIMAL.equals(schema.name());
  }

  private void checkNegative(String name, Field field, long number) {
    if (field.type() != PrimitiveType.INT
        && UnsignedIntegers.mayBeUnsigned(ConnectValues.findMemberSchema(row, name))) {
      throw new ConnectException(
          "Field '%s' of the record at %s is %s, which may be an overflowed BIGINT UNSIGNED of MySQL. %s, and declare that with %s=precise. If the source has no such column that reaches 2^63, declare long"
              .formatted(
                  name,
                  InvalidRecords.formatLocation(record),
                  number,
                  UnsignedIntegers.REMEDY,
                  SinkSettings.SOURCE_UNSIGNED_MODE));
    }
  }
}
