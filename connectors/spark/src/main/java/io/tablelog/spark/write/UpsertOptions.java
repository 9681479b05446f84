package io.tablelog.spark.write;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.PrimaryKey;
import io.tablelog.core.schema.Schema;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.spark.convert.SparkSchemas;
import io.tablelog.spark.option.OptionSet;
import io.tablelog.spark.option.OptionSpec;
import io.tablelog.spark.option.OptionValues;
import io.tablelog.spark.session.TableVersion;
import io.tablelog.spark.upsert.ChangeLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.expressions.BoundReference;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.expressions.RowOrdering;
import org.apache.spark.sql.internal.SQLConf;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.StringType;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;

/**
 * The options that make a write or a sink an upsert, and the roles that they give to its columns.
 */
public final class UpsertOptions {
  private static final OptionSpec<Boolean> UPSERT = OptionSpec.ofBoolean("upsert");
  private static final OptionSpec<String> OPERATION_COLUMN = OptionSpec.ofText("operation-column");
  private static final OptionSpec<String> ORDER_COLUMN = OptionSpec.ofText("order-column");
  private static final OptionSpec<Long> SHARD_SIZE = OptionSpec.ofByteCount("shard-size-bytes");
  private static final OptionSpec<Boolean> ALLOW_IGNORED_CHANGES =
      OptionSpec.ofBoolean("allow-ignored-changes");
  private static final long DEFAULT_SHARD_BYTE_COUNT = 32 << 20;

  static final List<OptionSpec<?>> OPTIONS =
      List.of(UPSERT, OPERATION_COLUMN, ORDER_COLUMN, SHARD_SIZE, ALLOW_IGNORED_CHANGES);

  private final OptionValues values;

  UpsertOptions(OptionValues values) {
    this.values = values;
    WriteOptions.checkSessionSettings();
  }

  /** Does not validate {@code input}, which may be for another format. */
  public static boolean isUpsert(Map<String, String> input) {
    return WriteOptions.findFlag(input, UPSERT).orElse(false);
  }

  public static boolean isUpsertOption(String key) {
    return OPTIONS.stream().anyMatch(option -> option.matchesKey(key));
  }

  /** Extends the options of a write that is no upsert. */
  static OptionSet addRefusals(OptionSet options) {
    return options
        .withOptions(
            List.of(
                OptionSpec.of(
                        UPSERT.name(),
                        "false, or true for an append to an existing table",
                        text -> text)
                    .requireValue("false"::equalsIgnoreCase)))
        .withRemedy(
            "it requires upsert=true",
            OPERATION_COLUMN.name(),
            ORDER_COLUMN.name(),
            SHARD_SIZE.name(),
            ALLOW_IGNORED_CHANGES.name());
  }

  long getShardByteCount() {
    return values.findValue(SHARD_SIZE).orElse(DEFAULT_SHARD_BYTE_COUNT);
  }

  /** Returns {@code input} without the operation and order columns that {@code table} lacks. */
  StructType selectStoredColumns(Schema table, StructType input) {
    List<StructField> controlColumns =
        Stream.of(OPERATION_COLUMN, ORDER_COLUMN)
            .flatMap(option -> findColumn(option, input).stream())
            .toList();
    return new StructType(
        Arrays.stream(input.fields())
            .filter(
                column ->
                    !controlColumns.contains(column)
                        || table.getFields().stream()
                            .anyMatch(field -> hasName(column, field.name())))
            .toArray(StructField[]::new));
  }

  ChangeLayout createLayout(TableVersion target, StructType input) {
    TableDefinition definition =
        target
            .getDefinition()
            .applyChanges(
                AbsentMembers.listRemovals(
                    input, SparkSchemas.toSparkSchema(target.getSchema().getFields())));
    checkArgument(
        definition.findPrimaryKey().isPresent(),
        "An upsert requires a primary key; declare one with ALTER TABLE %s SET TBLPROPERTIES ('primary-key' = 'COLUMN, ...')",
        target.table().getName());
    List<Field> columns =
        definition.getSchema().getFields().stream()
            .filter(
                field ->
                    Arrays.stream(input.fields()).anyMatch(column -> hasName(column, field.name())))
            .toList();
    PrimaryKey key = definition.findPrimaryKey().get();
    Stream.concat(
            definition.getKeyFields().stream(),
            key.findSequenceField(definition.getSchema()).stream()
                .filter(unused -> key.sequenceGroups().isEmpty()))
        .forEach(
            field ->
                checkArgument(
                    columns.contains(field),
                    "The upsert's input lacks the key or sequence column '%s'",
                    field.name()));
    StructField orderColumn =
        findColumn(ORDER_COLUMN, input)
            .orElse(DataTypes.createStructField("", DataTypes.IntegerType, false));
    checkArgument(
        RowOrdering.isOrderable(orderColumn.dataType()),
        "The order-column '%s' has the type %s, which has no order",
        orderColumn.name(),
        orderColumn.dataType().sql());
    return new ChangeLayout(
        definition,
        columns,
        values.findValue(OPERATION_COLUMN).orElse(""),
        orderColumn,
        values.findValue(ALLOW_IGNORED_CHANGES).orElse(false));
  }

  /** Returns one expression over a row of {@code input} for each field of {@code layout}. */
  List<Expression> createConversion(String tableName, ChangeLayout layout, StructType input) {
    List<Expression> fields =
        new ArrayList<>(
            InputColumns.convertColumns(
                tableName,
                layout.getColumnTypes(),
                selectStoredColumns(layout.definition().getSchema(), input),
                input));
    Expression operation =
        findReference(OPERATION_COLUMN, input).orElse(Literal.create(null, DataTypes.StringType));
    checkArgument(
        operation.dataType() instanceof StringType,
        "The operation-column '%s' has the type %s; expected STRING",
        layout.operationColumn(),
        operation.dataType().sql());
    fields.add(operation);
    fields.add(findReference(ORDER_COLUMN, input).orElse(Literal.create(0, DataTypes.IntegerType)));
    return fields;
  }

  private Optional<Expression> findReference(OptionSpec<String> option, StructType input) {
    return findColumn(option, input)
        .map(
            column -> new BoundReference(input.fieldIndex(column.name()), column.dataType(), true));
  }

  private Optional<StructField> findColumn(OptionSpec<String> option, StructType input) {
    return values
        .findValue(option)
        .map(
            name -> {
              List<StructField> matches =
                  Arrays.stream(input.fields()).filter(column -> hasName(column, name)).toList();
              checkArgument(
                  matches.size() == 1,
                  "The option %s=%s must name exactly one of the input's columns %s",
                  option.name(),
                  name,
                  List.of(input.fieldNames()));
              return matches.get(0);
            });
  }

  private static boolean hasName(StructField column, String name) {
    return (Boolean) SQLConf.get().resolver().apply(column.name(), name);
  }
}
